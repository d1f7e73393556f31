CREATE TYPE nothing AS ()
    CREATE TYPE
SELECT '()'::nothing::text, '{"()"}'::nothing[]::text
    SELECT 1: text text, text text
    ()|{()}
SELECT '( )'::nothing
    error 22P02
SELECT '(,)'::nothing
    error 22P02
CREATE TABLE accounts (id int NOT NULL, code int, name text NOT NULL)
    CREATE TABLE
CREATE FUNCTION run_stable(command text) RETURNS int STABLE LANGUAGE plpgsql AS 'BEGIN EXECUTE command; RETURN 1; END'
    CREATE FUNCTION
CREATE PROCEDURE do_nothing() LANGUAGE sql AS 'SELECT 1'
    CREATE PROCEDURE
SELECT run_stable('NOTIFY changes')
    error 0A000
SELECT run_stable('LOCK accounts')
    error 0A000
SELECT run_stable('ANALYZE accounts')
    error 0A000
SELECT run_stable('SET CONSTRAINTS ALL DEFERRED')
    error 0A000
SELECT run_stable('DO ''BEGIN END''')
    error 0A000
SELECT run_stable('CALL do_nothing()')
    error 0A000
SELECT run_stable('EXPLAIN SELECT 1')
    error 0A000
SELECT run_stable('SELECT pg_notify(''changes'', '''')')
    SELECT 1: run_stable integer
    1
CREATE FUNCTION notify_stable() RETURNS int STABLE LANGUAGE sql AS 'NOTIFY changes; SELECT 1'
    CREATE FUNCTION
SELECT notify_stable()
    error 0A000
CREATE INDEX plain ON accounts (id)
    CREATE INDEX
CREATE UNIQUE INDEX nullable ON accounts (id, code)
    CREATE INDEX
CREATE UNIQUE INDEX partial ON accounts (id) WHERE id > 0
    CREATE INDEX
CREATE UNIQUE INDEX computed ON accounts ((id + 1))
    CREATE INDEX
CREATE UNIQUE INDEX identifying ON accounts (name) INCLUDE (code)
    CREATE INDEX
CREATE TABLE others (id int PRIMARY KEY)
    CREATE TABLE
ALTER TABLE accounts REPLICA IDENTITY USING INDEX plain
    error 42809
ALTER TABLE accounts REPLICA IDENTITY USING INDEX nullable
    error 42809
ALTER TABLE accounts REPLICA IDENTITY USING INDEX partial
    error 0A000
ALTER TABLE accounts REPLICA IDENTITY USING INDEX computed
    error 0A000
ALTER TABLE accounts REPLICA IDENTITY USING INDEX others_pkey
    error 42809
ALTER TABLE accounts REPLICA IDENTITY USING INDEX absent
    error 42704
ALTER TABLE accounts REPLICA IDENTITY USING INDEX identifying
    ALTER TABLE
ALTER TABLE others REPLICA IDENTITY USING INDEX others_pkey
    ALTER TABLE
CREATE INDEX hashed ON accounts USING hash (name text_ops) WITH (fillfactor = 80)
    CREATE INDEX
CREATE INDEX hashed_code ON accounts USING hash (code) WHERE id > 0
    CREATE INDEX
CREATE INDEX ON accounts USING hash (id, code)
    error 0A000
CREATE INDEX ON accounts USING hash (id DESC)
    error 0A000
CREATE INDEX ON accounts USING hash (id) INCLUDE (code)
    error 0A000
CREATE UNIQUE INDEX ON accounts USING hash (id)
    error 0A000
CREATE INDEX ON accounts USING hash (id) WITH (deduplicate_items = on)
    error 22023
ALTER TABLE accounts ALTER code TYPE bigint
    ALTER TABLE
SELECT relname::text, amname::text, relam FROM pg_class JOIN pg_am ON pg_am.oid = relam WHERE relname LIKE 'hashed%'
    SELECT 2: relname text, amname text, relam oid
    hashed_code|hash|405
    hashed|hash|405
SELECT pg_get_indexdef('hashed_code'::regclass)
    SELECT 1: pg_get_indexdef text
    CREATE INDEX hashed_code ON public.accounts USING hash (code) WHERE (id > 0)
INSERT INTO accounts VALUES (1, 7, 'a'), (2, 7, 'b')
    INSERT 0 2
SELECT id FROM accounts WHERE code = 7 AND id > 0
    SELECT 2: id integer
    1
    2
