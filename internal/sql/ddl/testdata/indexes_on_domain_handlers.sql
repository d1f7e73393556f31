CREATE DOMAIN amount AS int
    CREATE DOMAIN
CREATE TABLE seats (id int PRIMARY KEY, price int)
    CREATE TABLE
INSERT INTO seats VALUES (1, -1), (2, 5)
    INSERT 0 2
CREATE FUNCTION is_amount(int) RETURNS bool IMMUTABLE LANGUAGE plpgsql SET search_path FROM CURRENT AS 'BEGIN PERFORM $1::amount; RETURN true; EXCEPTION WHEN check_violation THEN RETURN false; END'
    CREATE FUNCTION
CREATE FUNCTION to_amount(int) RETURNS amount IMMUTABLE LANGUAGE plpgsql SET search_path FROM CURRENT AS 'BEGIN RETURN $1::amount; EXCEPTION /* any */ WHEN others THEN RETURN NULL; END'
    CREATE FUNCTION
CREATE FUNCTION is_dynamic_amount(int) RETURNS bool IMMUTABLE LANGUAGE plpgsql SET search_path FROM CURRENT AS $$BEGIN EXECUTE 'SELECT $1::amo' || 'unt' USING $1; RETURN true; EXCEPTION WHEN check_violation THEN RETURN false; END$$
    CREATE FUNCTION
CREATE FUNCTION is_price(int) RETURNS bool IMMUTABLE RETURN is_amount($1)
    CREATE FUNCTION
CREATE INDEX ON seats (id) WHERE is_amount(price)
    CREATE INDEX
CREATE INDEX ON seats (id) WHERE is_price(price)
    CREATE INDEX
CREATE INDEX ON seats (id) WHERE is_dynamic_amount(price)
    CREATE INDEX
CREATE INDEX ON seats (id) WHERE to_amount(price) IS NOT NULL
    CREATE INDEX
ALTER DOMAIN amount ADD CHECK (VALUE > 0)
    ALTER DOMAIN
DELETE FROM seats WHERE id = 1
    DELETE 1
SELECT id FROM seats WHERE is_amount(price)
    2
SELECT id FROM seats WHERE is_price(price)
    2
SELECT id FROM seats WHERE is_dynamic_amount(price)
    2
SELECT id FROM seats WHERE to_amount(price) IS NOT NULL
    2
