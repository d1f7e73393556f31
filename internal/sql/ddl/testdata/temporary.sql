CREATE TABLE picks (id int PRIMARY KEY)
    CREATE TABLE
INSERT INTO picks VALUES (1)
    INSERT 0 1
CREATE FUNCTION sum_picks() RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT sum(id) FROM picks); END $$
    CREATE FUNCTION
SELECT sum_picks()
    1
CREATE TEMP TABLE picks (id serial PRIMARY KEY, note text)
    CREATE TABLE
CREATE INDEX ON pg_temp.picks (note)
    CREATE INDEX
INSERT INTO picks (note) VALUES ('a'), ('b')
    INSERT 0 2
SELECT sum_picks(), (SELECT sum(id) FROM public.picks), (SELECT count(*) FROM pg_temp.picks), current_schema()
    3|1|2|public
CREATE TABLE permanent (id int)
    CREATE TABLE
CREATE VIEW picked AS SELECT * FROM picks
    CREATE VIEW
SELECT relname, relpersistence, relnamespace = pg_my_temp_schema() FROM pg_class WHERE relname IN ('picks', 'permanent', 'picked') ORDER BY 1, 2
    permanent|p|f
    picked|t|t
    picks|p|f
    picks|t|t
CREATE TABLE child (id int REFERENCES picks)
    error 42P16
CREATE TEMP TABLE public.invalid (id int)
    error 42P16
CREATE TEMP TABLE staged (id int) ON COMMIT DELETE ROWS
    CREATE TABLE
BEGIN
    BEGIN
CREATE TEMP TABLE scratch ON COMMIT DROP AS SELECT * FROM picks
    SELECT 2
INSERT INTO staged SELECT id FROM scratch
    INSERT 0 2
SELECT count(*) FROM staged
    2
COMMIT
    COMMIT
SELECT count(*) FROM staged
    0
SELECT * FROM scratch
    error 42P01
CREATE FUNCTION pg_temp.get_one() RETURNS int LANGUAGE sql AS 'SELECT 1'
    CREATE FUNCTION
SELECT pg_temp.get_one()
    1
SELECT get_one()
    error 42883
DROP FUNCTION pg_temp.get_one()
    DROP FUNCTION
DISCARD TEMP
    DISCARD TEMP
SELECT sum_picks()
    1
SELECT * FROM picked
    error 42P01
