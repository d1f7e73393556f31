-- The HAVING of a volatile subquery guards the conditions of the outer query.
CREATE TABLE orders (id int PRIMARY KEY, quantity int)
    CREATE TABLE
INSERT INTO orders VALUES (1, 0), (2, 2), (3, 5), (4, 5), (5, 7)
    INSERT 0 5
CREATE SEQUENCE numbers
    CREATE SEQUENCE
SELECT * FROM (SELECT quantity, count(*), nextval('numbers') FROM orders GROUP BY quantity HAVING quantity <> 0) s WHERE 10 / quantity > 3
    SELECT 1: quantity integer, count bigint, nextval bigint
    2|1|1
SELECT currval('numbers')
    SELECT 1: currval bigint
    1
-- Semi-joins follow the volatile calls.
SELECT count(*) FROM (SELECT id, nextval('numbers') FROM orders) s WHERE id IN (SELECT quantity FROM orders)
    SELECT 1: count bigint
    2
SELECT currval('numbers')
    SELECT 1: currval bigint
    6
SELECT count(*) FROM (SELECT id, nextval('numbers') FROM orders) s WHERE EXISTS (SELECT FROM orders WHERE quantity = s.id)
    SELECT 1: count bigint
    2
SELECT currval('numbers')
    SELECT 1: currval bigint
    11
SELECT count(*) FROM (SELECT id, nextval('numbers') FROM orders) s WHERE NOT EXISTS (SELECT FROM orders WHERE quantity = s.id)
    SELECT 1: count bigint
    3
SELECT currval('numbers')
    SELECT 1: currval bigint
    16
SELECT count(*) FROM (SELECT id, nextval('numbers') FROM orders) s WHERE id NOT IN (SELECT quantity FROM orders)
    SELECT 1: count bigint
    3
SELECT currval('numbers')
    SELECT 1: currval bigint
    21
