CREATE SCHEMA extensions
    CREATE SCHEMA
CREATE EXTENSION citext SCHEMA extensions
    CREATE EXTENSION
CREATE TABLE fields (id int PRIMARY KEY, kind regtype DEFAULT 'extensions.citext'::regtype CHECK (kind <> 'extensions.citext[]'::regtype))
    CREATE TABLE
CREATE VIEW caseless AS SELECT id FROM fields WHERE kind = ANY ('{extensions.citext}'::regtype[])
    CREATE VIEW
INSERT INTO fields VALUES (1)
    INSERT 0 1
ALTER SCHEMA extensions RENAME TO modules
    ALTER SCHEMA
INSERT INTO fields VALUES (2) RETURNING kind = 'modules.citext'::regtype
    t
DO $$BEGIN INSERT INTO fields VALUES (3, 'modules.citext[]'); EXCEPTION WHEN OTHERS THEN RAISE USING ERRCODE = SQLSTATE, MESSAGE = SQLERRM, DETAIL = 'omitted'; END$$
    error 23514
    new row for relation "fields" violates check constraint "fields_kind_check" / omitted
SELECT count(*) FROM fields WHERE kind <> 'modules.citext[]'::regtype
    2
SELECT count(*) FROM caseless
    2
SELECT set_config('search_path', '', false) = ''
    t
SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = 'public.fields'::regclass
    'modules.citext'::regtype
SELECT pg_get_constraintdef(oid) LIKE '%''modules.citext[]''::regtype%' FROM pg_constraint WHERE conname = 'fields_kind_check'
    t
SELECT pg_get_viewdef('public.caseless'::regclass) LIKE '%{modules.citext}%'
    t
SELECT set_config('search_path', 'public, modules', false)
    public, modules
SELECT kind FROM fields WHERE id = 1
    citext
INSERT INTO fields VALUES (3, 'modules.citext[]')
    error 23514
    new row for relation "fields" violates check constraint "fields_kind_check" / Failing row contains (3, citext[]).
SELECT set_config('search_path', 'modules, public', false)
    modules, public
SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = 'fields'::regclass
    'citext'::regtype
SELECT set_config('search_path', 'public', false)
    public
DELETE FROM fields
    DELETE 2
