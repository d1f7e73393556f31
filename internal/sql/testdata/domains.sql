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
