-- Stored code runs as the owner of its table in maintenance and referential actions. The script drops its roles.
CREATE ROLE context_tenant
    CREATE ROLE
CREATE ROLE context_other
    CREATE ROLE
CREATE SCHEMA tenant AUTHORIZATION context_tenant
    CREATE SCHEMA
SET ROLE context_tenant
    SET
CREATE TABLE tenant.calls (step text, caller text)
    CREATE TABLE
CREATE FUNCTION tenant.record_call(step text) RETURNS int LANGUAGE sql AS $$ INSERT INTO tenant.calls VALUES (step, CASE current_user WHEN 'context_tenant' THEN 'owner' ELSE 'other' END) RETURNING 0 $$
    CREATE FUNCTION
CREATE FUNCTION tenant.take_calls() RETURNS SETOF text LANGUAGE sql AS $$ WITH taken AS (DELETE FROM tenant.calls RETURNING step || ' ' || caller) SELECT DISTINCT * FROM taken ORDER BY 1 $$
    CREATE FUNCTION
CREATE FUNCTION tenant.get_key(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN PERFORM set_config('app.marker', 'changed', false); RETURN tenant.record_call('index') + $1; END $$
    CREATE FUNCTION
CREATE FUNCTION tenant.record_trigger() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM tenant.record_call(tg_table_name || ' ' || tg_when); RETURN coalesce(new, old); END $$
    CREATE FUNCTION
CREATE DOMAIN tenant.key_type AS int
    CREATE DOMAIN
CREATE TABLE tenant.items (key tenant.key_type PRIMARY KEY, id int, note int)
    CREATE TABLE
CREATE TABLE tenant.parents (id int PRIMARY KEY)
    CREATE TABLE
CREATE TABLE tenant.children (id int DEFAULT tenant.record_call('default') REFERENCES tenant.parents ON DELETE SET DEFAULT ON UPDATE CASCADE)
    CREATE TABLE
INSERT INTO tenant.items VALUES (1, 1, 1)
    INSERT 0 1
INSERT INTO tenant.parents VALUES (0), (1)
    INSERT 0 2
INSERT INTO tenant.children VALUES (1)
    INSERT 0 1
CREATE TRIGGER first BEFORE UPDATE ON tenant.children FOR EACH ROW EXECUTE FUNCTION tenant.record_trigger()
    CREATE TRIGGER
CREATE TRIGGER second AFTER UPDATE ON tenant.children FOR EACH ROW EXECUTE FUNCTION tenant.record_trigger()
    CREATE TRIGGER
CREATE TRIGGER third AFTER UPDATE ON tenant.parents FOR EACH ROW EXECUTE FUNCTION tenant.record_trigger()
    CREATE TRIGGER
SELECT set_config('role', 'none', false)
    none
SELECT set_config('app.marker', 'initial', false)
    initial
CREATE INDEX ON tenant.items (tenant.get_key(id))
    CREATE INDEX
SELECT tenant.take_calls()
    index owner
CREATE INDEX CONCURRENTLY ON tenant.items (id) WHERE tenant.get_key(id) > 0
    CREATE INDEX
SELECT tenant.take_calls()
    index owner
ALTER TABLE tenant.items ALTER note TYPE numeric USING tenant.record_call('using')
    ALTER TABLE
SELECT tenant.take_calls()
    index owner
    using other
ALTER TABLE tenant.items ADD added int DEFAULT tenant.record_call('new default')
    ALTER TABLE
SELECT tenant.take_calls()
    index owner
    new default other
SELECT current_setting('app.marker')
    initial
UPDATE tenant.parents SET id = 2 WHERE id = 1
    UPDATE 1
SELECT tenant.take_calls()
    children AFTER owner
    children BEFORE owner
    parents AFTER other
DELETE FROM tenant.parents WHERE id = 2
    DELETE 1
SELECT tenant.take_calls()
    children AFTER owner
    children BEFORE owner
    default owner
DROP DOMAIN tenant.key_type CASCADE
    DROP DOMAIN
SELECT count(*) FROM tenant.take_calls() call WHERE call LIKE '% other'
    0

-- The code cannot return to the role of the session.
CREATE FUNCTION tenant.reset_role(int) RETURNS text IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN RETURN set_config('role', 'none', false); END $$
    CREATE FUNCTION
CREATE INDEX ON tenant.items (tenant.reset_role(id))
    error 42501

-- The owner of a domain does not gain the privileges of the owner of a table that uses it.
SET ROLE context_tenant
    SET
CREATE DOMAIN tenant.amount AS int
    CREATE DOMAIN
SELECT set_config('role', 'none', false)
    none
CREATE TABLE amounts AS SELECT 1 AS id
    SELECT 1
ALTER TABLE amounts ADD amount tenant.amount DEFAULT 1
    ALTER TABLE
SET ROLE context_tenant
    SET
ALTER DOMAIN tenant.amount ADD CHECK (tenant.record_call('domain') < VALUE)
    ALTER DOMAIN
SELECT tenant.take_calls()
    domain owner

-- MERGE needs SELECT only if it reads the target or does nothing.
SELECT set_config('role', 'none', false)
    none
GRANT INSERT ON amounts TO context_tenant
    GRANT
SET ROLE context_tenant
    SET
MERGE INTO amounts USING (SELECT) s ON false WHEN NOT MATCHED THEN INSERT VALUES (2)
    MERGE 1
MERGE INTO amounts USING (SELECT) s ON id = 3 WHEN NOT MATCHED THEN INSERT VALUES (3)
    error 42501
MERGE INTO amounts USING (SELECT) s ON true WHEN MATCHED THEN DO NOTHING
    error 42501

-- An extension needs CREATE on the database, and its functions belong to the superuser.
CREATE EXTENSION pgcrypto SCHEMA tenant
    error 42501
CREATE FUNCTION tenant.is_safe() RETURNS bool LEAKPROOF RETURN true
    error 42501
SELECT set_config('role', 'none', false)
    none
DO $$ BEGIN EXECUTE format('GRANT CREATE ON DATABASE %I TO context_tenant', current_database()); END $$
    DO
SET ROLE context_tenant
    SET
CREATE EXTENSION pgcrypto SCHEMA tenant
    CREATE EXTENSION
CREATE OR REPLACE FUNCTION tenant.crypt(text, text) RETURNS text LANGUAGE sql AS 'SELECT $2'
    error 42501
ALTER FUNCTION tenant.crypt RENAME TO moved
    error 42501
DROP EXTENSION pgcrypto
    DROP EXTENSION
SELECT set_config('role', 'none', false)
    none

-- The schema public follows the owner of its database.
DO $$ BEGIN EXECUTE format('ALTER DATABASE %I OWNER TO context_tenant', current_database()); END $$
    DO
SELECT has_schema_privilege('context_tenant', 'public', 'CREATE')
    t
GRANT context_other TO context_tenant
    GRANT ROLE
SET ROLE context_tenant
    SET
DO $$ BEGIN EXECUTE format('ALTER DATABASE %I OWNER TO context_other', current_database()); END $$
    error 42501
SELECT set_config('role', 'none', false)
    none
REVOKE context_other FROM context_tenant
    REVOKE ROLE
DO $$ BEGIN EXECUTE format('ALTER DATABASE %I OWNER TO context_other', current_database()); END $$
    DO
SELECT has_schema_privilege('context_tenant', 'public', 'CREATE'), has_schema_privilege('context_other', 'public', 'CREATE')
    f|t
SET ROLE context_tenant
    SET
DROP TABLE amounts
    error 42501
SELECT set_config('role', 'none', false)
    none
REASSIGN OWNED BY context_other TO CURRENT_USER
    REASSIGN OWNED
DROP OWNED BY context_tenant, context_other CASCADE
    DROP OWNED
DROP ROLE context_tenant, context_other
    DROP ROLE
