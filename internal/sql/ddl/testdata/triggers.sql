CREATE TYPE state AS ENUM ('open', 'closed')
    CREATE TYPE
CREATE TABLE shows (id int PRIMARY KEY, title varchar(8) UNIQUE, state state DEFAULT 'open', version int NOT NULL DEFAULT 0, doubled int GENERATED ALWAYS AS (version * 2) STORED, seat_count int DEFAULT 0)
    CREATE TABLE
CREATE TABLE seats (show_id int REFERENCES shows ON DELETE CASCADE ON UPDATE CASCADE, number int)
    CREATE TABLE
CREATE TABLE audit (position serial PRIMARY KEY, entry text)
    CREATE TABLE
CREATE FUNCTION normalize_show() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN IF NEW.title = 'skip' THEN RETURN NULL; END IF; NEW.title := lower(NEW.title); NEW.version = coalesce(OLD.version, 0) + 1; RETURN NEW; END $$
    CREATE FUNCTION
CREATE FUNCTION record_change() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO audit (entry) VALUES (concat_ws(' ', TG_NAME, TG_WHEN, TG_LEVEL, TG_OP, TG_TABLE_SCHEMA, TG_TABLE_NAME, TG_NARGS, TG_ARGV[0], OLD, to_jsonb(NEW))); RETURN coalesce(NEW, OLD); END $$
    CREATE FUNCTION
CREATE FUNCTION count_seats() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN UPDATE shows SET seat_count = (SELECT count(*) FROM seats WHERE show_id = id) WHERE id IN (NEW.show_id, OLD.show_id); RETURN NULL; END $$
    CREATE FUNCTION
CREATE FUNCTION wrong() RETURNS trigger LANGUAGE sql AS 'SELECT NULL'
    error 42P13
CREATE FUNCTION wrong(int) RETURNS trigger LANGUAGE plpgsql AS 'BEGIN END'
    error 42P13
CREATE FUNCTION plain() RETURNS int RETURN 1
    CREATE FUNCTION
CREATE TABLE wrong (a trigger)
    error 42P16
SELECT record_change()
    error 0A000
CREATE TRIGGER b_normalize BEFORE INSERT OR UPDATE ON shows FOR EACH ROW EXECUTE FUNCTION normalize_show()
    CREATE TRIGGER
CREATE TRIGGER b_normalize BEFORE INSERT ON shows FOR EACH ROW EXECUTE FUNCTION normalize_show()
    error 42710
CREATE TRIGGER wrong BEFORE INSERT ON shows FOR EACH ROW EXECUTE FUNCTION plain()
    error 42P17
CREATE TRIGGER wrong BEFORE INSERT ON shows FOR EACH ROW EXECUTE FUNCTION missing()
    error 42883
CREATE TRIGGER wrong BEFORE UPDATE OF missing ON shows FOR EACH ROW EXECUTE FUNCTION normalize_show()
    error 42703
CREATE TRIGGER wrong BEFORE INSERT ON shows FOR EACH ROW WHEN (OLD.id > 1) EXECUTE FUNCTION normalize_show()
    error 42P17
CREATE TRIGGER wrong BEFORE UPDATE ON shows FOR EACH ROW WHEN (id > 1) EXECUTE FUNCTION normalize_show()
    error 42702
CREATE TRIGGER wrong BEFORE UPDATE ON shows FOR EACH ROW WHEN (NEW.id) EXECUTE FUNCTION normalize_show()
    error 42804
CREATE TRIGGER a_before BEFORE INSERT OR DELETE OR UPDATE OF title ON shows FOR EACH ROW EXECUTE PROCEDURE record_change('it''s', 2)
    CREATE TRIGGER
CREATE TRIGGER c_after AFTER INSERT OR UPDATE OR DELETE ON shows FOR EACH ROW EXECUTE FUNCTION record_change()
    CREATE TRIGGER
CREATE TRIGGER d_closed AFTER UPDATE ON shows FOR EACH ROW WHEN (OLD.* IS DISTINCT FROM NEW.* AND NEW.state = 'closed'::state) EXECUTE FUNCTION record_change()
    CREATE TRIGGER
SELECT tgname, tgtype, tgenabled, tgnargs, tgattr, CASE WHEN tgname < 'd' THEN pg_get_triggerdef(oid) END FROM pg_trigger WHERE NOT tgisinternal ORDER BY 1
    a_before|31|O|2|2|CREATE TRIGGER a_before BEFORE INSERT OR DELETE OR UPDATE OF title ON public.shows FOR EACH ROW EXECUTE FUNCTION record_change('it''s', '2')
    b_normalize|23|O|0||CREATE TRIGGER b_normalize BEFORE INSERT OR UPDATE ON public.shows FOR EACH ROW EXECUTE FUNCTION normalize_show()
    c_after|29|O|0||CREATE TRIGGER c_after AFTER INSERT OR DELETE OR UPDATE ON public.shows FOR EACH ROW EXECUTE FUNCTION record_change()
    d_closed|17|O|0||null

-- Each way to change a row
INSERT INTO shows (id, title) VALUES (1, 'One'), (2, 'skip'), (3, 'Three') RETURNING *
    1|one|open|1|2|0
    3|three|open|1|2|0
INSERT INTO shows (id, title) VALUES (4, 'ONE')
    error 23505
    duplicate key value violates unique constraint "shows_title_key" / Key (title)=(one) already exists.
INSERT INTO shows (id, title) VALUES (4, 'ONE'), (5, 'Five') ON CONFLICT DO NOTHING
    INSERT 0 1
INSERT INTO shows (id, title) VALUES (6, 'THREE'), (7, 'Seven') ON CONFLICT (title) DO UPDATE SET seat_count = excluded.version RETURNING *
    3|three|open|2|4|1
    7|seven|open|1|2|0
UPDATE shows SET seat_count = seat_count + 1 WHERE id = 1
    UPDATE 1
UPDATE shows SET state = 'closed', title = 'FIRST' WHERE id = 1 RETURNING old.title, new.title, version
    one|first|3
UPDATE shows SET title = 'skip' WHERE id = 3
    UPDATE 0
DELETE FROM shows WHERE id = 5 RETURNING id
    5
COPY shows (id, title) FROM STDIN <<< "8\tEight\n9\tskip\n"
    COPY 1
SELECT entry FROM audit ORDER BY position
    a_before BEFORE ROW INSERT public shows 2 it's {"id": 1, "state": "open", "title": "One", "doubled": null, "version": 0, "seat_count": 0}
    a_before BEFORE ROW INSERT public shows 2 it's {"id": 2, "state": "open", "title": "skip", "doubled": null, "version": 0, "seat_count": 0}
    a_before BEFORE ROW INSERT public shows 2 it's {"id": 3, "state": "open", "title": "Three", "doubled": null, "version": 0, "seat_count": 0}
    c_after AFTER ROW INSERT public shows 0 {"id": 1, "state": "open", "title": "one", "doubled": 2, "version": 1, "seat_count": 0}
    c_after AFTER ROW INSERT public shows 0 {"id": 3, "state": "open", "title": "three", "doubled": 2, "version": 1, "seat_count": 0}
    a_before BEFORE ROW INSERT public shows 2 it's {"id": 4, "state": "open", "title": "ONE", "doubled": null, "version": 0, "seat_count": 0}
    a_before BEFORE ROW INSERT public shows 2 it's {"id": 5, "state": "open", "title": "Five", "doubled": null, "version": 0, "seat_count": 0}
    c_after AFTER ROW INSERT public shows 0 {"id": 5, "state": "open", "title": "five", "doubled": 2, "version": 1, "seat_count": 0}
    a_before BEFORE ROW INSERT public shows 2 it's {"id": 6, "state": "open", "title": "THREE", "doubled": null, "version": 0, "seat_count": 0}
    a_before BEFORE ROW INSERT public shows 2 it's {"id": 7, "state": "open", "title": "Seven", "doubled": null, "version": 0, "seat_count": 0}
    c_after AFTER ROW UPDATE public shows 0 (3,three,open,1,2,0) {"id": 3, "state": "open", "title": "three", "doubled": 4, "version": 2, "seat_count": 1}
    c_after AFTER ROW INSERT public shows 0 {"id": 7, "state": "open", "title": "seven", "doubled": 2, "version": 1, "seat_count": 0}
    c_after AFTER ROW UPDATE public shows 0 (1,one,open,1,2,0) {"id": 1, "state": "open", "title": "one", "doubled": 4, "version": 2, "seat_count": 1}
    a_before BEFORE ROW UPDATE public shows 2 it's (1,one,open,2,4,1) {"id": 1, "state": "closed", "title": "FIRST", "doubled": null, "version": 2, "seat_count": 1}
    c_after AFTER ROW UPDATE public shows 0 (1,one,open,2,4,1) {"id": 1, "state": "closed", "title": "first", "doubled": 6, "version": 3, "seat_count": 1}
    d_closed AFTER ROW UPDATE public shows 0 (1,one,open,2,4,1) {"id": 1, "state": "closed", "title": "first", "doubled": 6, "version": 3, "seat_count": 1}
    a_before BEFORE ROW UPDATE public shows 2 it's (3,three,open,2,4,1) {"id": 3, "state": "open", "title": "skip", "doubled": null, "version": 2, "seat_count": 1}
    a_before BEFORE ROW DELETE public shows 2 it's (5,five,open,1,2,0)
    c_after AFTER ROW DELETE public shows 0 (5,five,open,1,2,0)
    a_before BEFORE ROW INSERT public shows 2 it's {"id": 8, "state": "open", "title": "Eight", "doubled": null, "version": 0, "seat_count": 0}
    a_before BEFORE ROW INSERT public shows 2 it's {"id": 9, "state": "open", "title": "skip", "doubled": null, "version": 0, "seat_count": 0}
    c_after AFTER ROW INSERT public shows 0 {"id": 8, "state": "open", "title": "eight", "doubled": 2, "version": 1, "seat_count": 0}
SELECT * FROM shows ORDER BY id
    1|first|closed|3|6|1
    3|three|open|2|4|1
    7|seven|open|1|2|0
    8|eight|open|1|2|0

-- Referential actions, and triggers that write
ALTER TABLE shows DISABLE TRIGGER USER
    ALTER TABLE
ALTER TABLE shows ENABLE TRIGGER b_normalize
    ALTER TABLE
ALTER TABLE shows ENABLE TRIGGER missing
    error 42704
TRUNCATE audit
    TRUNCATE TABLE
CREATE TRIGGER count_seats AFTER INSERT OR DELETE ON seats FOR EACH ROW EXECUTE FUNCTION count_seats()
    CREATE TRIGGER
CREATE TRIGGER record_seat BEFORE UPDATE OF show_id OR DELETE ON seats FOR EACH ROW EXECUTE FUNCTION record_change()
    CREATE TRIGGER
INSERT INTO seats VALUES (1, 1), (1, 2), (3, 1)
    INSERT 0 3
INSERT INTO seats VALUES (99, 1)
    error 23503
    insert or update on table "seats" violates foreign key constraint "seats_show_id_fkey" / Key (show_id)=(99) is not present in table "shows".
UPDATE shows SET id = 30 WHERE id = 3
    UPDATE 1
DELETE FROM shows WHERE id = 30
    DELETE 1
SELECT entry FROM audit ORDER BY position
    record_seat BEFORE ROW UPDATE public seats 0 (3,1) {"number": 1, "show_id": 30}
    record_seat BEFORE ROW DELETE public seats 0 (30,1)
SELECT * FROM shows ORDER BY id
    1|first|closed|5|10|2
    7|seven|open|1|2|0
    8|eight|open|1|2|0
ALTER TABLE shows ADD COLUMN position serial
    ALTER TABLE
WITH changed AS (UPDATE shows SET position = 0 RETURNING *) SELECT * FROM changed ORDER BY id
    1|first|closed|6|12|2|0
    7|seven|open|2|4|0|0
    8|eight|open|2|4|0|0

-- Failures
CREATE FUNCTION misbehave() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN CASE TG_ARGV[0] WHEN 'raise' THEN RAISE 'refused' USING ERRCODE = '22000'; WHEN 'update' THEN UPDATE seats SET number = -1; RETURN OLD; WHEN 'row' THEN RETURN ROW (1); ELSE NULL; END CASE; END $$
    CREATE FUNCTION
CREATE TRIGGER misbehave AFTER DELETE ON seats FOR EACH ROW EXECUTE FUNCTION misbehave(raise)
    CREATE TRIGGER
DELETE FROM seats
    error 22000
CREATE OR REPLACE TRIGGER misbehave BEFORE DELETE ON seats FOR EACH ROW EXECUTE FUNCTION misbehave(update)
    CREATE TRIGGER
DELETE FROM seats
    error 27000
DELETE FROM shows
    error 27000
CREATE OR REPLACE TRIGGER misbehave BEFORE DELETE ON seats FOR EACH ROW EXECUTE FUNCTION misbehave(row)
    CREATE TRIGGER
DELETE FROM seats
    error 42804
CREATE OR REPLACE TRIGGER misbehave BEFORE DELETE ON seats FOR EACH ROW EXECUTE FUNCTION misbehave()
    CREATE TRIGGER
DELETE FROM seats
    error 2F005
CREATE OR REPLACE TRIGGER misbehave BEFORE UPDATE ON seats FOR EACH ROW EXECUTE FUNCTION misbehave(update)
    CREATE TRIGGER
UPDATE seats SET number = 5
    error 54001
SELECT * FROM seats ORDER BY number
    1|1
    1|2

-- Dependencies
DROP FUNCTION misbehave
    error 2BP01
DROP FUNCTION misbehave CASCADE
    DROP FUNCTION
DROP TRIGGER misbehave ON seats
    error 42704
DROP TRIGGER IF EXISTS misbehave ON seats
    DROP TRIGGER
DROP TRIGGER IF EXISTS misbehave ON missing
    DROP TRIGGER
DROP TRIGGER count_seats ON public.seats
    DROP TRIGGER
ALTER TABLE shows DROP COLUMN title
    error 2BP01
ALTER TABLE shows ALTER title TYPE text
    error 0A000
ALTER TYPE state RENAME TO status
    ALTER TYPE
ALTER FUNCTION record_change RENAME TO log_change
    ALTER FUNCTION
ALTER TABLE shows ENABLE TRIGGER d_closed
    ALTER TABLE
UPDATE shows SET state = 'closed' WHERE id = 7
    UPDATE 1
SELECT entry FROM audit ORDER BY position DESC LIMIT 1
    d_closed AFTER ROW UPDATE public shows 0 (7,seven,open,2,4,0,0) {"id": 7, "state": "closed", "title": "seven", "doubled": 6, "version": 3, "position": 0, "seat_count": 0}
ALTER TABLE shows DROP COLUMN state CASCADE
    ALTER TABLE
SELECT tgname FROM pg_trigger WHERE NOT tgisinternal ORDER BY 1
    a_before
    b_normalize
    c_after
    record_seat
