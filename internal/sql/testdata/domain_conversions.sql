-- A domain is checked where a value is converted to it, so a BEFORE trigger cannot repair a violation.
CREATE DOMAIN amount AS int NOT NULL
    CREATE DOMAIN
CREATE TABLE seats (id int PRIMARY KEY, price amount)
    CREATE TABLE
CREATE FUNCTION set_price() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.price = 1; RETURN NEW; END'
    CREATE FUNCTION
CREATE TRIGGER set_price BEFORE INSERT OR UPDATE ON seats FOR EACH ROW EXECUTE FUNCTION set_price()
    CREATE TRIGGER
INSERT INTO seats VALUES (1, 5)
    INSERT 0 1
INSERT INTO seats VALUES (2, NULL)
    error 23502
INSERT INTO seats VALUES (2, 1), (3, NULL)
    error 23502
INSERT INTO seats (id) VALUES (2)
    error 23502
INSERT INTO seats SELECT 2, NULLIF(id, 1) FROM seats
    error 23502
UPDATE seats SET price = NULL
    error 23502
UPDATE seats SET price = DEFAULT
    error 23502
INSERT INTO seats VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET price = NULL
    error 23502
MERGE INTO seats USING (SELECT 2 AS n) s ON id = n WHEN NOT MATCHED THEN INSERT VALUES (n, NULL)
    error 23502
-- A NULL that has the domain is not converted.
INSERT INTO seats SELECT 2, s.price FROM (SELECT) v LEFT JOIN seats s ON false
    INSERT 0 1
UPDATE seats SET price = (SELECT price FROM seats WHERE false)
    UPDATE 2
TABLE seats
    SELECT 2: id integer, price integer
    1|1
    2|1
-- A volatile check runs once, before the trigger.
CREATE SEQUENCE checks
    CREATE SEQUENCE
CREATE FUNCTION is_positive(int) RETURNS bool LANGUAGE plpgsql AS $$ BEGIN PERFORM nextval('checks'); RETURN $1 > 0; END $$
    CREATE FUNCTION
CREATE DOMAIN counted AS int CHECK (is_positive(VALUE))
    CREATE DOMAIN
CREATE TABLE holds (price counted)
    CREATE TABLE
CREATE FUNCTION repair_price() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN IF NEW.price = -9 THEN NEW.price = 9; ELSIF NEW.price = 7 THEN NEW.price = -7; END IF; RETURN NEW; END'
    CREATE FUNCTION
CREATE TRIGGER repair_price BEFORE INSERT ON holds FOR EACH ROW EXECUTE FUNCTION repair_price()
    CREATE TRIGGER
INSERT INTO holds VALUES (-9)
    error 23514
INSERT INTO holds VALUES (1), (2)
    INSERT 0 2
SELECT currval('checks')
    SELECT 1: currval bigint
    3
-- A NOT VALID check applies to conversions, and not to copies.
CREATE DOMAIN positive AS int
    CREATE DOMAIN
CREATE TABLE sales (price positive)
    CREATE TABLE
INSERT INTO sales VALUES (-1)
    INSERT 0 1
ALTER DOMAIN positive ADD CHECK (VALUE > 0) NOT VALID
    ALTER DOMAIN
CREATE TABLE refunds (price positive)
    CREATE TABLE
CREATE TRIGGER repair_price BEFORE INSERT ON refunds FOR EACH ROW EXECUTE FUNCTION repair_price()
    CREATE TRIGGER
INSERT INTO refunds VALUES (-9)
    error 23514
INSERT INTO refunds VALUES (7)
    error 23514
INSERT INTO refunds TABLE sales RETURNING price
    INSERT 0 1: price integer
    -1
INSERT INTO sales VALUES (7)
    INSERT 0 1
INSERT INTO refunds TABLE sales
    error 23514
DELETE FROM sales WHERE price = 7
    DELETE 1
SELECT lag(price, 1, '-1') OVER ()::positive FROM sales
    error 23514
DO $$ DECLARE v positive; BEGIN SELECT lag(price, 1, '-1') OVER () INTO v FROM sales; END $$
    error 23514
CREATE FUNCTION copy_in_sql(positive) RETURNS positive RETURN $1
    CREATE FUNCTION
CREATE FUNCTION copy_in_variables(p positive, OUT q positive, OUT r positive) LANGUAGE plpgsql AS $$ DECLARE v positive := p; s sales; BEGIN SELECT price INTO q FROM sales; s.price := v; r := copy_in_sql(s.price)::positive; END $$
    CREATE FUNCTION
CREATE FUNCTION list_prices() RETURNS SETOF positive LANGUAGE plpgsql AS $$ BEGIN RETURN QUERY TABLE sales; RETURN NEXT (TABLE sales); END $$
    CREATE FUNCTION
SELECT copy_in_sql(price + 0) FROM sales
    error 23514
SELECT copy_in_sql($1) <<< -1
    error 23514
CREATE FUNCTION convert_in_sql(int) RETURNS positive RETURN $1
    CREATE FUNCTION
CREATE FUNCTION convert_columns(int, OUT a positive, OUT b int) LANGUAGE sql AS 'SELECT $1, 0'
    CREATE FUNCTION
CREATE FUNCTION convert_row(int) RETURNS SETOF sales LANGUAGE sql AS 'SELECT ROW($1)'
    CREATE FUNCTION
CREATE FUNCTION convert_result(int) RETURNS positive LANGUAGE plpgsql AS 'BEGIN RETURN $1; END'
    CREATE FUNCTION
CREATE FUNCTION convert_variable(int) RETURNS int LANGUAGE plpgsql AS 'DECLARE v positive := $1; BEGIN RETURN v; END'
    CREATE FUNCTION
CREATE FUNCTION convert_next(int) RETURNS SETOF positive LANGUAGE plpgsql AS 'BEGIN RETURN NEXT $1; END'
    CREATE FUNCTION
SELECT convert_in_sql(1), convert_columns(1), convert_result(1), convert_variable(1), convert_next(1)
    SELECT 1: convert_in_sql integer, convert_columns record, convert_result integer, convert_variable integer, convert_next integer
    1|(1,0)|1|1|1
SELECT convert_in_sql(-1)
    error 23514
SELECT convert_columns(-1)
    error 23514
SELECT convert_row(-1)
    error 23514
SELECT convert_result(-1)
    error 23514
SELECT convert_variable(-1)
    error 23514
SELECT convert_next(-1)
    error 23514
-- Variables and results copy a value that passes the check.
UPDATE sales SET price = 1
    UPDATE 1
SELECT copy_in_sql(price), copy_in_variables(price), (SELECT array_agg(p) FROM list_prices() p)::text FROM sales
    SELECT 1: copy_in_sql integer, copy_in_variables record, array_agg text
    1|(1,1)|{1,1}
