SELECT lower('ÉMILE İ ΑΣ ǅ'), upper('müller ß ǅ ÿ ɤ'), initcap('éLAN o''ǆx ٣é 1é'), casefold('ẞ ς İ ſ')
    SELECT 1: lower text, upper text, initcap text, casefold text
    émile i ασ ǆ|MÜLLER ß Ǆ Ÿ Ɤ|Élan O'Ǆx ٣É 1é|ß σ İ s
SELECT lower('É' COLLATE "C"), upper('é' COLLATE "POSIX"), initcap('éa' COLLATE ucs_basic), lower('É' COLLATE pg_c_utf8), lower('É'::name)
    SELECT 1: lower text, upper text, initcap text, lower text, lower text
    É|é|éA|é|É
SELECT 'Émile' ILIKE 'é%', 'Émile' ILIKE 'é%' COLLATE "C", 'É' NOT ILIKE 'é', 'É' ILIKE ANY ('{é}'), 'É' COLLATE "C" ILIKE ANY ('{é}')
    SELECT 1: ?column? boolean, ?column? boolean, ?column? boolean, ?column? boolean, ?column? boolean
    t|f|f|t|f
SELECT 'É' ~* 'é', 'É' ~* '[à-ü]', 'ǅ' ~* 'ǅ', 'ǅ' ~* '[ǅ-ǅ]', 'S' ~* 'ſ', 'ſ' ~* 's', 'É' ~* '[^é]', 'É' ~* 'é' COLLATE "C", 'é' SIMILAR TO '[[:alpha:]]'
    SELECT 1: ?column? boolean, ?column? boolean, ?column? boolean, ?column? boolean, ?column? boolean, ?column? boolean, ?column? boolean, ?column? boolean, ?column? boolean
    t|t|f|t|t|f|f|f|t
SELECT regexp_replace('José ٣!', '[^[:alpha:]]', '', 'g'), regexp_replace('José' COLLATE "C", '\W', '', 'g'), regexp_split_to_array(U&'a\2003b', '\s'), 'ab' ~ U&'(?x)a\2003b'
    SELECT 1: regexp_replace text, regexp_replace text, regexp_split_to_array text[], ?column? boolean
    José|Jos|{a,b}|t
SELECT regexp_replace('été à Noël, 日本_x', '\y', '|', 'g'), regexp_replace('été' COLLATE "C", '\y', '|', 'g'), 'café' ~ '\ycaf\y', 'CAFÉ noir' ~* '\ycafé\y', 'aé' ~ 'a\Y'
    SELECT 1: regexp_replace text, regexp_replace text, ?column? boolean, ?column? boolean, ?column? boolean
    |été| |à| |Noël|, |日本_x||é|t|é|f|t|t
SELECT regexp_matches(E'Zoë\nçà et là', '^(\w+)\y(.*)$', 'gn')
    SELECT 2: regexp_matches text[]
    {Zoë,""}
    {çà," et là"}
SELECT regexp_matches('Zoë' COLLATE "C", '\w+'), substring('Zoë' from '\w+'), 'é' ~ '[[:nosuch:]]'
    error 2201B
SELECT 1 COLLATE "C"
    error 42804
CREATE TABLE people (id int PRIMARY KEY, name text, code varchar(9) COLLATE "C", tags text[] COLLATE "C")
    CREATE TABLE
CREATE UNIQUE INDEX ON people (lower(name))
    CREATE INDEX
CREATE INDEX ON people (upper(name COLLATE "C"))
    CREATE INDEX
INSERT INTO people VALUES (1, 'Émilé', 'Éé', '{É}')
    INSERT 0 1
INSERT INTO people VALUES (2, 'éMILÉ')
    error 23505
SELECT id FROM people WHERE upper(name) = 'ÉMILÉ'
    SELECT 1: id integer
    1
SELECT id FROM people WHERE upper(name COLLATE "C") = 'ÉMILé'
    SELECT 1: id integer
    1
SELECT lower(code), lower(code || name), lower(code COLLATE "default"), lower(coalesce(name, code)), lower(tags[1]), lower(trim(code)::char(3)) FROM people
    SELECT 1: lower text, lower text, lower text, lower text, lower text, lower text
    Éé|ÉéÉmilé|éé|Émilé|É|Éé
SELECT lower(CASE WHEN code <> '' THEN name END), lower(length(code) || name), lower((SELECT code)), upper(name), upper(name COLLATE "C") FROM people
    SELECT 1: lower text, lower text, lower text, upper text, upper text
    émilé|2émilé|Éé|ÉMILÉ|ÉMILé
SELECT lower(x) FROM (SELECT code FROM people UNION ALL SELECT name FROM people) s(x)
    SELECT 2: lower text
    Émilé
    Éé
SELECT lower(max(code)), lower(string_agg(code, ',')), lower(max(name)) FROM people
    SELECT 1: lower text, lower text, lower text
    Éé|Éé|émilé
SELECT lower(tag) FROM people, unnest(tags) tag
    SELECT 1: lower text
    É
SELECT code ILIKE $1, name ILIKE $1 FROM people <<< é%
    SELECT 1: ?column? boolean, ?column? boolean <- text
    f|t
CREATE TABLE copied AS SELECT code, name, name COLLATE "POSIX" AS other FROM people
    SELECT 1
ALTER TABLE copied ALTER code TYPE text, ALTER name TYPE text COLLATE "C"
    ALTER TABLE
SELECT lower(code), lower(name), lower(other) FROM copied
    SELECT 1: lower text, lower text, lower text
    éé|Émilé|Émilé
SELECT attname, attcollation FROM pg_attribute WHERE attrelid = 'copied'::regclass AND attnum > 0
    SELECT 3: attname name, attcollation oid
    code|100
    name|950
    other|951
SELECT datlocprovider, datlocale FROM pg_database WHERE datname = current_database()
    SELECT 1: datlocprovider "char", datlocale text
    b|C.UTF-8
