-- A volatile condition on one table is not repeated for each partner of its row.
CREATE TABLE orders (id int PRIMARY KEY, customer int, charge_count int)
    CREATE TABLE
CREATE TABLE items (id int PRIMARY KEY, order_id int)
    CREATE TABLE
INSERT INTO orders VALUES (1, 7, 0), (2, 7, 0), (3, 7, 0), (4, 7, 0)
    INSERT 0 4
INSERT INTO items VALUES (1, 1), (2, 1), (3, 1), (4, 2), (5, 2)
    INSERT 0 5
CREATE FUNCTION charge(int) RETURNS bool LANGUAGE sql AS 'UPDATE orders SET charge_count = charge_count + 1 WHERE id = $1 RETURNING true'
    CREATE FUNCTION
SELECT o.id FROM orders o LEFT JOIN items i ON i.order_id = o.id WHERE o.id = 1 AND charge(o.id)
    SELECT 3: id integer
    1
    1
    1
SELECT o.id FROM orders o JOIN items i ON i.order_id = o.id WHERE o.id = 2 AND charge(o.id)
    SELECT 2: id integer
    2
    2
SELECT id, charge_count FROM orders ORDER BY id
    SELECT 4: id integer, charge_count integer
    1|1
    2|1
    3|0
    4|0
-- Rows with equal arguments each get a call.
CREATE SEQUENCE calls
    CREATE SEQUENCE
SELECT count(*) FROM orders o LEFT JOIN items i ON i.order_id = o.id WHERE nextval('calls') + customer > 0
    SELECT 1: count bigint
    7
SELECT currval('calls')
    SELECT 1: currval bigint
    4
-- So do rows without a match, and each run of a subquery.
SELECT count(*) FROM orders o LEFT JOIN items i ON i.order_id = o.id WHERE nextval('calls') + coalesce(i.id, 0) > 0
    SELECT 1: count bigint
    7
SELECT currval('calls')
    SELECT 1: currval bigint
    11
SELECT (SELECT count(*) FROM orders o LEFT JOIN items i ON i.order_id = o.id WHERE o.id = 1 AND 0 * nextval('calls') + o.id = n) FROM generate_series(1, 2) n
    SELECT 2: count bigint
    0
    3
SELECT currval('calls')
    SELECT 1: currval bigint
    13
-- A condition on both tables runs for each pair.
SELECT count(*) FROM orders o JOIN items i ON i.order_id = o.id WHERE nextval('calls') + o.id + i.id > 0
    SELECT 1: count bigint
    5
SELECT currval('calls')
    SELECT 1: currval bigint
    18
