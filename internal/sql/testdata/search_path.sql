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
