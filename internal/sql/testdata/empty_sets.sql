-- A volatile output beside an empty set runs once for each input row.
CREATE SEQUENCE numbers
    CREATE SEQUENCE
CREATE TABLE seats (id int PRIMARY KEY, price int, tags int[])
    CREATE TABLE
INSERT INTO seats VALUES (1, 100, '{}'), (2, 200, NULL)
    INSERT 0 2
SELECT nextval('numbers'), generate_series(1, 0)
    SELECT 0: nextval bigint, generate_series integer
SELECT nextval('numbers')
    SELECT 1: nextval bigint
    2
SELECT unnest(tags), setval('numbers', price) FROM seats
    SELECT 0: unnest integer, setval bigint
SELECT nextval('numbers')
    SELECT 1: nextval bigint
    201
SELECT count(*) FROM (SELECT nextval('numbers'), unnest(tags), generate_series(id, 0) FROM seats) s
    SELECT 1: count bigint
    0
SELECT nextval('numbers')
    SELECT 1: nextval bigint
    204
SELECT nextval('numbers'), unnest(tags) FROM seats ORDER BY price
    SELECT 0: nextval bigint, unnest integer
SELECT nextval('numbers')
    SELECT 1: nextval bigint
    207
SELECT nextval('numbers'), unnest(tags) FROM seats ORDER BY 1
    SELECT 0: nextval bigint, unnest integer
SELECT nextval('numbers')
    SELECT 1: nextval bigint
    210
SELECT DISTINCT nextval('numbers'), unnest(tags) FROM seats
    SELECT 0: nextval bigint, unnest integer
SELECT nextval('numbers')
    SELECT 1: nextval bigint
    213
SELECT DISTINCT ON (price > 0) nextval('numbers'), unnest(tags) FROM seats ORDER BY price > 0
    SELECT 0: nextval bigint, unnest integer
SELECT nextval('numbers')
    SELECT 1: nextval bigint
    215

-- It does not run if an expression, a sort or a grouping consumes the set first.
SELECT nextval('numbers'), unnest(tags) + 1 FROM seats
    SELECT 0: nextval bigint, ?column? integer
SELECT nextval('numbers')
    SELECT 1: nextval bigint
    216
SELECT nextval('numbers'), unnest(tags) FROM seats ORDER BY 2
    SELECT 0: nextval bigint, unnest integer
SELECT nextval('numbers')
    SELECT 1: nextval bigint
    217
SELECT nextval('numbers'), unnest(tags) FROM seats GROUP BY 2
    SELECT 0: nextval bigint, unnest integer
SELECT nextval('numbers')
    SELECT 1: nextval bigint
    218
