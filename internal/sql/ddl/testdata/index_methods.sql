CREATE TABLE jobs (id int PRIMARY KEY, arguments jsonb, tags text[], name varchar(9), created date)
    CREATE TABLE
CREATE INDEX ON jobs USING gin (arguments, tags) WITH (fastupdate = off) WHERE id > 0
    CREATE INDEX
CREATE INDEX ON jobs USING gin ((arguments -> 'a') jsonb_path_ops)
    CREATE INDEX
CREATE INDEX ON jobs USING brin (created, id) WITH (pages_per_range = 32)
    CREATE INDEX
CREATE INDEX ON jobs USING gin (name gin_trgm_ops)
    error 42704
CREATE EXTENSION pg_trgm
    CREATE EXTENSION
CREATE INDEX ON jobs USING gin (name gin_trgm_ops)
    CREATE INDEX
CREATE INDEX ON jobs USING gin (id)
    error 42704
CREATE INDEX ON jobs USING gin (tags jsonb_ops)
    error 42804
CREATE INDEX ON jobs USING gin (tags DESC)
    error 0A000
CREATE UNIQUE INDEX ON jobs USING gin (tags)
    error 0A000
CREATE INDEX ON jobs USING gin (tags) WITH (fillfactor = 50)
    error 22023
CREATE INDEX ON jobs USING brin (tags)
    error 42704
CREATE INDEX ON jobs (name gin_trgm_ops)
    error 42704
INSERT INTO jobs VALUES (1, '{"a": [1]}', '{x}', 'Opera')
    INSERT 0 1
ALTER TABLE jobs RENAME tags TO labels
    ALTER TABLE
ALTER TABLE jobs ALTER name TYPE text
    ALTER TABLE
ALTER TABLE jobs ALTER labels TYPE text
    error 42704
SELECT id FROM jobs WHERE id > 0 AND labels @> '{x}' AND name ILIKE '%PER%' AND arguments -> 'a' @> '1'
    1
SELECT pg_get_indexdef(indexrelid) FROM pg_index WHERE indexrelid = 'jobs_name_idx'::regclass
    CREATE INDEX jobs_name_idx ON public.jobs USING gin (name gin_trgm_ops)
SELECT relname, amname, indkey::text, pg_get_indexdef(indexrelid, 1, true) FROM pg_index JOIN pg_class c ON c.oid = indexrelid JOIN pg_am a ON a.oid = relam WHERE indrelid = 'jobs'::regclass AND indexprs IS NULL ORDER BY 1
    jobs_arguments_tags_idx|gin|2 3|arguments
    jobs_created_id_idx|brin|5 1|created
    jobs_name_idx|gin|4|name
    jobs_pkey|btree|1|id
SELECT similarity('word', 'two words'), similarity('', ''), similarity('A-b', 'b a')
    0.36363637|0|1
DROP EXTENSION pg_trgm
    error 2BP01
DROP EXTENSION pg_trgm CASCADE
    DROP EXTENSION
ALTER TABLE jobs DROP arguments
    ALTER TABLE
SELECT indexname FROM pg_indexes WHERE tablename = 'jobs' ORDER BY 1
    jobs_created_id_idx
    jobs_pkey
ALTER TABLE jobs ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY
    ALTER TABLE
SELECT relrowsecurity, relforcerowsecurity, (SELECT count(*) FROM jobs) FROM pg_class WHERE relname = 'jobs'
    t|t|1
CREATE INDEX ON jobs USING brin (created date_minmax_ops, name text_minmax_ops)
    CREATE INDEX
CREATE INDEX ON jobs USING brin (name int4_minmax_ops)
    error 42804
CREATE INDEX ON jobs USING brin (name absent_minmax_ops)
    error 42704
