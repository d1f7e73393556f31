-- A literal that takes a domain from another operand must pass its checks.
CREATE DOMAIN amount AS int CHECK (VALUE > 0)
    CREATE DOMAIN
CREATE TABLE seats (id int PRIMARY KEY, price amount, prices amount[])
    CREATE TABLE
CREATE INDEX ON seats (prices)
    CREATE INDEX
CREATE INDEX ON seats (array_append(prices, '5'))
    CREATE INDEX
INSERT INTO seats VALUES (1, 2, '{2,3}')
    INSERT 0 1
SELECT lag(price, 1, '-1') OVER () FROM seats
    error 23514
SELECT lag(price, 1, '1') OVER () FROM seats
    SELECT 1: lag integer
    1
SELECT (lead(prices, 1, '{-1}') OVER ())::text FROM seats
    error 23514
SELECT (lead(prices, 1, '{1}') OVER ())::text FROM seats
    SELECT 1: lead text
    {1}
SELECT array_append(prices, '-1')::text FROM seats
    error 23514
SELECT array_append(prices, '1')::text, array_append(prices, NULL)::text, array_position(prices, '3') FROM seats
    SELECT 1: array_append text, array_append text, array_position integer
    {2,3,1}|{2,3,NULL}|2
SELECT array_position(prices, '-1') FROM seats
    error 23514
SELECT (prices || '{-1}')::text FROM seats
    error 23514
SELECT id FROM seats WHERE prices = '{2,3}'
    SELECT 1: id integer
    1
SELECT id FROM seats WHERE prices = '{-1}'
    error 23514
SELECT id FROM seats WHERE array_append(prices, '5') = '{2,3,5}'
    SELECT 1: id integer
    1
CREATE TABLE copies AS SELECT lag(price, 1, '-1') OVER () FROM seats
    error 23514

-- These take the base type.
SELECT price = '-1', price IN ('-1', '2'), coalesce(price, '-1'), nullif(price, '-1'), '-1' = ANY (prices), price + '-1' FROM seats
    SELECT 1: ?column? boolean, ?column? boolean, coalesce integer, nullif integer, ?column? boolean, ?column? integer
    f|t|2|2|f|1
SELECT count(*) FROM seats WHERE price BETWEEN '-1' AND '5'
    SELECT 1: count bigint
    1
SELECT pg_typeof(lead(prices) OVER ())::text, pg_typeof(lag(prices, 1, '{1}') OVER ())::text, pg_typeof(lag(prices, 1, prices) OVER ())::text FROM seats LIMIT 1
    SELECT 1: pg_typeof text, pg_typeof text, pg_typeof text
    amount[]|amount[]|amount[]
SELECT pg_typeof(lead(price, 1, NULL) OVER ())::text, pg_typeof(lag(price, 1, 0) OVER ())::text, pg_typeof(first_value(prices) OVER ())::text FROM seats LIMIT 1
    SELECT 1: pg_typeof text, pg_typeof text, pg_typeof text
    amount|integer|amount[]
