-- Without its schema in the search path, the operators and functions of citext are those of text.
CREATE SCHEMA extensions
    CREATE SCHEMA
CREATE EXTENSION citext SCHEMA extensions
    CREATE EXTENSION
CREATE DOMAIN email AS extensions.citext
    CREATE DOMAIN
CREATE TABLE words (word extensions.citext PRIMARY KEY, other email, number int)
    CREATE TABLE
INSERT INTO words VALUES ('a', 'A', 1), ('B', 'B', 2), ('c', 'b', 3)
    INSERT 0 3
SELECT number, word = 'A', word <> other, word < 'b', word LIKE 'A%', word ~ 'A', word IN ('A', 'b'), word BETWEEN 'A' AND 'C', word = ANY ('{A,b}'), word = ANY (ARRAY[other]) FROM words
    SELECT 3: number integer, ?column? boolean, ?column? boolean, ?column? boolean, ?column? boolean, ?column? boolean, ?column? boolean, ?column? boolean, ?column? boolean, ?column? boolean
    1|f|t|t|f|f|f|f|f|f
    2|f|f|t|f|f|f|t|f|t
    3|f|t|f|f|f|f|f|f|f
SELECT number, word IS DISTINCT FROM other, nullif(word, other), pg_typeof(nullif(word, other)), CASE word WHEN other THEN 1 END, (word, 1) = (other, 1), (word, 1) < (other, 2) FROM words
    SELECT 3: number integer, ?column? boolean, nullif text, pg_typeof regtype, case integer, ?column? boolean, ?column? boolean
    1|t|a|text|null|f|f
    2|f|null|text|1|t|t
    3|t|c|text|null|f|f
SELECT number, ARRAY[word] = ARRAY[other::extensions.citext], word || other, (word || ARRAY[word])::text, greatest(word, 'b')::text, word IN (SELECT other FROM words) FROM words
    SELECT 3: number integer, ?column? boolean, ?column? text, text text, greatest text, ?column? boolean
    1|t|aA|{a,a}|b|f
    2|t|BB|{B,B}|B|t
    3|f|cb|{c,c}|c|f
SELECT number, strpos('A', word), strpos(word, 'A'), replace(word, 'b', 'x'), extensions.strpos('A', word) FROM words
    SELECT 3: number integer, strpos integer, strpos integer, replace text, strpos integer
    1|0|0|a|1
    2|0|0|B|0
    3|0|0|c|0
SELECT min(word), max(word), extensions.min(word)::text, pg_catalog.min(word), count(DISTINCT other) FROM words
    SELECT 1: min text, max text, min text, min text, count bigint
    B|c|a|B|2
SELECT number FROM words ORDER BY word
    SELECT 3: number integer
    1
    2
    3
SELECT number FROM words WHERE word = 'A'
    SELECT 0: number integer
SELECT number FROM words WHERE word = $1 <<< b
    SELECT 0: number integer <- text
SELECT number FROM words WHERE word > 'B' AND word < 'c'
    SELECT 1: number integer
    1
SELECT number FROM words WHERE word OPERATOR(extensions.=) 'A' OR other = 'a'
    SELECT 1: number integer
    1
SELECT number FROM words WHERE word OPERATOR(extensions.=) ANY (SELECT other FROM words)
    SELECT 2: number integer
    1
    2
SELECT number FROM words WHERE word OPERATOR(extensions.=) (CASE WHEN word = 'b' THEN 'x' ELSE 'b' END)::extensions.citext
    SELECT 1: number integer
    2
SELECT a.number, b.number FROM words a JOIN (SELECT other::extensions.citext AS word, number FROM words) b USING (word)
    SELECT 1: number integer, number integer
    2|2
INSERT INTO words VALUES ('A', 'x', 4) ON CONFLICT (word) DO UPDATE SET number = 5 RETURNING word::text, number
    INSERT 0 1: word text, number integer
    a|5
CREATE TABLE uses (word extensions.citext REFERENCES words ON DELETE CASCADE)
    CREATE TABLE
INSERT INTO uses VALUES ('C')
    INSERT 0 1
DELETE FROM words WHERE number = 3
    DELETE 1
SELECT count(*) FROM uses
    SELECT 1: count bigint
    0
CREATE FUNCTION count_words(text) RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM public.words WHERE word = $1::extensions.citext'
    CREATE FUNCTION
CREATE FUNCTION count_hidden(extensions.citext) RETURNS bigint LANGUAGE plpgsql SET search_path = '' AS 'BEGIN RETURN count(*) FROM public.words WHERE word = $1; END'
    CREATE FUNCTION
SELECT count_words('A'), count_hidden('A')
    SELECT 1: count_words bigint, count_hidden bigint
    0|0
SELECT set_config('search_path', 'public, extensions', false)
    SELECT 1: set_config text
    public, extensions
SELECT count_words('A'), count_hidden('A')
    SELECT 1: count_words bigint, count_hidden bigint
    1|0
SELECT number, word OPERATOR(pg_catalog.=) 'A', pg_catalog.strpos('A', word) FROM words WHERE word = 'A'
    SELECT 1: number integer, ?column? boolean, strpos integer
    5|f|0
CREATE VIEW matches AS SELECT number FROM words WHERE word = 'A'
    CREATE VIEW
CREATE FUNCTION is_first(word citext) RETURNS bool RETURN word = 'A'
    CREATE FUNCTION
SELECT set_config('search_path', 'public', false)
    SELECT 1: set_config text
    public
SELECT number, is_first('a') FROM matches
    SELECT 1: number integer, is_first boolean
    5|t
CREATE TABLE accounts (id int, status extensions.citext)
    CREATE TABLE
CREATE UNIQUE INDEX ON accounts (id, (status = 'x')) WHERE status = 'active'
    CREATE INDEX
INSERT INTO accounts VALUES (1, 'active'), (1, 'active') ON CONFLICT (id, (status = 'x')) WHERE status = 'active' DO NOTHING
    INSERT 0 1

-- An argument of type text selects the overload for text.
SELECT set_config('search_path', 'public, extensions', false)
    SELECT 1: set_config text
    public, extensions
SELECT strpos(word, 'A'::text), replace(word, 'A', 'x'::text), split_part(word, 'A'::varchar, 1), translate(word, 'A'::text, 'x'), regexp_replace(word, 'A', 'x', 1) FROM words
    SELECT 2: strpos integer, replace text, split_part text, translate text, regexp_replace text
    0|B|B|B|B
    0|a|a|a|a
