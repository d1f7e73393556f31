-- New bounds are checked against the last value handed out, not the end of a block.
CREATE SEQUENCE ascending
    CREATE SEQUENCE
SELECT max(nextval('ascending')) FROM generate_series(1, 15)
    15
ALTER SEQUENCE ascending MAXVALUE 14
    error 22023
ALTER SEQUENCE ascending MINVALUE 16 START 16
    error 22023
ALTER SEQUENCE ascending MAXVALUE 17
    ALTER SEQUENCE
ALTER SEQUENCE ascending MAXVALUE 14
    error 22023
SELECT nextval('ascending'), nextval('ascending')
    16|17
SELECT nextval('ascending')
    error 2200H
CREATE SEQUENCE descending INCREMENT -2
    CREATE SEQUENCE
SELECT min(nextval('descending')) FROM generate_series(1, 1000)
    -1999
BEGIN
    BEGIN
ALTER SEQUENCE descending MINVALUE -1999
    ALTER SEQUENCE
ROLLBACK
    ROLLBACK
SELECT nextval('descending')
    -2001
ALTER SEQUENCE descending MINVALUE -2000
    error 22023
ALTER SEQUENCE descending MINVALUE -2003
    ALTER SEQUENCE
SELECT nextval('descending')
    -2003
SELECT nextval('descending')
    error 2200H
