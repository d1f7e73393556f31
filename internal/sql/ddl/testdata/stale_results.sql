-- A body with too few columns for its result fails only when it is called, and is accepted without check_function_bodies.
CREATE TABLE seats (id int)
    CREATE TABLE
CREATE FUNCTION list_seats() RETURNS SETOF seats BEGIN ATOMIC SELECT id FROM seats; END
    CREATE FUNCTION
ALTER TABLE seats ADD price int
    ALTER TABLE
ALTER TABLE seats RENAME TO chairs
    ALTER TABLE
CREATE FUNCTION list_chairs() RETURNS SETOF chairs BEGIN ATOMIC SELECT id FROM chairs; END
    error 42P13
SELECT set_config('check_function_bodies', 'off', false)
    off
CREATE FUNCTION list_chairs() RETURNS SETOF chairs BEGIN ATOMIC SELECT id FROM chairs; END
    CREATE FUNCTION
SELECT list_chairs()
    error 42P13
SELECT list_seats()
    error 42P13
