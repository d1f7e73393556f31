-- OPEN evaluates a row when it is fetched, in the snapshot of OPEN.
CREATE TABLE seats (id int PRIMARY KEY, price int)
    CREATE TABLE
INSERT INTO seats SELECT n, n FROM generate_series(1, 3000) n
    INSERT 0 3000
CREATE FUNCTION count_seats() RETURNS bigint STABLE LANGUAGE sql AS 'SELECT count(*) FROM seats'
    CREATE FUNCTION
CREATE FUNCTION check_id(id int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN IF id = 3 THEN RAISE 'id 3'; END IF; RETURN id; END $$
    CREATE FUNCTION
CREATE FUNCTION read_steps(query text) RETURNS SETOF text LANGUAGE plpgsql AS $$ DECLARE c refcursor; r text; BEGIN PERFORM set_config('app.step', 'open', true); OPEN c SCROLL FOR EXECUTE query; FOR n IN 1..3 LOOP PERFORM set_config('app.step', n::text, true); FETCH c INTO r; RETURN NEXT r; END LOOP; END $$
    CREATE FUNCTION
SELECT array_agg(s) FROM read_steps('SELECT current_setting(''app.step'') FROM generate_series(1, 5)') s
    SELECT 1: array_agg text[]
    {1,2,3}
SELECT array_agg(s) FROM read_steps('SELECT current_setting(''app.step'') FROM seats ORDER BY -price') s
    SELECT 1: array_agg text[]
    {1,1,1}
SELECT array_agg(s) FROM read_steps('SELECT id FROM seats WHERE price % 5 = current_setting(''app.step'')::int + 0 * price') s
    SELECT 1: array_agg text[]
    {1,2,3}
SELECT array_agg(s) FROM read_steps('SELECT current_setting(''app.step'') FROM seats WHERE false') s
    SELECT 1: array_agg text[]
    {NULL,NULL,NULL}
CREATE FUNCTION read_zones() RETURNS SETOF text LANGUAGE plpgsql AS $$ DECLARE c CURSOR FOR SELECT (timestamptz '2030-01-01' + n * interval '0')::text FROM generate_series(1, 2) n; r text; BEGIN OPEN c; PERFORM set_config('timezone', 'Asia/Tokyo', true); FETCH c INTO r; RETURN NEXT r; PERFORM set_config('timezone', 'UTC', true); FETCH c INTO r; RETURN NEXT r; END $$
    CREATE FUNCTION
SELECT array_agg(s) FROM read_zones() s
    SELECT 1: array_agg text[]
    {"2030-01-01 09:00:00+09","2030-01-01 00:00:00+00"}
CREATE FUNCTION read_snapshot() RETURNS SETOF text LANGUAGE plpgsql AS $$ DECLARE c SCROLL CURSOR FOR SELECT id, count_seats() AS total FROM seats WHERE id % 1000 < 2 ORDER BY id; d CURSOR FOR SELECT count_seats(); r record; q record; BEGIN INSERT INTO seats VALUES (4000); OPEN c; DELETE FROM seats WHERE id = 1; OPEN d; FETCH c INTO r; RETURN NEXT r::text; BEGIN DELETE FROM seats WHERE id = 1000; FETCH c INTO r; RETURN NEXT r::text; RAISE 'undo'; EXCEPTION WHEN raise_exception THEN END; FOR q IN UPDATE seats SET id = id + 3000 WHERE id IN (2000, 2001) RETURNING id LOOP FETCH c INTO r; RETURN NEXT r::text; END LOOP; FETCH LAST FROM c INTO r; RETURN NEXT r::text; FETCH ABSOLUTE 2 FROM c INTO r; RETURN NEXT r::text; FETCH d INTO r; RETURN NEXT r::text; RETURN NEXT count_seats(); END $$
    CREATE FUNCTION
SELECT array_agg(s) FROM read_snapshot() s
    SELECT 1: array_agg text[]
    {"(1,3001)","(1000,3001)","(1001,3001)","(2000,3001)","(4000,3001)","(1000,3001)",(3000),3000}
-- Cursors can be closed in any order, before their first row, by an error, or by the end of their call.
CREATE FUNCTION interleave(depth int) RETURNS text LANGUAGE plpgsql AS $$ DECLARE c refcursor; d refcursor; e refcursor; r text; s text; BEGIN OPEN c FOR SELECT concat(id) FROM seats ORDER BY id; OPEN d FOR SELECT concat(depth, id) FROM seats ORDER BY id; FETCH c INTO r; OPEN e FOR SELECT concat(1); CLOSE c; BEGIN OPEN c FOR SELECT concat(id) FROM seats; FETCH c INTO s; RAISE 'close'; EXCEPTION WHEN raise_exception THEN END; FETCH d INTO s; IF depth > 0 THEN r := r || interleave(depth - 1); END IF; FETCH d INTO s; RETURN r || ' ' || s; END $$
    CREATE FUNCTION
SELECT interleave(n) FROM generate_series(1, 2) n
    SELECT 2: interleave text
    22 03 13
    222 03 13 23
-- An error belongs to the fetch that reaches its row, and leaves the cursor unusable.
CREATE FUNCTION list_errors(query text) RETURNS SETOF text LANGUAGE plpgsql AS $$ DECLARE c refcursor; r text; BEGIN OPEN c FOR EXECUTE query; FOR n IN 1..4 LOOP BEGIN FETCH c INTO r; RETURN NEXT r; EXCEPTION WHEN OTHERS THEN RETURN NEXT SQLSTATE; END; END LOOP; CLOSE c; END $$
    CREATE FUNCTION
SELECT array_agg(s) FROM list_errors('SELECT check_id(n) FROM generate_series(1, 5) n') s
    SELECT 1: array_agg text[]
    {1,2,P0001,55000}
SELECT array_agg(s) FROM list_errors('SELECT 6 / (3 - n) FROM generate_series(1, 5) n') s
    SELECT 1: array_agg text[]
    {3,6,22012,55000}
SELECT array_agg(s) FROM list_errors('SELECT 6 / (3 - n) FROM generate_series(1, 5) n ORDER BY n') s
    SELECT 1: array_agg text[]
    {22012,55000,55000,55000}
SELECT array_agg(s) FROM list_errors('SELECT (SELECT m FROM generate_series(1, n) m) FROM generate_series(1, 5) n') s
    SELECT 1: array_agg text[]
    {1,21000,55000,55000}
SELECT array_agg(s) FROM list_errors('SELECT concat(n, 1 / 0) FROM generate_series(1, 5) n') s
    error 22012
-- A loop over a query reads 10 rows ahead, and then 50.
CREATE SEQUENCE numbers
    CREATE SEQUENCE
CREATE FUNCTION count_steps(query text) RETURNS SETOF text LANGUAGE plpgsql AS $$ DECLARE r text; n int := 0; steps text[]; BEGIN PERFORM set_config('app.step', '0', true); PERFORM set_config('app.first', nextval('numbers')::text, true); FOR r IN EXECUTE query LOOP n := n + 1; PERFORM set_config('app.step', n::text, true); PERFORM nextval('numbers'); INSERT INTO seats SELECT max(id) + 1 FROM seats; steps := steps || r; END LOOP; RETURN QUERY SELECT s || ':' || count(*) FROM unnest(steps) s GROUP BY s; END $$
    CREATE FUNCTION
SELECT count_steps('SELECT current_setting(''app.step'') FROM generate_series(1, 70)')
    SELECT 3: count_steps text
    0:10
    10:50
    60:10
SELECT count_steps('SELECT current_setting(''app.step'') FROM generate_series(1, 70) n ORDER BY -n')
    SELECT 1: count_steps text
    0:70
SELECT count_steps('SELECT currval(''numbers'') - current_setting(''app.first'')::int FROM generate_series(1, 70)')
    SELECT 3: count_steps text
    0:10
    10:50
    60:10
SELECT count_steps('SELECT count_seats() FROM seats WHERE id > 5190')
    SELECT 1: count_steps text
    3210:21
CREATE FUNCTION leave_before_error(failing int, last int) RETURNS text LANGUAGE plpgsql AS $$ DECLARE r record; BEGIN FOR r IN SELECT n, 1 / (failing - n) FROM generate_series(1, 200) n LOOP IF r.n = last THEN RETURN 'left'; END IF; END LOOP; EXCEPTION WHEN division_by_zero THEN RETURN 'error after ' || coalesce(r::text, 'no row'); END $$
    CREATE FUNCTION
SELECT leave_before_error(10, 1), leave_before_error(11, 10), leave_before_error(60, 11), leave_before_error(61, 60), leave_before_error(150, 111)
    SELECT 1: leave_before_error text, leave_before_error text, leave_before_error text, leave_before_error text, leave_before_error text
    error after no row|left|error after (10,0)|left|error after (110,0)
-- The tables of an unfinished query cannot be changed.
CREATE TABLE holds AS SELECT 1 AS id
    SELECT 1
DO $$ DECLARE c CURSOR FOR SELECT concat(id) FROM holds; BEGIN OPEN c; TRUNCATE holds; END $$
    error 55006
DO $$ DECLARE c CURSOR FOR SELECT concat(id) FROM holds; BEGIN OPEN c; MOVE c; DROP TABLE holds; END $$
    error 55006
DO $$ DECLARE r record; BEGIN FOR r IN SELECT concat(id) FROM holds LOOP ALTER TABLE holds ADD note text; END LOOP; END $$
    error 55006
DO $$ DECLARE r record; BEGIN FOR r IN UPDATE holds SET id = 2 RETURNING id LOOP ALTER TABLE holds ADD note text; END LOOP; END $$
    DO
DO $$ DECLARE r record; c CURSOR FOR SELECT concat(id) FROM holds; BEGIN FOR r IN c LOOP EXIT; END LOOP; OPEN c; CLOSE c; BEGIN OPEN c; RAISE 'close'; EXCEPTION WHEN raise_exception THEN END; ALTER TABLE holds DROP note; END $$
    DO
-- A loop over system tables does not see the objects that its body creates.
DO $$ DECLARE c CURSOR FOR SELECT (SELECT count(*) FROM pg_class WHERE relname = 'copy' || (n - 1)) AS found, n FROM generate_series(1, 3) n; BEGIN FOR r IN c LOOP ASSERT r.found = 0; EXECUTE format('CREATE TABLE copy%s ()', r.n); END LOOP; END $$
    DO
DO $$ DECLARE c CURSOR FOR SELECT nextval('numbers'), (SELECT count(*) FROM pg_class WHERE relname = 'copy' || (n - 1)) AS found, n FROM generate_series(11, 13) n; BEGIN FOR r IN c LOOP ASSERT r.found = 0; EXECUTE format('CREATE TABLE copy%s ()', r.n); ASSERT EXISTS (SELECT FROM pg_class WHERE relname = 'copy' || r.n); END LOOP; END $$
    DO
CREATE FUNCTION create_copy(int) RETURNS regclass LANGUAGE plpgsql AS $$ BEGIN EXECUTE format('CREATE TABLE copy%s ()', $1); RETURN 'copy' || $1; END $$
    CREATE FUNCTION
SELECT create_copy(n)::text, (SELECT count(*) FROM pg_class WHERE relname = 'copy' || (n - 1)), to_regclass('copy' || (n - 1))::text FROM generate_series(21, 22) n
    SELECT 2: create_copy text, count bigint, to_regclass text
    copy21|0|null
    copy22|0|copy21
-- An open loop does not prevent a rename, or dropping a trigger or an index that it does not read.
CREATE INDEX seats_price ON seats (price)
    CREATE INDEX
CREATE FUNCTION keep_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END'
    CREATE FUNCTION
CREATE TRIGGER keep_row BEFORE UPDATE ON seats FOR EACH ROW EXECUTE FUNCTION keep_row()
    CREATE TRIGGER
DO $$ DECLARE r record; BEGIN FOR r IN SELECT id FROM seats WHERE id = 2 LOOP DROP INDEX seats_price; ALTER TABLE seats RENAME price TO cost; END LOOP; END $$
    DO
DO $$ DECLARE r record; n int := 0; total int := count(*) FROM seats; BEGIN FOR r IN SELECT concat(id, cost) FROM seats LOOP n := n + 1; IF n = 1 THEN DROP TRIGGER keep_row ON seats; ALTER TABLE seats RENAME cost TO price; ALTER TABLE seats RENAME TO chairs; END IF; END LOOP; ASSERT n = total; END $$
    DO
DO $$ DECLARE r record; BEGIN FOR r IN EXPLAIN TABLE chairs LOOP CREATE INDEX ON chairs (price); EXIT; END LOOP; END $$
    DO
-- A condition without columns is tested once.
CREATE FUNCTION count_iterations(query text) RETURNS int LANGUAGE plpgsql AS $$ DECLARE r record; n int := 0; BEGIN PERFORM set_config('app.step', 'idle', true); FOR r IN EXECUTE query LOOP n := n + 1; PERFORM set_config('app.step', 'busy', true); END LOOP; RETURN n; END $$
    CREATE FUNCTION
SELECT count_iterations('SELECT FROM chairs WHERE id < 100 AND current_setting(''app.step'') = ''idle''')
    SELECT 1: count_iterations integer
    98
SELECT count_iterations('SELECT FROM chairs a JOIN chairs b USING (id) WHERE id < 100 AND current_setting(''app.step'') = ''idle''')
    SELECT 1: count_iterations integer
    98
SELECT count_iterations('SELECT FROM chairs a LEFT JOIN chairs b USING (id) WHERE id < 100 AND current_setting(''app.step'') = ''idle''')
    SELECT 1: count_iterations integer
    98
SELECT count_iterations('SELECT FROM generate_series(1, 100) WHERE current_setting(''app.step'') = ''idle''')
    SELECT 1: count_iterations integer
    100
SELECT count_iterations('SELECT FROM (SELECT DISTINCT id FROM chairs WHERE id < 100) s WHERE current_setting(''app.step'') = ''idle''')
    SELECT 1: count_iterations integer
    98
SELECT count_iterations('SELECT FROM chairs WHERE id < 100 GROUP BY id HAVING current_setting(''app.step'') = ''idle''')
    SELECT 1: count_iterations integer
    98
SELECT count_iterations('SELECT FROM chairs WHERE id < 100 AND current_setting(''app.step'') = ''idle'' FOR UPDATE')
    SELECT 1: count_iterations integer
    98
CREATE TYPE chair_state AS ENUM ('held')
    CREATE TYPE
ALTER TABLE chairs ADD state chair_state DEFAULT 'held'
    ALTER TABLE
DO $$ DECLARE r record; BEGIN FOR r IN SELECT concat(id), state FROM chairs LIMIT 3 LOOP IF r.state::text = 'held' THEN ALTER TYPE chair_state RENAME VALUE 'held' TO 'reserved'; END IF; END LOOP; END $$
    DO
