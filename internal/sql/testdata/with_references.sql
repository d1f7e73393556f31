-- All references to a WITH query see the same rows, although each could use another index.
CREATE TABLE seats (id int PRIMARY KEY, section int, price int, status text)
    CREATE TABLE
CREATE INDEX ON seats (status, section)
    CREATE INDEX
CREATE INDEX ON seats (status, price)
    CREATE INDEX
INSERT INTO seats SELECT g, g, 100 - g, 'free' FROM generate_series(1, 10) g
    INSERT 0 10
CREATE VIEW free_seats AS SELECT * FROM seats WHERE status = 'free' LIMIT 2
    CREATE VIEW
WITH picked AS (SELECT * FROM free_seats) SELECT count(*), min(b.price) > 0 AS has_price FROM picked a JOIN picked b USING (id)
    SELECT 1: count bigint, has_price boolean
    2|t
WITH free AS (SELECT * FROM free_seats), picked AS (SELECT * FROM free) SELECT count(*), min(b.price) > 0 AS has_price FROM picked a JOIN picked b USING (id)
    SELECT 1: count bigint, has_price boolean
    2|t
WITH picked AS (WITH free AS (TABLE free_seats) TABLE free) SELECT count(*), min(b.price) > 0 AS has_price FROM picked a JOIN picked b USING (id)
    SELECT 1: count bigint, has_price boolean
    2|t
WITH picked AS (SELECT * FROM (SELECT *, row_number() OVER () AS n FROM seats WHERE status = 'free') s WHERE n <= 2) SELECT count(*), min(b.price) > 0 AS has_price FROM picked a JOIN picked b USING (id)
    SELECT 1: count bigint, has_price boolean
    2|t
CREATE TABLE tickets (seat_id int, price int)
    CREATE TABLE
WITH picked AS (SELECT * FROM (SELECT * FROM seats WHERE status = 'free' LIMIT 2) s), sold AS (UPDATE seats SET status = 'sold' WHERE id IN (SELECT id FROM picked)) INSERT INTO tickets SELECT id, price FROM picked
    INSERT 0 2
SELECT status FROM tickets JOIN seats ON id = seat_id
    SELECT 2: status text
    sold
    sold
WITH picked AS (SELECT * FROM (SELECT (array_agg(id))[1] AS id, (array_agg(price))[1] AS price FROM seats WHERE status = 'free') s) SELECT count(*), min(b.price) > 0 AS has_price FROM picked a JOIN picked b USING (id)
    SELECT 1: count bigint, has_price boolean
    1|t
