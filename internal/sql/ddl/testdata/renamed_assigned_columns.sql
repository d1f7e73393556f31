-- A body keeps writing a column after its rename, also when another column takes the old name.
CREATE TABLE users (id int PRIMARY KEY, name text UNIQUE, tags text[], visits int DEFAULT 0)
    CREATE TABLE
CREATE UNIQUE INDEX ON users (lower(name)) WHERE name <> ''
    CREATE INDEX
CREATE TABLE log (name text)
    CREATE TABLE
CREATE FUNCTION add_user(id int, name text) RETURNS text BEGIN ATOMIC INSERT INTO log (name) VALUES (name); INSERT INTO users (id, name) VALUES (id, name) RETURNING name; END
    CREATE FUNCTION
CREATE PROCEDURE set_name(text) BEGIN ATOMIC UPDATE users SET (name, visits) = ($1 || name, 1), tags[1] = name WHERE id = 1; END
    CREATE PROCEDURE
CREATE PROCEDURE visit(text) BEGIN ATOMIC INSERT INTO users AS u (id, name) VALUES (9, $1) ON CONFLICT (name) DO UPDATE SET name = excluded.name || u.name WHERE excluded.name <> ''; END
    CREATE PROCEDURE
CREATE PROCEDURE visit_lower(text) BEGIN ATOMIC INSERT INTO users (id, name) VALUES (8, $1) ON CONFLICT (lower(name)) WHERE name <> '' DO UPDATE SET visits = users.visits + 10; END
    CREATE PROCEDURE
CREATE PROCEDURE merge_user(int, text) BEGIN ATOMIC MERGE INTO users USING (SELECT $1 AS id, $2 AS name) s ON users.id = s.id WHEN MATCHED THEN UPDATE SET name = s.name WHEN NOT MATCHED THEN INSERT (id, name) VALUES (s.id, s.name); END
    CREATE PROCEDURE
CREATE PROCEDURE move_user() BEGIN ATOMIC WITH changed AS (UPDATE users SET name = 'moved' WHERE id = 4 RETURNING name) INSERT INTO log (name) SELECT name FROM changed; END
    CREATE PROCEDURE
ALTER TABLE users RENAME name TO login
    ALTER TABLE
ALTER TABLE users RENAME tags TO name
    ALTER TABLE
SELECT add_user(1, 'ann'), add_user(2, 'bob'), add_user(3, 'cat')
    ann|bob|cat
CALL set_name('x')
    CALL
CALL visit('bob')
    CALL
CALL visit_lower('CAT')
    CALL
CALL merge_user(3, 'dan')
    CALL
CALL merge_user(4, 'eve')
    CALL
CALL move_user()
    CALL
TABLE users ORDER BY id
    1|xann|{ann}|1
    2|bobbob|null|0
    3|dan|null|10
    4|moved|null|0
TABLE log ORDER BY 1
    ann
    bob
    cat
    moved

-- The rename of a column that only shares its name with one in the body adds no dependency on the other columns of a function in FROM.
CREATE TABLE jobs (id int, legacy int, status text)
    CREATE TABLE
CREATE TABLE runs (job_id int, status text)
    CREATE TABLE
INSERT INTO jobs VALUES (1, 2, 'new')
    INSERT 0 1
INSERT INTO runs VALUES (1, 'ok')
    INSERT 0 1
CREATE FUNCTION list_jobs() RETURNS SETOF jobs LANGUAGE sql STABLE AS 'TABLE jobs'
    CREATE FUNCTION
CREATE FUNCTION count_jobs() RETURNS bigint RETURN (SELECT count(*) FROM list_jobs() j WHERE j.id IN (SELECT job_id FROM runs WHERE status = 'ok'))
    CREATE FUNCTION
ALTER TABLE jobs RENAME status TO state
    ALTER TABLE
ALTER TABLE jobs ALTER legacy TYPE bigint
    ALTER TABLE
ALTER TABLE jobs DROP legacy CASCADE
    ALTER TABLE
SELECT count_jobs()
    1
