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
INSERT INTO tickets VALUES (1, 1, 10), (2, 1, 20), (3, 1, 30), (4, 1, 40), (5, 2, 50)
    INSERT 0 5
CREATE INDEX ON tickets (show, get_band(price))
    CREATE INDEX
CREATE TABLE deletions (id int)
    CREATE TABLE
CREATE FUNCTION record_deletion() RETURNS trigger LANGUAGE plpgsql SET search_path FROM CURRENT AS 'BEGIN INSERT INTO deletions VALUES (OLD.id); RETURN NULL; END'
    CREATE FUNCTION
CREATE TRIGGER deleted AFTER DELETE ON tickets FOR EACH ROW EXECUTE FUNCTION record_deletion()
    CREATE TRIGGER
DROP FUNCTION compute_band
    DROP FUNCTION
CREATE FUNCTION compute_band(int) RETURNS int IMMUTABLE RETURN $1 / 100
    CREATE FUNCTION
-- Row 1 gets a current entry besides its first one, and row 4 moves to another parent.
UPDATE tickets SET price = 200 WHERE id = 1
    UPDATE 1
UPDATE tickets SET show = 2 WHERE id = 4
    UPDATE 1
SELECT id FROM tickets WHERE show = 1 ORDER BY id
    1
    2
    3
SELECT count(*) FROM tickets WHERE show = 1 AND get_band(price) BETWEEN 1 AND 2
    1
SELECT count(*) FROM tickets WHERE show = 1 AND get_band(price) IN (1, 2)
    1
SELECT show FROM tickets WHERE show > 0 ORDER BY show LIMIT 4
    1
    1
    1
    2
-- Row 1 now has two entries, and neither is current. The routine fails for row 3.
DROP FUNCTION compute_band
    DROP FUNCTION
CREATE FUNCTION compute_band(int) RETURNS int IMMUTABLE RETURN 1000 + 1 / ($1 - 30)
    CREATE FUNCTION
SELECT id FROM tickets WHERE show = 1 ORDER BY id
    1
    2
    3
SELECT n, (SELECT count(*) FROM tickets WHERE show = n / 10) FROM generate_series(10, 11) n
    10|3
    11|3
DROP FUNCTION compute_band
    DROP FUNCTION
CREATE FUNCTION compute_band(int) RETURNS int IMMUTABLE RETURN 1000 + $1
    CREATE FUNCTION
UPDATE tickets SET price = 21 WHERE id = 2
    UPDATE 1
DELETE FROM shows WHERE id < 3
    DELETE 2
TABLE deletions ORDER BY id
    1
    2
    3
    4
    5

-- The key that is computed for one row is that of another row's entry.
CREATE FUNCTION compute_seat(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN $1; END'
    CREATE FUNCTION
CREATE FUNCTION get_seat(int) RETURNS int IMMUTABLE LANGUAGE plpgsql SET search_path FROM CURRENT AS 'BEGIN RETURN compute_seat($1); END'
    CREATE FUNCTION
CREATE TABLE seats (id int PRIMARY KEY, show int REFERENCES shows, price int)
    CREATE TABLE
CREATE UNIQUE INDEX ON seats (show, get_seat(price))
    CREATE INDEX
INSERT INTO seats VALUES (1, 3, 1), (2, 3, 2)
    INSERT 0 2
DROP FUNCTION compute_seat
    DROP FUNCTION
CREATE FUNCTION compute_seat(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN $1 + 1; END'
    CREATE FUNCTION
UPDATE seats SET id = 3 WHERE id = 1
    error 23505
    duplicate key value violates unique constraint "seats_show_get_seat_idx" / Key (show, get_seat(price))=(3, 2) already exists.
DELETE FROM seats WHERE price = 1
    DELETE 1
SELECT id FROM seats WHERE show = 3
    2
DELETE FROM shows
    error 23503
    update or delete on table "shows" violates foreign key constraint "seats_show_fkey" on table "seats" / Key (id)=(3) is still referenced from table "seats".

-- A writer whose search path changes the key of its row does not remove the entry of another row.
CREATE SCHEMA first_path
    CREATE SCHEMA
CREATE SCHEMA second_path
    CREATE SCHEMA
CREATE FUNCTION first_path.shift_key(int) RETURNS int IMMUTABLE RETURN $1
    CREATE FUNCTION
CREATE FUNCTION second_path.shift_key(int) RETURNS int IMMUTABLE RETURN $1 + 1
    CREATE FUNCTION
CREATE FUNCTION get_shifted_key(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN shift_key($1); END'
    CREATE FUNCTION
CREATE TABLE shifted (id int)
    CREATE TABLE
CREATE UNIQUE INDEX ON shifted (get_shifted_key(id))
    CREATE INDEX
SELECT set_config('search_path', 'first_path, public', false)
    first_path, public
INSERT INTO shifted VALUES (1), (2)
    INSERT 0 2
SELECT set_config('search_path', 'second_path, public', false)
    second_path, public
DELETE FROM shifted WHERE id = 1
    DELETE 1
SELECT set_config('search_path', 'first_path, public', false)
    first_path, public
INSERT INTO shifted VALUES (2)
    error 23505
    duplicate key value violates unique constraint "shifted_get_shifted_key_idx" / Key (get_shifted_key(id))=(2) already exists.
TABLE shifted
    2
DROP TABLE shifted
    DROP TABLE
