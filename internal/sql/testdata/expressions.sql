CREATE TABLE t (id int PRIMARY KEY, g int, s varchar(10), n numeric(6,2), a int[])
    CREATE TABLE
CREATE TABLE u (tid int, k int, v text, PRIMARY KEY (tid, k))
    CREATE TABLE
INSERT INTO t VALUES (1, 10, 'a', 1.5, '{1,2}'), (2, 10, 'b', NULL, '{}'), (3, 20, NULL, 3, NULL), (4, NULL, 'a', 4.25, '{3,NULL}')
    INSERT 0 4
INSERT INTO u VALUES (1, 1, 'x'), (1, 2, 'y'), (3, 1, NULL), (9, 1, 'z')
    INSERT 0 4
SELECT 1, 'a', NULL, 1.5, 3000000000, true, -2147483648, 1 + 1 AS two, 'x'::varchar(3), 1::text, (SELECT 1), CASE WHEN true THEN 1 END
    SELECT 1: ?column? integer, ?column? text, ?column? text, ?column? numeric, ?column? bigint, ?column? boolean, ?column? integer, two integer, varchar character varying(3), text text, ?column? integer, case integer
    1|a|null|1.5|3000000000|t|-2147483648|2|x|1|1|1
SELECT
    SELECT 1
    
SELECT FROM t
    SELECT 4
    
    
    
    
SELECT id, g IS NULL, g IN (10, NULL), g NOT IN (10, 30), g BETWEEN 10 AND 15, g NOT BETWEEN SYMMETRIC 15 AND 10, g IS DISTINCT FROM 10 FROM t
    SELECT 4: id integer, ?column? boolean, ?column? boolean, ?column? boolean, ?column? boolean, ?column? boolean, ?column? boolean
    1|f|t|f|t|f|f
    2|f|t|f|t|f|f
    3|f|null|t|f|t|t
    4|t|null|null|null|null|t
SELECT id, 3 = ANY (a), 0 < ALL (a), 3 <> ALL (a), a[1], a[1:1], a[:1], a[5], g = ANY ('{10,NULL}') FROM t
    SELECT 4: id integer, ?column? boolean, ?column? boolean, ?column? boolean, a integer, a integer[], a integer[], a integer, ?column? boolean
    1|f|t|t|1|{1}|{1}|null|t
    2|f|t|t|null|{}|{}|null|t
    3|null|null|null|null|null|null|null|null
    4|t|null|f|3|{3}|{3}|null|null
SELECT (1, 2) < (1, 3), (1, NULL) < (1, 3), (1, NULL) < (2, 3), (1, 2) = (1, NULL), (1, 2) <> (2, NULL), (1, NULL) IS NULL, (NULL, NULL) IS NULL, (1, 2) IS DISTINCT FROM (1, NULL)
    SELECT 1: ?column? boolean, ?column? boolean, ?column? boolean, ?column? boolean, ?column? boolean, ?column? boolean, ?column? boolean, ?column? boolean
    t|null|t|null|t|f|t|t
SELECT (1, 2) = (1, 2, 3)
    error 42601
SELECT coalesce(s, 'none'), coalesce(n, g), nullif(g, 10), greatest(id, g, 3), least(n, 2), coalesce(s, s) FROM t
    SELECT 4: coalesce character varying, coalesce numeric, nullif integer, greatest integer, least numeric, coalesce character varying(10)
    a|1.50|null|10|1.50|a
    a|4.25|null|4|2|a
    b|10|null|10|2|b
    none|3.00|20|20|2|null
SELECT CASE g WHEN 10 THEN 'ten' WHEN 20 THEN 'twenty' ELSE s END, CASE WHEN id > 2 THEN 1 / (id - 2) ELSE 0.5 END FROM t
    SELECT 4: s character varying, case numeric
    a|0
    ten|0.5
    ten|0.5
    twenty|1
SELECT CASE WHEN false THEN 1 / 0 ELSE 1 END
    SELECT 1: case integer
    1
SELECT CASE WHEN 1 THEN 1 END
    error 42804
SELECT CASE WHEN true THEN 1 ELSE 'a'::text END
    error 42804
SELECT 'x'::int FROM t WHERE false
    error 22P02
SELECT ARRAY[1, 2.5], ARRAY[[1, 2], [3, 4]], ARRAY[]::text[], ARRAY['1', '2']::int[], (ARRAY[[1, 2], [3, 4]])[2][1], ARRAY(SELECT id FROM t ORDER BY id DESC)
    SELECT 1: array numeric[], array integer[], array text[], array integer[], array integer, array integer[]
    {1,2.5}|{{1,2},{3,4}}|{}|{1,2}|3|{4,3,2,1}
SELECT ARRAY[]
    error 42P18
SELECT t, (t).s, (t.*)::text, row_to_json(t), ROW(id, s) FROM t
    SELECT 4: t user-defined, s character varying(10), t text, row_to_json json, row record
    (1,10,a,1.50,"{1,2}")|a|(1,10,a,1.50,"{1,2}")|{"id":1,"g":10,"s":"a","n":1.50,"a":[1,2]}|(1,a)
    (2,10,b,,{})|b|(2,10,b,,{})|{"id":2,"g":10,"s":"b","n":null,"a":[]}|(2,b)
    (3,20,,3.00,)|null|(3,20,,3.00,)|{"id":3,"g":20,"s":null,"n":3.00,"a":null}|(3,)
    (4,,a,4.25,"{3,NULL}")|a|(4,,a,4.25,"{3,NULL}")|{"id":4,"g":null,"s":"a","n":4.25,"a":[3,null]}|(4,a)
SELECT (t).* FROM t WHERE t IS NOT NULL
    SELECT 1: id integer, g integer, s character varying(10), n numeric(6,2), a integer[]
    1|10|a|1.50|{1,2}
SELECT ROW(1, 2, 'abc', 4, NULL)::t
    SELECT 1: row user-defined
    (1,2,abc,4.00,)
SELECT NULL IS TRUE, NULL IS NOT FALSE, NULL::bool IS UNKNOWN, true IS NOT UNKNOWN, NOT NULL, NULL AND false, NULL OR true
    SELECT 1: ?column? boolean, ?column? boolean, ?column? boolean, ?column? boolean, ?column? boolean, ?column? boolean, ?column? boolean
    f|t|t|t|null|f|t
SELECT s LIKE 'a%', s NOT ILIKE 'A', s SIMILAR TO '(a|c)', s ~ '^b', s || id, s COLLATE "C" FROM t
    SELECT 4: ?column? boolean, ?column? boolean, ?column? boolean, ?column? boolean, ?column? text, s character varying(10)
    f|t|f|t|b2|b
    null|null|null|null|null|null
    t|f|t|f|a1|a
    t|f|t|f|a4|a
SELECT ('{"a": [1, 2]}'::jsonb)['a'][1], '{"a": 1}'::jsonb ->> 'a', 1 OPERATOR(pg_catalog.+) 2
    SELECT 1: jsonb jsonb, ?column? text, ?column? integer
    2|1|3
SELECT current_user = session_user, current_schema, current_date = now()::date, localtimestamp(0) IS NULL
    SELECT 1: ?column? boolean, current_schema name, ?column? boolean, ?column? boolean
    t|public|t|f
SELECT make_interval(days => 3, mins => 2), extract(year FROM date '2020-02-03'), substring('hello' FROM 2 FOR 2), trim(BOTH 'x' FROM 'xax'), position('l' IN 'hello')
    SELECT 1: make_interval interval, extract numeric, substring text, btrim text, position integer
    3 days 00:02:00|2020|el|a|3
SELECT timestamptz '2020-01-01 00:00+00' AT TIME ZONE 'UTC', date '2020-01-01' < timestamp '2020-01-02', (date '2020-01-01', 1) < (timestamp '2020-01-01', 2)
    SELECT 1: timezone timestamp without time zone, ?column? boolean, ?column? boolean
    2020-01-01 00:00:00|t|t
SELECT missing FROM t
    error 42703
SELECT x.id FROM t
    error 42P01
SELECT t.missing FROM t
    error 42703
SELECT id FROM t, t
    error 42712
SELECT id FROM t a, t b
    error 42702
SELECT missing(1)
    error 42883
SELECT 1 + true
    error 42883
SELECT id FROM t WHERE id
    error 42804
SELECT * FROM missing
    error 42P01
SELECT *
    error 42601
SELECT 2147483647 + id FROM t
    error 22003
-- Parameter types.
SELECT $1, $2 + 1, $3::numeric(3,1), $4 = s FROM t WHERE id = $5 <<< a <<< 2 <<< 1.25 <<< a <<< 1
    SELECT 1: ?column? text, ?column? integer, numeric numeric(3,1), ?column? boolean <- text, integer, numeric, text, integer
    a|3|1.3|t
SELECT id FROM t WHERE id = ANY ($1) AND g IN ($2, $3) ORDER BY id LIMIT $4 OFFSET $5 <<< {1,2,3} <<< 10 <<< 20 <<< 2 <<< 1
    SELECT 2: id integer <- integer[], integer, integer, bigint, bigint
    2
    3
SELECT id FROM t WHERE $1 BETWEEN id AND g AND s = coalesce($2, s) <<< 2 <<< null
    SELECT 2: id integer <- integer, character varying
    1
    2
SELECT id FROM t WHERE ($1::int IS NULL OR g = $1) AND (id, g) > ($2, $3) <<< null <<< 2 <<< 5
    SELECT 3: id integer <- integer, integer, integer
    2
    3
    4
SELECT $2::int <<< 1 <<< 2
    error 42P18
SELECT $1::regclass = 't'::regclass <<< t
    SELECT 1: ?column? boolean <- regclass
    t
INSERT INTO t (id, s, n) VALUES ($1, $2, $3) RETURNING * <<< 5 <<< hello <<< 1.239
    INSERT 0 1: id integer, g integer, s character varying(10), n numeric(6,2), a integer[] <- integer, character varying, numeric
    5|null|hello|1.24|null
INSERT INTO t (id, s) SELECT $1, $2 RETURNING id, s <<< 6 <<< hello
    INSERT 0 1: id integer, s character varying(10) <- integer, character varying
    6|hello
UPDATE t SET g = g + $1, s = $2 WHERE id = $3 RETURNING g <<< 1 <<< far too long a text <<< 1
    error 22001
SELECT id FROM u, (VALUES (1)) v (id) WHERE k / 0 + NULL = 1 OR tid = 9
    SELECT 1: id integer
    1

-- Intermediate sums of a variance are exact and unbounded.
SELECT trim_scale(variance(a) * 1e1000) FROM (VALUES (0), (3e-500), (-3e-500), (4e-500 - 1e-16383), (-4e-500 + 1e-16383)) v (a)
    SELECT 1: trim_scale numeric
    12
SELECT variance(9e131071 + x), stddev_pop(9e131071 - x * 0.5) FROM generate_series(1, 5) x
    SELECT 1: variance numeric, stddev_pop numeric
    2.5000000000000000|0.70710678118654752440

-- A month name does not make the next token start with the year.
SELECT 'Jan2024-01'::date
    error 22008
SELECT 'Jan-2024-01'::date, 'Jan01-2024'::date, 'Jan 2024 01'::date
    SELECT 1: date date, date date, date date
    2024-01-01|2024-01-01|2024-01-01

SELECT pg_size_pretty(n), pg_size_pretty(-n) FROM unnest('{0,10239,10240,10752,10485247,10485248,1000000000000,9223372036854775807}'::int8[]) n
    SELECT 8: pg_size_pretty text, pg_size_pretty text
    0 bytes|0 bytes
    10 MB|-10 MB
    10 kB|-10 kB
    10239 bytes|-10239 bytes
    10239 kB|-10239 kB
    11 kB|-11 kB
    8192 PB|-8192 PB
    931 GB|-931 GB
SELECT * FROM pg_available_extensions() WHERE name = 'plpgsql'
    SELECT 1: name name, default_version text, comment text
    plpgsql|1.0|PL/pgSQL procedural language

-- A lazy quantifier does not skip a group that matches no characters.
SELECT p, regexp_match('ab', p) FROM unnest(ARRAY['(^)??', '(^)*?', '()??a', '(^){0,2}?', '(?:(^))??', 'a(^)??b', 'b($)??', '(a)??', '(a*?)??', '((^)??)??', '(^)+?a*?']) p
    SELECT 11: p text, regexp_match text[]
    ((^)??)??|{NULL,NULL}
    ()??a|{""}
    (?:(^))??|{""}
    (^)*?|{""}
    (^)+?a*?|{""}
    (^)??|{""}
    (^){0,2}?|{""}
    (a)??|{NULL}
    (a*?)??|{NULL}
    a(^)??b|{NULL}
    b($)??|{""}
