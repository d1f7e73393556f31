-- A false condition that reads no column of the FROM clause keeps its functions and subqueries from running.
CREATE TABLE inventory (id int PRIMARY KEY, available int)
    CREATE TABLE
INSERT INTO inventory VALUES (1, 100)
    INSERT 0 1
CREATE TABLE requests (key text PRIMARY KEY, is_paid bool, details jsonb)
    CREATE TABLE
INSERT INTO requests VALUES ('a', true, '[1]'), ('b', false, '{}')
    INSERT 0 2
CREATE FUNCTION sell(int) RETURNS TABLE (remaining int) LANGUAGE sql AS 'UPDATE inventory SET available = available - $1 RETURNING available'
    CREATE FUNCTION
SELECT * FROM sell(1) WHERE NOT EXISTS (SELECT FROM requests WHERE key = 'a')
    SELECT 0: remaining integer
SELECT * FROM sell(2) WHERE false
    SELECT 0: remaining integer
SELECT count(*) FROM sell(4) WHERE NULL
    SELECT 1: count bigint
    0
SELECT * FROM (SELECT sell(8)) s WHERE (SELECT false)
    SELECT 0: sell integer
WITH sold AS (SELECT sell(16)) SELECT * FROM sold WHERE (SELECT false)
    SELECT 0: sell integer
SELECT key FROM sell(32) FULL JOIN requests ON remaining::text = key WHERE (SELECT false)
    SELECT 0: key text
SELECT key FROM sell(64) LEFT JOIN requests ON remaining::text = key WHERE (SELECT false)
    SELECT 0: key text
SELECT available FROM inventory
    SELECT 1: available integer
    100
WITH added AS (INSERT INTO requests VALUES ('c') ON CONFLICT DO NOTHING RETURNING key) SELECT * FROM sell(1) WHERE EXISTS (SELECT FROM added)
    SELECT 1: remaining integer
    99
WITH added AS (INSERT INTO requests VALUES ('c') ON CONFLICT DO NOTHING RETURNING key) SELECT * FROM sell(1) WHERE EXISTS (SELECT FROM added)
    SELECT 0: remaining integer
INSERT INTO requests SELECT remaining FROM sell(2) WHERE NOT EXISTS (SELECT FROM requests)
    INSERT 0 0
UPDATE requests SET is_paid = true FROM sell(4) WHERE key = remaining::text AND (SELECT false)
    UPDATE 0
SELECT available FROM inventory
    SELECT 1: available integer
    99
-- The condition may read an outer row.
SELECT key, (SELECT remaining FROM sell(length(key)) WHERE is_paid) FROM requests ORDER BY key
    SELECT 3: key text, remaining integer
    a|98
    b|null
    c|null
SELECT available FROM inventory
    SELECT 1: available integer
    98
SELECT key FROM requests WHERE EXISTS (SELECT FROM jsonb_array_elements(details) WHERE jsonb_typeof(details) = 'array')
    SELECT 1: key text
    a
