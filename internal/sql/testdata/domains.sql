-- The modifier of a domain in routines
CREATE DOMAIN amount AS numeric(10, 2)
    CREATE DOMAIN
CREATE DOMAIN currency AS varchar(3)
    CREATE DOMAIN
CREATE DOMAIN padded AS char(4)
    CREATE DOMAIN
CREATE FUNCTION compute_tax(numeric) RETURNS amount LANGUAGE plpgsql AS 'BEGIN RETURN $1 * 0.19; END'
    CREATE FUNCTION
CREATE FUNCTION compute_sql_tax(numeric) RETURNS amount LANGUAGE sql AS 'SELECT $1 * 0.19'
    CREATE FUNCTION
CREATE FUNCTION compute_total(price amount, count int, fee amount DEFAULT 0.005) RETURNS numeric LANGUAGE sql AS 'SELECT price * count + fee'
    CREATE FUNCTION
CREATE FUNCTION list_taxes(price numeric) RETURNS TABLE (tax amount, code padded) LANGUAGE plpgsql AS $$BEGIN tax := price * 0.19; code := 'a'; RETURN NEXT; END$$
    CREATE FUNCTION
CREATE FUNCTION join_amounts(VARIADIC amount[]) RETURNS text LANGUAGE sql AS 'SELECT $1::text'
    CREATE FUNCTION
CREATE FUNCTION get_currency(text) RETURNS currency LANGUAGE plpgsql AS 'BEGIN RETURN $1; END'
    CREATE FUNCTION
CREATE FUNCTION format_currency(currency) RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN $1; END'
    CREATE FUNCTION
SELECT compute_tax(19.99)::numeric(10, 2), compute_sql_tax(19.99)::text, compute_total(19.99 * 0.85, 1000), join_amounts(1.234, 5), join_amounts(VARIADIC ARRAY[1.235])
    SELECT 1: compute_tax numeric(10,2), compute_sql_tax text, compute_total numeric, join_amounts text, join_amounts text
    3.80|3.80|16990.01|{1.23,5.00}|{1.24}
SELECT t::text FROM list_taxes(19.99) t
    SELECT 1: t text
    (3.80,"a   ")
SELECT compute_total($1::numeric, 1000) <<< 1.234
    SELECT 1: compute_total numeric <- numeric
    1230.01
SELECT compute_tax(1e15)::text
    error 22003
SELECT get_currency('DOLLAR')::text
    error 22001
SELECT format_currency('DOLLAR')
    error 22001

-- Domains in the fields of rows
CREATE DOMAIN positive_count AS int NOT NULL CHECK (VALUE > 0)
    CREATE DOMAIN
CREATE TABLE lines (section int, quantity positive_count)
    CREATE TABLE
INSERT INTO lines VALUES (1, 1)
    INSERT 0 1
SELECT quantity::int FROM jsonb_to_recordset('[{"quantity": -500}]') AS line (quantity positive_count)
    error 23514
SELECT quantity::int FROM jsonb_to_recordset('[{"quantity": 5}]') AS line (quantity positive_count)
    SELECT 1: quantity integer
    5
SELECT quantity::int FROM jsonb_to_record('{}') AS line (quantity positive_count)
    error 23502
SELECT line::text FROM jsonb_to_record('{"line": "(1,0)"}') AS cart (line lines)
    error 23514
SELECT jsonb_populate_record(NULL::lines, '{"quantity": -1}')
    error 23514
SELECT ROW(1, -1)::lines
    error 23514
SELECT ROW(1, 2)::lines, '(1,2)'::lines, NULL::lines, ARRAY[NULL, ROW(1, 2)]::lines[]
    SELECT 1: row user-defined, lines user-defined, lines user-defined, array user-defined
    (1,2)|(1,2)|null|{NULL,"(1,2)"}
SELECT '(1,-1)'::lines
    error 23514
SELECT '{"(1,1)","(1,)"}'::lines[]
    error 23502
SELECT $1::lines <<< (1,-1)
    error 23514
DO 'DECLARE line lines; BEGIN SELECT 1, -1 INTO line; END'
    error 23514
DO 'DECLARE line lines; BEGIN SELECT 1 INTO line; END'
    error 23502
DO 'DECLARE line lines; BEGIN SELECT * FROM lines WHERE false INTO line; END'
    DO
DO 'DECLARE line lines; BEGIN line := ROW(1, -1); END'
    error 23514
DO $$DECLARE line lines; BEGIN line := text '(1,-1)'; END$$
    error 23514
DO 'DECLARE quantity positive_count; BEGIN END'
    error 23502
SELECT pg_typeof(coalesce(quantity, section))::text, pg_typeof(coalesce(quantity, quantity))::text, pg_typeof(nullif(quantity, 1))::text FROM lines
    SELECT 1: pg_typeof text, pg_typeof text, pg_typeof text
    integer|positive_count|integer

-- A NOT VALID check applies to each value that is converted to the domain, changed or not.
CREATE DOMAIN fee AS int DEFAULT -1
    CREATE DOMAIN
CREATE DOMAIN rate AS numeric
    CREATE DOMAIN
CREATE TABLE charges (id int, fee fee, rate rate, fees fee[])
    CREATE TABLE
INSERT INTO charges VALUES (1, -1, -1.5, '{-1}')
    INSERT 0 1
ALTER DOMAIN fee ADD CHECK (VALUE > 0) NOT VALID
    ALTER DOMAIN
ALTER DOMAIN rate ADD CHECK (VALUE > 0) NOT VALID
    ALTER DOMAIN
UPDATE charges SET fee = -1
    error 23514
UPDATE charges SET fee = $1 <<< -1
    error 23514
UPDATE charges SET fee = fee + 0
    error 23514
UPDATE charges SET fee = DEFAULT
    error 23514
UPDATE charges SET fees = '{-1}'
    error 23514
MERGE INTO charges USING (SELECT) s ON true WHEN MATCHED THEN UPDATE SET rate = -1.5
    error 23514
UPDATE charges SET fee = fee, rate = rate, fees = fees RETURNING id
    UPDATE 1: id integer
    1
UPDATE charges SET id = 2 RETURNING id
    UPDATE 1: id integer
    2

-- The name of a type is a cast if the conversion needs no function.
CREATE TYPE channel AS ENUM ('web', 'phone')
    CREATE TYPE
SELECT fee(2), public.fee('3'), fee('4'::text), fee(NULL), pg_typeof(rate(1.5)), channel('web')::text, fee(id) FROM charges
    SELECT 1: fee integer, fee integer, fee integer, fee integer, pg_typeof regtype, channel text, fee integer
    2|3|4|null|rate|web|2
SELECT fee(0)
    error 23514
SELECT fee(2::int8)
    error 42883
SELECT fee(2::int2)
    error 42883
SELECT rate(2)
    error 42883
SELECT * FROM fee(5)
    SELECT 1: fee integer
    5
CREATE VIEW next_fees AS SELECT fee(id), f.fee AS other, (SELECT fee FROM (SELECT fee(id + 1)) s) AS next FROM (SELECT id FROM charges) c, fee(7) f (fee)
    CREATE VIEW
ALTER DOMAIN fee RENAME TO surcharge
    ALTER DOMAIN
TABLE next_fees
    SELECT 1: fee integer, other integer, next integer
    2|7|3
CREATE FUNCTION surcharge(int) RETURNS int RETURN 9
    CREATE FUNCTION
SELECT surcharge(1)
    SELECT 1: surcharge integer
    9
CREATE DOMAIN whole_days AS interval day
    CREATE DOMAIN
CREATE FUNCTION format_days(whole_days) RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN $1; END'
    CREATE FUNCTION
SELECT format_days('5'), format_days('30 hours'), format_days(NULL)
    SELECT 1: format_days text, format_days text, format_days text
    5 days|00:00:00|null
SELECT format_days('6'), format_days('2 days 3 hours'), format_days(NULL)
    SELECT 1: format_days text, format_days text, format_days text
    6 days|2 days|null
CREATE VIEW formatted_days AS SELECT format_days('5')
    CREATE VIEW
TABLE formatted_days
    SELECT 1: format_days text
    5 days
