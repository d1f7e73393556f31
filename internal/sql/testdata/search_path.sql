SELECT set_config('search_path', 'public', false)
    SELECT 1: set_config text
    public
CREATE SCHEMA app
    CREATE SCHEMA
CREATE SCHEMA tenant
    CREATE SCHEMA
CREATE SCHEMA AUTHORIZATION CURRENT_USER
    CREATE SCHEMA
CREATE TABLE notes AS SELECT text 'public' AS owner
    SELECT 1
CREATE TABLE app.notes AS SELECT text 'app' AS owner
    SELECT 1
CREATE TABLE tenant.notes AS SELECT text 'tenant' AS owner
    SELECT 1
DO $$BEGIN EXECUTE format('CREATE TABLE %I.notes AS SELECT text ''user'' AS owner', current_user); END$$
    DO

-- The SET clause of a routine
CREATE FUNCTION public.read_own() RETURNS text LANGUAGE sql SET search_path = "$user", public AS 'TABLE notes'
    CREATE FUNCTION
SELECT set_config('search_path', 'later, app, pg_temp', false)
    SELECT 1: set_config text
    later, app, pg_temp
CREATE FUNCTION public.read_current() RETURNS text LANGUAGE sql SET search_path FROM CURRENT AS $$SELECT owner || ' in ' || current_setting('search_path') FROM notes$$
    CREATE FUNCTION
SELECT set_config('search_path', 'public', false)
    SELECT 1: set_config text
    public
CREATE TEMPORARY TABLE notes AS SELECT text 'temporary' AS owner
    SELECT 1
SELECT read_current()
    SELECT 1: read_current text
    app in later, app, pg_temp
DROP TABLE pg_temp.notes
    DROP TABLE
SELECT read_own()
    SELECT 1: read_own text
    user

-- set_config below a SET clause
CREATE FUNCTION switch_path(path text, is_local bool) RETURNS text LANGUAGE plpgsql SECURITY DEFINER AS $$BEGIN PERFORM set_config('search_path', path, is_local); RETURN (TABLE notes); END$$
    CREATE FUNCTION
CREATE FUNCTION call_inner(is_local bool) RETURNS text LANGUAGE plpgsql SET search_path = app AS $$DECLARE seen text := public.switch_path('tenant', is_local); BEGIN RETURN seen || ' ' || (TABLE notes); END$$
    CREATE FUNCTION
CREATE FUNCTION call_outer(is_local bool) RETURNS text LANGUAGE plpgsql SET search_path = public AS $$DECLARE seen text := public.call_inner(is_local); BEGIN RETURN seen || ' ' || (TABLE notes); END$$
    CREATE FUNCTION
CREATE FUNCTION undo_switch() RETURNS text LANGUAGE plpgsql SET search_path = app AS $$BEGIN PERFORM public.switch_path('tenant', false); RAISE 'undo'; EXCEPTION WHEN raise_exception THEN RETURN (TABLE notes); END$$
    CREATE FUNCTION
SELECT call_outer(true), undo_switch()
    SELECT 1: call_outer text, undo_switch text
    tenant tenant public|app
TABLE notes
    SELECT 1: owner text
    public
SELECT call_outer(false)
    SELECT 1: call_outer text
    tenant tenant tenant
TABLE notes
    SELECT 1: owner text
    tenant

-- Schemas before pg_catalog
CREATE FUNCTION public.round(numeric, int) RETURNS numeric LANGUAGE sql IMMUTABLE AS 'SELECT trunc($1, $2)'
    CREATE FUNCTION
CREATE FUNCTION public.pg_get_userbyid(oid) RETURNS text LANGUAGE sql AS $$SELECT 'own'$$
    CREATE FUNCTION
CREATE TABLE public.pg_am AS SELECT text 'own' AS amname
    SELECT 1
CREATE DOMAIN public.date AS text
    CREATE DOMAIN
SELECT set_config('search_path', 'public, pg_catalog', false)
    SELECT 1: set_config text
    public, pg_catalog
SELECT round(1.005, 2), pg_get_userbyid(10) = 'own', (SELECT bool_and(amname = 'own') FROM pg_am), '2027-1-1'::date::text, current_schema
    SELECT 1: round numeric, ?column? boolean, bool_and boolean, text text, current_schema name
    1.00|t|t|2027-1-1|public
CREATE VIEW hidden AS SELECT round(1.005, 2) AS own, pg_catalog.round(1.005, 2), '2027-1-1'::date::text, amname FROM pg_am
    CREATE VIEW
SELECT set_config('search_path', 'public', false)
    SELECT 1: set_config text
    public
SELECT round(1.005, 2), pg_get_userbyid(10) = 'own', (SELECT bool_and(amname = 'own') FROM pg_am), '2027-1-1'::date::text, current_schema
    SELECT 1: round numeric, ?column? boolean, bool_and boolean, text text, current_schema name
    1.01|f|f|2027-01-01|public
TABLE hidden
    SELECT 1: own numeric, round numeric, text text, amname text
    1.00|1.01|2027-1-1|own
SELECT no_such_schema.upper('a')
    error 3F000
SELECT no_such_function(name => 'a')
    error 42883
DROP FUNCTION no_such_schema.upper
    error 3F000
DROP FUNCTION IF EXISTS no_such_schema.upper(text)
    DROP FUNCTION
