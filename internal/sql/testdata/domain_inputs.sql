-- An untyped parameter or literal that takes a domain has its modifier, as in an assignment.
CREATE DOMAIN seat_code AS varchar(3)
    CREATE DOMAIN
CREATE DOMAIN flags AS bit(3)
    CREATE DOMAIN
CREATE DOMAIN price AS numeric(10, 2)
    CREATE DOMAIN
CREATE DOMAIN moment AS timestamp(0)
    CREATE DOMAIN
SELECT $1::seat_code::text <<< ABCDEF
    error 22001
SELECT $1::text::seat_code::text, 'ABCDEF'::seat_code::text <<< ABCDEF
    SELECT 1: text text, text text <- text
    ABC|ABC
SELECT $1::flags::text <<< 1
    error 22026
SELECT unnest($1::seat_code[])::text <<< {ABCDEF}
    error 22001
SELECT '{ABCDEF}'::seat_code[]::text
    error 22001
SELECT '{ABCDEF}'::text::seat_code[]::text
    error 22001
SELECT '{ABCDEF}'::text[]::seat_code[]::text, ARRAY['ABCDEF']::seat_code[]::text, '{ABCDEF}'::varchar(3)[]::text
    SELECT 1: text text, array text, text text
    {ABC}|{ABC}|{ABC}
CREATE TABLE shows (id int PRIMARY KEY, prices price[], lowest price, starts moment[], code seat_code, codes seat_code[])
    CREATE TABLE
INSERT INTO shows VALUES (1, '{1.005}', 1.005, '{2030-01-01 00:00:00.4}', 'ABC', '{ABC}')
    INSERT 0 1
SELECT prices = '{1.005}', prices @> '{1.005}', array_remove(prices, '1.005')::text, array_position(starts, '2030-01-01 00:00:00.3'), (prices || '{1.005}')::text FROM shows
    SELECT 1: ?column? boolean, ?column? boolean, array_remove text, array_position integer, text text
    t|t|{}|1|{1.01,1.01}
SELECT coalesce(NULLIF(prices, prices), '{1.004}')::text, CASE WHEN id = 0 THEN prices ELSE '{1.004}' END::text, (lag(lowest, 1, '1.004') OVER ())::text FROM shows
    SELECT 1: coalesce text, text text, lag text
    {1.00}|{1.00}|1.00
SELECT prices::text FROM (SELECT prices FROM shows UNION SELECT '{1.005}') s
    SELECT 1: prices text
    {1.01}
-- A comparison of scalars is that of the base type.
SELECT lowest = '1.005', lowest IN ('1.005', '2'), '1.005' = ANY (prices), lowest = ANY ('{1.005}'), coalesce(NULLIF(lowest, lowest), '1.005'), greatest(lowest, '1.015'), code = 'ABCDEF', code || 'ABCDEF', 'ABCDEF' = ANY (codes), code LIKE 'ABC%%' FROM shows
    SELECT 1: ?column? boolean, ?column? boolean, ?column? boolean, ?column? boolean, coalesce numeric, greatest numeric, ?column? boolean, ?column? text, ?column? boolean, ?column? boolean
    f|f|f|f|1.005|1.015|f|ABCABCDEF|f|t
SELECT lowest = $1, lowest IN ($2, $3), code = $4, $5 = ANY (codes) FROM shows <<< 1.005 <<< 1.005 <<< 2 <<< ABCDEF <<< ABCDEF
    SELECT 1: ?column? boolean, ?column? boolean, ?column? boolean, ?column? boolean <- numeric, numeric, numeric, text, text
    f|f|f|f
CREATE FUNCTION format_price(price) RETURNS text RETURN $1::text
    CREATE FUNCTION
SELECT format_price('1.005'), format_price(1.005)
    SELECT 1: format_price text, format_price text
    1.01|1.01
