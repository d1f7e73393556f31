-- A key of GROUP BY, ORDER BY or DISTINCT ON is evaluated once, however often the statement repeats it.
CREATE TABLE event (id int PRIMARY KEY, tags text)
    CREATE TABLE
INSERT INTO event VALUES (1, 'rock,jazz')
    INSERT 0 1
CREATE FUNCTION list_days() RETURNS SETOF int LANGUAGE plpgsql AS 'BEGIN RETURN NEXT 1; RETURN NEXT 2; END'
    CREATE FUNCTION
SELECT id, unnest(string_to_array(tags, ',')), count(*) FROM event GROUP BY id, unnest(string_to_array(tags, ','))
    SELECT 2: id integer, unnest text, count bigint
    1|jazz|1
    1|rock|1
SELECT generate_series(1, 3), count(*) FROM event GROUP BY generate_series(1, 2)
    SELECT 6: generate_series integer, count bigint
    1|1
    1|1
    2|1
    2|1
    3|1
    3|1
SELECT generate_series(1, 2), count(*) FROM event GROUP BY generate_series(1, 2)
    SELECT 2: generate_series integer, count bigint
    1|1
    2|1
SELECT list_days(), count(*) FROM event GROUP BY list_days()
    SELECT 2: list_days integer, count bigint
    1|1
    2|1
SELECT count(*), count(DISTINCT b) FROM (SELECT floor(random() * 10) AS b FROM generate_series(1, 1000) GROUP BY floor(random() * 10)) s
    SELECT 1: count bigint, count bigint
    10|10
SELECT floor(random() * 10) + 1 FROM generate_series(1, 1000) GROUP BY floor(random() * 10) HAVING floor(random() * 10) < 7 ORDER BY floor(random() * 10)
    SELECT 7: ?column? double precision
    1
    2
    3
    4
    5
    6
    7
SELECT DISTINCT ON (floor(random() * 8)) floor(random() * 8) FROM generate_series(1, 1000)
    SELECT 8: floor double precision
    0
    1
    2
    3
    4
    5
    6
    7
SELECT DISTINCT ON (floor(random() * 8)) floor(random() * 8) FROM generate_series(1, 1000) ORDER BY floor(random() * 8)
    SELECT 8: floor double precision
    0
    1
    2
    3
    4
    5
    6
    7
SELECT DISTINCT ON (id) id, unnest(string_to_array(tags, ',')) FROM event
    SELECT 1: id integer, unnest text
    1|rock
SELECT DISTINCT ON (id) id, unnest(string_to_array(tags, ',')) FROM event ORDER BY id
    SELECT 2: id integer, unnest text
    1|rock
    1|jazz

-- ON CONFLICT infers a partial index whose predicate the WHERE clause implies.
CREATE TABLE cart (id int, buyer int, active boolean, code text, status text, rank int)
    CREATE TABLE
CREATE UNIQUE INDEX ON cart (buyer) WHERE active
    CREATE INDEX
CREATE UNIQUE INDEX ON cart (id) WHERE active = false
    CREATE INDEX
CREATE UNIQUE INDEX ON cart (code) WHERE status IN ('new', 'held')
    CREATE INDEX
CREATE UNIQUE INDEX ON cart (rank) WHERE status NOT IN ('paid', 'void') AND (id < 5 OR buyer IS NOT NULL)
    CREATE INDEX
INSERT INTO cart VALUES (1, 1, true, 'a', 'new', 1) ON CONFLICT (buyer) WHERE active = true DO NOTHING
    INSERT 0 1
INSERT INTO cart VALUES (1, 1, true, 'a', 'new', 1) ON CONFLICT (buyer) WHERE false <> active DO NOTHING
    INSERT 0 0
INSERT INTO cart VALUES (1, 1, true, 'a', 'new', 1) ON CONFLICT (buyer) WHERE active = false DO NOTHING
    error 42P10
INSERT INTO cart VALUES (1, 1, true, 'a', 'new', 1) ON CONFLICT (id) WHERE NOT active DO NOTHING
    error 23505
INSERT INTO cart VALUES (1, 1, true, 'a', 'new', 1) ON CONFLICT (id) WHERE active DO NOTHING
    error 42P10
INSERT INTO cart VALUES (1, 1, true, 'a', 'new', 1) ON CONFLICT (code) WHERE status IN ('held', 'new') DO NOTHING
    INSERT 0 0
INSERT INTO cart VALUES (1, 1, true, 'a', 'new', 1) ON CONFLICT (code) WHERE status = 'new' DO NOTHING
    INSERT 0 0
INSERT INTO cart VALUES (1, 1, true, 'a', 'new', 1) ON CONFLICT (code) WHERE status = 'paid' DO NOTHING
    error 42P10
INSERT INTO cart VALUES (1, 1, true, 'a', 'new', 1) ON CONFLICT (code) WHERE status = 'new' OR 'held' = status DO NOTHING
    INSERT 0 0
INSERT INTO cart VALUES (1, 1, true, 'a', 'new', 1) ON CONFLICT (code) WHERE status IN ('new', 'paid') DO NOTHING
    error 42P10
INSERT INTO cart VALUES (1, 1, true, 'a', 'new', 1) ON CONFLICT (rank) WHERE status = 'new' AND id IN (1, 2) DO NOTHING
    INSERT 0 0
INSERT INTO cart VALUES (1, 1, true, 'a', 'new', 1) ON CONFLICT (rank) WHERE status = 'new' AND id IN (1, 5) DO NOTHING
    error 42P10
INSERT INTO cart VALUES (1, 1, true, 'a', 'new', 1) ON CONFLICT (rank) WHERE status <> 'void' AND status <> 'paid' AND buyer > 0 DO NOTHING
    INSERT 0 0
INSERT INTO cart VALUES (1, 1, true, 'a', 'new', 1) ON CONFLICT (rank) WHERE status <> 'void' AND buyer > 0 DO NOTHING
    error 42P10
INSERT INTO cart VALUES (1, 1, true, 'a', 'new', 1) ON CONFLICT (rank) WHERE NOT (status <> 'new' OR id >= 5) DO NOTHING
    INSERT 0 0

-- Of two changes that one statement makes to a row, the first to complete wins.
CREATE TABLE quota (id int PRIMARY KEY, sold int)
    CREATE TABLE
INSERT INTO quota VALUES (1, 0)
    INSERT 0 1
WITH w AS (INSERT INTO quota VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET sold = 1 RETURNING sold) INSERT INTO quota VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET sold = (SELECT sold + 1 FROM w)
    INSERT 0 0
TABLE quota
    SELECT 1: id integer, sold integer
    1|1
WITH w AS (UPDATE quota SET sold = 5 RETURNING sold) UPDATE quota SET sold = (SELECT sold + 1 FROM w)
    UPDATE 0
TABLE quota
    SELECT 1: id integer, sold integer
    1|5
WITH w AS (UPDATE quota SET sold = 7 WHERE id = 1) UPDATE quota SET sold = 8 WHERE id = 1
    UPDATE 1
TABLE quota
    SELECT 1: id integer, sold integer
    1|8
WITH w AS (DELETE FROM quota RETURNING sold) INSERT INTO quota VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET sold = (SELECT sold + 1 FROM w)
    INSERT 0 0
TABLE quota
    SELECT 0: id integer, sold integer

-- A whole-row reference in a view follows the columns of its relation, and * does not.
CREATE TABLE fee (net int)
    CREATE TABLE
INSERT INTO fee VALUES (10)
    INSERT 0 1
CREATE VIEW price AS SELECT * FROM fee
    CREATE VIEW
CREATE VIEW price_json AS SELECT *, to_jsonb(p) AS document FROM price p
    CREATE VIEW
CREATE VIEW fee_json AS SELECT f.*, to_jsonb(f.*) AS document FROM event LEFT JOIN fee f ON true
    CREATE VIEW
CREATE OR REPLACE VIEW price AS SELECT *, 2 AS tax FROM fee
    CREATE VIEW
TABLE price_json
    SELECT 1: net integer, document jsonb
    10|{"net": 10, "tax": 2}
ALTER TABLE fee ADD gross int GENERATED ALWAYS AS (net * 2) STORED, ADD observed int
    ALTER TABLE
ALTER TABLE fee RENAME net TO amount
    ALTER TABLE
TABLE fee_json
    SELECT 1: net integer, document jsonb
    10|{"gross": 20, "amount": 10, "observed": null}

-- Generated columns in BEFORE triggers.
CREATE FUNCTION set_gross() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.gross = 5; RETURN NEW; END'
    CREATE FUNCTION
CREATE FUNCTION copy_gross() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.observed = NEW.gross; RETURN NEW; END'
    CREATE FUNCTION
CREATE TRIGGER step1 BEFORE INSERT OR UPDATE ON fee FOR EACH ROW EXECUTE FUNCTION set_gross()
    CREATE TRIGGER
CREATE TRIGGER step2 BEFORE INSERT OR UPDATE ON fee FOR EACH ROW EXECUTE FUNCTION copy_gross()
    CREATE TRIGGER
INSERT INTO fee VALUES (1) RETURNING *
    INSERT 0 1: amount integer, gross integer, observed integer
    1|2|5
UPDATE fee SET amount = amount + 1 RETURNING *
    UPDATE 2: amount integer, gross integer, observed integer
    11|22|null
    2|4|null
CREATE TRIGGER step3 BEFORE INSERT ON fee FOR EACH ROW WHEN (NEW.gross > 0) EXECUTE FUNCTION set_gross()
    error 42P17
CREATE TRIGGER step4 BEFORE UPDATE ON fee FOR EACH ROW WHEN (NEW.* IS DISTINCT FROM OLD.*) EXECUTE FUNCTION set_gross()
    error 42P17
CREATE TRIGGER step5 BEFORE UPDATE ON fee FOR EACH ROW WHEN (OLD.gross > 0) EXECUTE FUNCTION set_gross()
    CREATE TRIGGER

-- Invalid statements.
SELECT id FROM (event a JOIN event b USING (id)) AS pair FOR UPDATE OF pair
    error 0A000
CREATE FUNCTION get_pair(OUT a int, OUT b int) LANGUAGE sql AS 'SELECT (4, 5.5)'
    CREATE FUNCTION
SELECT * FROM get_pair()
    error 42804
CREATE TYPE tier AS ENUM ('floor')
    CREATE TYPE
DO $$ BEGIN ALTER TYPE tier ADD VALUE 'box'; PERFORM 'box'::tier; END $$
    error 55P04
DO $$ BEGIN ALTER TYPE tier ADD VALUE 'pit'; PERFORM ('{p' || 'it}')::tier[]; END $$
    error 55P04
DO $$ BEGIN ALTER TYPE tier ADD VALUE 'circle'; ALTER TYPE tier ADD VALUE IF NOT EXISTS 'floor'; PERFORM 'floor'::tier; END $$
    DO
SELECT 'circle'::tier
    SELECT 1: tier user-defined
    circle
DO $$ BEGIN CREATE TYPE gate AS ENUM ('a'); ALTER TYPE gate ADD VALUE 'b'; PERFORM 'b'::gate; END $$
    DO

-- A constant subexpression fails even if no row reaches it, unless another constant excludes it.
SELECT CASE WHEN id < 0 THEN 1 / 1 END FROM event
    SELECT 1: case integer
    null
SELECT CASE WHEN id < 0 THEN 1 / 0 END FROM event
    error 22012
SELECT CASE WHEN 0 = 0 THEN id ELSE 1 / 0 END FROM event
    SELECT 1: case integer
    1
SELECT CASE WHEN 0 <> 0 AND id > 0 THEN 1 / 0 END FROM event
    SELECT 1: case integer
    null
SELECT coalesce(id, 1, 1 / 0) FROM event
    SELECT 1: coalesce integer
    1
SELECT coalesce(id, 1 / 0) FROM event
    error 22012
SELECT id FROM event WHERE 0 = 0 OR id = 1 / 0
    SELECT 1: id integer
    1
SELECT id FROM event WHERE id = 1 OR id + 1 = 1 / 0
    error 22012
SELECT 1 / 0 FROM quota
    error 22012

-- A stored literal keeps the instant that it had in the time zone of its definition.
SELECT set_config('timezone', 'Asia/Tokyo', false)
    SELECT 1: set_config text
    Asia/Tokyo
CREATE TABLE show (doors timestamptz DEFAULT '2026-01-01 12:00' CHECK (doors >= '2026-01-01 12:00'))
    CREATE TABLE
CREATE INDEX ON show (doors) WHERE doors > '2026-01-01'
    CREATE INDEX
CREATE VIEW premiere AS SELECT doors, '{2026-01-01}'::timestamptz[] FROM show WHERE doors = '2026-01-01 12:00'
    CREATE VIEW
SELECT set_config('timezone', 'UTC', false)
    SELECT 1: set_config text
    UTC
INSERT INTO show DEFAULT VALUES
    INSERT 0 1
TABLE premiere
    SELECT 1: doors timestamp with time zone, timestamptz timestamp with time zone[]
    2026-01-01 03:00:00+00|{"2025-12-31 15:00:00+00"}

-- Additions to counters through a join.
CREATE TABLE stock (id int PRIMARY KEY, amount int CHECK (amount >= 0), price int)
    CREATE TABLE
INSERT INTO stock SELECT g, nullif(g, 5), g * 10 FROM generate_series(1, 1200) g
    INSERT 0 1200
UPDATE stock SET amount = amount - n FROM (VALUES (1, 2), (2, 2), (3, 1), (3, 1), (999, 1)) v (id, n) WHERE stock.id = v.id AND amount >= n RETURNING stock.id, price, n
    UPDATE 3: id integer, price integer, n integer
    2|20|2
    3|30|1
    999|9990|1
UPDATE stock SET amount = amount + n FROM (VALUES (4, 1), (5, 1), (6, 1), (4, 1)) v (id, n) WHERE stock.id = v.id RETURNING v.id
    UPDATE 3: id integer
    4
    5
    6
UPDATE stock SET amount = amount - n FROM (VALUES (7, 1), (8, 9)) v (id, n) WHERE stock.id = v.id
    error 23514
WITH w AS (INSERT INTO quota SELECT g, 1000 FROM generate_series(10, 1200) g RETURNING *) UPDATE stock SET amount = amount + sold FROM w WHERE stock.id = w.id AND price <> 500
    UPDATE 1190
WITH w AS (UPDATE stock SET amount = amount + 1 WHERE id = 9 RETURNING id) UPDATE stock SET amount = amount + 100 FROM w WHERE stock.id = w.id
    UPDATE 0
SELECT array_agg(amount ORDER BY id) FILTER (WHERE id <= 10), sum(amount) FROM stock
    SELECT 1: array_agg integer[], sum bigint
    {1,0,2,5,NULL,7,7,8,10,1010}|1910594

-- Row locks beside a routine or another change of the table, without the key in the output.
CREATE FUNCTION get_fee() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 2; END'
    CREATE FUNCTION
CREATE UNIQUE INDEX ON stock (price)
    CREATE INDEX
SELECT price + get_fee() FROM stock WHERE id = 1 FOR UPDATE
    SELECT 1: ?column? integer
    12
SELECT get_fee() FROM stock WHERE id = 1 AND price = 10 ORDER BY amount FOR KEY SHARE
    SELECT 1: get_fee integer
    2
SELECT amount + get_fee() FROM stock WHERE price = 10 AND amount > 0 FOR SHARE
    SELECT 1: ?column? integer
    3
SELECT price + get_fee() FROM stock WHERE id IN (1, 2) FOR UPDATE SKIP LOCKED
    SELECT 2: ?column? integer
    12
    22
WITH old AS (SELECT price FROM stock WHERE id = 1 FOR UPDATE) UPDATE stock SET price = old.price + 1 FROM old WHERE id = 1 RETURNING stock.price
    UPDATE 1: price integer
    11
UPDATE stock SET amount = (SELECT price FROM stock WHERE id = 1 FOR UPDATE) WHERE id = 2 RETURNING amount
    UPDATE 1: amount integer
    11
INSERT INTO stock SELECT -1, amount FROM stock WHERE id = 2 FOR UPDATE RETURNING *
    INSERT 0 1: id integer, amount integer, price integer
    -1|11|null
WITH job AS (SELECT id FROM stock ORDER BY price LIMIT 2 FOR UPDATE SKIP LOCKED) UPDATE stock SET price = -price FROM job WHERE stock.id = job.id RETURNING price
    UPDATE 2: price integer
    -11
    -20
WITH job AS (SELECT id FROM stock ORDER BY price LIMIT 2 FOR UPDATE SKIP LOCKED) UPDATE stock SET amount = amount + 1 FROM job WHERE stock.id = job.id RETURNING price
    UPDATE 2: price integer
    -11
    -20
SELECT id, amount FROM stock WHERE id < 3
    SELECT 3: id integer, amount integer
    -1|11
    1|2
    2|12
