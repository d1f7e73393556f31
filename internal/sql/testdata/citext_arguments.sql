-- A later argument of type citext selects the overload that ignores case.
CREATE EXTENSION citext
    CREATE EXTENSION
CREATE TABLE words (id int PRIMARY KEY, word citext)
    CREATE TABLE
INSERT INTO words VALUES (1, 'a'), (2, 'B.'), (3, ''), (4, NULL), (5, 'é'), (6, 'x y')
    INSERT 0 6
SELECT id, strpos('bAb.aÉX Y', word), replace('bAb.aÉX Y', word, '<\&>'), replace('bAb', 'a', word), translate('bAb.aÉ', word, 'Bz') FROM words
    SELECT 6: id integer, strpos integer, replace text, replace text, translate text
    1|2|b<A>b.<a>ÉX Y|bab|bBb.BÉ
    2|3|bA<b.>aÉX Y|bB.b|BABzaÉ
    3|1|<>b<>A<>b<>.<>a<>É<>X<> <>Y<>|bb|bAb.aÉ
    4|null|null|null|null
    5|6|bAb.a<É>X Y|béb|bAb.aB
    6|7|bAb.aÉ<X Y>|bx yb|bAb.aÉ
SELECT id, n, split_part('bAb.aÉcX Y', word, n) FROM words, generate_series(-1, 3) n WHERE id <> 4
    SELECT 25: id integer, n integer, split_part text
    1|-1|null
    1|0|null
    1|1|b
    1|2|b.
    1|3|ÉcX Y
    2|-1|null
    2|0|null
    2|1|bA
    2|2|aÉcX Y
    2|3|null
    3|-1|null
    3|0|null
    3|1|b
    3|2|A
    3|3|b
    5|-1|null
    5|0|null
    5|1|bAb.a
    5|2|cX Y
    5|3|null
    6|-1|null
    6|0|null
    6|1|bAb.aÉc
    6|2|
    6|3|null
SELECT id, regexp_match('bAb.aÉ', word), regexp_match('bAb.a', word, 'c'), regexp_split_to_array('bAb.aÉ', word), regexp_split_to_array('bAb.a', word, 'c') FROM words
    SELECT 6: id integer, regexp_match text[], regexp_match text[], regexp_split_to_array text[], regexp_split_to_array text[]
    1|{A}|{a}|{b,b.,É}|{bAb.,""}
    2|{bA}|null|{"","",aÉ}|{bAb.a}
    3|{""}|{""}|{b,A,b,.,a,É}|{b,A,b,.,a}
    4|null|null|null|null
    5|{É}|null|{bAb.a,""}|{bAb.a}
    6|null|null|{bAb.aÉ}|{bAb.a}
SELECT id, regexp_replace('bAb.aÉ', word, '-'), regexp_replace('bAb.a', word, '-', 'g'), regexp_replace('bAb.a', word, '-', 'gc'), regexp_replace('bAb.a', word, '-', 1) FROM words
    SELECT 6: id integer, regexp_replace text, regexp_replace text, regexp_replace text, regexp_replace text
    1|b-b.aÉ|b-b.-|bAb.-|bAb.-
    2|-b.aÉ|--a|bAb.a|bAb.a
    3|-bAb.aÉ|-b-A-b-.-a-|-b-A-b-.-a-|-bAb.a
    4|null|null|null|null
    5|bAb.a-|bAb.a|bAb.a|bAb.a
    6|bAb.aÉ|bAb.a|bAb.a|bAb.a
SELECT id, regexp_matches('bAb.a', word), regexp_matches('bAb.a', word, 'g') FROM words WHERE id < 3
    SELECT 4: id integer, regexp_matches text[], regexp_matches text[]
    1|null|{a}
    1|{A}|{A}
    2|null|{b.}
    2|{bA}|{bA}
SELECT id, part FROM words, regexp_split_to_table('bAb.a', word) part WHERE id < 3
    SELECT 6: id integer, part text
    1|
    1|b
    1|b.
    2|
    2|
    2|a
SELECT strpos('A'::text, word), pg_catalog.strpos('A', word), public.strpos('A', word), translate('A', 'a', word), replace('A', word, 'x'::text) FROM words WHERE id = 1
    SELECT 1: strpos integer, strpos integer, strpos integer, translate text, replace text
    0|0|1|A|A
SELECT strpos('É', word COLLATE "C"), replace('É', word COLLATE "C", 'x'), strpos('A', 'a'::citext) FROM words WHERE id = 5
    SELECT 1: strpos integer, replace text, strpos integer
    1|x|1
SELECT strpos('A', word), strpos('A', word::text) FROM words GROUP BY word, 2
    SELECT 6: strpos integer, strpos integer
    0|0
    0|0
    0|0
    1|0
    1|1
    null|null
SELECT public.strpos('A'::text, word) FROM words
    error 42883

-- So it does in routines and in stored text.
CREATE FUNCTION find_word(word citext) RETURNS int LANGUAGE plpgsql AS $$BEGIN RETURN strpos('A', word); END$$
    CREATE FUNCTION
CREATE FUNCTION strpos(word citext) RETURNS int RETURN strpos('bA', word)
    CREATE FUNCTION
CREATE VIEW positions AS SELECT id, strpos('A', word) AS direct, find_word(word), strpos(word) FROM words
    CREATE VIEW
TABLE positions
    SELECT 6: id integer, direct integer, find_word integer, strpos integer
    1|1|1|2
    2|0|0|0
    3|1|1|1
    4|null|null|null
    5|0|0|0
    6|0|0|0
CREATE TABLE letters (letter citext CHECK (strpos('ABC', letter) > 0), number int GENERATED ALWAYS AS (strpos('ABC', letter)) STORED)
    CREATE TABLE
INSERT INTO letters VALUES ('b') RETURNING number
    INSERT 0 1: number integer
    2
INSERT INTO letters VALUES ('d')
    error 23514

-- A change of type keeps the overload of a check.
CREATE TABLE codes (code text CHECK (strpos('ABC', code) > 0), label text CHECK (strpos(label, 'X') > 0))
    CREATE TABLE
ALTER TABLE codes ALTER code TYPE citext, ALTER label TYPE citext
    ALTER TABLE
INSERT INTO codes VALUES ('b', 'X')
    error 23514
INSERT INTO codes VALUES ('B', 'x')
    error 23514
INSERT INTO codes VALUES ('B', 'X')
    INSERT 0 1
CREATE TABLE grades (grade citext, points int, CHECK (strpos('ABC', grade) = points))
    CREATE TABLE
ALTER TABLE grades ALTER points TYPE bigint
    ALTER TABLE
INSERT INTO grades VALUES ('b', 2)
    INSERT 0 1
CREATE TABLE unique_words (word citext)
    CREATE TABLE
CREATE UNIQUE INDEX ON unique_words (strpos('A', word))
    CREATE INDEX
INSERT INTO unique_words VALUES ('A'), ('a')
    error 23505
INSERT INTO unique_words VALUES ('A'), ('a') ON CONFLICT (strpos('A', word)) DO NOTHING
    INSERT 0 1

-- An argument of type text selects the overload for text.
SELECT strpos(word, 'A'::text), replace(word, 'A', 'x'::text), split_part(word, 'A'::varchar, 1), translate(word, 'A'::text, 'x'), regexp_replace(word, 'A', 'x', 1) FROM words
    SELECT 6: strpos integer, replace text, split_part text, translate text, regexp_replace text
    0|B.|B.|B.|B.
    0|a|a|a|a
    0|x y|x y|x y|x y
    0||||
    0|é|é|é|é
    null|null|null|null|null
