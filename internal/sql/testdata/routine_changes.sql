-- An upsert refuses a row that a routine of the same statement has written.
CREATE TABLE seats (id int PRIMARY KEY, label text UNIQUE, price int)
    CREATE TABLE
INSERT INTO seats VALUES (1, 'a', 10), (2, 'b', 20), (3, 'c', 30)
    INSERT 0 3
CREATE FUNCTION run_text(command text) RETURNS int LANGUAGE plpgsql AS 'BEGIN EXECUTE command; RETURN 0; END'
    CREATE FUNCTION
CREATE FUNCTION undo_text(command text) RETURNS int LANGUAGE plpgsql AS 'BEGIN EXECUTE command; RAISE division_by_zero; EXCEPTION WHEN division_by_zero THEN RETURN 0; END'
    CREATE FUNCTION
INSERT INTO seats VALUES (4, 'd', run_text('INSERT INTO seats VALUES (4)')) ON CONFLICT (id) DO UPDATE SET price = 1
    error 21000
INSERT INTO seats VALUES (4, 'a', run_text('UPDATE seats SET price = price WHERE id = 1')) ON CONFLICT (label) DO UPDATE SET price = 1 WHERE false
    error 21000
INSERT INTO seats VALUES (1, 'a', run_text('UPDATE seats SET price = price + 1 WHERE id = 1')) ON CONFLICT (id) DO UPDATE SET price = 1
    error 21000
INSERT INTO seats VALUES (5, 'e', run_text('UPDATE seats SET id = 4 WHERE id = 1')), (4, 'd', 0) ON CONFLICT (id) DO UPDATE SET price = 1
    error 21000
INSERT INTO seats VALUES (4, 'd', run_text('INSERT INTO seats VALUES (4)')) ON CONFLICT DO NOTHING
    INSERT 0 0
INSERT INTO seats VALUES (4, 'd', run_text('DELETE FROM seats WHERE id = 4')) ON CONFLICT (id) DO UPDATE SET price = 1 RETURNING *
    INSERT 0 1: id integer, label text, price integer
    4|d|0
INSERT INTO seats VALUES (4, 'd', undo_text('UPDATE seats SET price = 7')) ON CONFLICT (id) DO UPDATE SET price = 2 RETURNING *
    INSERT 0 1: id integer, label text, price integer
    4|d|2
INSERT INTO seats VALUES (4, 'd', run_text('UPDATE seats SET price = 7 WHERE id = 3')) ON CONFLICT (id) DO UPDATE SET price = 3 RETURNING *
    INSERT 0 1: id integer, label text, price integer
    4|d|3
CREATE FUNCTION raise_price() RETURNS int LANGUAGE sql AS $$INSERT INTO seats VALUES (3, 'c', run_text('SELECT')) ON CONFLICT (id) DO UPDATE SET price = seats.price + 1 RETURNING price$$
    CREATE FUNCTION
INSERT INTO seats VALUES (4, 'd', raise_price() + raise_price()) ON CONFLICT (id) DO UPDATE SET price = excluded.price RETURNING *
    INSERT 0 1: id integer, label text, price integer
    4|d|17

-- A locking clause omits such a row, but evaluates its volatile outputs.
CREATE SEQUENCE numbers
    CREATE SEQUENCE
SELECT id FROM seats WHERE id = 4 AND run_text('DELETE FROM seats WHERE id = 4') = 0 FOR UPDATE
    SELECT 0: id integer
SELECT id FROM seats WHERE run_text('UPDATE seats SET price = price WHERE id = 2') = 0 ORDER BY id FOR SHARE
    SELECT 2: id integer
    1
    3
SELECT id FROM seats WHERE run_text('UPDATE seats SET price = price + 1 WHERE id = 1') = 0 ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED
    SELECT 1: id integer
    2
SELECT id FROM seats WHERE run_text('UPDATE seats SET price = 5 WHERE id = 2') = 0 ORDER BY id FOR KEY SHARE
    SELECT 2: id integer
    1
    3
SELECT id FROM seats WHERE undo_text('DELETE FROM seats') = 0 ORDER BY id FOR UPDATE
    SELECT 3: id integer
    1
    2
    3
SELECT id, nextval('numbers') FROM seats WHERE run_text('UPDATE seats SET price = 0 WHERE id = 2') = 0 ORDER BY id FOR UPDATE
    SELECT 2: id integer, nextval bigint
    1|1
    3|3
SELECT a.id FROM seats a JOIN seats b ON b.id = a.id + 1 WHERE run_text('UPDATE seats SET price = 0 WHERE id = 2') = 0 FOR UPDATE OF b
    SELECT 1: id integer
    2
