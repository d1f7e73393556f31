-- One use of each feature that applications are promised. seats has rows on three nodes.
\set VERBOSITY sqlstate
SET TIME ZONE 'UTC';
CREATE TYPE state AS ENUM ('held', 'paid');
CREATE TABLE orders (
    order_id serial PRIMARY KEY, seat_id int REFERENCES seats ON DELETE CASCADE ON UPDATE CASCADE, email varchar(40), code char(3),
    state state DEFAULT 'held', details jsonb, placed_on date, tags text[]
);
CREATE UNIQUE INDEX ON orders (lower(email)) WHERE state = 'held';
CREATE TABLE audit (order_id int, note text);
CREATE VIEW paid AS SELECT * FROM orders WHERE state = 'paid';

WITH added AS (
    INSERT INTO orders (seat_id, email, code, details, placed_on, tags)
    SELECT seat_id, 'u' || seat_id || '@example.org', 'c' || seat_id % 2, jsonb_build_object('price', seat_id * 2), date '2024-02-27' + seat_id, ARRAY['a', 'b' || seat_id % 3]
    FROM seats WHERE seat_id % 5 = 1 ORDER BY seat_id RETURNING order_id
) INSERT INTO audit SELECT order_id, 'added' FROM added;
INSERT INTO orders (seat_id, email) VALUES (2, 'U1@example.org');
UPDATE orders SET state = 'paid' FROM seats WHERE seats.seat_id = orders.seat_id AND (seats.seat_id, code) > (11, 'c1');
DELETE FROM audit USING paid WHERE paid.order_id = audit.order_id AND paid.seat_id > 20;
SELECT seat_id / 10, count(order_id), count(*) FILTER (WHERE state = 'paid') FROM seats LEFT JOIN orders USING (seat_id)
    GROUP BY 1 HAVING count(order_id) > 0 ORDER BY 1;
SELECT DISTINCT code, CASE WHEN EXISTS (SELECT FROM audit a WHERE a.order_id = o.order_id) THEN 'audited' END FROM orders o
    UNION SELECT 'all', NULL ORDER BY 1, 2;
SELECT rank() OVER w, lag(seat_id) OVER w, sum((details ->> 'price')::int) OVER w FROM orders WINDOW w AS (PARTITION BY code ORDER BY seat_id) ORDER BY code, seat_id;
SELECT upper(split_part(email, '@', 1)), array_to_string(tags || code::text, '/'), to_char(placed_on + interval '1 month', 'Mon DD'), details || '{"a": 1}' FROM paid ORDER BY 1;

BEGIN;
SET LOCAL lock_timeout = '1min';
SELECT pg_advisory_xact_lock(1), pg_try_advisory_lock(2);
SELECT seat_id FROM seats WHERE seat_id IN (1, 16) ORDER BY 1 FOR NO KEY UPDATE NOWAIT;
SELECT seat_id FROM seats WHERE seat_id = 26 FOR SHARE;
SAVEPOINT before;
DELETE FROM seats WHERE seat_id < 20;
SELECT count(*) FROM orders;
ROLLBACK TO before;
ALTER TABLE audit ADD COLUMN weight int NOT NULL DEFAULT 1, ADD PRIMARY KEY (order_id), ADD CHECK (weight > 0), DROP COLUMN note;
ALTER TABLE audit RENAME weight TO score;
UPDATE audit SET score = order_id;
COMMIT;
SELECT pg_advisory_unlock(2), current_setting('lock_timeout');
COPY (TABLE audit ORDER BY 1) TO STDOUT WITH (FORMAT csv, HEADER);

CREATE FUNCTION divide(a int, b int DEFAULT 0) RETURNS int LANGUAGE plpgsql AS $$
BEGIN RETURN a / b; EXCEPTION WHEN division_by_zero THEN RETURN -1; END $$;
CREATE FUNCTION list_quotients() RETURNS SETOF int LANGUAGE plpgsql AS $$
BEGIN RETURN NEXT divide(1); RETURN QUERY SELECT divide(seat_id, b => 2) FROM paid ORDER BY 1; END $$;
CREATE PROCEDURE clear_audit() LANGUAGE sql AS 'TRUNCATE audit';
DO $$ BEGIN CALL clear_audit(); END $$;
SELECT array_agg(q), (SELECT count(*) FROM audit) FROM list_quotients() q;

CREATE ROLE features_readers;
CREATE USER features_app PASSWORD 'secret' IN ROLE features_readers;
GRANT SELECT, UPDATE ON orders TO features_readers;
\du features_*
\dp orders
DROP OWNED BY features_readers;
DROP ROLE features_app, features_readers;
