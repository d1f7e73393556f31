CREATE TABLE events (number serial, description text)
    CREATE TABLE
CREATE TABLE shows (id int PRIMARY KEY, total int DEFAULT 0, title text)
    CREATE TABLE
CREATE TABLE seats (id int PRIMARY KEY, show_id int REFERENCES shows ON DELETE CASCADE ON UPDATE SET NULL)
    CREATE TABLE
CREATE FUNCTION log_event() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO events (description) VALUES (concat_ws(' ', tg_name, tg_when, tg_level, tg_op, tg_table_name, tg_argv[0], new IS NULL, (SELECT count(*) FROM shows))); RETURN CASE WHEN tg_level = 'ROW' THEN new END; END $$
    CREATE FUNCTION
CREATE FUNCTION take_events() RETURNS SETOF text LANGUAGE sql AS 'WITH taken AS (DELETE FROM events RETURNING *) SELECT description FROM taken ORDER BY number'
    CREATE FUNCTION
CREATE TRIGGER a BEFORE INSERT OR UPDATE OR DELETE OR TRUNCATE ON shows EXECUTE FUNCTION log_event('x')
    CREATE TRIGGER
CREATE TRIGGER b AFTER INSERT OR UPDATE OR DELETE OR TRUNCATE ON shows FOR EACH STATEMENT EXECUTE FUNCTION log_event()
    CREATE TRIGGER
CREATE TRIGGER c AFTER INSERT ON shows FOR EACH ROW EXECUTE FUNCTION log_event()
    CREATE TRIGGER
CREATE TRIGGER d AFTER UPDATE OF title ON shows EXECUTE FUNCTION log_event()
    CREATE TRIGGER
CREATE TRIGGER e AFTER INSERT ON shows WHEN (1 > 2) EXECUTE FUNCTION log_event()
    CREATE TRIGGER
CREATE TRIGGER f AFTER INSERT ON shows WHEN (new.id > 0) EXECUTE FUNCTION log_event()
    error 42P17
CREATE TRIGGER f AFTER TRUNCATE ON shows FOR EACH ROW EXECUTE FUNCTION log_event()
    error 0A000
SELECT tgtype, pg_get_triggerdef(oid) FROM pg_trigger WHERE tgname IN ('a', 'b', 'c', 'd')
    SELECT 4: tgtype smallint, pg_get_triggerdef text
    16|CREATE TRIGGER d AFTER UPDATE OF title ON public.shows FOR EACH STATEMENT EXECUTE FUNCTION log_event()
    5|CREATE TRIGGER c AFTER INSERT ON public.shows FOR EACH ROW EXECUTE FUNCTION log_event()
    60|CREATE TRIGGER b AFTER INSERT OR DELETE OR UPDATE OR TRUNCATE ON public.shows FOR EACH STATEMENT EXECUTE FUNCTION log_event()
    62|CREATE TRIGGER a BEFORE INSERT OR DELETE OR UPDATE OR TRUNCATE ON public.shows FOR EACH STATEMENT EXECUTE FUNCTION log_event('x')
INSERT INTO shows VALUES (1), (2), (3)
    INSERT 0 3
SELECT * FROM take_events() WITH ORDINALITY ORDER BY 2
    SELECT 5: take_events text, ordinality bigint
    a BEFORE STATEMENT INSERT shows x t 0|1
    c AFTER ROW INSERT shows f 3|2
    c AFTER ROW INSERT shows f 3|3
    c AFTER ROW INSERT shows f 3|4
    b AFTER STATEMENT INSERT shows t 3|5
UPDATE shows SET total = total + 1 WHERE id = 1
    UPDATE 1
UPDATE shows SET title = '' WHERE false
    UPDATE 0
DELETE FROM shows WHERE id = NULL
    DELETE 0
INSERT INTO shows SELECT 1 LIMIT 0
    INSERT 0 0
SELECT * FROM take_events() WITH ORDINALITY ORDER BY 2
    SELECT 9: take_events text, ordinality bigint
    a BEFORE STATEMENT UPDATE shows x t 3|1
    b AFTER STATEMENT UPDATE shows t 3|2
    a BEFORE STATEMENT UPDATE shows x t 3|3
    b AFTER STATEMENT UPDATE shows t 3|4
    d AFTER STATEMENT UPDATE shows t 3|5
    a BEFORE STATEMENT DELETE shows x t 3|6
    b AFTER STATEMENT DELETE shows t 3|7
    a BEFORE STATEMENT INSERT shows x t 3|8
    b AFTER STATEMENT INSERT shows t 3|9
INSERT INTO shows VALUES (1) ON CONFLICT (id) DO UPDATE SET total = shows.total + 1
    INSERT 0 1
INSERT INTO shows VALUES (1) ON CONFLICT DO NOTHING
    INSERT 0 0
MERGE INTO shows USING (VALUES (4)) v (id) ON shows.id = v.id WHEN MATCHED AND total > 0 THEN DELETE WHEN MATCHED THEN UPDATE SET title = '' WHEN NOT MATCHED THEN INSERT VALUES (v.id)
    MERGE 1
SELECT * FROM take_events() WITH ORDINALITY ORDER BY 2
    SELECT 14: take_events text, ordinality bigint
    a BEFORE STATEMENT INSERT shows x t 3|1
    a BEFORE STATEMENT UPDATE shows x t 3|2
    b AFTER STATEMENT UPDATE shows t 3|3
    b AFTER STATEMENT INSERT shows t 3|4
    a BEFORE STATEMENT INSERT shows x t 3|5
    b AFTER STATEMENT INSERT shows t 3|6
    a BEFORE STATEMENT INSERT shows x t 3|7
    a BEFORE STATEMENT UPDATE shows x t 3|8
    a BEFORE STATEMENT DELETE shows x t 3|9
    c AFTER ROW INSERT shows f 4|10
    b AFTER STATEMENT DELETE shows t 4|11
    b AFTER STATEMENT UPDATE shows t 4|12
    d AFTER STATEMENT UPDATE shows t 4|13
    b AFTER STATEMENT INSERT shows t 4|14
WITH changed AS (UPDATE shows SET title = '' WHERE id = 1) UPDATE shows SET total = 0 WHERE id = 2
    UPDATE 1
WITH removed AS (DELETE FROM shows WHERE id = 4) SELECT 1 WHERE false
    SELECT 0: ?column? integer
SELECT * FROM take_events()
    SELECT 5: take_events text
    a BEFORE STATEMENT DELETE shows x t 4
    a BEFORE STATEMENT UPDATE shows x t 4
    b AFTER STATEMENT DELETE shows t 3
    b AFTER STATEMENT UPDATE shows t 4
    d AFTER STATEMENT UPDATE shows t 4
CREATE TRIGGER g BEFORE UPDATE OR DELETE OR TRUNCATE ON seats EXECUTE FUNCTION log_event()
    CREATE TRIGGER
CREATE TRIGGER h AFTER UPDATE OR DELETE OR TRUNCATE ON seats EXECUTE FUNCTION log_event()
    CREATE TRIGGER
ALTER TABLE shows DISABLE TRIGGER b
    ALTER TABLE
INSERT INTO seats VALUES (1, 1), (2, 2)
    INSERT 0 2
DELETE FROM shows WHERE id IN (1, 3)
    DELETE 2
UPDATE shows SET id = 5
    UPDATE 1
DELETE FROM shows WHERE id = 0
    DELETE 0
SELECT * FROM take_events() WITH ORDINALITY ORDER BY 2
    SELECT 7: take_events text, ordinality bigint
    a BEFORE STATEMENT DELETE shows x t 3|1
    g BEFORE STATEMENT DELETE seats t 1|2
    h AFTER STATEMENT DELETE seats t 1|3
    a BEFORE STATEMENT UPDATE shows x t 1|4
    g BEFORE STATEMENT UPDATE seats t 1|5
    h AFTER STATEMENT UPDATE seats t 1|6
    a BEFORE STATEMENT DELETE shows x t 1|7
TRUNCATE shows CASCADE
    TRUNCATE TABLE
SELECT * FROM take_events() WITH ORDINALITY ORDER BY 2
    SELECT 3: take_events text, ordinality bigint
    a BEFORE STATEMENT TRUNCATE shows x t 1|1
    g BEFORE STATEMENT TRUNCATE seats t 1|2
    h AFTER STATEMENT TRUNCATE seats t 0|3
-- A statement does not see the writes of its BEFORE trigger, and fails if they change its rows.
CREATE TABLE counters (id int PRIMARY KEY, total int)
    CREATE TABLE
INSERT INTO counters VALUES (1, 0)
    INSERT 0 1
CREATE FUNCTION add_counter() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO counters VALUES (2, 0) ON CONFLICT (id) DO UPDATE SET total = 9; RETURN NULL; END $$
    CREATE FUNCTION
CREATE TRIGGER add_counter BEFORE DELETE ON counters EXECUTE FUNCTION add_counter()
    CREATE TRIGGER
DELETE FROM counters RETURNING id
    DELETE 1: id integer
    1
DELETE FROM counters RETURNING id
    error 27000
TABLE counters
    SELECT 1: id integer, total integer
    2|0
CREATE FUNCTION refuse() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE check_violation; END $$
    CREATE FUNCTION
CREATE TRIGGER refuse AFTER UPDATE OR TRUNCATE ON counters EXECUTE FUNCTION refuse()
    CREATE TRIGGER
UPDATE counters SET total = total + 1 WHERE id = 2
    error 23514
TRUNCATE counters
    error 23514
TABLE counters
    SELECT 1: id integer, total integer
    2|0
