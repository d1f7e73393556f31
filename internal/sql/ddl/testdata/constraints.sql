CREATE TABLE t (id int PRIMARY KEY, code text UNIQUE, amount numeric(6,2) NOT NULL DEFAULT 1 CHECK (amount >= 0), note varchar(5), CHECK (id < 100 OR note IS NULL))
    CREATE TABLE
INSERT INTO t VALUES (1, 'a', 2.5, 'x'), (2, NULL, 3, NULL), (3, NULL, DEFAULT, NULL)
    INSERT 0 3
INSERT INTO t VALUES (1, 'b')
    error 23505
    duplicate key value violates unique constraint "t_pkey" / Key (id)=(1) already exists.
INSERT INTO t VALUES (4, 'a')
    error 23505
    duplicate key value violates unique constraint "t_code_key" / Key (code)=(a) already exists.
INSERT INTO t VALUES (4, 'c'), (5, 'c')
    error 23505
    duplicate key value violates unique constraint "t_code_key" / Key (code)=(c) already exists.
INSERT INTO t VALUES (4, 'd', NULL)
    error 23502
    null value in column "amount" of relation "t" violates not-null constraint / Failing row contains (4, d, null, null).
INSERT INTO t VALUES (NULL)
    error 23502
    null value in column "id" of relation "t" violates not-null constraint / Failing row contains (null, null, 1.00, null).
INSERT INTO t VALUES (4, 'd', -1)
    error 23514
    new row for relation "t" violates check constraint "t_amount_check" / Failing row contains (4, d, -1.00, null).
INSERT INTO t VALUES (100, 'd', 1, 'y')
    error 23514
    new row for relation "t" violates check constraint "t_check" / Failing row contains (100, d, 1.00, y).
INSERT INTO t VALUES (1, 'e', 1), (7, 'f', -1)
    error 23505
    duplicate key value violates unique constraint "t_pkey" / Key (id)=(1) already exists.
UPDATE t SET code = 'a' WHERE id = 2
    error 23505
    duplicate key value violates unique constraint "t_code_key" / Key (code)=(a) already exists.
UPDATE t SET code = 'b' WHERE id = 2
    UPDATE 1
UPDATE t SET code = NULL WHERE id = 1
    UPDATE 1
UPDATE t SET id = id + 10
    UPDATE 3
UPDATE t SET id = 11 WHERE id = 12
    error 23505
    duplicate key value violates unique constraint "t_pkey" / Key (id)=(11) already exists.
SELECT * FROM t ORDER BY id
    11|null|2.50|x
    12|b|3.00|null
    13|null|1.00|null
SELECT id FROM t WHERE code = 'b'
    12
INSERT INTO t VALUES (20, 'b') ON CONFLICT (code) DO UPDATE SET amount = t.amount + 1 RETURNING *
    12|b|4.00|null
INSERT INTO t VALUES (20, 'b'), (11, 'z'), (21, 'y'), (22, 'y') ON CONFLICT DO NOTHING
    INSERT 0 1
INSERT INTO t VALUES (11, 'q', -1) ON CONFLICT DO NOTHING
    error 23514
    new row for relation "t" violates check constraint "t_amount_check" / Failing row contains (11, q, -1.00, null).
INSERT INTO t VALUES (11, 'q') ON CONFLICT (code) DO NOTHING
    error 23505
    duplicate key value violates unique constraint "t_pkey" / Key (id)=(11) already exists.
DELETE FROM t WHERE code = 'b'
    DELETE 1
INSERT INTO t VALUES (30, 'b')
    INSERT 0 1

-- Keys whose stored form loses information.
CREATE TABLE lossy (n numeric, c char(4), f float8, PRIMARY KEY (n, c), UNIQUE (f))
    CREATE TABLE
INSERT INTO lossy VALUES (1.50, 'ab', 0)
    INSERT 0 1
INSERT INTO lossy VALUES (1.5, 'ab ', 1)
    error 23505
    duplicate key value violates unique constraint "lossy_pkey" / Key (n, c)=(1.5, ab  ) already exists.
UPDATE lossy SET n = 1.500
    UPDATE 1
SELECT * FROM lossy
    1.500|ab  |0
SELECT n, f FROM lossy WHERE f = 0
    1.500|0

-- Tables without a key.
CREATE TABLE heap (a int, b text)
    CREATE TABLE
INSERT INTO heap VALUES (3, 'x'), (1, 'x'), (1, 'x'), (NULL, NULL)
    INSERT 0 4
SELECT * FROM heap
    3|x
    1|x
    1|x
    null|null
CREATE INDEX ON heap (a DESC) INCLUDE (b)
    CREATE INDEX
UPDATE heap SET b = 'y' WHERE a = 1
    UPDATE 2
SELECT a, b FROM heap WHERE a = 1
    1|y
    1|y
DELETE FROM heap WHERE a = 1
    DELETE 2
SELECT count(*) FROM heap
    2
CREATE TABLE empty ()
    CREATE TABLE
INSERT INTO empty DEFAULT VALUES
    INSERT 0 1
SELECT count(*) FROM empty
    1

-- Partial, expression and NULLS NOT DISTINCT indexes.
CREATE TABLE users (id int PRIMARY KEY, email text, active bool, tag int, UNIQUE NULLS NOT DISTINCT (tag))
    CREATE TABLE
INSERT INTO users VALUES (1, 'A@x', true, NULL), (2, 'a@x', false, 1)
    INSERT 0 2
CREATE UNIQUE INDEX ON users (lower(email))
    error 23505
    could not create unique index "users_lower_idx" / Key (lower(email))=(a@x) is duplicated.
CREATE UNIQUE INDEX ON users (lower(email)) WHERE active
    CREATE INDEX
INSERT INTO users VALUES (3, 'a@X', true, 3)
    error 23505
    duplicate key value violates unique constraint "users_lower_idx" / Key (lower(email))=(a@x) already exists.
INSERT INTO users VALUES (3, 'b@x', true, NULL)
    error 23505
    duplicate key value violates unique constraint "users_tag_key" / Key (tag)=(null) already exists.
UPDATE users SET active = true WHERE id = 2
    error 23505
    duplicate key value violates unique constraint "users_lower_idx" / Key (lower(email))=(a@x) already exists.
UPDATE users SET active = false WHERE id = 1
    UPDATE 1
UPDATE users SET active = true WHERE id = 2
    UPDATE 1
INSERT INTO users VALUES (4, 'A@X', true, 4) ON CONFLICT (lower(email)) WHERE active DO UPDATE SET tag = 9 RETURNING id, tag
    2|9
CREATE INDEX ON users ((random()))
    error 42P17
CREATE INDEX ON users (id) WHERE now() > '2020-01-01'
    error 42P17
CREATE INDEX ON users (missing)
    error 42703
CREATE INDEX users_pkey ON users (email)
    error 42P07
CREATE INDEX IF NOT EXISTS users_pkey ON users (email)
    CREATE INDEX
CREATE INDEX CONCURRENTLY users_email ON users (email text_pattern_ops)
    CREATE INDEX
SELECT id FROM users WHERE email = 'a@x'
    2
CREATE UNIQUE INDEX CONCURRENTLY users_active ON users ((id / 10))
    error 23505
    could not create unique index "users_active" / Key ((id / 10))=(0) is duplicated.
DROP INDEX users_pkey
    error 2BP01
DROP INDEX CONCURRENTLY users_email
    DROP INDEX
DROP INDEX users_email
    error 42704
DROP INDEX users
    error 42809

-- Generated, serial and identity columns.
CREATE TABLE g (id serial PRIMARY KEY, a int, b int GENERATED ALWAYS AS (a * 2) STORED UNIQUE, c bigint GENERATED ALWAYS AS IDENTITY (START 10 INCREMENT 5))
    CREATE TABLE
INSERT INTO g (a) VALUES (1), (2), (3) RETURNING *
    1|1|2|10
    2|2|4|15
    3|3|6|20
UPDATE g SET a = a + 10 WHERE id = 1 RETURNING *
    1|11|22|10
UPDATE g SET a = 2 WHERE id = 3
    error 23505
    duplicate key value violates unique constraint "g_b_key" / Key (b)=(4) already exists.
INSERT INTO g (a, b) VALUES (1, 1)
    error 428C9
INSERT INTO g (a, c) VALUES (1, 1)
    error 428C9
SELECT id FROM g WHERE b = 22
    1

-- Invalid definitions.
CREATE TABLE t (a int)
    error 42P07
CREATE TABLE IF NOT EXISTS t (a int)
    CREATE TABLE
CREATE TABLE bad (a int, a int)
    error 42701
CREATE TABLE bad (a nosuchtype)
    error 42704
CREATE TABLE bad (a int PRIMARY KEY, b int PRIMARY KEY)
    error 42P16
CREATE TABLE bad (a int, PRIMARY KEY (b))
    error 42703
CREATE TABLE bad (a int, PRIMARY KEY (a, a))
    error 42701
CREATE TABLE bad (a int DEFAULT 'x')
    error 22P02
CREATE TABLE bad (a int DEFAULT true)
    error 42804
CREATE TABLE bad (a int DEFAULT 1 DEFAULT 2)
    error 42601
CREATE TABLE bad (a int, b int DEFAULT a)
    error 0A000
CREATE TABLE bad (a int DEFAULT (SELECT 1))
    error 0A000
CREATE TABLE bad (a int CHECK (a))
    error 42804
CREATE TABLE bad (a int CHECK (b > 0))
    error 42703
CREATE TABLE bad (a int CHECK (sum(a) > 0))
    error 42803
CREATE TABLE bad (a int NULL NOT NULL)
    error 42601
CREATE TABLE bad (a json PRIMARY KEY)
    error 42704
CREATE TABLE bad (a text GENERATED ALWAYS AS IDENTITY)
    error 22023
CREATE TABLE bad (a int GENERATED ALWAYS AS (b) STORED, b int GENERATED ALWAYS AS (1) STORED)
    error 42P17
CREATE TABLE bad (a timestamptz GENERATED ALWAYS AS (now()) STORED)
    error 42P17
CREATE TABLE bad (a int CONSTRAINT c CHECK (a > 0) CONSTRAINT c CHECK (a > 1))
    error 42710
CREATE TABLE bad (a int NOT NULL DEFERRABLE)
    error 42601
CREATE TABLE bad (ctid int)
    error 42701
CREATE TABLE bad (a void)
    error 42P16
CREATE TABLE bad (a int) WITH (fillfactor = 5)
    error 22023
CREATE TABLE bad (a int) WITH (nonsense = 5)
    error 22023
CREATE TABLE nowhere.bad (a int)
    error 3F000
CREATE TABLE good (a int UNIQUE PRIMARY KEY, b int UNIQUE UNIQUE) WITH (fillfactor = 50, autovacuum_enabled = false)
    CREATE TABLE
SELECT conname, contype FROM pg_constraint WHERE conrelid = 'good'::regclass ORDER BY 1
    good_a_not_null|n
    good_b_key|u
    good_pkey|p
VACUUM (FREEZE, ANALYZE) good
    VACUUM
ANALYZE good (a)
    ANALYZE
ANALYZE missing
    error 42P01
CREATE TABLE copied AS SELECT id, code, 'x' AS constant FROM t
    SELECT 4
SELECT * FROM copied ORDER BY id
    11|null|x
    13|null|x
    21|y|x
    30|b|x
CREATE TABLE no_rows (renamed) AS SELECT id FROM t WITH NO DATA
    CREATE TABLE AS
SELECT id INTO selected FROM t WHERE id < 20
    SELECT 2
CREATE TABLE alike (LIKE t INCLUDING DEFAULTS, extra int)
    CREATE TABLE
INSERT INTO alike (id) VALUES (1) RETURNING *
    1|null|1.00|null|null
