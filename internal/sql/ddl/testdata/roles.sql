-- Roles belong to a server, not to a database, so this script drops its own.
CREATE ROLE script_owner
    CREATE ROLE
CREATE ROLE script_owner
    error 42710
CREATE ROLE pg_script
    error 42939
CREATE USER script_app PASSWORD 'secret' VALID UNTIL '2100-01-01 00:00+00'
    CREATE ROLE
CREATE ROLE script_readers NOLOGIN ROLE script_app
    CREATE ROLE
CREATE ROLE script_manager CREATEROLE NOINHERIT IN ROLE script_readers
    CREATE ROLE
CREATE ROLE script_twice LOGIN NOLOGIN
    error 42601
SELECT rolname, rolsuper, rolinherit, rolcreaterole, rolcanlogin, rolpassword, rolvaliduntil FROM pg_roles WHERE rolname LIKE 'script%' ORDER BY 1
    script_app|f|t|f|t|********|2100-01-01 00:00:00+00
    script_manager|f|f|t|f|********|null
    script_owner|f|t|f|f|********|null
    script_readers|f|t|f|f|********|null
SELECT roleid::regrole, member::regrole, admin_option, inherit_option, set_option FROM pg_auth_members WHERE member >= 16384 AND roleid::regrole::text LIKE 'script%' ORDER BY 2
    script_readers|script_app|f|t|t
    script_readers|script_manager|f|f|t
GRANT script_app TO script_readers
    error 0LP01
GRANT script_missing TO script_app
    error 42704
SELECT pg_has_role('script_app', 'script_readers', 'USAGE'), pg_has_role('script_manager', 'script_readers', 'USAGE'), pg_has_role('script_manager', 'script_readers', 'MEMBER')
    t|f|t
SET ROLE script_missing
    error 22023

-- Schemas
CREATE SCHEMA shop AUTHORIZATION script_owner
    CREATE SCHEMA
SET ROLE script_owner
    SET
SELECT current_user, current_role, user, session_user = current_user
    script_owner|script_owner|script_owner|f
CREATE TABLE public.denied (id int)
    error 42501
CREATE SCHEMA denied
    error 42501
CREATE TABLE shop.items (id serial PRIMARY KEY, name text NOT NULL, price int CHECK (price > 0))
    CREATE TABLE
CREATE TABLE shop.events (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, item_id int REFERENCES shop.items ON DELETE CASCADE)
    CREATE TABLE
INSERT INTO shop.items (name, price) VALUES ('pen', 2), ('ink', 5)
    INSERT 0 2
CREATE VIEW shop.names AS SELECT name FROM shop.items
    CREATE VIEW
CREATE FUNCTION shop.count_items() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM shop.items'
    CREATE FUNCTION
CREATE FUNCTION shop.describe() RETURNS text LANGUAGE plpgsql SECURITY DEFINER AS $$ BEGIN RETURN current_user || ' ' || shop.count_items(); END $$
    CREATE FUNCTION
CREATE FUNCTION shop.become(name text) RETURNS text LANGUAGE sql SECURITY DEFINER AS $$ SELECT set_config('role', name, false) $$
    CREATE FUNCTION
CREATE FUNCTION shop.double(int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT 2 * $1'
    CREATE FUNCTION
CREATE VIEW shop.doubled AS SELECT shop.double(21)
    CREATE VIEW
CREATE TYPE shop.size AS ENUM ('small')
    CREATE TYPE
REVOKE EXECUTE ON FUNCTION shop.double FROM PUBLIC
    REVOKE
SELECT * FROM shop.doubled
    42
SELECT set_config('role', 'script_app', false)
    script_app
SELECT * FROM shop.items
    error 42501
SELECT shop.describe()
    error 42501
SELECT set_config('search_path', 'shop, public', false)
    shop, public
SELECT * FROM items
    error 42P01
SELECT current_schemas(false)
    {public}
SET ROLE script_owner
    SET
GRANT USAGE ON SCHEMA shop TO PUBLIC
    GRANT
GRANT SELECT ON names, doubled TO script_readers
    GRANT

-- Queries, views and routines
SET ROLE script_app
    SET
SELECT count(*) FROM items
    error 42501
EXPLAIN SELECT * FROM items
    error 42501
COPY items TO STDOUT
    error 42501
COPY (SELECT * FROM items) TO STDOUT
    error 42501
COPY items FROM STDIN <<< ""
    error 42501
SELECT * FROM names ORDER BY 1
    ink
    pen
SELECT * FROM names FOR UPDATE
    error 42501
SELECT * FROM doubled
    error 42501
SELECT double(1)
    error 42501
SELECT count_items()
    error 42501
SELECT describe(), current_user
    script_owner 2|script_app
SELECT become('script_owner')
    error 42501
DO $$ BEGIN PERFORM describe(); PERFORM * FROM items; END $$
    error 42501
DO $$ BEGIN BEGIN PERFORM become('x'); EXCEPTION WHEN others THEN NULL; END; PERFORM * FROM items; END $$
    error 42501
SELECT table_name FROM information_schema.tables WHERE table_schema = 'shop' ORDER BY 1
    doubled
    names
SET ROLE script_manager
    SET
SELECT * FROM names
    error 42501

-- Data changes
SET ROLE script_owner
    SET
GRANT INSERT, UPDATE, DELETE ON ALL TABLES IN SCHEMA shop TO script_app
    GRANT
SELECT relname, relowner::regrole, relacl::text FROM pg_class WHERE relnamespace = 'shop'::regnamespace ORDER BY 1
    doubled|script_owner|{script_owner=arwdDxtm/script_owner,script_readers=r/script_owner,script_app=awd/script_owner}
    events|script_owner|{script_owner=arwdDxtm/script_owner,script_app=awd/script_owner}
    events_id_seq|script_owner|null
    events_pkey|script_owner|null
    items|script_owner|{script_owner=arwdDxtm/script_owner,script_app=awd/script_owner}
    items_id_seq|script_owner|null
    items_pkey|script_owner|null
    names|script_owner|{script_owner=arwdDxtm/script_owner,script_readers=r/script_owner,script_app=awd/script_owner}
SET ROLE script_app
    SET
INSERT INTO items (name, price) VALUES ('cap', 1)
    error 42501
INSERT INTO items VALUES (10, 'cap', 1)
    INSERT 0 1
INSERT INTO items VALUES (11, 'cap', 1) RETURNING id
    error 42501
INSERT INTO items VALUES (11, 'cap', 1) RETURNING 1
    1
INSERT INTO items VALUES (11, 'cap', 1) ON CONFLICT DO NOTHING
    INSERT 0 0
INSERT INTO items VALUES (11, 'cap', 1) ON CONFLICT (id) DO NOTHING
    error 42501
INSERT INTO items VALUES (11, 'cap', 1)
    error 23505
    duplicate key value violates unique constraint "items_pkey" / 
INSERT INTO events (item_id) VALUES (10)
    INSERT 0 1
UPDATE items SET price = 3
    UPDATE 4
UPDATE items SET price = price + 1
    error 42501
UPDATE items SET price = 3 WHERE id = 1
    error 42501
UPDATE items SET price = 3 RETURNING old.*
    error 42501
DELETE FROM items WHERE EXISTS (SELECT WHERE items.id = 1)
    error 42501
WITH gone AS (DELETE FROM items RETURNING items) SELECT * FROM gone
    error 42501
TRUNCATE items CASCADE
    error 42501
SELECT nextval('items_id_seq')
    error 42501
SELECT last_value FROM pg_sequences WHERE sequencename = 'items_id_seq'
    null
SET ROLE script_owner
    SET
GRANT USAGE ON ALL SEQUENCES IN SCHEMA shop TO script_app
    GRANT
GRANT SELECT ON items TO script_readers
    GRANT
SET ROLE script_app
    SET
INSERT INTO items (name, price) VALUES ('nib', 1) RETURNING id, currval('items_id_seq')
    3|3
SELECT setval('items_id_seq', 100)
    error 42501
SELECT * FROM items_id_seq
    error 42501
SELECT name FROM items WHERE id = 1 FOR UPDATE
    pen
UPDATE items SET price = -1 WHERE id = 1
    error 23514
    new row for relation "items" violates check constraint "items_price_check" / Failing row contains (1, pen, -1).
SELECT has_table_privilege('items', 'select'), has_table_privilege('items', 'TRUNCATE'), has_table_privilege('script_manager', 'items', 'select, insert'), has_sequence_privilege('items_id_seq', 'usage'), has_schema_privilege('shop', 'create'), has_function_privilege('double(int)', 'execute'), has_function_privilege('public', 'describe()', 'execute'), has_table_privilege('pg_class', 'select')
    t|f|f|t|f|f|t|t
SELECT has_table_privilege('items', 'execute')
    error 22023

-- Only an owner changes an object or its privileges.
ALTER TABLE items ADD COLUMN color text
    error 42501
ALTER TABLE items RENAME TO things
    error 42501
ALTER TABLE items OWNER TO script_app
    error 42501
CREATE INDEX ON items (name)
    error 42501
DROP INDEX items_pkey
    error 42501
DROP TABLE items CASCADE
    error 42501
DROP SCHEMA shop CASCADE
    error 42501
DROP FUNCTION describe
    error 42501
ALTER FUNCTION count_items SECURITY DEFINER
    error 42501
ALTER SEQUENCE items_id_seq RESTART
    error 42501
ALTER TYPE size ADD VALUE 'large'
    error 42501
COMMENT ON TABLE items IS 'x'
    error 42501
COMMENT ON COLUMN items.id IS 'x'
    error 42501
GRANT TRUNCATE ON items TO script_app
    GRANT
TRUNCATE items CASCADE
    error 42501
SET ROLE script_manager
    SET
GRANT SELECT ON items TO script_manager
    error 42501
SET ROLE script_owner
    SET
GRANT EXECUTE ON items TO script_app
    error 0LP01
GRANT SELECT ON SCHEMA shop TO script_app
    error 0LP01
GRANT flying ON items TO script_app
    error 42601
GRANT SELECT ON SEQUENCE items TO script_app
    error 42809
GRANT SELECT ON items TO script_missing
    error 42704
GRANT CREATE ON SCHEMA shop TO script_app
    GRANT
SET ROLE script_app
    SET
CREATE OR REPLACE VIEW names AS SELECT 'x'::text AS name
    error 42501
CREATE OR REPLACE FUNCTION count_items() RETURNS bigint LANGUAGE sql AS 'SELECT 0::bigint'
    error 42501
CREATE TABLE notes (item_id int REFERENCES items)
    error 42501
CREATE TABLE copied AS SELECT * FROM events
    error 42501
CREATE TABLE copied (LIKE events)
    error 42501
CREATE VIEW leaked AS SELECT * FROM events
    CREATE VIEW
SELECT * FROM leaked
    error 42501
CREATE TABLE notes (id serial)
    CREATE TABLE
ALTER TABLE notes OWNER TO script_readers
    error 42501
SET ROLE script_owner
    SET
SELECT * FROM notes
    error 42501
DROP VIEW leaked
    DROP VIEW
REVOKE SELECT ON items FROM script_readers, script_owner
    REVOKE
SELECT * FROM items
    error 42501
SELECT * FROM names
    error 42501
ALTER FUNCTION count_items SECURITY DEFINER
    ALTER FUNCTION
GRANT ALL ON items TO CURRENT_USER
    GRANT
SET ROLE script_app
    SET
SELECT name FROM items
    error 42501
SELECT count_items()
    5

-- Default privileges
SET ROLE script_owner
    SET
ALTER DEFAULT PRIVILEGES IN SCHEMA shop GRANT SELECT ON TABLES TO script_readers
    ALTER DEFAULT PRIVILEGES
ALTER DEFAULT PRIVILEGES REVOKE EXECUTE ON FUNCTIONS FROM PUBLIC
    ALTER DEFAULT PRIVILEGES
ALTER DEFAULT PRIVILEGES FOR ROLE script_app GRANT SELECT ON TABLES TO script_owner
    error 42501
CREATE TABLE later (id int)
    CREATE TABLE
CREATE FUNCTION later() RETURNS int RETURN 1
    CREATE FUNCTION
SELECT defaclobjtype, defaclacl::text FROM pg_default_acl ORDER BY 1
    f|{script_owner=X/script_owner}
    r|{script_readers=r/script_owner}
SET ROLE script_app
    SET
SELECT count(*) FROM later
    0
SELECT later()
    error 42501

-- Managing roles
CREATE ROLE script_helper
    error 42501
ALTER ROLE script_app PASSWORD 'other'
    ALTER ROLE
ALTER ROLE script_app SUPERUSER
    error 42501
ALTER ROLE script_owner PASSWORD 'other'
    error 42501
ALTER ROLE script_app SET statement_timeout = '5s'
    ALTER ROLE
ALTER ROLE script_owner SET statement_timeout = '5s'
    error 42501
SELECT rolconfig FROM pg_roles WHERE rolname = 'script_app'
    {statement_timeout=5s}
GRANT script_owner TO script_app
    error 42501
DROP ROLE script_readers
    error 42501
DROP OWNED BY script_owner
    error 42501
SET ROLE script_manager
    SET
CREATE ROLE script_helper SUPERUSER
    error 42501
CREATE ROLE script_helper CREATEDB
    error 42501
CREATE ROLE script_helper IN ROLE script_owner
    error 42501
CREATE ROLE script_helper
    CREATE ROLE
ALTER ROLE script_helper LOGIN
    ALTER ROLE
ALTER ROLE script_app NOLOGIN
    error 42501
ALTER ROLE script_helper RENAME TO script_assistant
    ALTER ROLE
GRANT script_assistant TO script_app
    GRANT ROLE
DROP ROLE script_manager
    error 55006
DROP ROLE script_assistant
    DROP ROLE
SELECT set_config('role', 'none', false)
    none
ALTER TABLE notes OWNER TO script_readers
    ALTER TABLE
SELECT relname, relowner::regrole FROM pg_class WHERE relname LIKE 'notes%' ORDER BY 1
    notes|script_readers
    notes_id_seq|script_readers
ALTER SEQUENCE notes_id_seq OWNER TO script_app
    error 0A000
DROP ROLE script_readers
    error 2BP01
DROP ROLE script_app
    error 2BP01
REVOKE script_readers FROM script_app
    REVOKE ROLE
SELECT has_table_privilege('script_app', 'later', 'select')
    f
REASSIGN OWNED BY script_readers TO script_owner
    REASSIGN OWNED
DROP OWNED BY script_readers, script_app
    DROP OWNED
DROP ROLE IF EXISTS script_readers, script_app, script_missing, script_manager
    DROP ROLE
DROP ROLE script_owner
    error 2BP01
DROP OWNED BY script_owner CASCADE
    DROP OWNED
DROP ROLE script_owner
    DROP ROLE
SELECT count(*) FROM pg_roles WHERE rolname LIKE 'script%'
    0
