-- A statement fails on a row that one of its routines has changed.
CREATE TABLE shows (id int PRIMARY KEY, version int)
    CREATE TABLE
INSERT INTO shows VALUES (1, 0), (2, 0)
    INSERT 0 2
CREATE TABLE tickets AS SELECT 1 AS id
    SELECT 1
CREATE FUNCTION increment_version() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE shows SET version = version + 1; RETURN old; END'
    CREATE FUNCTION
CREATE TRIGGER increment BEFORE DELETE ON tickets FOR EACH ROW EXECUTE FUNCTION increment_version()
    CREATE TRIGGER
WITH deleted AS (DELETE FROM tickets RETURNING 1) UPDATE shows SET version = version + 10 WHERE id = 1 AND (SELECT count(*) FROM deleted) > 0
    error 27000
WITH deleted AS (DELETE FROM tickets RETURNING 1) DELETE FROM shows WHERE version = 0 AND (SELECT count(*) FROM deleted) > 0
    error 27000
CREATE FUNCTION update_next(int) RETURNS int LANGUAGE sql AS 'UPDATE shows SET version = 5 WHERE id = $1 + 1; SELECT 1'
    CREATE FUNCTION
CREATE FUNCTION delete_next(int) RETURNS int LANGUAGE sql AS 'DELETE FROM shows WHERE id = $1 + 1; SELECT 1'
    CREATE FUNCTION
UPDATE shows SET version = version + update_next(id)
    error 27000
UPDATE shows SET version = version + delete_next(id) WHERE id IN (1, 2)
    error 27000
UPDATE shows SET version = version + update_next(id) WHERE id = 1
    UPDATE 1
TABLE shows
    SELECT 2: id integer, version integer
    1|1
    2|5

-- The assignments run for every match, and the first one changes the row.
CREATE SEQUENCE numbers
    CREATE SEQUENCE
UPDATE shows SET version = nextval('numbers') FROM generate_series(1, 3) WHERE id = 1 RETURNING version
    UPDATE 1: version integer
    1
SELECT currval('numbers')
    SELECT 1: currval bigint
    3
UPDATE shows SET version = 6 / (3 - g) FROM generate_series(1, 3) g WHERE id = 1
    error 22012
UPDATE shows SET version = version * 100000 + update_next(5) FROM generate_series(1, 3) WHERE id = 1 RETURNING version
    UPDATE 1: version integer
    100001

-- A NO ACTION check precedes the cascades of younger foreign keys, of later rows and of other cascades.
DELETE FROM shows
    DELETE 2
INSERT INTO shows VALUES (1), (2)
    INSERT 0 2
CREATE TABLE seats (show_id int CONSTRAINT seat_show REFERENCES shows, section_id int)
    CREATE TABLE
CREATE TABLE sections (id int PRIMARY KEY REFERENCES shows ON DELETE CASCADE)
    CREATE TABLE
ALTER TABLE seats ADD CONSTRAINT seat_section FOREIGN KEY (section_id) REFERENCES sections ON DELETE CASCADE
    ALTER TABLE
INSERT INTO sections VALUES (1)
    INSERT 0 1
INSERT INTO seats VALUES (1, 1)
    INSERT 0 1
DELETE FROM shows
    error 23503
ALTER TABLE seats DROP CONSTRAINT seat_section, ADD FOREIGN KEY (section_id) REFERENCES shows ON DELETE CASCADE
    ALTER TABLE
DELETE FROM shows
    error 23503
UPDATE seats SET show_id = 2
    UPDATE 1
DELETE FROM shows
    DELETE 2
INSERT INTO shows VALUES (1), (2)
    INSERT 0 2
INSERT INTO seats VALUES (1, 1), (2, 2), (1, 2)
    INSERT 0 3
ALTER TABLE seats DROP CONSTRAINT seat_show, ADD CONSTRAINT seat_show FOREIGN KEY (show_id) REFERENCES shows
    ALTER TABLE
DELETE FROM shows
    error 23503
DELETE FROM shows WHERE id = 2
    DELETE 1
ALTER TABLE seats DROP CONSTRAINT seat_show, ADD FOREIGN KEY (show_id) REFERENCES shows DEFERRABLE INITIALLY DEFERRED
    ALTER TABLE
INSERT INTO shows VALUES (2)
    INSERT 0 1
INSERT INTO seats VALUES (1, 2)
    INSERT 0 1
DELETE FROM shows
    DELETE 2
TABLE seats
    SELECT 0: show_id integer, section_id integer

-- MERGE may match a row again that a trigger has kept unchanged.
INSERT INTO shows VALUES (1, 0)
    INSERT 0 1
CREATE FUNCTION skip_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END'
    CREATE FUNCTION
CREATE TRIGGER skip_row BEFORE UPDATE ON shows FOR EACH ROW WHEN (new.version = 1) EXECUTE FUNCTION skip_row()
    CREATE TRIGGER
MERGE INTO shows USING generate_series(1, 2) g ON true WHEN MATCHED THEN UPDATE SET version = g RETURNING version
    MERGE 1: version integer
    2
MERGE INTO shows USING generate_series(0, 1) g ON true WHEN MATCHED THEN UPDATE SET version = g
    error 21000
WITH u AS (UPDATE shows SET version = 7 RETURNING version) MERGE INTO shows USING (SELECT) s ON true WHEN MATCHED THEN UPDATE SET version = (SELECT version + 1 FROM u)
    error 21000

-- A STABLE AFTER trigger has the snapshot of its statement, also after a cascade.
CREATE TABLE parents (id int PRIMARY KEY)
    CREATE TABLE
CREATE TABLE children (id int REFERENCES parents ON DELETE CASCADE)
    CREATE TABLE
INSERT INTO parents VALUES (1), (2)
    INSERT 0 2
INSERT INTO children VALUES (1), (2)
    INSERT 0 2
CREATE FUNCTION record_count() RETURNS trigger STABLE LANGUAGE plpgsql AS 'BEGIN PERFORM set_config(''app.'' || tg_table_name, count(*)::text, false) FROM parents; RETURN old; END'
    CREATE FUNCTION
CREATE TRIGGER record_count AFTER DELETE ON parents FOR EACH ROW EXECUTE FUNCTION record_count()
    CREATE TRIGGER
CREATE TRIGGER record_count BEFORE DELETE ON children FOR EACH ROW EXECUTE FUNCTION record_count()
    CREATE TRIGGER
DELETE FROM parents
    DELETE 2
SELECT current_setting('app.parents'), current_setting('app.children')
    SELECT 1: current_setting text, current_setting text
    2|0

-- A volatile subquery runs although nothing reads its result.
CREATE FUNCTION add_parent(int) RETURNS int LANGUAGE sql AS 'INSERT INTO parents VALUES ($1) RETURNING id'
    CREATE FUNCTION
SELECT count(*) FROM (SELECT (SELECT add_parent(1)) + 1) s
    SELECT 1: count bigint
    1
SELECT count(*) FROM (SELECT ARRAY(SELECT add_parent(g) FROM generate_series(2, 3) g)) s
    SELECT 1: count bigint
    1
SELECT count(*) FROM (SELECT 1 IN (SELECT add_parent(4)), EXISTS (SELECT WHERE add_parent(5) > 0)) s
    SELECT 1: count bigint
    1
SELECT count(*) FROM (SELECT (SELECT add_parent(6)) UNION ALL SELECT (SELECT add_parent(7))) s
    SELECT 1: count bigint
    2
SELECT (SELECT add_parent(8)) OFFSET 1
    SELECT 0: add_parent integer
WITH w AS (SELECT (SELECT add_parent(9))) SELECT count(*) FROM w
    SELECT 1: count bigint
    1
TABLE parents
    SELECT 9: id integer
    1
    2
    3
    4
    5
    6
    7
    8
    9

-- A locking clause omits the rows that an earlier WITH query has changed.
CREATE TABLE stock (id int PRIMARY KEY, available int)
    CREATE TABLE
INSERT INTO stock VALUES (1, 5), (2, 6)
    INSERT 0 2
WITH w AS (UPDATE stock SET available = available - 1 WHERE id = 1 RETURNING id) SELECT available FROM stock WHERE EXISTS (TABLE w) FOR UPDATE
    SELECT 1: available integer
    6

-- The actions of one row precede those of the next, also below a cascade.
CREATE TABLE accounts (id int PRIMARY KEY)
    CREATE TABLE
CREATE TABLE users (id int PRIMARY KEY, account int REFERENCES accounts ON DELETE CASCADE)
    CREATE TABLE
CREATE TABLE messages (recipient int REFERENCES users ON DELETE CASCADE, sender int REFERENCES users ON DELETE RESTRICT)
    CREATE TABLE
INSERT INTO accounts VALUES (1), (2)
    INSERT 0 2
INSERT INTO users VALUES (1, 2), (2, 1)
    INSERT 0 2
INSERT INTO messages VALUES (2, 1)
    INSERT 0 1
DELETE FROM users
    error 23001
DELETE FROM accounts
    DELETE 2
TABLE messages
    SELECT 0: recipient integer, sender integer

-- Two cascading keys on one column move a child once.
CREATE TABLE teams (id int PRIMARY KEY)
    CREATE TABLE
CREATE TABLE players (id int PRIMARY KEY, team int REFERENCES teams ON UPDATE CASCADE REFERENCES teams ON UPDATE CASCADE)
    CREATE TABLE
INSERT INTO teams VALUES (1), (2)
    INSERT 0 2
INSERT INTO players VALUES (1, 1), (2, 2)
    INSERT 0 2
UPDATE teams SET id = id - 1
    UPDATE 2
SELECT * FROM players ORDER BY id
    SELECT 2: id integer, team integer
    1|0
    2|1

-- That includes a change to the same values, and a row whose BEFORE trigger would suppress the change.
CREATE TABLE venues (id int PRIMARY KEY)
    CREATE TABLE
CREATE TABLE stalls (id int PRIMARY KEY, venue int REFERENCES venues ON DELETE CASCADE, visits int)
    CREATE TABLE
INSERT INTO venues VALUES (1)
    INSERT 0 1
INSERT INTO stalls VALUES (1, 1, 0), (2, 1, 0)
    INSERT 0 2
CREATE FUNCTION rewrite_stall(int) RETURNS int LANGUAGE sql AS 'UPDATE stalls SET visits = visits WHERE id = $1; SELECT 1'
    CREATE FUNCTION
CREATE FUNCTION add_zero(int) RETURNS int LANGUAGE sql AS 'UPDATE stalls SET visits = visits + 0 WHERE id = $1; SELECT 1'
    CREATE FUNCTION
CREATE FUNCTION undo_rewrite(int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN rewrite_stall($1) / 0; EXCEPTION WHEN division_by_zero THEN RETURN 1; END'
    CREATE FUNCTION
UPDATE stalls SET visits = rewrite_stall(id + 1)
    error 27000
UPDATE stalls SET visits = add_zero(id) WHERE id = 1
    error 27000
DELETE FROM stalls WHERE rewrite_stall(id) = 1
    error 27000
MERGE INTO stalls USING venues ON true WHEN MATCHED THEN UPDATE SET visits = rewrite_stall(stalls.id)
    error 27000
UPDATE stalls SET visits = rewrite_stall(id - 1)
    UPDATE 2
UPDATE stalls SET visits = visits + undo_rewrite(id)
    UPDATE 2
DO 'BEGIN PERFORM rewrite_stall(1); UPDATE stalls SET visits = rewrite_stall(0); PERFORM rewrite_stall(2); END'
    DO
CREATE FUNCTION visit_stall() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE stalls SET visits = old.visits + 1 WHERE id = old.id + tg_argv[0]::int; RETURN NULL; END'
    CREATE FUNCTION
CREATE TRIGGER visit BEFORE DELETE ON stalls FOR EACH ROW EXECUTE FUNCTION visit_stall(1)
    CREATE TRIGGER
DELETE FROM stalls
    error 27000
DELETE FROM venues
    error 27000
CREATE OR REPLACE TRIGGER visit BEFORE DELETE ON stalls FOR EACH ROW EXECUTE FUNCTION visit_stall(0)
    CREATE TRIGGER
DELETE FROM stalls USING generate_series(1, 2)
    error 27000
DELETE FROM stalls
    DELETE 0
SELECT * FROM stalls ORDER BY id
    SELECT 2: id integer, venue integer, visits integer
    1|1|2
    2|1|2
CREATE FUNCTION rewrite_next() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM rewrite_stall(old.id + 1); RETURN old; END'
    CREATE FUNCTION
CREATE OR REPLACE TRIGGER visit BEFORE DELETE ON stalls FOR EACH ROW EXECUTE FUNCTION rewrite_next()
    CREATE TRIGGER
DELETE FROM venues
    error 27000
CREATE OR REPLACE TRIGGER visit AFTER DELETE ON stalls FOR EACH ROW EXECUTE FUNCTION rewrite_next()
    CREATE TRIGGER
DELETE FROM venues
    DELETE 1
-- SET DEFAULT fails at once if the default is the removed key, although a later action or statement would repair that.
CREATE TABLE clubs (id int PRIMARY KEY)
    CREATE TABLE
INSERT INTO clubs VALUES (1), (2), (5)
    INSERT 0 3
CREATE TABLE members (club int DEFAULT 2 REFERENCES clubs ON UPDATE SET DEFAULT ON DELETE SET DEFAULT DEFERRABLE INITIALLY DEFERRED REFERENCES clubs ON UPDATE CASCADE ON DELETE CASCADE)
    CREATE TABLE
INSERT INTO members VALUES (1)
    INSERT 0 1
UPDATE clubs SET id = id - 1
    error 23503
DELETE FROM clubs
    error 23503
DELETE FROM clubs WHERE id = 1
    DELETE 1
DO $$ BEGIN DELETE FROM clubs WHERE id = 2; INSERT INTO clubs VALUES (2); END $$
    error 23503
TABLE members
    SELECT 1: club integer
    2
-- A locking subquery omits the rows that its statement has changed so far.
CREATE TABLE shelves (id int PRIMARY KEY, total int)
    CREATE TABLE
INSERT INTO shelves VALUES (1, 10), (2, 20), (3, 30)
    INSERT 0 3
UPDATE shelves SET total = total + 1 WHERE id = 1 RETURNING (SELECT total FROM shelves locked WHERE locked.id = 1 FOR UPDATE), (SELECT total FROM shelves plain WHERE plain.id = 1)
    UPDATE 1: total integer, total integer
    null|10
INSERT INTO shelves VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET total = shelves.total + 1 RETURNING ARRAY(SELECT id FROM shelves ORDER BY id FOR SHARE)
    INSERT 0 1: array integer[]
    {2,3}
MERGE INTO shelves USING (VALUES (1)) source (id) ON source.id = shelves.id WHEN MATCHED THEN UPDATE SET total = 5 RETURNING ARRAY(SELECT id FROM shelves ORDER BY id FOR UPDATE)
    MERGE 1: array integer[]
    {2,3}
DELETE FROM shelves WHERE id = 1 RETURNING (SELECT id FROM shelves locked WHERE locked.id = shelves.id FOR UPDATE)
    DELETE 1: id integer
    null
UPDATE shelves SET total = (SELECT total + 1 FROM shelves locked WHERE locked.id = shelves.id FOR UPDATE) RETURNING total
    UPDATE 2: total integer
    21
    31
UPDATE shelves SET total = (SELECT total FROM shelves locked WHERE locked.id = 5 - shelves.id FOR UPDATE) RETURNING total
    UPDATE 2: total integer
    31
    null
WITH deleted AS (DELETE FROM shelves RETURNING ARRAY(SELECT id FROM shelves locked WHERE shelves.id > 0 ORDER BY id FOR UPDATE)) TABLE deleted
    SELECT 2: array integer[]
    {3}
    {}
-- A batch of MERGE can end within the matches of one target row, whose join then still needs its columns.
CREATE TABLE benches (id int PRIMARY KEY, section int, price int)
    CREATE TABLE
CREATE TABLE offers (id int PRIMARY KEY, section int, price int, is_current bool)
    CREATE TABLE
CREATE INDEX ON offers (section)
    CREATE INDEX
INSERT INTO benches SELECT n, n, 0 FROM generate_series(1, 200) n
    INSERT 0 200
INSERT INTO offers SELECT n, n / 7, n / 7, n % 7 = 6 FROM generate_series(0, 5999) n
    INSERT 0 6000
ANALYZE benches, offers
    ANALYZE
MERGE INTO benches USING offers ON benches.section = offers.section AND benches.section >= offers.price WHEN MATCHED AND is_current THEN UPDATE SET price = offers.price WHEN NOT MATCHED BY SOURCE THEN DELETE
    MERGE 200
SELECT count(*), count(*) FILTER (WHERE price = id) FROM benches
    SELECT 1: count bigint, count bigint
    200|200
-- The assignments of an upsert and of MERGE follow the changes of earlier rows too.
INSERT INTO benches VALUES (1), (2) ON CONFLICT (id) DO UPDATE SET price = (SELECT section FROM benches earlier WHERE earlier.id = benches.id - 1 FOR UPDATE) RETURNING id, price
    INSERT 0 2: id integer, price integer
    1|null
    2|null
MERGE INTO benches USING (VALUES (4), (5)) source (id) ON source.id = benches.id WHEN MATCHED THEN UPDATE SET price = (SELECT section FROM benches earlier WHERE earlier.id = benches.id - 1 FOR UPDATE) RETURNING benches.id, price
    MERGE 2: id integer, price integer
    4|3
    5|null
