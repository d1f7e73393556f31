-- Which calls a statement makes. take_calls returns their arguments in order.
CREATE TABLE calls (number serial PRIMARY KEY, argument int)
    CREATE TABLE
CREATE FUNCTION sell(int) RETURNS int LANGUAGE sql AS 'INSERT INTO calls (argument) VALUES ($1) RETURNING argument'
    CREATE FUNCTION
CREATE FUNCTION sell_set(int) RETURNS SETOF int LANGUAGE sql AS 'INSERT INTO calls (argument) VALUES ($1) RETURNING argument'
    CREATE FUNCTION
CREATE FUNCTION take_calls() RETURNS int[] LANGUAGE sql AS 'WITH taken AS (DELETE FROM calls RETURNING *) SELECT array_agg(argument ORDER BY number) FROM taken'
    CREATE FUNCTION
CREATE TABLE orders (id int PRIMARY KEY, rank int)
    CREATE TABLE
INSERT INTO orders SELECT g, 10 - g FROM generate_series(1, 5) g
    INSERT 0 5
CREATE TABLE items (id int PRIMARY KEY, order_id int)
    CREATE TABLE
INSERT INTO items VALUES (1, 2), (2, 2), (3, 2), (4, 4)
    INSERT 0 4
ANALYZE orders, items
    ANALYZE
-- Conditions precede a function in FROM, even volatile ones.
SELECT o.id FROM orders o, sell(o.id) WHERE now() + (o.id - 2.5) * interval '1 hour' < clock_timestamp()
    SELECT 2: id integer
    1
    2
SELECT take_calls()
    SELECT 1: take_calls integer[]
    {1,2}
SELECT o.id FROM orders o LEFT JOIN LATERAL sell(o.id) ON true WHERE sell(-o.id) = -2
    SELECT 1: id integer
    2
SELECT take_calls()
    SELECT 1: take_calls integer[]
    {-1,-2,2,-3,-4,-5}
-- So do the relations that do not depend on its result.
SELECT o.id FROM orders o CROSS JOIN LATERAL sell_set(o.id) JOIN items i ON i.order_id = o.id WHERE i.id > 3
    SELECT 1: id integer
    4
SELECT take_calls()
    SELECT 1: take_calls integer[]
    {4}
SELECT o.id, i.order_id FROM orders o CROSS JOIN LATERAL sell(o.id) item_id JOIN items i ON i.id = item_id
    SELECT 4: id integer, order_id integer
    1|2
    2|2
    3|2
    4|4
SELECT take_calls()
    SELECT 1: take_calls integer[]
    {1,2,3,4,5}
-- A condition runs once for the row that it reads.
SELECT o.id FROM orders o LEFT JOIN items i ON i.order_id = o.id WHERE sell(o.id) < 3
    SELECT 4: id integer
    1
    2
    2
    2
SELECT take_calls()
    SELECT 1: take_calls integer[]
    {1,2,3,4,5}
SELECT b FROM unnest(ARRAY[1, 1]) a LEFT JOIN generate_series(1, 3) b ON b >= a WHERE sell(a) > 0
    SELECT 6: b integer
    1
    1
    2
    2
    3
    3
SELECT take_calls()
    SELECT 1: take_calls integer[]
    {1,1}
-- Outputs follow ORDER BY and LIMIT.
SELECT sell_set(id) FROM orders ORDER BY rank LIMIT 2
    SELECT 2: sell_set integer
    5
    4
SELECT take_calls()
    SELECT 1: take_calls integer[]
    {5,4}
SELECT sell_set(id) FROM orders ORDER BY id LIMIT 1 OFFSET 1
    SELECT 1: sell_set integer
    2
SELECT take_calls()
    SELECT 1: take_calls integer[]
    {1,2}
SELECT * FROM (SELECT id, sell(id) FROM orders ORDER BY id DESC) s ORDER BY id DESC LIMIT 2
    SELECT 2: id integer, sell integer
    5|5
    4|4
SELECT take_calls()
    SELECT 1: take_calls integer[]
    {5,4}
WITH sold AS (SELECT rank, sell(id) FROM orders ORDER BY rank, id) SELECT * FROM sold ORDER BY rank LIMIT 2
    SELECT 2: rank integer, sell integer
    5|5
    6|4
SELECT take_calls()
    SELECT 1: take_calls integer[]
    {5,4}
SELECT * FROM (SELECT id, sell(id) FROM orders ORDER BY id DESC) s ORDER BY id LIMIT 2
    SELECT 2: id integer, sell integer
    1|1
    2|2
SELECT take_calls()
    SELECT 1: take_calls integer[]
    {5,4,3,2,1}
-- The conditions of an outer query precede the outputs of a subquery.
SELECT * FROM (SELECT id, sell_set(id) FROM orders) s WHERE id % 4 = 0
    SELECT 1: id integer, sell_set integer
    4|4
SELECT take_calls()
    SELECT 1: take_calls integer[]
    {4}
SELECT * FROM (SELECT id, sell(id) FROM orders) s WHERE id < 2 + (clock_timestamp() IS NULL)::int
    SELECT 1: id integer, sell integer
    1|1
SELECT take_calls()
    SELECT 1: take_calls integer[]
    {1}
SELECT * FROM (SELECT count(*), sell(order_id) FROM items GROUP BY order_id) s WHERE count > 1
    SELECT 1: count bigint, sell integer
    3|2
SELECT take_calls()
    SELECT 1: take_calls integer[]
    {2}
SELECT * FROM (SELECT order_id, sell(id), count(*) OVER (PARTITION BY order_id) FROM items) s WHERE order_id = 4
    SELECT 1: order_id integer, sell integer, count bigint
    4|4|1
SELECT take_calls()
    SELECT 1: take_calls integer[]
    {4}
SELECT * FROM items i LEFT JOIN (SELECT id, sell(id) FROM orders) s ON i.order_id = s.id WHERE s.id = 4
    SELECT 1: id integer, order_id integer, id integer, sell integer
    4|4|4|4
SELECT take_calls()
    SELECT 1: take_calls integer[]
    {4}
SELECT o.id FROM orders o LEFT JOIN LATERAL (SELECT id, sell(id) FROM items WHERE order_id = o.id) s ON true WHERE s.id IN (3, 4)
    SELECT 2: id integer
    2
    4
SELECT take_calls()
    SELECT 1: take_calls integer[]
    {3,4}
SELECT o.id FROM orders o LEFT JOIN LATERAL (SELECT id, sell(id) FROM items WHERE order_id = o.id) s ON true WHERE coalesce(s.id, 0) = 0
    SELECT 3: id integer
    1
    3
    5
SELECT take_calls()
    SELECT 1: take_calls integer[]
    {1,2,3,4}
-- An operand that is joined to no other one runs last.
SELECT * FROM orders o, (SELECT sell(7)) s WHERE o.rank > 100
    SELECT 0: id integer, rank integer, sell integer
SELECT take_calls()
    SELECT 1: take_calls integer[]
    null
-- A subquery runs once per row of the innermost query that it reads.
SELECT (SELECT rank FROM orders WHERE id = (SELECT sell(n))) FROM unnest(ARRAY[2, 2, 3]) n
    SELECT 3: rank integer
    7
    8
    8
SELECT take_calls()
    SELECT 1: take_calls integer[]
    {2,2,3}
SELECT (SELECT sum((SELECT count(*) FROM items WHERE order_id = o.id AND id < (SELECT sell(n)))) FROM orders o) FROM unnest(ARRAY[2, 9]) n
    SELECT 2: sum numeric
    1
    4
SELECT take_calls()
    SELECT 1: take_calls integer[]
    {2,9}
-- HAVING without an aggregate precedes the grouping.
SELECT id, max(sell(id)) FROM orders GROUP BY id HAVING id = 1
    SELECT 1: id integer, max integer
    1|1
SELECT take_calls()
    SELECT 1: take_calls integer[]
    {1}
SELECT (SELECT count(*) FROM sell_set(n) HAVING n = 1) FROM generate_series(1, 2) n
    SELECT 2: count bigint
    1
    null
SELECT take_calls()
    SELECT 1: take_calls integer[]
    {1}
-- A condition that reads no column comes first.
SELECT max(id) FROM items WHERE id = (SELECT sell(1)) AND NOT EXISTS (SELECT FROM orders)
    SELECT 1: max integer
    null
SELECT take_calls()
    SELECT 1: take_calls integer[]
    null
SELECT count(*) FROM items WHERE id > (SELECT sell(1)) AND NOT EXISTS (SELECT FROM orders)
    SELECT 1: count bigint
    0
SELECT take_calls()
    SELECT 1: take_calls integer[]
    null
WITH c AS (SELECT * FROM sell_set(1)) SELECT (SELECT count(*) FROM (TABLE c LIMIT 1) s WHERE n = 0) FROM generate_series(1, 2) n
    SELECT 2: count bigint
    0
    0
SELECT take_calls()
    SELECT 1: take_calls integer[]
    null
SELECT count(*) FROM (SELECT id FROM orders WHERE NOT EXISTS (SELECT FROM orders)) s LEFT JOIN (SELECT id FROM orders GROUP BY id) g USING (id) WHERE EXISTS (SELECT FROM sell_set(1))
    SELECT 1: count bigint
    0
SELECT take_calls()
    SELECT 1: take_calls integer[]
    null
-- SELECT INTO reads one row, or two if it is STRICT. EXECUTE reads all.
DO $$ DECLARE n int; BEGIN SELECT sell(id) INTO n FROM orders ORDER BY rank; END $$
    DO
SELECT take_calls()
    SELECT 1: take_calls integer[]
    {5}
DO $$ DECLARE n int; BEGIN WITH sold AS (SELECT sell(id) FROM orders) SELECT * INTO n FROM sold; END $$
    DO
SELECT take_calls()
    SELECT 1: take_calls integer[]
    {1}
DO $$ DECLARE n int; BEGIN EXECUTE 'SELECT sell(id) FROM orders' INTO n; END $$
    DO
SELECT take_calls()
    SELECT 1: take_calls integer[]
    {1,2,3,4,5}
CREATE SEQUENCE numbers
    CREATE SEQUENCE
DO $$ DECLARE n int; BEGIN SELECT nextval('numbers') INTO STRICT n FROM orders; END $$
    error P0003
DO $$ DECLARE n int; BEGIN EXECUTE 'SELECT nextval(''numbers'') FROM orders' INTO STRICT n; END $$
    error P0003
SELECT currval('numbers')
    SELECT 1: currval bigint
    7
-- A loop fetches single rows in a routine that could commit, and otherwise 10 and then 50 at a time.
DO $$ DECLARE n int; BEGIN FOR n IN SELECT sell(g) FROM generate_series(1, 200) g LOOP PERFORM sell(-n); EXIT WHEN n = 2; END LOOP; END $$
    DO
SELECT take_calls()
    SELECT 1: take_calls integer[]
    {1,-1,2,-2}
DO $$ DECLARE n int; m int; step int := 10; BEGIN FOR n IN SELECT sell(id * step) FROM orders WHERE id < 3 LOOP FOR m IN EXECUTE 'SELECT sell($1 + id) FROM items' USING n LOOP step := 0; EXIT; END LOOP; END LOOP; END $$
    DO
SELECT take_calls()
    SELECT 1: take_calls integer[]
    {10,11,20,21}
CREATE FUNCTION count_fetched(last int) RETURNS int LANGUAGE plpgsql AS $$ DECLARE n int; BEGIN FOR n IN SELECT sell(g) FROM generate_series(1, 100) g LOOP EXIT WHEN n = last; END LOOP; RETURN cardinality(take_calls()); END $$
    CREATE FUNCTION
SELECT count_fetched(1), count_fetched(10), count_fetched(11), count_fetched(61)
    SELECT 1: count_fetched integer, count_fetched integer, count_fetched integer, count_fetched integer
    10|10|60|100
-- Its query does not see the writes of the body. A locking one omits the rows that the body has changed.
DO $$ DECLARE n int; BEGIN FOR n IN SELECT sell(rank) FROM orders ORDER BY id LOOP UPDATE orders SET rank = rank + 1; END LOOP; END $$
    DO
SELECT take_calls()
    SELECT 1: take_calls integer[]
    {9,8,7,6,5}
DO $$ DECLARE n int; BEGIN FOR n IN SELECT id FROM orders ORDER BY id FOR UPDATE LOOP PERFORM sell(n); UPDATE orders SET rank = rank WHERE id = n + 1; INSERT INTO orders VALUES (n + 10); END LOOP; END $$
    DO
SELECT take_calls()
    SELECT 1: take_calls integer[]
    {1,3,5}
