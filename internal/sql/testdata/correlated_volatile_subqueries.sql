-- A volatile subquery runs for each row that it reads, also if that comes from an inlined WITH query of an enclosing level.
CREATE TABLE orders (id int PRIMARY KEY, show_id int)
    CREATE TABLE
CREATE TABLE seats (id int PRIMARY KEY, show_id int)
    CREATE TABLE
CREATE TABLE tickets (order_id int, seat_id int)
    CREATE TABLE
INSERT INTO orders VALUES (1, 10), (2, 20), (3, 30)
    INSERT 0 3
INSERT INTO seats VALUES (100, 10), (200, 20), (300, 30)
    INSERT 0 3
WITH p AS (TABLE orders), d AS (SELECT p.id, (SELECT s.id AS seat FROM seats s WHERE s.show_id = p.show_id ORDER BY random() LIMIT 1) FROM p) TABLE d
    SELECT 3: id integer, seat integer
    1|100
    2|200
    3|300
WITH p AS (TABLE orders) SELECT * FROM (SELECT (SELECT (SELECT p.id WHERE random() >= 0) AS id FROM seats LIMIT 1) FROM p OFFSET 0) d
    SELECT 3: id integer
    1
    2
    3
WITH p AS (TABLE orders) SELECT ARRAY(SELECT (SELECT p.id + s.id WHERE random() >= 0) FROM p ORDER BY 1) FROM seats s
    SELECT 3: array integer[]
    {101,102,103}
    {201,202,203}
    {301,302,303}
WITH p AS (TABLE orders) SELECT (SELECT p.id WHERE random() >= 0) FROM p UNION ALL SELECT (SELECT -p.id WHERE random() >= 0) FROM p
    SELECT 6: id integer
    -1
    -2
    -3
    1
    2
    3
WITH p AS (TABLE orders) INSERT INTO tickets SELECT p.id, (SELECT s.id FROM seats s WHERE s.show_id = p.show_id LIMIT 1 FOR UPDATE SKIP LOCKED) FROM p RETURNING *
    INSERT 0 3: order_id integer, seat_id integer
    1|100
    2|200
    3|300
WITH p AS (TABLE orders), d AS (DELETE FROM seats USING p WHERE seats.show_id = p.show_id AND EXISTS (SELECT FROM tickets t WHERE t.order_id = p.id AND t.order_id = 1 FOR SHARE) RETURNING seats.id) TABLE d
    SELECT 1: id integer
    100
-- It runs once for all rows of a query whose columns it does not read.
CREATE SEQUENCE calls
    CREATE SEQUENCE
WITH p AS (TABLE orders) SELECT * FROM (SELECT ARRAY(SELECT (SELECT nextval('calls') WHERE p.id > 0) FROM seats) FROM p OFFSET 0) d
    SELECT 3: array bigint[]
    {1,1}
    {2,2}
    {3,3}
-- A frame offset can read only enclosing queries.
WITH p AS (TABLE orders) SELECT * FROM (SELECT count(*) OVER (ORDER BY id ROWS p.id PRECEDING) FROM p) d
    error 42P10
SELECT count(*) OVER (ROWS n PRECEDING) FROM (SELECT 1 AS n) d
    error 42P10
SELECT ARRAY(SELECT count(*) OVER (ORDER BY id ROWS o.id - 1 PRECEDING) FROM seats) FROM orders o
    SELECT 3: array bigint[]
    {1,1}
    {1,2}
    {1,2}
-- A shuffle returns each row once, also after the probes of its table have become a hash table, and for an outer row without a match.
CREATE TABLE entries (id serial PRIMARY KEY, show_id int)
    CREATE TABLE
INSERT INTO entries (show_id) SELECT s FROM generate_series(1, 300) s, generate_series(1, CASE WHEN s <= 150 THEN 50 ELSE s % 3 END)
    INSERT 0 7650
SELECT count(*), count(DISTINCT e.id) FROM generate_series(1, 300) s, LATERAL (SELECT id FROM entries WHERE show_id = s ORDER BY random() LIMIT 3) e
    SELECT 1: count bigint, count bigint
    600|600
SELECT sum(cardinality(ARRAY(SELECT id FROM entries WHERE show_id = s ORDER BY random() LIMIT 1))) FROM generate_series(1, 300) s
    SELECT 1: sum bigint
    250
-- A WITH query with several references has rows of its own, even if it is inlined and a column is constant.
CREATE SEQUENCE draws
    CREATE SEQUENCE
WITH p AS (SELECT id, 10 AS show_id FROM orders) SELECT (SELECT nextval('draws') WHERE p.show_id = 10) AS draw, (SELECT count(*) FROM p) FROM p
    SELECT 3: draw bigint, count bigint
    1|3
    2|3
    3|3
WITH p AS (SELECT id, 10 AS show_id FROM orders) SELECT count(*) FROM (SELECT show_id + 1 AS n FROM p) s WHERE EXISTS (TABLE p) AND (SELECT nextval('draws') % 3 WHERE n > 0) = 1
    SELECT 1: count bigint
    1
WITH p AS (SELECT id, 10 AS show_id FROM orders) SELECT (SELECT nextval('draws') WHERE p.show_id = 10) AS draw FROM p
    SELECT 3: draw bigint
    7
    7
    7
WITH p AS (SELECT id, 10 AS show_id FROM orders) SELECT (SELECT nextval('draws') WHERE n > 0) AS draw FROM (SELECT show_id + 1 AS n FROM p) s WHERE EXISTS (TABLE p)
    SELECT 3: draw bigint
    10
    8
    9
WITH p AS (SELECT id, 10 AS show_id FROM orders) SELECT count(DISTINCT n) FROM p, LATERAL (SELECT nextval('draws') AS n WHERE p.show_id = 10) s WHERE EXISTS (TABLE p)
    SELECT 1: count bigint
    3
WITH p AS (SELECT id, 10 AS show_id FROM orders) SELECT count(DISTINCT n) FROM p, unnest(ARRAY(SELECT gen_random_uuid() WHERE p.show_id = 10)) n WHERE EXISTS (TABLE p)
    SELECT 1: count bigint
    3
WITH p AS (SELECT id, 10 AS show_id FROM orders) SELECT count(DISTINCT (SELECT nextval('draws') WHERE n = 10)) FROM (SELECT (SELECT show_id) AS n FROM p) s WHERE EXISTS (TABLE p)
    SELECT 1: count bigint
    3
