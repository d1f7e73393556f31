-- Calls whose arguments differ only in their types
CREATE TABLE sales (id int PRIMARY KEY, quantity int, weight real)
    CREATE TABLE
INSERT INTO sales VALUES (1, 5, 16777216), (2, 6, 1), (3, -1, 1)
    INSERT 0 3
SELECT sum(quantity), sum(quantity::bigint) / count(*), sum(weight), sum(weight::float8), max(quantity), max(quantity::bigint) * 1000000000 FROM sales
    SELECT 1: sum bigint, ?column? numeric, sum real, sum double precision, max integer, ?column? bigint
    10|3.3333333333333333|1.6777216e+07|16777218|6|6000000000
SELECT sum(quantity) OVER (), sum(quantity::bigint) OVER () / 3, lag(quantity) OVER (ORDER BY id), lag(quantity::bigint) OVER (ORDER BY id) * 1000000000 FROM sales
    SELECT 3: sum bigint, ?column? numeric, lag integer, ?column? bigint
    10|3.3333333333333333|5|5000000000
    10|3.3333333333333333|6|6000000000
    10|3.3333333333333333|null|null
SELECT jsonb_agg(x), jsonb_agg(y) FROM sales, LATERAL (SELECT id AS a) x, LATERAL (SELECT id AS b) y WHERE id = 1
    SELECT 1: jsonb_agg jsonb, jsonb_agg jsonb
    [{"a": 1}]|[{"b": 1}]
CREATE INDEX ON sales (to_hex(quantity))
    CREATE INDEX
SELECT id FROM sales WHERE to_hex(quantity::bigint) = 'ffffffffffffffff'
    SELECT 1: id integer
    3

-- Whole keys of a colocated index
CREATE TABLE orders (id bigserial PRIMARY KEY, status text, created timestamptz)
    CREATE TABLE
CREATE INDEX ON orders (status)
    CREATE INDEX
CREATE INDEX ON orders (created)
    CREATE INDEX
INSERT INTO orders SELECT g * 50000, 'new', to_timestamp(g * 1000000) FROM generate_series(1, 6) g
    INSERT 0 6
CREATE TABLE requests AS TABLE orders
    SELECT 6
SELECT count(*) FROM orders o WHERE EXISTS (SELECT FROM requests r WHERE r.id = o.id AND r.status = o.status)
    SELECT 1: count bigint
    6
SELECT count(*) FROM orders WHERE (created, id) IN (SELECT created, id FROM requests)
    SELECT 1: count bigint
    6
UPDATE orders SET status = 'new' WHERE (status, id) IN (('new', 100000), ('new', 150000))
    UPDATE 2
DELETE FROM orders WHERE (status, id) IN (SELECT status, id FROM requests)
    DELETE 6
