-- A loop over a cursor evaluates and locks one row for each iteration.
CREATE TABLE seats (id int PRIMARY KEY, is_sold bool DEFAULT false)
    CREATE TABLE
INSERT INTO seats SELECT generate_series(1, 100)
    INSERT 0 100
CREATE FUNCTION sell_seat(int) RETURNS int LANGUAGE sql AS 'UPDATE seats SET is_sold = true WHERE id = $1 RETURNING id'
    CREATE FUNCTION
CREATE FUNCTION sell_seats(last int) RETURNS void LANGUAGE plpgsql AS $$ DECLARE c CURSOR FOR SELECT sell_seat(id) AS sold FROM seats WHERE NOT is_sold ORDER BY id; BEGIN FOR r IN c LOOP EXIT WHEN r.sold = last; END LOOP; END $$
    CREATE FUNCTION
SELECT sell_seats(1), sell_seats(13)
    SELECT 1: sell_seats void, sell_seats void
    |
SELECT count(*) FROM seats WHERE is_sold
    SELECT 1: count bigint
    13
CREATE TABLE customers AS SELECT * FROM (VALUES (1, 'a'), (2, 'a'), (3, 'b'), (4, 'b')) v (id, email)
    SELECT 4
CREATE FUNCTION delete_duplicates() RETURNS void LANGUAGE plpgsql AS $$ DECLARE c CURSOR FOR SELECT * FROM customers ORDER BY id FOR UPDATE; BEGIN FOR r IN c LOOP DELETE FROM customers WHERE email = r.email AND id <> r.id; END LOOP; END $$
    CREATE FUNCTION
SELECT delete_duplicates()
    SELECT 1: delete_duplicates void
    
TABLE customers
    SELECT 2: id integer, email text
    1|a
    3|b
CREATE FUNCTION read_settings() RETURNS SETOF text LANGUAGE plpgsql AS $$ DECLARE c CURSOR FOR SELECT n, current_setting('app.step') AS step, 1 / (4 - n) FROM generate_series(1, 4) n; BEGIN PERFORM set_config('app.step', '0', true); FOR r IN c LOOP RETURN NEXT r.step; PERFORM set_config('app.step', r.n::text, true); EXIT WHEN r.n = 3; END LOOP; END $$
    CREATE FUNCTION
SELECT read_settings()
    SELECT 3: read_settings text
    0
    1
    2
DO $$ DECLARE c CURSOR FOR TABLE customers; BEGIN FOR r IN c LOOP TRUNCATE customers; END LOOP; END $$
    error 55006
-- It does not see the writes of its body, which can change the schema.
DO $$ DECLARE c CURSOR FOR SELECT s.id, (SELECT count(*) FROM seats x WHERE x.id >= s.id) AS remaining FROM seats s; BEGIN FOR r IN c LOOP ASSERT r.remaining = 101 - r.id; INSERT INTO seats VALUES (r.id + 1000); DELETE FROM seats WHERE id = r.id + 1; END LOOP; END $$
    DO
SELECT count(*), min(id), max(id) FROM seats
    SELECT 1: count bigint, min integer, max integer
    101|1|1100
DO $$ DECLARE c CURSOR FOR SELECT tablename FROM pg_tables WHERE schemaname = 'public'; BEGIN FOR r IN c LOOP EXECUTE format('ALTER TABLE %I ADD note text', r.tablename); END LOOP; END $$
    DO
TABLE customers
    SELECT 2: id integer, email text, note text
    1|a|null
    3|b|null
CREATE FUNCTION sum_ids() RETURNS int STABLE LANGUAGE plpgsql AS $$ DECLARE c CURSOR (low int) FOR SELECT id FROM customers WHERE id > low; total int := 0; BEGIN FOR r IN c(0) LOOP total := total + r.id + (SELECT count(*) FROM customers); END LOOP; OPEN c(1); FETCH c INTO found; RETURN total; EXCEPTION WHEN invalid_text_representation THEN RETURN -total; END $$
    CREATE FUNCTION
SELECT sum_ids()
    SELECT 1: sum_ids integer
    -8
-- A cursor takes one statement, and RETURN QUERY only those that return rows.
DO $$ DECLARE r record; BEGIN FOR r IN EXECUTE 'DELETE FROM customers; SELECT 1' LOOP END LOOP; END $$
    error 42P11
DO $$ DECLARE c refcursor; BEGIN OPEN c FOR EXECUTE 'DELETE FROM customers; SELECT 1'; END $$
    error 42P11
DO $$ DECLARE r record; BEGIN FOR r IN EXECUTE 'SELECT 1;;' LOOP END LOOP; END $$
    DO
CREATE FUNCTION run_query(query text) RETURNS SETOF int LANGUAGE plpgsql AS $$ DECLARE n int; BEGIN RETURN QUERY EXECUTE query USING 5; GET DIAGNOSTICS n = ROW_COUNT; RETURN NEXT -n; END $$
    CREATE FUNCTION
SELECT run_query('DELETE FROM customers; SELECT 1')
    error 42601
SELECT run_query('SELECT $1; SELECT $1 + 1 UNION ALL SELECT 7')
    SELECT 4: run_query integer
    -3
    5
    6
    7
SELECT run_query('SELECT ''x''; SELECT 1')
    error 42804
SELECT count(*) FROM customers
    SELECT 1: count bigint
    2
-- OPEN raises the error of a part that depends only on variables, and FETCH that of a row.
CREATE FUNCTION open_customer(id_text text, divisor int) RETURNS text LANGUAGE plpgsql AS $$ DECLARE c CURSOR FOR SELECT 1 / (id - divisor) FROM customers WHERE id = id_text::int; d refcursor; BEGIN OPEN c; OPEN d FOR EXECUTE 'SELECT 1 / $1' USING divisor; RETURN 'valid'; EXCEPTION WHEN data_exception THEN RETURN sqlstate; END $$
    CREATE FUNCTION
SELECT open_customer('x', 1), open_customer('1', 1), open_customer('1', 0)
    SELECT 1: open_customer text, open_customer text, open_customer text
    22P02|valid|22012
-- An expression that is a query sets ROW_COUNT.
CREATE FUNCTION list_counts() RETURNS SETOF int LANGUAGE plpgsql AS $$ DECLARE x int; n int; r customers; BEGIN PERFORM FROM customers; x := 1 + 1; GET DIAGNOSTICS n = ROW_COUNT; RETURN NEXT n; x := (SELECT 1 WHERE false); GET DIAGNOSTICS n = ROW_COUNT; RETURN NEXT n; x := id FROM customers WHERE id < 0; GET DIAGNOSTICS n = ROW_COUNT; RETURN NEXT n; r := (SELECT c FROM customers c WHERE id = 3); RETURN NEXT r.id; END $$
    CREATE FUNCTION
SELECT list_counts()
    SELECT 4: list_counts integer
    0
    1
    2
    3
