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

-- WITH queries run as far as their readers need.
CREATE SEQUENCE calls
    CREATE SEQUENCE
WITH c AS (SELECT nextval('calls') FROM generate_series(1, 20)) SELECT * FROM c LIMIT 2
    SELECT 2: nextval bigint
    1
    2
WITH c AS (SELECT nextval('calls') AS n FROM generate_series(1, 20)) SELECT (SELECT n FROM c LIMIT 1), EXISTS (SELECT FROM c WHERE n = 5), (SELECT n FROM c LIMIT 1)
    SELECT 1: n bigint, exists boolean, n bigint
    3|t|3
WITH c AS (SELECT nextval('calls') AS n FROM generate_series(1, 3)) SELECT n, (SELECT sum(n) FROM c) FROM c LIMIT 2
    SELECT 2: n bigint, sum numeric
    6|21
    7|21
SELECT (WITH c AS (SELECT nextval('calls') + id AS n FROM generate_series(1, 20)) SELECT n FROM c LIMIT 1) FROM sales
    SELECT 3: n bigint
    10
    12
    14
WITH RECURSIVE c (n) AS (SELECT nextval('calls') UNION ALL SELECT nextval('calls') FROM c) SELECT n FROM c WHERE n % 7 = 0 LIMIT 1
    SELECT 1: n bigint
    14
WITH RECURSIVE c (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM c) (SELECT n FROM c LIMIT 2) UNION ALL (SELECT n FROM c LIMIT 3)
    SELECT 5: n integer
    1
    1
    2
    2
    3
WITH c AS (SELECT nextval('calls') FROM generate_series(1, 20)), d AS MATERIALIZED (TABLE c) TABLE d LIMIT 1
    SELECT 1: nextval bigint
    15
WITH c AS (SELECT nextval('calls') FROM generate_series(1, 20)) SELECT * FROM (TABLE c OFFSET 1) s LIMIT 1
    SELECT 1: nextval bigint
    17
WITH c AS MATERIALIZED (SELECT 6 / (3 - g) FROM generate_series(1, 3) g) TABLE c LIMIT 2
    SELECT 2: ?column? integer
    3
    6
WITH c AS MATERIALIZED (SELECT 6 / (3 - g) FROM generate_series(1, 3) g) TABLE c LIMIT 3
    error 22012
SELECT currval('calls')
    SELECT 1: currval bigint
    17

-- Long chains of merged queries
CREATE FUNCTION run_query(text) RETURNS bigint LANGUAGE plpgsql AS 'DECLARE result bigint; BEGIN EXECUTE $1 INTO result; RETURN result; END'
    CREATE FUNCTION
SELECT run_query('WITH c0 AS (SELECT id FROM sales)' || string_agg(format(', c%s AS (SELECT id FROM c%s JOIN sales USING (id))', g, g - 1), '') || ' SELECT sum(id) FROM c60') FROM generate_series(1, 60) g
    SELECT 1: run_query bigint
    6
SELECT run_query(repeat('WITH c AS (', 15) || 'SELECT 1' || repeat(') TABLE c', 15))
    SELECT 1: run_query bigint
    1

-- Keys of GROUP BY, ORDER BY and DISTINCT
CREATE TABLE shows (id int PRIMARY KEY, tags text)
    CREATE TABLE
INSERT INTO shows VALUES (1, 'a,b'), (2, 'c,d')
    INSERT 0 2
SELECT unnest(string_to_array(tags, ',')), upper(unnest(string_to_array(tags, ','))) FROM shows GROUP BY id, 1
    SELECT 4: unnest text, upper text
    a|A
    b|B
    c|C
    d|D
SELECT bool_and(low + 1 = high) FROM (SELECT floor(random() * 1000) AS low, floor(random() * 1000) + 1 AS high FROM generate_series(1, 9) GROUP BY low) s
    SELECT 1: bool_and boolean
    t
SELECT half, quantity FROM (SELECT id / 2 AS half, quantity FROM sales) s GROUP BY half
    error 42803
SELECT (SELECT s.id) FROM (SELECT id / 2 AS half, id FROM sales) s GROUP BY half
    error 42803
SELECT (SELECT half + 1), count(*) FROM (SELECT id / 2 AS half FROM sales) s GROUP BY half
    SELECT 2: ?column? integer, count bigint
    1|1
    2|2
SELECT (SELECT shows::text) FROM shows GROUP BY shows
    SELECT 2: shows text
    (1,"a,b")
    (2,"c,d")
SELECT (SELECT tags FROM shows WHERE id = sales.id % 2 + 1), count(*) FROM sales GROUP BY (SELECT tags FROM shows WHERE id = sales.id % 2 + 1) HAVING (SELECT tags FROM shows WHERE id = sales.id % 2 + 1) > ''
    SELECT 2: tags text, count bigint
    a,b|1
    c,d|2
SELECT (SELECT tags FROM shows WHERE id = sales.id % 3 + 1), count(*) FROM sales GROUP BY (SELECT tags FROM shows WHERE id = sales.id % 2 + 1) HAVING (SELECT tags FROM shows WHERE id = sales.id % 2 + 1) > ''
    error 42803
SELECT DISTINCT id IN (SELECT id FROM shows) FROM sales ORDER BY id IN (SELECT id FROM shows)
    SELECT 2: ?column? boolean
    f
    t
SELECT array_agg(DISTINCT (SELECT quantity % 2) ORDER BY (SELECT quantity % 2)), sum((SELECT quantity + 1)), sum((SELECT quantity + 1)) FROM sales
    SELECT 1: array_agg integer[], sum bigint, sum bigint
    {-1,0,1}|13|13
SELECT array_agg(DISTINCT (SELECT quantity % 2) ORDER BY (SELECT quantity % 2)), sum((SELECT quantity + 1)), sum((SELECT quantity + 2)) FROM sales
    SELECT 1: array_agg integer[], sum bigint, sum bigint
    {-1,0,1}|13|16

-- Data changes
MERGE INTO shows USING (VALUES (1), (3)) v (id) ON shows.id = v.id WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT VALUES (v.id) RETURNING (SELECT lower(merge_action()))
    MERGE 2: lower text
    delete
    insert
CREATE TABLE tickets (serial bigint DEFAULT currval('calls'), code text, id bigint PRIMARY KEY)
    CREATE TABLE
INSERT INTO tickets (id, code) SELECT nextval('calls'), 'T-' || currval('calls') FROM shows RETURNING *
    INSERT 0 2: serial bigint, code text, id bigint
    18|T-18|18
    19|T-19|19
INSERT INTO tickets (id, code) VALUES (nextval('calls'), 'T-' || currval('calls')), (nextval('calls'), 'T-' || currval('calls')) RETURNING *
    INSERT 0 2: serial bigint, code text, id bigint
    20|T-20|20
    21|T-21|21
INSERT INTO tickets (id, code) VALUES (nextval('calls'), 'T-' || currval('calls')) RETURNING *
    INSERT 0 1: serial bigint, code text, id bigint
    21|T-21|22
WITH added AS (INSERT INTO shows VALUES (7, 'a') RETURNING id) INSERT INTO shows SELECT id FROM added ON CONFLICT (id) DO UPDATE SET tags = 'b'
    error 21000
WITH moved AS (UPDATE shows SET id = 8 WHERE id = 2 RETURNING id) INSERT INTO shows SELECT id FROM moved ON CONFLICT (id) DO UPDATE SET tags = 'b'
    error 21000

-- Window functions evaluate only the arguments that they need.
SELECT id, sum(60 / (id - 2)) FILTER (WHERE id <> 2) OVER (ORDER BY id), lead(6 / (id - 1)) OVER (ORDER BY id), lag(6 / (3 - id), 1, 6 / (id - 2)) OVER (ORDER BY id), first_value(6 / (id - 2)) OVER (ORDER BY id) FROM sales
    SELECT 3: id integer, sum bigint, lead integer, lag integer, first_value integer
    1|-60|6|-6|-6
    2|-60|3|3|-6
    3|0|null|6|-6
SELECT id, sum(6 / (id - 1)) OVER (ORDER BY id ROWS BETWEEN 1 FOLLOWING AND 2 FOLLOWING), max(nextval('calls')) FILTER (WHERE id = 2) OVER () FROM sales
    SELECT 3: id integer, sum bigint, max bigint
    1|9|23
    2|3|23
    3|null|23

-- Rows
SELECT json_agg(fee), min((fee).amount::text) FROM jsonb_each('{"service": 3}') AS fee (kind, amount)
    SELECT 1: json_agg json, min text
    [{"kind":"service","amount":3}]|3
SELECT ROW(1, NULL)::shows = ROW(1, NULL)::shows, ROW(1, NULL::text) = ROW(1, NULL)::shows, ROW(1, ROW(2, NULL::int)) = ROW(1, ROW(2, NULL::int)), ROW(1, NULL::int) = ROW(1, NULL::int)
    SELECT 1: ?column? boolean, ?column? boolean, ?column? boolean, ?column? boolean
    t|t|t|null

-- Rare expressions
SELECT NULL + 1 / 0
    error 22012
SELECT NULL + 1 / (id - id) FROM shows
    SELECT 2: ?column? integer
    null
    null
SELECT nullif(date '2027-01-01', timestamptz '2027-01-02'), nullif(date '2027-01-01', timestamp '2027-01-01'), nullif(1::int2, 2::int8), nullif(1::real, 2::float8)
    SELECT 1: nullif date, nullif date, nullif smallint, nullif real
    2027-01-01|null|1|1
SELECT interval 'P1.2M', interval '1.2 months'
    SELECT 1: interval interval, interval interval
    1 mon 5 days 24:00:00|1 mon 6 days
SELECT regexp_replace('1A', '[^a]{1,1}?[[:alpha:]]*', '_', 'g'), regexp_replace('1A', '[^a]{1}?[[:alpha:]]*', '_', 'g'), regexp_replace('abbcc', 'ab+?c+', '_')
    SELECT 1: regexp_replace text, regexp_replace text, regexp_replace text
    __|_|_c

-- The rows for which volatile functions run
CREATE TABLE refunds (id int)
    CREATE TABLE
CREATE FUNCTION refund(int) RETURNS int LANGUAGE sql AS 'INSERT INTO refunds VALUES ($1) RETURNING id'
    CREATE FUNCTION
SELECT * FROM (SELECT id, refund(id) FROM sales) s WHERE id = 2
    SELECT 1: id integer, refund integer
    2|2
SELECT * FROM (SELECT id, refund(id + 10) FROM sales UNION ALL SELECT id, refund(id + 20) FROM sales) s WHERE id % 2 = 0
    SELECT 2: id integer, refund integer
    2|12
    2|22
SELECT * FROM (SELECT id, refund(id + 30) FROM sales LIMIT 5) s WHERE id = 2
    SELECT 1: id integer, refund integer
    2|32
SELECT * FROM (SELECT refund(id + 40) AS refunded FROM sales GROUP BY 1) s WHERE refunded = 42
    SELECT 1: refunded integer
    42
SELECT refund(id + 50) FROM sales ORDER BY id OFFSET 2
    SELECT 1: refund integer
    53
DELETE FROM refunds RETURNING id
    DELETE 12: id integer
    12
    2
    22
    31
    32
    33
    41
    42
    43
    51
    52
    53
CREATE TABLE entries (id int PRIMARY KEY)
    CREATE TABLE
INSERT INTO entries SELECT generate_series(1, 200)
    INSERT 0 200
ANALYZE entries
    ANALYZE
SELECT count(*) FROM entries customers LEFT JOIN (entries LEFT JOIN (SELECT refund(1) AS id) winners USING (id)) USING (id)
    SELECT 1: count bigint
    200
DELETE FROM refunds
    DELETE 1
CREATE FUNCTION refund_all() RETURNS SETOF int LANGUAGE sql AS 'INSERT INTO refunds VALUES (1), (2) RETURNING id'
    CREATE FUNCTION
SELECT count(*) FROM entries customers LEFT JOIN (entries CROSS JOIN refund(1)) USING (id)
    SELECT 1: count bigint
    200
SELECT (SELECT sum(id + r) FROM refund_all() r), (SELECT sum(id + g) FROM generate_series(1, refund(3)) g) FROM sales
    SELECT 3: sum bigint, sum bigint
    5|9
    7|12
    9|15
DELETE FROM refunds
    DELETE 4

-- A subquery needs no text form to be compared with another.
SELECT (SELECT 't'::boolean) AS flag, (SELECT rank() OVER "byId" FROM sales WINDOW "byId" AS (ORDER BY id) ORDER BY 1 LIMIT 1)
    SELECT 1: flag boolean, rank bigint
    t|1
SELECT (SELECT id < 0 OR CAST('f' AS boolean)) AS flag, count(*) FROM sales GROUP BY (SELECT id < 0 OR 'f'::boolean)
    SELECT 1: flag boolean, count bigint
    f|3

-- A field of a whole row needs only its own column in GROUP BY.
SELECT (s).a FROM (VALUES (1, 2), (1, 3)) s (a, b) GROUP BY a
    SELECT 1: a integer
    1
SELECT (s).a FROM (SELECT) o LEFT JOIN (VALUES (1, 2), (1, 3)) s (a, b) ON true GROUP BY a
    SELECT 1: a integer
    1
SELECT (s).b FROM (VALUES (1, 2), (1, 3)) s (a, b) GROUP BY a
    error 42803
