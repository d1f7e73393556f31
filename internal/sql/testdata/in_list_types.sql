-- The items of IN that name no column of their own query take a common type with the operand. The others keep theirs.
CREATE TABLE fees AS SELECT * FROM (VALUES (0.1::real, 'a'::char(2)), (0.2, 'b')) v (rate, code)
    SELECT 2
CREATE TABLE plans AS SELECT 0.1 AS low, 0.2 AS high, 'a '::text AS first_label, 'x'::text AS second_label
    SELECT 1
SELECT (SELECT count(*) FROM fees WHERE rate IN (low, high)), (SELECT count(*) FROM fees WHERE rate NOT IN (low, 0.2)), (SELECT count(*) FROM fees WHERE code IN (first_label, second_label)) FROM plans
    SELECT 1: count bigint, count bigint, count bigint
    2|0|1
SELECT count(*) FROM fees, plans WHERE rate IN (low, high)
    SELECT 1: count bigint
    0
SELECT count(*) FROM fees, (SELECT 0.1 AS low, 0.2 AS high) s WHERE rate IN (low, high)
    SELECT 1: count bigint
    0
SELECT count(*) FROM fees, plans WHERE rate IN ((SELECT low), (SELECT high))
    SELECT 1: count bigint
    0
SELECT count(*) FROM fees WHERE rate IN ((SELECT low FROM plans), (SELECT high FROM plans))
    SELECT 1: count bigint
    2
SELECT count(*) FROM plans, LATERAL (SELECT FROM fees WHERE rate IN (low, high)) s
    SELECT 1: count bigint
    2
SELECT 0.1::real IN (count(*) / 10.0, 0.3), 0.1::real IN (sum(low), 0.3) FROM plans
    SELECT 1: ?column? boolean, ?column? boolean
    t|f
CREATE TABLE seats (code char(2), first_label text, second_label text, is_listed bool GENERATED ALWAYS AS (code IN (first_label, second_label)) STORED)
    CREATE TABLE
INSERT INTO seats VALUES ('a', 'a ', 'x') RETURNING is_listed
    INSERT 0 1: is_listed boolean
    f
CREATE INDEX ON seats ((code IN (first_label, second_label)))
    CREATE INDEX
SELECT count(*) FROM seats WHERE (code IN (first_label, second_label)) = false
    SELECT 1: count bigint
    1
CREATE TABLE prices (price real, low numeric, high numeric, CHECK (price NOT IN (low, high)))
    CREATE TABLE
INSERT INTO prices VALUES (0.1, 0.1, 0.2)
    INSERT 0 1
CREATE DOMAIN tenth AS numeric CHECK (0.1::real IN (VALUE, 5))
    CREATE DOMAIN
SELECT 0.1::tenth
    SELECT 1: tenth numeric
    0.1
-- A list follows the settings and the sequences that its statement changes.
CREATE TABLE orders AS SELECT n AS id, n % 2 AS region, (n % 3)::text AS tenant FROM generate_series(1, 12) n
    SELECT 12
CREATE VIEW own_orders AS SELECT * FROM orders WHERE tenant IN (current_setting('app.tenant'), 'shared')
    CREATE VIEW
SELECT set_config('app.tenant', '0', false)
    SELECT 1: set_config text
    0
SELECT set_config('app.tenant', n::text, true), ARRAY(SELECT id FROM own_orders WHERE id > -n ORDER BY id) FROM generate_series(0, 2) n
    SELECT 3: set_config text, array integer[]
    0|{3,6,9,12}
    1|{1,4,7,10}
    2|{2,5,8,11}
SELECT set_config('app.tenant', n::text, true), n::text = ANY (array_fill(current_setting('app.tenant'), '{20}')) FROM generate_series(0, 2) n
    SELECT 3: set_config text, ?column? boolean
    0|t
    1|t
    2|t
SELECT count(*) FILTER (WHERE tenant = found) FROM (SELECT set_config('app.tenant', (n % 3)::text, true) AS tenant, (SELECT min(tenant) FROM orders WHERE region = n % 2 AND tenant = current_setting('app.tenant')) AS found FROM generate_series(1, 300) n) s
    SELECT 1: count bigint
    300
CREATE SEQUENCE numbers
    CREATE SEQUENCE
CREATE FUNCTION get_number() RETURNS bigint STABLE LANGUAGE plpgsql AS $$ BEGIN RETURN currval('numbers'); END $$
    CREATE FUNCTION
SELECT nextval('numbers'), n IN (get_number(), 0) FROM generate_series(1, 3) n
    SELECT 3: nextval bigint, ?column? boolean
    1|t
    2|t
    3|t
-- Composite values are equal in their NULL fields, unlike two row constructors.
CREATE TYPE price_key AS (tier text, promotion text)
    CREATE TYPE
CREATE TABLE tickets AS SELECT * FROM (VALUES ('gold', NULL), ('gold', 'early'), ('plain', NULL)) v (tier, promotion)
    SELECT 3
SELECT *, CASE (tier, promotion) WHEN ('gold'::text, NULL::text) THEN 200 WHEN ('gold'::text, 'early'::text) THEN 150 ELSE 50 END FROM tickets
    SELECT 3: tier text, promotion text, case integer
    gold|early|150
    gold|null|200
    plain|null|50
SELECT *, (tier, promotion)::price_key IN (('gold', NULL)::price_key, ('x', 'y')::price_key), (tier, promotion)::price_key IN (('gold', NULL)::price_key), (tier, promotion) IN (('gold', NULL), ('x', 'y')) FROM tickets
    SELECT 3: tier text, promotion text, ?column? boolean, ?column? boolean, ?column? boolean
    gold|early|f|null|null
    gold|null|t|null|null
    plain|null|f|f|f
SELECT *, (tier, promotion)::price_key NOT IN ('(gold,)', '(x,y)'), (tier, promotion)::price_key IN (('gold', NULL), ('x', 'y')) FROM tickets
    SELECT 3: tier text, promotion text, ?column? boolean, ?column? boolean
    gold|early|t|null
    gold|null|f|null
    plain|null|t|f
SELECT *, (tier, promotion)::price_key BETWEEN ('gold', NULL)::price_key AND ('plain', NULL)::price_key, (tier, promotion) BETWEEN ('gold', NULL) AND ('plain', NULL) FROM tickets
    SELECT 3: tier text, promotion text, ?column? boolean, ?column? boolean
    gold|early|f|null
    gold|null|t|null
    plain|null|t|null
-- NULLIF has the type of its first argument, and USING the value that needs no conversion.
SELECT NULLIF(t, to_timestamp(0)), NULLIF(t, to_timestamp(0)) AT TIME ZONE 'Europe/Paris', NULLIF(t, t::timestamptz), NULLIF(t::timestamptz, t::date) FROM (VALUES (timestamp '2030-06-01 20:00')) v (t)
    SELECT 1: nullif timestamp without time zone, timezone timestamp with time zone, nullif timestamp without time zone, nullif timestamp with time zone
    2030-06-01 20:00:00|2030-06-01 18:00:00+00|null|2030-06-01 20:00:00+00
CREATE TABLE quotas AS SELECT 10 AS amount, 'a'::varchar(3) AS code, 1.5::numeric(10, 2) AS share
    SELECT 1
CREATE TABLE amounts AS SELECT 10.00 AS amount, 'a'::varchar(5) AS code, 1.5 AS share
    SELECT 1
SELECT * FROM quotas NATURAL JOIN amounts
    SELECT 1: amount numeric, code character varying, share numeric
    10.00|a|1.5
SELECT * FROM amounts NATURAL JOIN quotas
    SELECT 1: amount numeric, code character varying, share numeric
    10.00|a|1.5
SELECT * FROM quotas NATURAL LEFT JOIN amounts
    SELECT 1: amount numeric, code character varying, share numeric
    10|a|1.50
SELECT * FROM amounts NATURAL RIGHT JOIN quotas
    SELECT 1: amount numeric, code character varying, share numeric
    10|a|1.50
SELECT * FROM quotas NATURAL FULL JOIN amounts
    SELECT 1: amount numeric, code character varying, share numeric
    10|a|1.50
SELECT amount, code, share, count(*) FROM quotas NATURAL JOIN amounts GROUP BY amount, code, share
    SELECT 1: amount numeric, code character varying, share numeric, count bigint
    10.00|a|1.5|1
