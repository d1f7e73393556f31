-- With use_variable, a variable precedes a column everywhere.
CREATE TABLE seats (id int PRIMARY KEY, show_id int)
    CREATE TABLE
INSERT INTO seats VALUES (1, 7), (2, 8)
    INSERT 0 2
CREATE FUNCTION use_names(show_id int, seats seats) RETURNS SETOF text LANGUAGE plpgsql AS $$ #variable_conflict use_variable BEGIN RETURN QUERY SELECT count(*)::text FROM seats s GROUP BY show_id; RETURN QUERY SELECT ROW(seats.*)::text || to_json(seats.*) FROM seats; RETURN QUERY SELECT show_id::text FROM seats a JOIN seats b USING (id); RETURN QUERY INSERT INTO seats AS s VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET show_id = show_id RETURNING s::text; END $$
    CREATE FUNCTION
SELECT use_names(9, (5, 6))
    SELECT 6: use_names text
    (1,9)
    (5,6){"id":5,"show_id":6}
    (5,6){"id":5,"show_id":6}
    2
    9
    9
DO $$ DECLARE show_id int; BEGIN PERFORM count(*) FROM seats GROUP BY show_id; END $$
    error 42702
DO $$ DECLARE seats seats; BEGIN PERFORM seats.* FROM seats; END $$
    error 42702
DO $$ DECLARE seats int; BEGIN PERFORM seats.* FROM seats; END $$
    DO
DO $$ #variable_conflict use_column DECLARE seats seats; show_id int; BEGIN ASSERT (SELECT count(*) FROM (SELECT seats.* FROM seats GROUP BY id, show_id) s WHERE id > 0) = 2; END $$
    DO
-- In %TYPE and %ROWTYPE, a table precedes a row variable and a built-in type.
CREATE TABLE rate (amount numeric(10, 4))
    CREATE TABLE
CREATE TABLE prices (amount numeric(10, 2))
    CREATE TABLE
CREATE TABLE name (first varchar(2))
    CREATE TABLE
CREATE TYPE pair AS (low numeric(3, 1))
    CREATE TYPE
CREATE FUNCTION use_types() RETURNS text LANGUAGE plpgsql AS $$ <<main>> DECLARE rate prices; exact rate.amount%TYPE := 0.0725; copied main.exact%TYPE := 0.0825; person name%ROWTYPE; first name.first%TYPE := 'ab '; p pair%ROWTYPE; low pair.low%TYPE := 1.25; BEGIN DECLARE rate record; other public.rate.amount%TYPE := 1; last rate.amount%TYPE := 2; BEGIN RETURN concat_ws(' ', exact, copied, first, low, other, last); END; END $$
    CREATE FUNCTION
SELECT use_types()
    SELECT 1: use_types text
    0.0725 0.0825 ab 1.3 1.0000 2.0000
DO $$ DECLARE r missing%ROWTYPE; BEGIN END $$
    error 42P01
-- NEW and OLD take the columns of what is assigned to them, and a row trigger must return those of its table.
CREATE TABLE bids (id int, amount int, bidder_id int)
    CREATE TABLE
CREATE TABLE events (description text)
    CREATE TABLE
CREATE FUNCTION refund() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN SELECT bidder_id, id, amount, 'x' AS note INTO old FROM bids WHERE id < new.id; old.note := 'y'; INSERT INTO events VALUES (concat_ws(' ', old.bidder_id, old.amount, old.note, old)); RETURN NULL; END $$
    CREATE FUNCTION
CREATE TRIGGER refund AFTER INSERT ON bids FOR EACH ROW EXECUTE FUNCTION refund()
    CREATE TRIGGER
CREATE FUNCTION list_bidders() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN FOR new IN SELECT bidder_id FROM bids LOOP INSERT INTO events VALUES ('bidder ' || new.bidder_id); END LOOP; RETURN new; END $$
    CREATE FUNCTION
CREATE TRIGGER list_bidders AFTER INSERT ON bids EXECUTE FUNCTION list_bidders()
    CREATE TRIGGER
INSERT INTO bids VALUES (1, 100, 7), (2, 200, 8)
    INSERT 0 2
TABLE events
    SELECT 4: description text
    7 100 y (7,1,100,y)
    bidder 7
    bidder 8
    y (,,,y)
CREATE FUNCTION replace_row() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN CASE new.id WHEN 1 THEN SELECT 10 AS a, 11 AS b, 12 AS c INTO new; new.b := new.c; WHEN 2 THEN SELECT 1, 2, 3::bigint INTO new; WHEN 3 THEN new := ROW(1, 2); WHEN 4 THEN new := jsonb_populate_record(new, '{"amount": 5}'); new.id := new.amount; ELSE SELECT * INTO new FROM bids WHERE id = 2; new.id := 0; END CASE; RETURN new; END $$
    CREATE FUNCTION
CREATE TRIGGER replace_row BEFORE INSERT ON bids FOR EACH ROW EXECUTE FUNCTION replace_row()
    CREATE TRIGGER
INSERT INTO bids VALUES (1), (4), (5) RETURNING *
    INSERT 0 3: id integer, amount integer, bidder_id integer
    0|200|8
    10|12|12
    5|5|null
INSERT INTO bids VALUES (2)
    error 42804
INSERT INTO bids VALUES (3)
    error 42804
-- A record argument has the row type of the call, also if it is NULL.
CREATE FUNCTION describe_row(r record) RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN coalesce(r.id, -1); END $$
    CREATE FUNCTION
CREATE FUNCTION describe_change(old_row record, new_row record) RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN concat(old_row.id, '>', describe_row(new_row)); END $$
    CREATE FUNCTION
CREATE FUNCTION log_change() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO events VALUES (describe_change(old, new)); RETURN NULL; END $$
    CREATE FUNCTION
CREATE TRIGGER log_change AFTER INSERT OR DELETE ON seats FOR EACH ROW EXECUTE FUNCTION log_change()
    CREATE TRIGGER
TRUNCATE events
    TRUNCATE TABLE
INSERT INTO seats VALUES (3)
    INSERT 0 1
DELETE FROM seats WHERE id = 3
    DELETE 1
TABLE events
    SELECT 2: description text
    3>-1
    >3
SELECT describe_row(s), describe_row(b), describe_row(NULL::bids) FROM seats s LEFT JOIN bids b ON b.id = s.id + 100
    SELECT 2: describe_row text, describe_row text, describe_row text
    1|-1|-1
    2|-1|-1
SELECT describe_row(s) FROM (SELECT 4 AS id) s
    SELECT 1: describe_row text
    4
-- A variable has the labels that its enum has now.
CREATE TYPE state AS ENUM ('paid', 'closed')
    CREATE TYPE
CREATE TABLE orders (id int, state state)
    CREATE TABLE
INSERT INTO orders VALUES (1, 'paid')
    INSERT 0 1
TRUNCATE events
    TRUNCATE TABLE
DO $$ DECLARE s state; list state[] := '{paid}'; o orders; r record; label text; BEGIN SELECT * INTO o FROM orders; SELECT state INTO r FROM orders; ALTER TYPE state RENAME VALUE 'closed' TO 'archived'; ALTER TYPE state RENAME VALUE 'paid' TO 'closed'; s := 'closed'; INSERT INTO orders VALUES (2, s); label := r.state; INSERT INTO events VALUES (concat_ws(' ', s, list, o.state, o, r.state, label)); o.state := 'archived'; r.state := 'archived'; list[2] := 'archived'; INSERT INTO events VALUES (concat_ws(' ', o, r.state, list)); END $$
    DO
SELECT * FROM orders, events
    SELECT 4: id integer, state user-defined, description text
    1|closed|(1,archived) archived {closed,archived}
    1|closed|closed {closed} closed (1,closed) closed closed
    2|closed|(1,archived) archived {closed,archived}
    2|closed|closed {closed} closed (1,closed) closed closed
-- A record argument keeps a named row type, and a row of a subquery is converted column by column.
CREATE TYPE point_pair AS (a int, b int)
    CREATE TYPE
CREATE FUNCTION replace_fields(r record, value numeric) RETURNS text LANGUAGE plpgsql AS $$ BEGIN SELECT value, 2 INTO r; RETURN r::text; END $$
    CREATE FUNCTION
SELECT replace_fields(ROW(1, 2)::point_pair, 1.5), replace_fields(ROW(1, 2), 1.5)
    SELECT 1: replace_fields text, replace_fields text
    (2,2)|(1.5,2)
SELECT m::point_pair::text, m::text, s::seats::text FROM (SELECT 1) one LEFT JOIN (SELECT id, 5 FROM seats) m ON false LEFT JOIN seats s ON false
    SELECT 1: m text, m text, s text
    (,)|null|null
-- ON CONFLICT beside a variable with the name of the column.
CREATE TABLE claims (id int PRIMARY KEY)
    CREATE TABLE
DO $$ #variable_conflict use_column DECLARE id int := 1; BEGIN INSERT INTO claims VALUES (id) ON CONFLICT (id) DO NOTHING; END $$
    DO
DO $$ DECLARE id int := 1; BEGIN INSERT INTO claims VALUES (id) ON CONFLICT ON CONSTRAINT claims_pkey DO NOTHING; END $$
    DO
CREATE FUNCTION add_claim(id int) RETURNS int LANGUAGE sql AS 'INSERT INTO claims VALUES (id) ON CONFLICT (id) DO NOTHING RETURNING id'
    CREATE FUNCTION
SELECT add_claim(1), add_claim(2)
    SELECT 1: add_claim integer, add_claim integer
    null|2
-- The enums in a record have their present labels.
CREATE TYPE claim_state AS ENUM ('paid')
    CREATE TYPE
CREATE FUNCTION rename_claim_state() RETURNS SETOF text LANGUAGE plpgsql AS $$ DECLARE r record; q record; BEGIN SELECT s, ARRAY[s] AS a, ROW(s) AS n, ARRAY[ROW(s)] AS m INTO r FROM (SELECT 'paid'::claim_state AS s) v; FOR q IN SELECT r.s FROM generate_series(1, 2) LOOP RETURN NEXT q::text; IF r.s::text = 'paid' THEN ALTER TYPE claim_state RENAME VALUE 'paid' TO 'settled'; END IF; END LOOP; RETURN NEXT r::text; RETURN NEXT to_jsonb(r); RETURN NEXT r.n::text; END $$
    CREATE FUNCTION
SELECT array_agg(s) FROM rename_claim_state() s
    SELECT 1: array_agg text[]
    {(paid),(settled),"(settled,{settled},\"(settled)\",\"{(settled)}\")","{\"a\": [\"settled\"], \"m\": [{\"f1\": \"settled\"}], \"n\": {\"f1\": \"settled\"}, \"s\": \"settled\"}",(settled)}
