-- Sequences.
CREATE SEQUENCE s
    CREATE SEQUENCE
SELECT nextval('s'), nextval('s'), currval('s')
    1|2|2
SELECT max(nextval('s')) FROM generate_series(1, 5000)
    5002
SELECT setval('s', 100000)
    100000
SELECT nextval('s')
    100001
SELECT setval('s', 7, false)
    7
SELECT nextval('s')
    7
SELECT setval('s', 0)
    error 22003
ALTER SEQUENCE s RESTART WITH 20 INCREMENT 10
    ALTER SEQUENCE
SELECT nextval('s'), nextval('s')
    20|30
CREATE SEQUENCE short AS smallint START 32766
    CREATE SEQUENCE
SELECT nextval('short'), nextval('short')
    32766|32767
SELECT nextval('short')
    error 2200H
CREATE SEQUENCE ring INCREMENT -2 MINVALUE 1 MAXVALUE 5 CYCLE
    CREATE SEQUENCE
SELECT nextval('ring') FROM generate_series(1, 7)
    5
    3
    1
    5
    3
    1
    5
CREATE SEQUENCE edge START 9223372036854775806 CACHE 10
    CREATE SEQUENCE
SELECT nextval('edge'), nextval('edge')
    9223372036854775806|9223372036854775807
SELECT nextval('edge')
    error 2200H
CREATE SEQUENCE bad INCREMENT 0
    error 22023
CREATE SEQUENCE bad MINVALUE 5 START 1
    error 22023
CREATE SEQUENCE bad AS text
    error 22023
CREATE SEQUENCE s
    error 42P07
CREATE TABLE numbered (id int DEFAULT nextval('s'), label text DEFAULT 'n' || nextval('ring'))
    CREATE TABLE
ALTER SEQUENCE s RENAME TO renamed
    ALTER SEQUENCE
ALTER SEQUENCE ring RENAME TO circle
    ALTER SEQUENCE
INSERT INTO numbered DEFAULT VALUES RETURNING *
    40|n3
SELECT nextval('numbered')
    error 42809
DROP SEQUENCE renamed
    error 2BP01
DROP SEQUENCE circle CASCADE
    DROP SEQUENCE
ALTER SEQUENCE renamed OWNED BY numbered.id
    ALTER SEQUENCE
SELECT pg_get_serial_sequence('numbered', 'id')
    public.renamed
INSERT INTO numbered DEFAULT VALUES RETURNING *
    50|null
DROP TABLE numbered
    DROP TABLE
DROP SEQUENCE renamed
    error 42P01

-- Enums.
CREATE TYPE mood AS ENUM ('sad', 'happy')
    CREATE TYPE
CREATE TYPE mood AS ENUM ()
    error 42710
CREATE TABLE mood (a int)
    error 42710
CREATE TABLE people (m mood PRIMARY KEY DEFAULT 'sad', history mood[])
    CREATE TABLE
INSERT INTO people VALUES ('happy', '{sad,happy}'), (DEFAULT, NULL)
    INSERT 0 2
ALTER TYPE mood ADD VALUE 'calm' BEFORE 'happy'
    ALTER TYPE
ALTER TYPE mood ADD VALUE 'calm'
    error 42710
ALTER TYPE mood ADD VALUE IF NOT EXISTS 'calm'
    ALTER TYPE
ALTER TYPE mood ADD VALUE 'x' AFTER 'missing'
    error 22023
ALTER TYPE mood RENAME VALUE 'happy' TO 'glad'
    ALTER TYPE
INSERT INTO people VALUES ('calm')
    INSERT 0 1
INSERT INTO people VALUES ('happy')
    error 22P02
SELECT * FROM people ORDER BY m
    sad|null
    calm|null
    glad|{sad,glad}
ALTER TYPE mood RENAME TO feeling
    ALTER TYPE
SELECT enumlabel FROM pg_enum WHERE enumtypid = 'feeling'::regtype ORDER BY enumsortorder
    sad
    calm
    glad
DROP TYPE feeling
    error 2BP01
DROP TYPE feeling CASCADE
    DROP TYPE
SELECT count(*) FROM people
    3

-- Functions.
CREATE FUNCTION twice(x int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT x * 2'
    CREATE FUNCTION
CREATE FUNCTION twice(x int) RETURNS int LANGUAGE sql AS 'SELECT 1'
    error 42723
CREATE FUNCTION twice(x text, separator text DEFAULT '-') RETURNS text RETURN x || separator || x
    CREATE FUNCTION
CREATE FUNCTION pair(a int, OUT b int, OUT c text) BEGIN ATOMIC SELECT a, 'c'; END
    CREATE FUNCTION
SELECT twice(2), twice('a'::text), pair(1)
    4|a-a|(1,c)
CREATE OR REPLACE FUNCTION twice(x int) RETURNS text LANGUAGE sql AS 'SELECT 1::text'
    error 42P13
CREATE OR REPLACE FUNCTION twice(y int) RETURNS int LANGUAGE sql AS 'SELECT 1'
    error 42P13
CREATE FUNCTION bad() RETURNS int LANGUAGE sql AS 'SELECT missing'
    error 42703
CREATE FUNCTION bad() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN; '
    error 42601
CREATE FUNCTION bad() LANGUAGE sql AS 'SELECT 1'
    error 42P13
CREATE FUNCTION bad(a int, a int) RETURNS int LANGUAGE sql AS 'SELECT 1'
    error 42P13
CREATE FUNCTION bad(a int DEFAULT 1, b int) RETURNS int LANGUAGE sql AS 'SELECT 1'
    error 42P13
DROP FUNCTION twice
    error 42725
DROP FUNCTION twice(bool)
    error 42883
DROP FUNCTION IF EXISTS twice(bool), twice(text, text)
    DROP FUNCTION
DROP PROCEDURE twice(int)
    error 42809
CREATE TABLE doubled (a int DEFAULT twice(2) CHECK (twice(a) < 10))
    CREATE TABLE
CREATE INDEX ON doubled (twice(a))
    CREATE INDEX
CREATE FUNCTION list_doubled() RETURNS SETOF doubled LANGUAGE sql AS 'SELECT * FROM doubled'
    CREATE FUNCTION
ALTER FUNCTION twice(int) RENAME TO double_it
    ALTER FUNCTION
INSERT INTO doubled DEFAULT VALUES
    INSERT 0 1
ALTER TABLE doubled ADD b int DEFAULT 1
    ALTER TABLE
SELECT * FROM list_doubled()
    4|1
DROP FUNCTION double_it
    error 2BP01
DROP FUNCTION double_it CASCADE
    DROP FUNCTION
INSERT INTO doubled VALUES (100)
    INSERT 0 1
DROP TABLE doubled
    error 2BP01
DROP TABLE doubled CASCADE
    DROP TABLE

-- Views keep their meaning while their tables change.
CREATE TABLE a (id int PRIMARY KEY, x int, unused int)
    CREATE TABLE
CREATE TABLE b (id int, y int)
    CREATE TABLE
INSERT INTO a VALUES (1, 10, 0), (2, 20, 0)
    INSERT 0 2
INSERT INTO b VALUES (1, 100)
    INSERT 0 1
CREATE VIEW star AS SELECT * FROM b JOIN (SELECT id, x FROM a) a USING (id)
    CREATE VIEW
CREATE VIEW named (total) AS WITH b AS (SELECT * FROM b) SELECT x + y FROM a, b WHERE a.id = b.id
    CREATE VIEW
CREATE VIEW whole AS SELECT to_jsonb(b) FROM b WHERE public.b.y > 0
    CREATE VIEW
CREATE VIEW nested AS SELECT * FROM named
    CREATE VIEW
ALTER TABLE b ADD x int DEFAULT 5
    ALTER TABLE
ALTER TABLE a RENAME x TO z
    ALTER TABLE
ALTER TABLE a RENAME z TO y
    ALTER TABLE
ALTER TABLE a RENAME TO c
    ALTER TABLE
ALTER TABLE b RENAME TO d
    ALTER TABLE
SELECT * FROM star
    1|100|10
SELECT * FROM whole
    {"x": 5, "y": 100, "id": 1}
DROP VIEW whole
    DROP VIEW
SELECT * FROM nested
    110
ALTER TABLE c DROP unused
    ALTER TABLE
ALTER TABLE d DROP x
    ALTER TABLE
ALTER TABLE c DROP y
    error 2BP01
ALTER TABLE c ALTER y TYPE bigint
    error 0A000
CREATE OR REPLACE VIEW named (total, extra) AS SELECT 1, 2
    CREATE VIEW
CREATE OR REPLACE VIEW named (total) AS SELECT 1
    error 42P16
CREATE OR REPLACE VIEW named (other, extra) AS SELECT 1, 2
    error 42P16
CREATE OR REPLACE VIEW c AS SELECT 1
    error 42809
CREATE VIEW bad AS SELECT 1 AS a, 2 AS a
    error 42701
ALTER VIEW named RENAME total TO amount
    ALTER VIEW
SELECT * FROM nested, named
    1|1|2
DROP VIEW named
    error 2BP01
DROP TABLE named
    error 42809
DROP VIEW named, nested
    DROP VIEW
DROP TABLE d
    error 2BP01
ALTER TABLE c DROP y CASCADE
    ALTER TABLE
SELECT * FROM star
    error 42P01

-- Schemas.
CREATE SCHEMA app
    CREATE SCHEMA
CREATE SCHEMA app
    error 42P06
CREATE SCHEMA IF NOT EXISTS app
    CREATE SCHEMA
CREATE SCHEMA pg_mine
    error 42939
SELECT set_config('search_path', 'app, public', false)
    app, public
CREATE TYPE size AS ENUM ('s', 'm')
    CREATE TYPE
CREATE FUNCTION pick() RETURNS size LANGUAGE sql AS $$SELECT 'm'::app.size$$
    CREATE FUNCTION
CREATE TABLE c (id serial PRIMARY KEY, s size DEFAULT 's'::size, n int DEFAULT nextval('short'), parent int REFERENCES c)
    CREATE TABLE
CREATE VIEW sizes AS SELECT id, s FROM c
    CREATE VIEW
SELECT current_schema(), current_schemas(true), 'public.c'::regclass, 'app.c'::regclass
    app|{pg_catalog,app,public}|public.c|c
SELECT set_config('search_path', 'public', false)
    public
INSERT INTO app.c (n) VALUES (1)
    INSERT 0 1
ALTER SCHEMA app RENAME TO shop
    ALTER SCHEMA
INSERT INTO shop.c (n, parent) VALUES (2, 1)
    INSERT 0 1
ALTER TABLE shop.c SET SCHEMA public
    error 42P07
ALTER TABLE d SET SCHEMA shop
    ALTER TABLE
SELECT * FROM shop.sizes, shop.d ORDER BY 1
    1|s|1|100
    2|s|1|100
DROP SCHEMA shop
    error 2BP01
DROP SCHEMA shop CASCADE
    DROP SCHEMA
DROP SCHEMA IF EXISTS shop
    DROP SCHEMA
DROP TABLE IF EXISTS shop.c, missing
    DROP TABLE
DROP SCHEMA public CASCADE
    DROP SCHEMA
CREATE TABLE t (a int)
    error 3F000
CREATE SCHEMA public
    CREATE SCHEMA
CREATE TABLE t (a int)
    CREATE TABLE
SELECT tablename FROM pg_tables WHERE schemaname = 'public'
    t

-- A view over a function that returns a table's row type depends on the columns that it reads.
CREATE TABLE guests (id int, name text, age int, note text)
    CREATE TABLE
INSERT INTO guests VALUES (1, 'Ann', 30, 'x')
    INSERT 0 1
CREATE FUNCTION list_guests() RETURNS SETOF guests LANGUAGE sql AS 'SELECT * FROM guests'
    CREATE FUNCTION
CREATE VIEW all_guests AS SELECT * FROM list_guests()
    CREATE VIEW
ALTER TABLE guests DROP COLUMN name
    error 2BP01
ALTER TABLE guests ALTER age TYPE bigint
    error 0A000
DROP VIEW all_guests
    DROP VIEW
CREATE VIEW guest_ages AS SELECT g.age, (g).id FROM list_guests() g
    CREATE VIEW
ALTER TABLE guests DROP COLUMN id
    error 2BP01
ALTER TABLE guests DROP COLUMN name
    ALTER TABLE
ALTER TABLE guests ADD COLUMN city text
    ALTER TABLE
TABLE guest_ages
    30|1
ALTER TABLE guests DROP COLUMN age CASCADE
    ALTER TABLE
TABLE guest_ages
    error 42P01
