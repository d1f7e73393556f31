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
-- The ON clause of an outer join is no one-time filter.
SELECT key, remaining IS NOT NULL AS is_matched FROM requests LEFT JOIN LATERAL sell(length(key)) ON is_paid ORDER BY key
    SELECT 3: key text, is_matched boolean
    a|t
    b|f
    c|f
SELECT available FROM inventory
    SELECT 1: available integer
    95
SELECT n, g FROM generate_series(0, 1) n LEFT JOIN LATERAL generate_series(1, n) g ON 1 / n > 0 ORDER BY n
    SELECT 2: n integer, g integer
    0|null
    1|1
-- A one-time filter also precedes the subqueries that give the keys of a table.
SELECT key FROM requests WHERE NOT EXISTS (SELECT FROM inventory) AND key IN (SELECT remaining::text FROM sell(1))
    SELECT 0: key text
UPDATE requests SET is_paid = true WHERE NOT EXISTS (SELECT FROM inventory) AND key IN (SELECT remaining::text FROM sell(2))
    UPDATE 0
UPDATE requests SET is_paid = true WHERE NOT EXISTS (SELECT FROM inventory) AND key = (SELECT remaining::text FROM sell(4))
    UPDATE 0
SELECT available FROM inventory
    SELECT 1: available integer
    95
-- HAVING can hold a one-time filter too.
SELECT count(*) FROM sell(1) HAVING NOT EXISTS (SELECT FROM inventory)
    SELECT 0: count bigint
SELECT remaining FROM sell(2) GROUP BY remaining HAVING count(*) > 0 AND NOT EXISTS (SELECT FROM inventory)
    SELECT 0: remaining integer
SELECT count(*) FROM sell(4) HAVING count(*) > 0 AND EXISTS (SELECT FROM inventory)
    SELECT 1: count bigint
    1
SELECT available FROM inventory
    SELECT 1: available integer
    91
-- A condition on the outer row is no one-time filter for operands that have no side effects and do not read that row.
SELECT key FROM requests r WHERE NOT EXISTS (SELECT FROM (VALUES ('a'), ('z')) v (key) WHERE v.key = r.key AND jsonb_array_length(r.details) > 0) ORDER BY key
    SELECT 2: key text
    b
    c
SELECT key FROM requests r WHERE NOT EXISTS (SELECT FROM unnest(ARRAY['a']) v (key) WHERE v.key = r.key AND jsonb_array_length(r.details) > 0) ORDER BY key
    SELECT 2: key text
    b
    c
SELECT key FROM requests r WHERE NOT EXISTS (SELECT FROM (SELECT key FROM requests WHERE is_paid GROUP BY key) v WHERE v.key = r.key AND jsonb_array_length(r.details) > 0) ORDER BY key
    SELECT 2: key text
    b
    c
-- Nor is it a one-time filter for a data-modifying WITH query.
WITH paid AS (UPDATE requests SET is_paid = true WHERE key = 'a' RETURNING key) SELECT key FROM requests r WHERE NOT EXISTS (SELECT FROM paid WHERE paid.key = r.key AND jsonb_array_length(r.details) > 0) ORDER BY key
    SELECT 2: key text
    b
    c
-- An uncorrelated subquery does not precede such a condition.
SELECT (SELECT count(*) FROM unnest(ARRAY[1]) WHERE r.is_paid AND EXISTS (SELECT FROM sell(1))) FROM requests r WHERE key = 'b'
    SELECT 1: count bigint
    0
SELECT (SELECT count(*) FROM unnest(ARRAY[1]) WHERE r.is_paid AND (SELECT key FROM requests) = 'a') FROM requests r WHERE key = 'b'
    SELECT 1: count bigint
    0
SELECT available FROM inventory
    SELECT 1: available integer
    91
-- Over plain tables, such a condition runs even if no row is found, and before a subquery that it guards.
CREATE TABLE guarded (id int PRIMARY KEY, price int)
    CREATE TABLE
INSERT INTO guarded VALUES (1, 1), (2, 1)
    INSERT 0 2
CREATE FUNCTION require_access(bool) RETURNS bool STABLE LANGUAGE plpgsql AS $$ BEGIN IF $1 IS NOT TRUE THEN RAISE 'denied'; END IF; RETURN true; END $$
    CREATE FUNCTION
SELECT * FROM guarded WHERE id = 77 AND require_access(false)
    error P0001
SELECT count(*) FROM guarded WHERE require_access(false) AND price = 77
    error P0001
SELECT min(id) FROM guarded WHERE require_access(false) AND id > 77
    error P0001
SELECT * FROM guarded a JOIN guarded b USING (id) WHERE require_access(false) AND a.id IN (77, 78)
    error P0001
UPDATE guarded SET price = 2 WHERE require_access(false) AND id = 77
    error P0001
UPDATE guarded SET price = price + 1 WHERE require_access(false) AND id = 77
    error P0001
DELETE FROM guarded WHERE require_access(false) AND price = 77
    error P0001
SELECT id FROM guarded WHERE $1::bool IS NOT NULL AND require_access($1) <<< null
    SELECT 0: id integer <- boolean
SELECT id FROM guarded WHERE require_access(true) AND id = 1
    SELECT 1: id integer
    1
SELECT id FROM guarded WHERE false AND id = (SELECT id FROM guarded)
    SELECT 0: id integer
SELECT id FROM guarded WHERE $1::int > 1 AND price = (SELECT id FROM guarded) <<< 1
    SELECT 0: id integer <- integer
SELECT count(*), max(id) FROM guarded WHERE (SELECT count(*) FROM guarded) = 1 AND id = (SELECT id FROM guarded)
    SELECT 1: count bigint, max integer
    0|null
UPDATE guarded SET price = price + 1 WHERE (SELECT count(*) FROM guarded) = 1 AND id = (SELECT id FROM guarded)
    UPDATE 0
DELETE FROM guarded WHERE (SELECT count(*) FROM guarded) = 1 AND price = (SELECT id FROM guarded)
    DELETE 0
SELECT a.id, b.id FROM guarded a LEFT JOIN (SELECT * FROM guarded WHERE (SELECT false)) b USING (id)
    SELECT 2: id integer, id integer
    1|null
    2|null
SELECT id FROM guarded a WHERE NOT EXISTS (SELECT FROM guarded b WHERE b.id = a.id AND (SELECT count(*) FROM guarded) = 1)
    SELECT 2: id integer
    1
    2
