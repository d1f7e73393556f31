CREATE TABLE t (id int PRIMARY KEY, g int, s varchar(10), n numeric(6,2), a int[])
    CREATE TABLE
CREATE TABLE u (tid int, k int, v text, PRIMARY KEY (tid, k))
    CREATE TABLE
INSERT INTO t VALUES (1, 10, 'a', 1.5, '{1,2}'), (2, 10, 'b', NULL, '{}'), (3, 20, NULL, 3, NULL), (4, NULL, 'a', 4.25, '{3,NULL}')
    INSERT 0 4
INSERT INTO u VALUES (1, 1, 'x'), (1, 2, 'y'), (3, 1, NULL), (9, 1, 'z')
    INSERT 0 4
CREATE FUNCTION add(a int, b int DEFAULT 10, c int DEFAULT 100) RETURNS bigint LANGUAGE sql IMMUTABLE STRICT AS 'SELECT a + add.b + $3'
    CREATE FUNCTION
SELECT add(1), add(1, 2), add(1, c => 3), add(b => 1, a => 2), add(NULL), public.add('1')
    SELECT 1: add bigint, add bigint, add bigint, add bigint, add bigint, add bigint
    111|103|14|103|null|111
SELECT add(b => 1)
    error 42883
SELECT add(1, a => 1)
    error 42883
SELECT add(a => 1, 2)
    error 42601
CREATE FUNCTION total(VARIADIC xs numeric[]) RETURNS numeric LANGUAGE sql AS 'SELECT sum(x) FROM unnest(xs) x'
    CREATE FUNCTION
SELECT total(1, 2.5), total(VARIADIC ARRAY[1, 2])
    SELECT 1: total numeric, total numeric
    3.5|3
CREATE FUNCTION rows_of(p int) RETURNS SETOF u LANGUAGE sql STABLE AS 'SELECT * FROM u WHERE tid = p'
    CREATE FUNCTION
SELECT id, r.* FROM t LEFT JOIN rows_of(id) r ON true
    SELECT 5: id integer, tid integer, k integer, v text
    1|1|1|x
    1|1|2|y
    2|null|null|null
    3|3|1|null
    4|null|null|null
SELECT rows_of(1)
    SELECT 2: rows_of user-defined
    (1,1,x)
    (1,2,y)
CREATE FUNCTION row_of(p int) RETURNS u LANGUAGE sql AS 'SELECT u FROM u WHERE tid = p ORDER BY k DESC'
    CREATE FUNCTION
SELECT row_of(1), (row_of(1)).v, row_of(2) IS NULL
    SELECT 1: row_of user-defined, v text, ?column? boolean
    (1,2,y)|y|t
SELECT * FROM row_of(2)
    SELECT 1: tid integer, k integer, v text
    null|null|null
CREATE FUNCTION keys_of(tid int) RETURNS TABLE (key int) LANGUAGE sql AS 'SELECT k FROM u WHERE tid = keys_of.tid'
    CREATE FUNCTION
SELECT *, x FROM keys_of(1) x
    SELECT 2: key integer, x integer
    1|1
    2|2
SELECT keys_of(1)
    SELECT 2: keys_of integer
    1
    2
CREATE FUNCTION pair(x int, OUT twice int, OUT name text) LANGUAGE sql AS $$SELECT x * 2, 'n'$$
    CREATE FUNCTION
SELECT pair(1), * FROM pair(2)
    SELECT 1: pair record, twice integer, name text
    (2,n)|4|n
CREATE FUNCTION wrong() RETURNS int LANGUAGE sql AS 'SELECT 1, 2'
    error 42P13
CREATE FUNCTION wrong() RETURNS int LANGUAGE sql AS 'SELECT true'
    error 42P13
CREATE FUNCTION wrong() RETURNS int LANGUAGE sql AS 'DELETE FROM u'
    error 42P13
CREATE FUNCTION wrong() RETURNS int LANGUAGE sql AS 'SELECT missing'
    error 42703
CREATE FUNCTION factorial_of(n int) RETURNS numeric LANGUAGE sql AS 'SELECT CASE WHEN n <= 1 THEN 1 ELSE n * factorial_of(n - 1) END'
    CREATE FUNCTION
SELECT factorial_of(25)
    SELECT 1: factorial_of numeric
    15511210043330985984000000
CREATE FUNCTION forever() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN forever(); END'
    CREATE FUNCTION
SELECT forever()
    error 54001
-- Visibility of a statement's own writes.
CREATE TABLE log (n bigint)
    CREATE TABLE
CREATE FUNCTION count_volatile() RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT count(*) FROM log); END'
    CREATE FUNCTION
CREATE FUNCTION count_stable() RETURNS bigint LANGUAGE plpgsql STABLE AS 'BEGIN RETURN (SELECT count(*) FROM log); END'
    CREATE FUNCTION
INSERT INTO log SELECT count_volatile() FROM generate_series(1, 3) RETURNING n
    INSERT 0 3: n bigint
    0
    1
    2
INSERT INTO log SELECT count_stable() + 0 * count_volatile() FROM generate_series(1, 3) RETURNING n
    INSERT 0 3: n bigint
    3
    3
    3
CREATE FUNCTION append_log(x bigint) RETURNS bigint LANGUAGE sql AS 'INSERT INTO log VALUES (x); SELECT count(*) FROM log'
    CREATE FUNCTION
SELECT count(append_log(n)) FROM log
    SELECT 1: count bigint
    6
CREATE FUNCTION write_stable() RETURNS void LANGUAGE plpgsql STABLE AS 'BEGIN DELETE FROM log; END'
    CREATE FUNCTION
SELECT write_stable()
    error 0A000
CREATE FUNCTION touch(p int) RETURNS int LANGUAGE sql AS 'UPDATE t SET g = 0 WHERE id = p RETURNING id'
    CREATE FUNCTION
UPDATE t SET n = touch(id) WHERE id = 1
    error 27000
-- PL/pgSQL, DO and CALL.
CREATE FUNCTION ambiguous(g int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT max(g) FROM t); END'
    CREATE FUNCTION
SELECT ambiguous(1)
    error 42702
CREATE FUNCTION describe(p int) RETURNS TABLE (key int, label text) LANGUAGE plpgsql AS $$DECLARE r record; BEGIN FOR r IN SELECT * FROM u WHERE tid = p LOOP key := r.k; label := upper(r.v); RETURN NEXT; END LOOP; RETURN QUERY SELECT 0, s::text FROM t WHERE id = p; END$$
    CREATE FUNCTION
SELECT * FROM describe(1)
    SELECT 3: key integer, label text
    0|a
    1|X
    2|Y
DO $$BEGIN CREATE TABLE made (x int PRIMARY KEY); INSERT INTO made VALUES (1); BEGIN INSERT INTO made VALUES (2), (1); EXCEPTION WHEN unique_violation THEN INSERT INTO made VALUES (3); END; END$$
    DO
TABLE made
    SELECT 2: x integer
    1
    3
CREATE PROCEDURE bump(step int, INOUT result int DEFAULT NULL) LANGUAGE plpgsql AS 'BEGIN UPDATE made SET x = x + step WHERE x > 1 RETURNING x INTO result; END'
    CREATE PROCEDURE
CALL bump(10)
    CALL: result integer
    13
CALL bump(result => 0, step => $1) <<< 5
    CALL: result integer <- integer
    18
CREATE PROCEDURE clear() LANGUAGE sql AS 'DELETE FROM made'
    CREATE PROCEDURE
CALL clear()
    CALL
SELECT clear()
    error 42809
CALL add(1)
    error 42809
CREATE SCHEMA other
    CREATE SCHEMA
CREATE TABLE other.t (id int)
    CREATE TABLE
CREATE FUNCTION count_other() RETURNS bigint LANGUAGE sql SET search_path = other AS 'SELECT count(*) FROM t'
    CREATE FUNCTION
SELECT count_other(), (SELECT count(*) FROM t)
    SELECT 1: count_other bigint, count bigint
    0|4
SELECT count(*) FROM t
    SELECT 1: count bigint
    4
SELECT set_config('search_path', 'other, public', false)
    SELECT 1: set_config text
    other, public
SELECT count(*) FROM t
    SELECT 1: count bigint
    0
SELECT pg_advisory_xact_lock(1), pg_try_advisory_xact_lock(1, 2)
    SELECT 1: pg_advisory_xact_lock void, pg_try_advisory_xact_lock boolean
    |t
CREATE FUNCTION nothing() RETURNS void LANGUAGE sql AS 'SELECT 1'
    CREATE FUNCTION
SELECT nothing() IS NULL
    SELECT 1: ?column? boolean
    t
CREATE PROCEDURE get_row(INOUT result u) LANGUAGE sql AS $$SELECT ROW(1, 2, 'x')$$
    CREATE PROCEDURE
CALL get_row(NULL)
    CALL: result user-defined
    (1,2,x)
CREATE FUNCTION total(x numeric) RETURNS numeric LANGUAGE sql AS 'SELECT -x'
    CREATE FUNCTION
SELECT total(1), total(1, 2)
    SELECT 1: total numeric, total numeric
    -1|3

-- A set can hold a NULL of a composite type.
CREATE TABLE pairs (a int, b int)
    CREATE TABLE
CREATE FUNCTION list_pairs() RETURNS SETOF pairs LANGUAGE sql AS 'VALUES (NULL::pairs), (ROW(NULL, NULL)::pairs), (ROW(1, random() * 0)::pairs)'
    CREATE FUNCTION
SELECT list_pairs()
    SELECT 3: list_pairs user-defined
    (,)
    (1,0)
    null
SELECT generate_series(1, 4), list_pairs()
    SELECT 4: generate_series integer, list_pairs user-defined
    1|null
    2|(,)
    3|(1,0)
    4|null
SELECT * FROM list_pairs()
    SELECT 3: a integer, b integer
    1|0
    null|null
    null|null
SELECT * FROM ROWS FROM (generate_series(1, 2), list_pairs())
    SELECT 3: generate_series integer, a integer, b integer
    1|null|null
    2|null|null
    null|1|0
