CREATE TABLE t (id int PRIMARY KEY, g int, s varchar(10), n numeric(6,2), a int[])
    CREATE TABLE
CREATE TABLE u (tid int, k int, v text, PRIMARY KEY (tid, k))
    CREATE TABLE
INSERT INTO t VALUES (1, 10, 'a', 1.5, '{1,2}'), (2, 10, 'b', NULL, '{}'), (3, 20, NULL, 3, NULL), (4, NULL, 'a', 4.25, '{3,NULL}')
    INSERT 0 4
INSERT INTO u VALUES (1, 1, 'x'), (1, 2, 'y'), (3, 1, NULL), (9, 1, 'z')
    INSERT 0 4
-- Joins.
SELECT * FROM t JOIN u ON u.tid = t.id
    SELECT 3: id integer, g integer, s character varying(10), n numeric(6,2), a integer[], tid integer, k integer, v text
    1|10|a|1.50|{1,2}|1|1|x
    1|10|a|1.50|{1,2}|1|2|y
    3|20|null|3.00|null|3|1|null
SELECT t.id, u.*, u, count(u) OVER () FROM t LEFT JOIN u ON u.tid = t.id AND u.k = 1
    SELECT 4: id integer, tid integer, k integer, v text, u user-defined, count bigint
    1|1|1|x|(1,1,x)|2
    2|null|null|null|null|2
    3|3|1|null|(3,1,)|2
    4|null|null|null|null|2
SELECT t.id, u.tid, u.k FROM t RIGHT JOIN u ON u.tid = t.id AND t.g = 10
    SELECT 4: id integer, tid integer, k integer
    1|1|1
    1|1|2
    null|3|1
    null|9|1
SELECT t.id, u.tid, u.k FROM t FULL JOIN u ON u.tid = t.id AND u.k = 1 WHERE t.id IS DISTINCT FROM 2
    SELECT 5: id integer, tid integer, k integer
    1|1|1
    3|3|1
    4|null|null
    null|1|2
    null|9|1
SELECT * FROM t JOIN (SELECT tid AS id, v FROM u) w USING (id)
    SELECT 3: id integer, g integer, s character varying(10), n numeric(6,2), a integer[], v text
    1|10|a|1.50|{1,2}|x
    1|10|a|1.50|{1,2}|y
    3|20|null|3.00|null|null
SELECT * FROM (SELECT id, g FROM t) a NATURAL FULL JOIN (SELECT tid::bigint AS id, k FROM u) b
    SELECT 6: id bigint, g integer, k integer
    1|10|1
    1|10|2
    2|10|null
    3|20|1
    4|null|null
    9|null|1
SELECT j.* FROM (t JOIN u ON tid = id) j (first) WHERE first = 1
    SELECT 2: first integer, g integer, s character varying(10), n numeric(6,2), a integer[], tid integer, k integer, v text
    1|10|a|1.50|{1,2}|1|1|x
    1|10|a|1.50|{1,2}|1|2|y
SELECT x.id FROM t a JOIN t b USING (id) AS x
    SELECT 4: id integer
    1
    2
    3
    4
SELECT t.id, w.* FROM t LEFT JOIN (SELECT tid, 1 AS one, coalesce(v, 'none') FROM u) w ON w.tid = t.id
    SELECT 5: id integer, tid integer, one integer, coalesce text
    1|1|1|x
    1|1|1|y
    2|null|null|null
    3|3|1|none
    4|null|null|null
SELECT t.id, w.k FROM t LEFT JOIN LATERAL (SELECT k FROM u WHERE tid = t.id ORDER BY k DESC LIMIT 1) w ON true
    SELECT 4: id integer, k integer
    1|2
    2|null
    3|1
    4|null
SELECT t.id, w.* FROM t, LATERAL (SELECT t.id * 2 AS twice, k FROM u WHERE tid = t.id) w
    SELECT 3: id integer, twice integer, k integer
    1|2|1
    1|2|2
    3|6|1
SELECT t.id FROM t, (SELECT t.id) w
    error 42P01
SELECT a.id, b.id, u.k FROM t a LEFT JOIN (t b JOIN u ON u.tid = b.id) ON a.g = b.g
    SELECT 6: id integer, id integer, k integer
    1|1|1
    1|1|2
    2|1|1
    2|1|2
    3|3|1
    4|null|null
SELECT * FROM t JOIN u USING (id)
    error 42703
-- Functions in FROM and in the select list.
SELECT id, e, o FROM t, unnest(a) WITH ORDINALITY AS x (e, o)
    SELECT 4: id integer, e integer, o bigint
    1|1|1
    1|2|2
    4|3|1
    4|null|2
SELECT id, e FROM t LEFT JOIN unnest(a) e ON e > 1
    SELECT 4: id integer, e integer
    1|2
    2|null
    3|null
    4|3
SELECT * FROM unnest('{1,2,3}'::int[], '{a,b}'::text[]) AS x (i, s)
    SELECT 3: i integer, s text
    1|a
    2|b
    3|null
SELECT * FROM ROWS FROM (generate_series(1, 2), generate_series(5, 7)) WITH ORDINALITY
    SELECT 3: generate_series integer, generate_series integer, ordinality bigint
    1|5|1
    2|6|2
    null|7|3
SELECT g, g.g FROM generate_series(1, 2) g
    SELECT 2: g integer, g integer
    1|1
    2|2
SELECT * FROM jsonb_each('{"a": 1}'), jsonb_array_elements('[2]') e, upper('x'), current_schema
    SELECT 1: key text, value jsonb, value jsonb, upper text, current_schema name
    a|1|2|X|public
SELECT e, e.value FROM jsonb_array_elements('[2]') e
    SELECT 1: e jsonb, value jsonb
    2|2
SELECT x.s FROM unnest(ARRAY(SELECT t FROM t)) x
    SELECT 4: s character varying(10)
    a
    a
    b
    null
SELECT id, generate_series(1, id), unnest(a) FROM t WHERE id < 4
    SELECT 7: id integer, generate_series integer, unnest integer
    1|1|1
    1|null|2
    2|1|null
    2|2|null
    3|1|null
    3|2|null
    3|3|null
SELECT unnest(a) AS e, count(*) FROM t GROUP BY 1
    SELECT 4: e integer, count bigint
    1|1
    2|1
    3|1
    null|1
SELECT generate_series(1, 3) g ORDER BY g DESC LIMIT 2
    SELECT 2: g integer
    3
    2
SELECT (jsonb_each('{"a": 1, "b": 2}')).*
    SELECT 2: key text, value jsonb
    a|1
    b|2
SELECT id FROM t WHERE generate_series(1, 2) = 1
    error 0A000
-- Grouping.
SELECT g, count(*), count(s), sum(n), min(s), array_agg(id ORDER BY id DESC), count(*) FILTER (WHERE id > 1) FROM t GROUP BY g
    SELECT 3: g integer, count bigint, count bigint, sum numeric, min text, array_agg integer[], count bigint
    10|2|2|1.50|a|{2,1}|1
    20|1|0|3.00|null|{3}|1
    null|1|1|4.25|a|{4}|1
SELECT count(*), sum(id), max(id), array_agg(id) FROM t WHERE false
    SELECT 1: count bigint, sum bigint, max integer, array_agg integer[]
    0|null|null|null
SELECT count(DISTINCT g), string_agg(DISTINCT s, ','), sum(DISTINCT g) FROM t
    SELECT 1: count bigint, string_agg text, sum bigint
    2|a,b|30
SELECT g + 1 AS h, count(*) FROM t GROUP BY h HAVING count(*) > 1
    SELECT 1: h integer, count bigint
    11|2
SELECT (g + 1) * 2 FROM t GROUP BY g + 1
    SELECT 3: ?column? integer
    22
    42
    null
SELECT t.*, count(k) FROM t LEFT JOIN u ON tid = id GROUP BY id
    SELECT 4: id integer, g integer, s character varying(10), n numeric(6,2), a integer[], count bigint
    1|10|a|1.50|{1,2}|2
    2|10|b|null|{}|0
    3|20|null|3.00|null|1
    4|null|a|4.25|{3,NULL}|0
SELECT g, (SELECT count(*) FROM u WHERE k * 10 = g) FROM t GROUP BY g
    SELECT 3: g integer, count bigint
    10|3
    20|1
    null|0
SELECT 1 HAVING false
    SELECT 0: ?column? integer
SELECT max(id), min(id) FROM t
    SELECT 1: max integer, min integer
    4|1
SELECT max(k) FROM u WHERE tid = 1
    SELECT 1: max integer
    2
SELECT min(k) FROM u WHERE tid = 2
    SELECT 1: min integer
    null
SELECT count(*) FROM u WHERE tid IN (1, 9) AND v > 'x'
    SELECT 1: count bigint
    2
SELECT id FROM t GROUP BY g
    error 42803
SELECT g, (SELECT id) FROM t GROUP BY g
    error 42803
SELECT id FROM t WHERE count(*) > 1
    error 42803
SELECT sum(count(*)) FROM t
    error 42803
SELECT count(*) FROM t GROUP BY 1
    error 42803
SELECT count(*) FROM t GROUP BY 2
    error 42P10
SELECT lower(DISTINCT s) FROM t
    error 42809
SELECT count(*) <= 2 FROM (SELECT floor(random() * 2) FROM generate_series(1, 100) GROUP BY 1) r
    SELECT 1: ?column? boolean
    t
-- Order, limits and DISTINCT.
SELECT id FROM t ORDER BY g DESC, s NULLS FIRST, 1
    SELECT 4: id integer
    4
    3
    1
    2
SELECT id AS g, g AS id FROM t ORDER BY g DESC
    SELECT 4: g integer, id integer
    4|null
    3|20
    2|10
    1|10
SELECT id FROM t ORDER BY -id LIMIT 2 OFFSET 1
    SELECT 2: id integer
    3
    2
SELECT g FROM t ORDER BY g FETCH FIRST 1 ROW WITH TIES
    SELECT 2: g integer
    10
    10
SELECT id FROM t ORDER BY id LIMIT NULL OFFSET 3
    SELECT 1: id integer
    4
SELECT id FROM t LIMIT -1
    error 2201W
SELECT id FROM t LIMIT id
    error 42P10
SELECT DISTINCT g, s IS NULL FROM t ORDER BY g
    SELECT 3: g integer, ?column? boolean
    10|f
    20|t
    null|f
SELECT DISTINCT ON (g) g, id FROM t ORDER BY g, id DESC
    SELECT 3: g integer, id integer
    10|2
    20|3
    null|4
SELECT DISTINCT g FROM t ORDER BY id
    error 42P10
SELECT DISTINCT ON (g) id FROM t ORDER BY id
    error 42P10
SELECT '{}'::json ORDER BY 1
    error 42883
SELECT bool_and(r >= p) FROM (SELECT r, lag(r, 1, 0) OVER () p FROM (SELECT random() r FROM generate_series(1, 50) ORDER BY 1) a) b
    SELECT 1: bool_and boolean
    t
SELECT g FROM generate_series(1, 5000) g ORDER BY g % 1000 DESC, g LIMIT 3 OFFSET 4
    SELECT 3: g integer
    4999
    998
    1998
-- Subqueries.
SELECT id, (SELECT max(k) FROM u WHERE tid = id), EXISTS (SELECT FROM u WHERE tid = id AND v IS NULL) FROM t
    SELECT 4: id integer, max integer, exists boolean
    1|2|f
    2|null|f
    3|1|t
    4|null|f
SELECT id, id IN (SELECT tid FROM u), s NOT IN (SELECT v FROM u), id > ALL (SELECT k FROM u), g > ANY (SELECT g FROM t) FROM t
    SELECT 4: id integer, ?column? boolean, ?column? boolean, ?column? boolean, ?column? boolean
    1|t|null|f|null
    2|f|null|f|null
    3|t|null|t|t
    4|f|null|t|null
SELECT id FROM t WHERE (id, 1) IN (SELECT tid, k FROM u)
    SELECT 2: id integer
    1
    3
SELECT (NULL::int, 1) IN (SELECT g, g FROM generate_series(2, 40) g), (NULL::int, 2) IN (SELECT g, g FROM generate_series(2, 40) g), 1 IN (SELECT nullif(g, 3) FROM generate_series(2, 40) g)
    SELECT 1: ?column? boolean, ?column? boolean, ?column? boolean
    f|null|null
SELECT id FROM t WHERE (id, g) = (SELECT 1, 10)
    SELECT 1: id integer
    1
SELECT (SELECT id FROM t)
    error 21000
SELECT (SELECT id, g FROM t)
    error 42601
SELECT 1 IN (SELECT id, g FROM t)
    error 42601
SELECT id, (SELECT (SELECT t.id + u.k) FROM u WHERE tid = 9) FROM t
    SELECT 4: id integer, ?column? integer
    1|2
    2|3
    3|4
    4|5
-- Set operations and VALUES.
SELECT g FROM t UNION SELECT k FROM u UNION SELECT NULL ORDER BY 1
    SELECT 5: g integer
    1
    2
    10
    20
    null
SELECT s FROM t UNION ALL SELECT 'q'
    SELECT 5: s character varying
    a
    a
    b
    null
    q
SELECT tid FROM u INTERSECT ALL SELECT k FROM u
    SELECT 2: tid integer
    1
    1
SELECT k FROM u EXCEPT ALL SELECT id FROM t
    SELECT 2: k integer
    1
    1
SELECT k FROM u EXCEPT SELECT 2.0
    SELECT 1: k numeric
    1
(SELECT id FROM t ORDER BY id DESC LIMIT 1) UNION ALL (SELECT id FROM t ORDER BY id LIMIT 1)
    SELECT 2: id integer
    1
    4
SELECT 1 UNION SELECT 1, 2
    error 42601
SELECT 1 UNION SELECT true
    error 42804
SELECT id FROM t UNION SELECT 1 ORDER BY id + 1
    error 0A000
VALUES (1, 'a'), (2.5, NULL) ORDER BY 1 DESC
    SELECT 2: column1 numeric, column2 text
    2.5|null
    1|a
VALUES (1), (1, 2)
    error 42601
TABLE u
    SELECT 4: tid integer, k integer, v text
    1|1|x
    1|2|y
    3|1|null
    9|1|z
-- WITH.
WITH a AS (SELECT id FROM t), b (x) AS (SELECT max(id) FROM a) SELECT * FROM a, b, b c WHERE id = b.x
    SELECT 1: id integer, x integer, x integer
    4|4|4
WITH r AS (SELECT random()) SELECT count(DISTINCT random) FROM (TABLE r UNION ALL TABLE r) x
    SELECT 1: count bigint
    1
WITH t AS (SELECT id + 1 AS id FROM t) SELECT * FROM t WHERE id = 5
    SELECT 1: id integer
    5
SELECT id, (WITH m AS MATERIALIZED (SELECT k FROM u WHERE tid = id) SELECT count(*) FROM m, m n) FROM t
    SELECT 4: id integer, count bigint
    1|4
    2|0
    3|1
    4|0
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n < 5) SELECT sum(n) FROM r
    SELECT 1: sum bigint
    15
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r) SELECT * FROM r LIMIT 3
    SELECT 3: n integer
    1
    2
    3
WITH RECURSIVE r (n) AS (SELECT 1 UNION SELECT (n * 2) % 7 FROM r) SELECT * FROM r a JOIN r b USING (n)
    SELECT 3: n integer
    1
    2
    4
WITH RECURSIVE r AS (SELECT id, ARRAY[id] AS path FROM t WHERE id = 1 UNION ALL SELECT t.id, path || t.id FROM r JOIN t ON t.id = r.id + 1) TABLE r
    SELECT 4: id integer, path integer[]
    1|{1}
    2|{1,2}
    3|{1,2,3}
    4|{1,2,3,4}
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 0.5 FROM r WHERE n < 5) TABLE r
    error 42804
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT a.n FROM r a, r b) TABLE r
    error 42P19
WITH a AS (SELECT 1), a AS (SELECT 2) TABLE a
    error 42712
-- Window functions.
SELECT id, row_number() OVER (ORDER BY id DESC), rank() OVER w, dense_rank() OVER w, percent_rank() OVER w, cume_dist() OVER w, sum(id) OVER w FROM t WINDOW w AS (ORDER BY g)
    SELECT 4: id integer, row_number bigint, rank bigint, dense_rank bigint, percent_rank double precision, cume_dist double precision, sum bigint
    1|4|1|1|0|0.5|3
    2|3|1|1|0|0.5|3
    3|2|3|2|0.6666666666666666|0.75|6
    4|1|4|3|1|1|10
SELECT id, lag(s) OVER w, lead(id, 2, -1) OVER w, first_value(s) OVER w, last_value(s) OVER w, nth_value(id, 2) OVER w, ntile(3) OVER w FROM t WINDOW w AS (ORDER BY id)
    SELECT 4: id integer, lag character varying, lead integer, first_value character varying, last_value character varying, nth_value integer, ntile integer
    1|null|3|a|a|null|1
    2|a|4|a|b|2|1
    3|b|-1|a|null|2|2
    4|null|-1|a|a|2|3
SELECT id, sum(id) OVER (w ROWS BETWEEN 1 PRECEDING AND 1 FOLLOWING), array_agg(id) OVER (w ROWS BETWEEN 2 FOLLOWING AND UNBOUNDED FOLLOWING), count(*) FILTER (WHERE id > 1) OVER (PARTITION BY g) FROM t WINDOW w AS (ORDER BY id)
    SELECT 4: id integer, sum bigint, array_agg integer[], count bigint
    1|3|{3,4}|1
    2|6|{4}|1
    3|9|null|1
    4|7|null|1
SELECT g, sum(sum(id)) OVER (ORDER BY g RANGE BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING) FROM t GROUP BY g
    SELECT 3: g integer, sum numeric
    10|10
    20|7
    null|4
SELECT id FROM t WHERE rank() OVER () = 1
    error 42P20
SELECT rank()
    error 42809
SELECT lower(s) OVER () FROM t
    error 42809
SELECT rank() OVER missing
    error 42704
-- Views and locking clauses.
CREATE VIEW totals AS SELECT id, s, (SELECT count(*) FROM u WHERE tid = id) AS total FROM t
    CREATE VIEW
SELECT x.*, x FROM totals x WHERE id = 1
    SELECT 1: id integer, s character varying(10), total bigint, x user-defined
    1|a|2|(1,a,2)
SELECT tid, total FROM u LEFT JOIN totals ON id = tid
    SELECT 4: tid integer, total bigint
    1|2
    1|2
    3|1
    9|null
SELECT id, k FROM t JOIN u ON tid = id ORDER BY k DESC, id LIMIT 2 FOR UPDATE
    SELECT 2: id integer, k integer
    1|2
    1|1
SELECT id, k FROM t LEFT JOIN u ON tid = id FOR SHARE OF t NOWAIT
    SELECT 5: id integer, k integer
    1|1
    1|2
    2|null
    3|1
    4|null
SELECT id FROM totals WHERE id IN (1, 2) FOR KEY SHARE
    SELECT 2: id integer
    1
    2
SELECT id FROM t LEFT JOIN u ON tid = id FOR UPDATE
    error 0A000
SELECT count(*) FROM t FOR UPDATE
    error 0A000
SELECT id FROM t FOR UPDATE OF u
    error 42P01
-- Cases from the planner's special paths.
SELECT DISTINCT ON (g) id, generate_series(1, 2) FROM t ORDER BY g, id
    SELECT 6: id integer, generate_series integer
    1|1
    1|2
    3|1
    3|2
    4|1
    4|2
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL (WITH p AS (TABLE r) SELECT n + 1 FROM p WHERE n < 3)) TABLE r
    SELECT 3: n integer
    1
    2
    3
SELECT * FROM (SELECT g, count(*) FROM t GROUP BY g UNION ALL SELECT tid, k FROM u) x WHERE g > 5 AND count = 1
    SELECT 2: g integer, count bigint
    20|1
    9|1
SELECT id FROM t WHERE t = ROW(1::bigint)
    error 42804
SELECT count(*) OVER w FROM t WINDOW w AS (), w AS ()
    error 42P20
SELECT * FROM (SELECT DISTINCT (SELECT max(k) FROM u WHERE tid = id) AS m FROM t) x WHERE m = 2
    SELECT 1: m integer
    2

-- A star can follow the name of a table, but not a subquery.
SELECT FROM ((SELECT 1) * CROSS JOIN (SELECT) s)
    error 42601
SELECT ((SELECT 2) * 3)
    SELECT 1: ?column? integer
    6
-- INTO belongs to the whole set operation.
SELECT 1 AS id INTO united UNION SELECT 2 UNION ALL SELECT 2 ORDER BY 1 DESC LIMIT 2
    SELECT 2
TABLE united
    SELECT 2: id integer
    2
    2
SELECT 1 UNION SELECT 2 INTO second_operand
    error 42601
SELECT * FROM (SELECT 1 INTO nested UNION SELECT 2) s
    error 42601
-- The keyword of an operator can be a label without AS.
SELECT 1 at, 2 like, 3 and, 4 is, 5 in, 6 between, 7 collate, 8 or, 9 not, 10 ilike, 11 similar, 12 operator
    SELECT 1: at integer, like integer, and integer, is integer, in integer, between integer, collate integer, or integer, not integer, ilike integer, similar integer, operator integer
    1|2|3|4|5|6|7|8|9|10|11|12
SELECT (SELECT now() AT TIME ZONE 'UTC' IS DISTINCT FROM NULL AS at), 1 IS DISTINCT FROM 2 AS b, (SELECT 1 at), id at FROM united WHERE 'a' LIKE 'a' AND true
    SELECT 2: at boolean, b boolean, at integer, at integer
    t|t|1|2
    t|t|1|2
DELETE FROM united RETURNING id like
    DELETE 2: like integer
    2
    2
DELETE FROM united OR
    error 42601
SELECT 1 FROM united AND WHERE true
    error 42601
SELECT like, 1
    error 42601
SELECT 1 ORDER BY 1 FETCH FIRST NULL ROWS WITH TIES
    error 2201W
SELECT * FROM json_to_record('{"a": "\u00e9\/\n", "b": ["\u00e9"], "c": "\u00e9"}') AS r (a json, b json, c jsonb)
    SELECT 1: a json, b json, c jsonb
    "é/\n"|["\u00e9"]|"é"
