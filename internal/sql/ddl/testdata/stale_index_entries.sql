CREATE DOMAIN amount AS int
    CREATE DOMAIN
CREATE TABLE seats (id int PRIMARY KEY, number int, price int)
    CREATE TABLE
INSERT INTO seats VALUES (1, 1, -1), (2, 2, -2), (3, 3, -3), (4, 4, 4)
    INSERT 0 4
CREATE FUNCTION is_amount(int) RETURNS bool IMMUTABLE LANGUAGE plpgsql SET search_path FROM CURRENT AS 'BEGIN PERFORM $1::amount; RETURN true; EXCEPTION WHEN check_violation THEN RETURN false; WHEN undefined_object THEN RETURN $1 > 0; END'
    CREATE FUNCTION
CREATE INDEX ON seats (number) WHERE is_amount(price)
    CREATE INDEX
ALTER DOMAIN amount ADD CHECK (VALUE > 0)
    ALTER DOMAIN
DELETE FROM seats WHERE id = 1
    DELETE 1
UPDATE seats SET number = 5, price = 5 WHERE id = 2
    UPDATE 1
UPDATE seats SET price = -4 WHERE id = 3
    UPDATE 1
ALTER DOMAIN amount RENAME TO positive
    ALTER DOMAIN
SELECT id, number FROM seats WHERE is_amount(price) ORDER BY number
    4|4
    2|5
SELECT count(*) FROM seats WHERE is_amount(price)
    2
DROP DOMAIN positive CASCADE
    DROP DOMAIN
-- This discards PostgreSQL's plans of the routine.
ALTER FUNCTION is_amount COST 10
    ALTER FUNCTION
SELECT id FROM seats WHERE is_amount(price) ORDER BY number LIMIT 1
    4
SELECT id FROM seats WHERE is_amount(price) ORDER BY number LIMIT 1 FOR UPDATE SKIP LOCKED
    4
SELECT count(*) FROM seats WHERE is_amount(price) AND number IN (1, 2, 3)
    0
SELECT n, id FROM generate_series(1, 5) n JOIN seats ON number = n AND is_amount(price) ORDER BY n
    4|4
    5|2
UPDATE seats SET price = price + 1 WHERE is_amount(price)
    UPDATE 2
DELETE FROM seats WHERE is_amount(price) AND number < 4
    DELETE 0
TABLE seats ORDER BY id
    2|5|6
    3|3|-4
    4|4|5

-- A routine that the indexed one calls is dropped and created again, which rebuilds no index.
CREATE FUNCTION compute_band(int) RETURNS int IMMUTABLE RETURN $1 / 10
    CREATE FUNCTION
CREATE FUNCTION get_band(int) RETURNS int IMMUTABLE LANGUAGE plpgsql SET search_path FROM CURRENT AS 'BEGIN RETURN compute_band($1); END'
    CREATE FUNCTION
CREATE TABLE shows (id int PRIMARY KEY)
    CREATE TABLE
INSERT INTO shows VALUES (1), (2), (3)
    INSERT 0 3
CREATE TABLE tickets (id int PRIMARY KEY, show int REFERENCES shows ON DELETE CASCADE, price int)
    CREATE TABLE
INSERT INTO tickets VALUES (1, 1, 10), (2, 2, 20), (3, 3, 0)
    INSERT 0 3
CREATE UNIQUE INDEX ON tickets (get_band(price))
    CREATE INDEX
CREATE INDEX ON tickets (show, get_band(price))
    CREATE INDEX
DROP FUNCTION compute_band
    DROP FUNCTION
CREATE FUNCTION compute_band(int) RETURNS int IMMUTABLE RETURN $1 / 100
    CREATE FUNCTION
DELETE FROM tickets WHERE id = 1
    DELETE 1
UPDATE tickets SET show = 3, price = 500 WHERE id = 2
    UPDATE 1
SELECT id FROM tickets WHERE get_band(price) = 1
    SELECT 0
SELECT id FROM tickets WHERE get_band(price) = 2
    SELECT 0
SELECT count(*) FROM tickets WHERE show = 2
    0
DELETE FROM shows WHERE id < 3
    DELETE 2
TABLE tickets ORDER BY id
    2|3|500
    3|3|0
