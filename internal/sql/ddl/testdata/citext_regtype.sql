CREATE SCHEMA extensions
    CREATE SCHEMA
CREATE EXTENSION citext SCHEMA extensions
    CREATE EXTENSION
CREATE TABLE fields (id int PRIMARY KEY, kind regtype DEFAULT 'extensions.citext'::regtype CHECK (kind <> 'extensions.citext[]'::regtype))
    CREATE TABLE
CREATE VIEW caseless AS SELECT id FROM fields WHERE kind = ANY ('{extensions.citext}'::regtype[])
    CREATE VIEW
INSERT INTO fields VALUES (1) RETURNING kind
    extensions.citext
ALTER SCHEMA extensions RENAME TO modules
    ALTER SCHEMA
INSERT INTO fields VALUES (2) RETURNING kind, pg_typeof('{}'::modules.citext[])
    modules.citext|modules.citext[]
INSERT INTO fields VALUES (3, 'modules.citext[]')
    error 23514
    new row for relation "fields" violates check constraint "fields_kind_check" / Failing row contains (3, modules.citext[]).
SELECT count(*) FROM caseless
    2
SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = 'fields'::regclass
    'modules.citext'::regtype
SELECT set_config('search_path', 'public, modules', false)
    public, modules
SELECT kind FROM fields WHERE id = 1
    citext
SELECT set_config('search_path', 'public', false)
    public
