-- Equal calls with a volatile operand have their own results.
CREATE TABLE lines AS SELECT n AS id, n / 10 AS day, n * 37 % 101 AS amount FROM generate_series(1, 100) n
    SELECT 100
CREATE SEQUENCE numbers
    CREATE SEQUENCE
SELECT array_agg(id ORDER BY random()) = array_agg(id ORDER BY random()), array_agg(id) FILTER (WHERE random() < 0.5) = array_agg(id) FILTER (WHERE random() < 0.5) FROM lines
    SELECT 1: ?column? boolean, ?column? boolean
    f|f
SELECT array_agg(id) FILTER (WHERE random() < 0.5) OVER () = array_agg(id) FILTER (WHERE random() < 0.5) OVER () FROM lines LIMIT 1
    SELECT 1: ?column? boolean
    f
SELECT unnest(ARRAY[nextval('numbers')]), unnest(ARRAY[nextval('numbers')])
    SELECT 1: unnest bigint, unnest bigint
    1|2
-- A key means the output that it equals.
SELECT ARRAY(SELECT sum(random()) FROM lines GROUP BY day ORDER BY sum(random())) AS sums INTO sorted_sums
    SELECT 1
SELECT sums = ARRAY(SELECT unnest(sums) ORDER BY 1) FROM sorted_sums
    SELECT 1: ?column? boolean
    t
SELECT count(*) FROM (SELECT DISTINCT array_agg(id ORDER BY random()) FROM lines ORDER BY array_agg(id ORDER BY random())) s
    SELECT 1: count bigint
    1
-- An aggregate sorts the values that it takes.
SELECT array_agg(DISTINCT nextval('numbers')), sum(DISTINCT floor(random() * 3)) >= 0 FROM generate_series(1, 4)
    SELECT 1: array_agg bigint[], ?column? boolean
    {3,4,5,6}|t
SELECT array_agg(DISTINCT floor(random() * 5)::int) FROM generate_series(1, 2000)
    SELECT 1: array_agg integer[]
    {0,1,2,3,4}
SELECT array_agg(nextval('numbers') ORDER BY nextval('numbers') DESC) FROM generate_series(1, 3)
    SELECT 1: array_agg bigint[]
    {9,8,7}
SELECT percentile_disc(1) WITHIN GROUP (ORDER BY nextval('numbers')) FROM generate_series(1, 3)
    SELECT 1: percentile_disc bigint
    12
VALUES (1), (2), (3) ORDER BY -nextval('numbers')
    SELECT 3: column1 integer
    3
    2
    1
SELECT count(DISTINCT (VALUES (1), (2), (3 + 0 * n) ORDER BY random() LIMIT 1)) FROM generate_series(1, 300) n
    SELECT 1: count bigint
    3
-- All functions of a window see one order.
SELECT bool_and(total = previous + amount) FROM (SELECT amount, total, lag(total) OVER (ORDER BY line) AS previous FROM (SELECT amount, row_number() OVER w AS line, rank() OVER (ORDER BY amount) AS r, sum(amount) OVER w AS total FROM lines WINDOW w AS (ORDER BY day ROWS UNBOUNDED PRECEDING)) s) s
    SELECT 1: bool_and boolean
    t
SELECT bool_and(a = b) FROM (SELECT row_number() OVER (ORDER BY day / 2) AS a, rank() OVER (ORDER BY amount) AS r, count(*) OVER (ORDER BY day / 2 ROWS UNBOUNDED PRECEDING) AS b FROM lines) s
    SELECT 1: bool_and boolean
    t
SELECT bool_and(next = following) FROM (SELECT next, lead(id) OVER (ORDER BY line) AS following FROM (SELECT id, row_number() OVER w AS line, lead(id) OVER w AS next FROM lines WINDOW w AS (ORDER BY random())) s) s
    SELECT 1: bool_and boolean
    t
SELECT bool_and(a = b) FROM (SELECT a, rank() OVER (ORDER BY r) AS b FROM (SELECT random() AS r, rank() OVER (ORDER BY random()) AS a FROM lines) s) s
    SELECT 1: bool_and boolean
    t
SELECT rank() OVER (ORDER BY random()) FROM lines WHERE id <= 6 ORDER BY random()
    SELECT 6: rank bigint
    1
    2
    3
    4
    5
    6
SELECT count(*), min(part) FROM (SELECT nextval('numbers') % 2 AS part, count(*) OVER (PARTITION BY nextval('numbers') % 2) AS size FROM lines) s WHERE part = 1 AND size = 50
    SELECT 1: count bigint, min bigint
    50|1
SELECT count(DISTINCT line) FROM (SELECT row_number() OVER (ORDER BY sum(amount) * random()) AS line FROM lines GROUP BY day) s
    SELECT 1: count bigint
    11
-- The first count that is not NULL starts the tiles of a partition.
SELECT id, ntile(CASE WHEN id % 10 > 1 THEN 3 + day END) OVER (PARTITION BY day ORDER BY id) FROM lines WHERE id < 20 ORDER BY id
    SELECT 19: id integer, ntile integer
    1|null
    2|1
    3|1
    4|1
    5|2
    6|2
    7|2
    8|3
    9|3
    10|null
    11|null
    12|1
    13|1
    14|1
    15|2
    16|2
    17|2
    18|3
    19|3
-- uuidv7 increases.
SELECT ids = ARRAY(SELECT unnest(ids) ORDER BY 1) FROM (SELECT ARRAY(SELECT uuidv7() FROM generate_series(1, 20000)) AS ids OFFSET 0) s
    SELECT 1: ?column? boolean
    t
