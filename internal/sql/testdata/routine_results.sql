CREATE DOMAIN positive AS int NOT NULL CHECK (VALUE > 0)
    CREATE DOMAIN
CREATE DOMAIN quantity AS positive
    CREATE DOMAIN
CREATE TABLE events (id int, amount positive DEFAULT 1, nested quantity DEFAULT 1, amounts positive[])
    CREATE TABLE
SELECT column_name::text, is_nullable::text FROM information_schema.columns WHERE table_name = 'events' AND table_schema = current_schema
    SELECT 4: column_name text, is_nullable text
    amounts|YES
    amount|NO
    id|YES
    nested|YES
CREATE FUNCTION return_text(input text) RETURNS int LANGUAGE plpgsql AS 'BEGIN INSERT INTO events VALUES (1); RETURN input; EXCEPTION WHEN OTHERS THEN RETURN -1; END'
    CREATE FUNCTION
SELECT return_text('x')
    error 22P02
SELECT return_text('7')
    SELECT 1: return_text integer
    7
SELECT count(*) FROM events
    SELECT 1: count bigint
    1
CREATE FUNCTION return_quotient(input int) RETURNS positive LANGUAGE plpgsql AS 'BEGIN RETURN 1 / input; EXCEPTION WHEN OTHERS THEN RETURN 9; END'
    CREATE FUNCTION
SELECT return_quotient(0)::int
    SELECT 1: return_quotient integer
    9
SELECT return_quotient(-1)::int
    error 23514
SELECT return_quotient(NULL)::int
    error 23502
CREATE FUNCTION return_short_row() RETURNS events LANGUAGE plpgsql AS 'BEGIN RETURN ROW(1); EXCEPTION WHEN OTHERS THEN RETURN NULL; END'
    CREATE FUNCTION
SELECT return_short_row()::text
    error 42804
CREATE FUNCTION return_next(input int) RETURNS SETOF positive LANGUAGE plpgsql AS 'BEGIN RETURN NEXT 1; RETURN NEXT input; EXCEPTION WHEN OTHERS THEN RETURN NEXT 2; END'
    CREATE FUNCTION
SELECT input, result::int FROM unnest('{-1,NULL,5}'::int[]) input, return_next(input) result
    SELECT 6: input integer, result integer
    -1|1
    -1|2
    5|1
    5|5
    null|1
    null|2
CREATE FUNCTION return_next_array() RETURNS SETOF positive[] LANGUAGE plpgsql AS 'BEGIN RETURN NEXT ARRAY[-1]; EXCEPTION WHEN OTHERS THEN RETURN NEXT ARRAY[2]; END'
    CREATE FUNCTION
SELECT return_next_array()::text
    SELECT 1: return_next_array text
    {2}
