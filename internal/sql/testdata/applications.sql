-- Rows from JSON
CREATE TABLE lines (id int PRIMARY KEY, sku varchar(4), price numeric(6, 2), tags text[], extra jsonb, sold_on date)
    CREATE TABLE
INSERT INTO lines SELECT * FROM jsonb_populate_recordset(NULL::lines, $1) <<< [{"id": 1, "sku": "a", "price": "1.005", "tags": ["x", null, "y\"\\"], "extra": "s", "other": 1}, {"id": 2, "tags": "{z}", "extra": {"b": 1, "a": [2]}, "sold_on": "2024-02-13", "price": 7}, {"id": 3, "price": 2, "sku": "a"}, {"id": 4, "price": 7}]
    INSERT 0 4: <- jsonb
SELECT * FROM lines
    SELECT 4: id integer, sku character varying(4), price numeric(6,2), tags text[], extra jsonb, sold_on date
    1|a|1.01|{x,NULL,"y\"\\"}|"s"|null
    2|null|7.00|{z}|{"a": [2], "b": 1}|2024-02-13
    3|a|2.00|null|null|null
    4|null|7.00|null|null|null
SELECT (json_populate_record(l, '{"sku": null, "price": 3, "price": 4}')).* FROM lines l
    SELECT 4: id integer, sku character varying(4), price numeric(6,2), tags text[], extra jsonb, sold_on date
    1|null|4.00|{x,NULL,"y\"\\"}|"s"|null
    2|null|4.00|{z}|{"a": [2], "b": 1}|2024-02-13
    3|null|4.00|null|null|null
    4|null|4.00|null|null|null
SELECT jsonb_populate_record(l, NULL), jsonb_populate_record(NULL::lines, '{}') FROM lines l WHERE id = 1
    SELECT 1: jsonb_populate_record user-defined, jsonb_populate_record user-defined
    (1,a,1.01,"{x,NULL,""y\\""\\\\""}","""s""",)|(,,,,,)
SELECT count(*) FROM json_populate_recordset(NULL::lines, NULL)
    SELECT 1: count bigint
    0
SELECT * FROM jsonb_populate_record(NULL::lines, '{"sku": "too long"}')
    error 22001
SELECT * FROM jsonb_populate_record(NULL::lines, '{"tags": 1}')
    error 22P02
SELECT * FROM jsonb_populate_record(NULL::lines, '[]')
    error 22023
SELECT * FROM jsonb_populate_recordset(NULL::lines, '[1]')
    error 22023
SELECT * FROM jsonb_populate_record(1, '{}')
    error 42804
SELECT * FROM json_to_record('{"a": 1, "b": [[1, 2], [3, 4]], "c": {"k":  true}, "d": [], "e": {"id": 5}, "f": true}') AS t(a int, b int[], c text, d int[], e lines, f text, g json)
    SELECT 1: a integer, b integer[], c text, d integer[], e user-defined, f text, g json
    1|{{1,2},{3,4}}|{"k":  true}|{}|(5,,,,,)|true|null
SELECT * FROM json_to_record('{"b": [[1, 2], 3]}') AS t(b int[])
    error 22P02
SELECT * FROM jsonb_to_record(NULL) AS t(a int)
    SELECT 1: a integer
    null
SELECT * FROM jsonb_to_record('{}') AS t(a int, a text)
    error 42701
SELECT t.* FROM lines, jsonb_to_record(extra) AS t(a int[], b int) WHERE id = 2
    SELECT 1: a integer[], b integer
    {2}|1
UPDATE lines SET price = t.price FROM jsonb_to_recordset($1) AS t(id int, price numeric) WHERE t.id = lines.id RETURNING t <<< [{"id": 1, "price": 1}, {"id": 9}]
    UPDATE 1: t record <- jsonb
    (1,1)
CREATE VIEW parsed AS SELECT a FROM json_to_recordset('[{"a": 1}, {"a": null}]') AS t(a int)
    CREATE VIEW
SELECT * FROM parsed
    SELECT 2: a integer
    1
    null

-- Ordered-set aggregates
SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY price), percentile_cont(0.1) WITHIN GROUP (ORDER BY price DESC), percentile_cont(1) WITHIN GROUP (ORDER BY id) FROM lines
    SELECT 1: percentile_cont double precision, percentile_cont double precision, percentile_cont double precision
    4.5|7|4
SELECT percentile_disc(0) WITHIN GROUP (ORDER BY price), percentile_disc(0.5) WITHIN GROUP (ORDER BY price), percentile_disc($1::float8) WITHIN GROUP (ORDER BY sold_on) FROM lines <<< 0.99
    SELECT 1: percentile_disc numeric, percentile_disc numeric, percentile_disc date <- double precision
    1.00|2.00|2024-02-13
SELECT sku, mode() WITHIN GROUP (ORDER BY price), mode() WITHIN GROUP (ORDER BY price DESC), mode() WITHIN GROUP (ORDER BY id) FILTER (WHERE id > 3) FROM lines GROUP BY sku
    SELECT 2: sku character varying(4), mode numeric, mode numeric, mode integer
    a|1.00|2.00|null
    null|7.00|7.00|4
SELECT percentile_cont(NULL::float8) WITHIN GROUP (ORDER BY id) FROM lines
    SELECT 1: percentile_cont double precision
    null
SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY id) FROM lines WHERE id < 0
    SELECT 1: percentile_cont double precision
    null
SELECT percentile_cont(2) WITHIN GROUP (ORDER BY id) FROM lines
    error 22003
SELECT mode(id) FROM lines
    error 42809

-- Extensions that generate UUIDs
CREATE EXTENSION IF NOT EXISTS "uuid-ossp" WITH SCHEMA public
    CREATE EXTENSION
CREATE EXTENSION IF NOT EXISTS "uuid-ossp"
    CREATE EXTENSION
CREATE EXTENSION "uuid-ossp"
    error 42710
CREATE EXTENSION IF NOT EXISTS pgcrypto
    CREATE EXTENSION
COMMENT ON EXTENSION pgcrypto IS 'cryptographic functions'
    COMMENT
CREATE TABLE users (id uuid PRIMARY KEY DEFAULT public.uuid_generate_v4(), token uuid DEFAULT gen_random_uuid(), number int)
    CREATE TABLE
INSERT INTO users (number) SELECT generate_series(1, 3) RETURNING substr(id::text, 15, 1), id <> token
    INSERT 0 3: substr text, ?column? boolean
    4|t
    4|t
    4|t
