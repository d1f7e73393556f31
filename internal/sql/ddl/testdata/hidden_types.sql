-- A type with the name of a built-in type that Spate lacks is reached by its schema, or by a search path that precedes pg_catalog.
CREATE DOMAIN money AS numeric(6, 2)
    CREATE DOMAIN
CREATE TYPE path AS ENUM ('left', 'right')
    CREATE TYPE
CREATE TABLE line (id int, price public.money DEFAULT 1.5::public.money, side public.path)
    CREATE TABLE
INSERT INTO line (id, side) VALUES (1, 'left') RETURNING *
    1|1.50|left
CREATE VIEW prices AS SELECT 2.555::public.money AS price, 'left'::public.path AS side, (ROW(1, 2, 'left')::public.line).id
    CREATE VIEW
TABLE prices
    2.56|left|1
SELECT format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = 'prices'::regclass AND attnum > 0 ORDER BY attnum
    public.money
    public.path
    integer
SELECT pg_get_viewdef('prices') ~ 'public.money.*public.path.*public.line'
    t
DO $$DECLARE price line.price%TYPE := 1; entry line%ROWTYPE; side public.path; BEGIN END$$
    DO
ALTER TABLE line ALTER price TYPE public.money
    ALTER TABLE
SELECT set_config('search_path', 'public, pg_catalog', false)
    public, pg_catalog
SELECT 1.555::money, 'left'::path
    1.56|left
CREATE VIEW totals AS SELECT 1.555::money AS total
    CREATE VIEW
SELECT set_config('search_path', 'public', false)
    public
TABLE totals
    1.56
