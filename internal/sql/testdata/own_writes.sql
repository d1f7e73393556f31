-- An error of a subquery in a counter update
CREATE TABLE sections (id int PRIMARY KEY, available int, total bigint)
    CREATE TABLE
CREATE TABLE orders (id int PRIMARY KEY, amount int CHECK (amount > 0))
    CREATE TABLE
INSERT INTO sections VALUES (1, 100, 2147483647), (2, 100, 0)
    INSERT 0 2
WITH inserted AS (INSERT INTO orders VALUES (1, 1), (2, 1), (3, -1) RETURNING id) UPDATE sections SET available = available - (SELECT count(*) FROM inserted) WHERE id = 1
    error 23514
WITH inserted AS (INSERT INTO orders VALUES (1, 1), (2, 1), (3, -1) ON CONFLICT DO NOTHING RETURNING id) UPDATE sections SET available = available - 1 WHERE id = 1 AND available >= (SELECT count(*) FROM inserted)
    error 23514
WITH inserted AS (INSERT INTO orders SELECT g, 6 / (3 - g) FROM generate_series(1, 3) g RETURNING id) UPDATE sections SET available = available - (SELECT count(*) FROM inserted) WHERE id = 99
    error 22012
WITH amounts AS MATERIALIZED (SELECT 6 / (3 - g) AS amount FROM generate_series(1, 3) g) UPDATE sections SET available = available - (SELECT sum(amount) FROM amounts) WHERE id = 1
    error 22012
CREATE SEQUENCE attempts
    CREATE SEQUENCE
UPDATE sections SET available = available - (SELECT 1 / (nextval('attempts') - 1)) WHERE id = 1
    error 22012
UPDATE sections SET available = available - (SELECT id FROM sections) WHERE id = 99
    UPDATE 0
UPDATE sections SET total = (total + 1)::int WHERE id = 1
    error 22003
UPDATE sections SET available = (available + 40000)::smallint WHERE id = 1
    error 22003
TABLE orders
    SELECT 0: id integer, amount integer
TABLE sections
    SELECT 2: id integer, available integer, total bigint
    1|100|2147483647
    2|100|0

-- Cascades
CREATE FUNCTION keep_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN coalesce(new, old); END'
    CREATE FUNCTION
CREATE TABLE parents (id int PRIMARY KEY, number int UNIQUE)
    CREATE TABLE
INSERT INTO parents VALUES (1, 3), (2, 2), (3, 1)
    INSERT 0 3
CREATE TABLE triggered (id int PRIMARY KEY, original int, number int REFERENCES parents (number) ON UPDATE CASCADE)
    CREATE TABLE
CREATE INDEX ON triggered (number)
    CREATE INDEX
CREATE TRIGGER keep_row BEFORE UPDATE ON triggered FOR EACH ROW EXECUTE FUNCTION keep_row()
    CREATE TRIGGER
INSERT INTO triggered SELECT g, g % 3 + 1, g % 3 + 1 FROM generate_series(1, 9) g
    INSERT 0 9
CREATE TABLE numerous (id int PRIMARY KEY, original int, number int REFERENCES parents (number) ON UPDATE CASCADE)
    CREATE TABLE
CREATE INDEX ON numerous (number)
    CREATE INDEX
INSERT INTO numerous SELECT g, g % 3 + 1, g % 3 + 1 FROM generate_series(1, 9000) g
    INSERT 0 9000
UPDATE parents SET number = number + 1
    UPDATE 3
SELECT number - original, count(*) FROM (TABLE triggered UNION ALL TABLE numerous) children GROUP BY 1
    SELECT 1: ?column? integer, count bigint
    1|9009
CREATE TABLE keyed (number int REFERENCES parents (number) ON UPDATE CASCADE, line int, original int, PRIMARY KEY (line, number))
    CREATE TABLE
INSERT INTO keyed SELECT number, 1, number FROM parents
    INSERT 0 3
UPDATE parents SET number = number + 1
    UPDATE 3
TABLE keyed
    SELECT 3: number integer, line integer, original integer
    3|1|2
    4|1|3
    5|1|4
CREATE TABLE stations (id int PRIMARY KEY)
    CREATE TABLE
CREATE TABLE routes (origin int REFERENCES stations ON UPDATE CASCADE, destination int REFERENCES stations ON UPDATE CASCADE, PRIMARY KEY (origin, destination))
    CREATE TABLE
CREATE TABLE trips (origin int, destination int, FOREIGN KEY (origin, destination) REFERENCES routes ON UPDATE CASCADE)
    CREATE TABLE
WITH s AS (INSERT INTO stations VALUES (1)), r AS (INSERT INTO routes VALUES (1, 1)) INSERT INTO trips VALUES (1, 1)
    INSERT 0 1
UPDATE stations SET id = 2
    UPDATE 1
TABLE trips
    SELECT 1: origin integer, destination integer
    2|2
CREATE TABLE teams (id int PRIMARY KEY)
    CREATE TABLE
INSERT INTO teams VALUES (0), (1), (2), (3)
    INSERT 0 4
CREATE TABLE members (id int PRIMARY KEY, team int REFERENCES teams ON DELETE CASCADE, command text)
    CREATE TABLE
CREATE FUNCTION run_command() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN EXECUTE old.command; RETURN old; END'
    CREATE FUNCTION
CREATE TRIGGER run_command BEFORE DELETE ON members FOR EACH ROW WHEN (old.command IS NOT NULL) EXECUTE FUNCTION run_command()
    CREATE TRIGGER
INSERT INTO members VALUES (1, 1, 'UPDATE members SET team = 0 WHERE id = 2'), (2, 1, NULL), (3, 2, 'UPDATE members SET id = 40 WHERE id = 4'), (4, 2, NULL)
    INSERT 0 4
DELETE FROM teams WHERE id = 1
    error 27000
DELETE FROM teams WHERE id = 2
    error 27000
UPDATE members SET team = 3 WHERE id = 2
    UPDATE 1
DELETE FROM teams WHERE id IN (1, 3)
    DELETE 2
SELECT id, team FROM members
    SELECT 3: id integer, team integer
    2|0
    3|2
    4|2

-- AFTER triggers alternate with the actions and checks of their rows.
CREATE TABLE owners (id int PRIMARY KEY, command text)
    CREATE TABLE
CREATE TABLE items (id int PRIMARY KEY, owner int REFERENCES owners ON DELETE CASCADE)
    CREATE TABLE
CREATE TRIGGER run_command AFTER DELETE ON owners FOR EACH ROW EXECUTE FUNCTION run_command()
    CREATE TRIGGER
INSERT INTO owners VALUES (1, 'UPDATE items SET owner = 3'), (2, 'SELECT'), (3, 'SELECT')
    INSERT 0 3
INSERT INTO items VALUES (1, 1), (2, 2)
    INSERT 0 2
DELETE FROM owners WHERE id < 3
    DELETE 2
TABLE items
    SELECT 1: id integer, owner integer
    2|3
CREATE FUNCTION add_next_owner() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO owners VALUES (new.id); RETURN NULL; END'
    CREATE FUNCTION
CREATE TRIGGER add_next_owner AFTER INSERT ON items FOR EACH ROW EXECUTE FUNCTION add_next_owner()
    CREATE TRIGGER
INSERT INTO items VALUES (10, 3), (11, 10), (12, 11)
    INSERT 0 3
INSERT INTO items VALUES (20, 3), (21, 21)
    error 23503
CREATE FUNCTION reassign_items() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE items SET owner = 3 WHERE owner = old.id; RETURN NULL; END'
    CREATE FUNCTION
CREATE TRIGGER "Owner_reassign" AFTER DELETE ON owners FOR EACH ROW EXECUTE FUNCTION reassign_items()
    CREATE TRIGGER
DROP TRIGGER run_command ON owners
    DROP TRIGGER
DELETE FROM owners WHERE id > 3
    DELETE 3
DROP TRIGGER add_next_owner ON items
    DROP TRIGGER
CREATE TRIGGER "Item_owner" AFTER INSERT ON items FOR EACH ROW EXECUTE FUNCTION add_next_owner()
    CREATE TRIGGER
INSERT INTO items VALUES (20, 20), (21, 21)
    INSERT 0 2
TABLE items
    SELECT 6: id integer, owner integer
    10|3
    11|3
    12|3
    20|20
    21|21
    2|3

-- A deferred MATCH FULL
CREATE TABLE seats (show int, seat int, UNIQUE NULLS NOT DISTINCT (show, seat))
    CREATE TABLE
CREATE TABLE tickets (id int PRIMARY KEY, show int, seat int, FOREIGN KEY (show, seat) REFERENCES seats (show, seat) MATCH FULL DEFERRABLE INITIALLY DEFERRED)
    CREATE TABLE
CREATE INDEX ON tickets (show, seat)
    CREATE INDEX
INSERT INTO seats VALUES (1, 1), (1, NULL)
    INSERT 0 2
DO 'BEGIN INSERT INTO tickets VALUES (1, 1, NULL); UPDATE tickets SET seat = 1; END'
    DO
INSERT INTO tickets VALUES (2, 1, NULL)
    error 23503
UPDATE tickets SET show = NULL
    error 23503
TABLE tickets
    SELECT 1: id integer, show integer, seat integer
    1|1|1

-- MERGE deletes a row that a trigger has changed.
CREATE TABLE queue (id int PRIMARY KEY, position int)
    CREATE TABLE
CREATE INDEX ON queue (position)
    CREATE INDEX
INSERT INTO queue VALUES (1, 1), (2, 2)
    INSERT 0 2
CREATE FUNCTION shift_positions() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE queue SET position = position + 1; RETURN new; END'
    CREATE FUNCTION
CREATE TRIGGER shift_positions BEFORE INSERT ON queue FOR EACH ROW EXECUTE FUNCTION shift_positions()
    CREATE TRIGGER
MERGE INTO queue USING (VALUES (0), (2)) v (id) ON queue.id = v.id WHEN NOT MATCHED THEN INSERT VALUES (v.id, 1) WHEN MATCHED THEN DELETE
    error 27000
SELECT * FROM queue WHERE position > 0
    SELECT 2: id integer, position integer
    1|1
    2|2

-- Routines in defaults and constraints
CREATE TABLE invoices (id int PRIMARY KEY, number int, earlier_count int)
    CREATE TABLE
CREATE FUNCTION get_next_number() RETURNS int LANGUAGE sql AS 'SELECT coalesce(max(number), 0) + 1 FROM invoices'
    CREATE FUNCTION
CREATE FUNCTION count_invoices() RETURNS int LANGUAGE sql STABLE AS 'SELECT count(*) FROM invoices'
    CREATE FUNCTION
ALTER TABLE invoices ALTER number SET DEFAULT get_next_number(), ALTER earlier_count SET DEFAULT count_invoices()
    ALTER TABLE
INSERT INTO invoices (id) VALUES (1), (2), (3) RETURNING *
    INSERT 0 3: id integer, number integer, earlier_count integer
    1|1|0
    2|2|0
    3|3|0
INSERT INTO invoices (id) SELECT generate_series(3, 5) ON CONFLICT DO NOTHING RETURNING *
    INSERT 0 2: id integer, number integer, earlier_count integer
    4|4|3
    5|5|3
CREATE TABLE bookings (id int PRIMARY KEY, show int)
    CREATE TABLE
CREATE TABLE calls (count int)
    CREATE TABLE
INSERT INTO calls VALUES (0)
    INSERT 0 1
CREATE FUNCTION has_capacity(int) RETURNS bool LANGUAGE sql AS 'UPDATE calls SET count = count + 1; SELECT count(*) < 2 FROM bookings WHERE show = $1'
    CREATE FUNCTION
ALTER TABLE bookings ADD CONSTRAINT capacity CHECK (has_capacity(show))
    ALTER TABLE
INSERT INTO bookings VALUES (1, 1), (2, 1), (3, 1)
    error 23514
INSERT INTO bookings VALUES (1, 1), (2, 1), (3, 1) ON CONFLICT DO NOTHING
    error 23514
INSERT INTO bookings VALUES (1, 1), (2, 2), (3, 3) ON CONFLICT DO NOTHING
    INSERT 0 3
TABLE calls
    SELECT 1: count integer
    3
UPDATE bookings SET show = 9
    error 23514
CREATE TABLE counted (id int PRIMARY KEY CHECK (nextval('attempts') > 0))
    CREATE TABLE
INSERT INTO counted VALUES (1), (2) ON CONFLICT DO NOTHING
    INSERT 0 2
SELECT currval('attempts')
    SELECT 1: currval bigint
    3
CREATE DOMAIN open_show AS int CHECK (has_capacity(VALUE))
    CREATE DOMAIN
ALTER TABLE bookings DROP CONSTRAINT capacity, ADD checked open_show
    ALTER TABLE
INSERT INTO bookings VALUES (4, 4, 4), (5, 4, 4), (6, 4, 4)
    error 23514
CREATE TABLE accounts (id int PRIMARY KEY, credit int, receipt int)
    CREATE TABLE
INSERT INTO accounts VALUES (1, 0, 0), (2, 0, 0)
    INSERT 0 2
CREATE FUNCTION add_credit(int) RETURNS int LANGUAGE sql AS 'UPDATE accounts SET credit = credit + 100 WHERE id = $1 RETURNING 1'
    CREATE FUNCTION
CREATE TABLE documents (id int, number int DEFAULT add_credit(1))
    CREATE TABLE
WITH u AS (UPDATE accounts SET credit = 1 WHERE id = 1 RETURNING id) INSERT INTO documents (id) SELECT id FROM u
    INSERT 0 1
ALTER TABLE accounts ADD CONSTRAINT credited CHECK (CASE receipt WHEN 7 THEN add_credit(id) = 1 END)
    ALTER TABLE
UPDATE accounts SET receipt = 7 WHERE id = 1
    error 27000
ALTER TABLE accounts DROP CONSTRAINT credited
    ALTER TABLE

-- A volatile routine behind one that is not
CREATE FUNCTION wrap_call(int) RETURNS int LANGUAGE sql STABLE AS 'SELECT "add_credit" /* comment */ ($1)'
    CREATE FUNCTION
CREATE FUNCTION wrap_twice(int) RETURNS int LANGUAGE plpgsql STABLE AS 'BEGIN RETURN public.WRAP_CALL($1); END'
    CREATE FUNCTION
CREATE FUNCTION wrap_dynamic(int) RETURNS int LANGUAGE plpgsql STABLE AS $$BEGIN EXECUTE 'SELECT add_' || 'credit($1)' USING $1; RETURN 1; END$$
    CREATE FUNCTION
CREATE VIEW crediting AS SELECT add_credit(2)
    CREATE VIEW
CREATE FUNCTION wrap_view() RETURNS int LANGUAGE sql STABLE AS 'TABLE crediting'
    CREATE FUNCTION
UPDATE accounts SET receipt = wrap_call(id)
    error 27000
UPDATE accounts SET receipt = wrap_twice(id)
    error 27000
UPDATE accounts SET receipt = wrap_dynamic(id)
    error 27000
UPDATE accounts SET receipt = wrap_view() WHERE id = 2
    error 27000
SELECT wrap_call(1), (SELECT credit FROM accounts WHERE id = 1)
    SELECT 1: wrap_call integer, credit integer
    1|101
TABLE accounts
    SELECT 2: id integer, credit integer, receipt integer
    1|201|0
    2|0|0
CREATE INDEX ON accounts (credit)
    CREATE INDEX
DO 'DECLARE result record; BEGIN FOR result IN DELETE FROM accounts RETURNING wrap_call(id + 1) LOOP END LOOP; EXCEPTION WHEN triggered_data_change_violation THEN END'
    DO
SELECT (SELECT count(*) FROM accounts WHERE credit >= 0) - (SELECT count(receipt) FROM accounts)
    SELECT 1: ?column? bigint
    0

-- A counter in a primary key whose column shares its mask bit
DO $$BEGIN EXECUTE (SELECT 'CREATE TABLE wide (' || string_agg('c' || g || ' int', ', ') || ', id numeric(10, 0) PRIMARY KEY)' FROM generate_series(1, 70) g); END$$
    DO
INSERT INTO wide (id) VALUES (5), (6)
    INSERT 0 2
UPDATE wide SET id = id + 1 WHERE id = 5
    error 23505
UPDATE wide SET id = id + 100 WHERE id = 6
    UPDATE 1
SELECT id FROM wide WHERE id = 106
    SELECT 1: id numeric(10,0)
    106

-- The condition of an AFTER trigger is evaluated when its row changes.
CREATE TABLE guarded (id int)
    CREATE TABLE
CREATE FUNCTION set_guard() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN PERFORM set_config('app.guard', 'on', true); INSERT INTO guarded VALUES (-new.id); RETURN NULL; END$$
    CREATE FUNCTION
CREATE TRIGGER set_guard AFTER INSERT ON guarded FOR EACH ROW WHEN (current_setting('app.guard', true) IS DISTINCT FROM 'on') EXECUTE FUNCTION set_guard()
    CREATE TRIGGER
INSERT INTO guarded VALUES (1), (2)
    INSERT 0 2
TABLE guarded
    SELECT 4: id integer
    -1
    -2
    1
    2

-- A referential action is a statement of its own.
CREATE FUNCTION has_station(int) RETURNS bool LANGUAGE sql STABLE AS 'SELECT EXISTS (SELECT FROM stations WHERE id = $1)'
    CREATE FUNCTION
CREATE TABLE stops (station int REFERENCES stations ON UPDATE CASCADE CHECK (has_station(station)))
    CREATE TABLE
INSERT INTO stops VALUES (2)
    INSERT 0 1
UPDATE stations SET id = 3
    UPDATE 1
