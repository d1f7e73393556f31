CREATE ROLE creation_owner
    CREATE ROLE
CREATE SCHEMA sales
    CREATE SCHEMA
GRANT USAGE ON SCHEMA sales TO creation_owner
    GRANT
CREATE TABLE sales.seats (id int NOT NULL, code text, price int)
    CREATE TABLE
CREATE UNIQUE INDEX codes ON sales.seats (code)
    CREATE INDEX
CREATE INDEX prices ON sales.seats (price)
    CREATE INDEX
ALTER TABLE sales.seats OWNER TO creation_owner
    ALTER TABLE
SET ROLE creation_owner
    SET
CREATE INDEX ON sales.seats (id)
    error 42501
CREATE INDEX IF NOT EXISTS codes ON sales.seats (code)
    error 42501
ALTER TABLE sales.seats ADD PRIMARY KEY (id)
    error 42501
ALTER TABLE sales.seats ADD UNIQUE (id)
    error 42501
ALTER TABLE sales.seats ADD label text UNIQUE
    error 42501
ALTER TABLE sales.seats ADD number serial
    error 42501
ALTER TABLE sales.seats ALTER id ADD GENERATED ALWAYS AS IDENTITY
    error 42501
ALTER TABLE sales.seats ALTER price TYPE numeric
    ALTER TABLE
ALTER TABLE sales.seats ADD label text DEFAULT random()::text
    ALTER TABLE
TRUNCATE sales.seats
    TRUNCATE TABLE
CREATE TEMPORARY TABLE scratch (id serial PRIMARY KEY)
    CREATE TABLE
CREATE INDEX ON scratch (id)
    CREATE INDEX
DROP TABLE scratch
    DROP TABLE
SELECT set_config('role', 'none', false)
    none
GRANT CREATE ON SCHEMA sales TO creation_owner
    GRANT
SET ROLE creation_owner
    SET
ALTER TABLE sales.seats ADD number serial PRIMARY KEY
    ALTER TABLE
SELECT set_config('role', 'none', false)
    none
DROP OWNED BY creation_owner
    DROP OWNED
DROP ROLE creation_owner
    DROP ROLE
