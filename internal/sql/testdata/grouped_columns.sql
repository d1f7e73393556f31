-- GROUP BY must name the column of a subquery itself, and a whole row or the key of its table.
CREATE TABLE seats (id int PRIMARY KEY, price int)
    CREATE TABLE
CREATE TABLE holds (id int, note text)
    CREATE TABLE
INSERT INTO seats VALUES (1, 10), (2, 10)
    INSERT 0 2
INSERT INTO holds VALUES (1, 'a'), (3, 'b')
    INSERT 0 2
CREATE VIEW priced AS SELECT id, price, price * 2 AS doubled, 'seat' AS kind FROM seats
    CREATE VIEW
SELECT holds FROM holds GROUP BY id, note
    error 42803
SELECT to_json(h.*)::text FROM holds h GROUP BY id, note
    error 42803
SELECT (SELECT holds::text) FROM holds GROUP BY id, note
    error 42803
SELECT priced FROM priced GROUP BY id, price, doubled, kind
    error 42803
SELECT s FROM (SELECT id FROM seats) s GROUP BY id
    error 42803
SELECT holds, count(holds) FROM holds GROUP BY holds
    SELECT 2: holds user-defined, count bigint
    (1,a)|1
    (3,b)|1
SELECT (SELECT holds::text) FROM holds GROUP BY holds
    SELECT 2: holds text
    (1,a)
    (3,b)
SELECT ROW(holds.*), (holds).id FROM holds GROUP BY id, note
    SELECT 2: row record, id integer
    (1,a)|1
    (3,b)|3
SELECT seats, (SELECT seats::text), (seats).price FROM seats GROUP BY id
    SELECT 2: seats user-defined, seats text, price integer
    (1,10)|(1,10)|10
    (2,10)|(2,10)|10
SELECT to_json(s)::text, count(*) FROM holds h LEFT JOIN seats s USING (id) GROUP BY s.id
    SELECT 2: to_json text, count bigint
    null|1
    {"id":1,"price":10}|1
SELECT h FROM holds h LEFT JOIN seats s USING (id) GROUP BY s.id, h.id, note
    error 42803
SELECT j FROM (holds JOIN seats USING (id)) j GROUP BY id, note, price
    SELECT 1: j record
    (1,a,10)
SELECT g FROM generate_series(1, 2) g GROUP BY g
    SELECT 2: g integer
    1
    2
SELECT (SELECT count(*) || h::text FROM seats) FROM holds h
    SELECT 2: ?column? text
    2(1,a)
    2(3,b)
SELECT n, count(*) FROM (SELECT 8 AS n) s
    error 42803
SELECT kind, count(*) FROM priced
    error 42803
SELECT doubled FROM priced GROUP BY price
    error 42803
SELECT b FROM (SELECT price AS a, price AS b FROM seats) s GROUP BY a
    error 42803
SELECT (SELECT kind) FROM priced GROUP BY price
    error 42803
SELECT price FROM priced GROUP BY price HAVING doubled > 0
    error 42803
SELECT price FROM priced GROUP BY price ORDER BY doubled
    error 42803
WITH w AS (SELECT 8 AS n) SELECT n, count(*) FROM w
    error 42803
SELECT kind, upper(kind), p.doubled + 1, (SELECT kind), (p).kind, count(*) FROM priced p GROUP BY p.kind, doubled HAVING doubled > 0 ORDER BY p.kind
    SELECT 1: kind text, upper text, ?column? integer, kind text, kind text, count bigint
    seat|SEAT|21|seat|seat|2
SELECT upper(kind), doubled / 2, doubled::text FROM priced GROUP BY 1, doubled / 2, doubled::text
    SELECT 1: upper text, ?column? integer, doubled text
    SEAT|10|20
SELECT *, rank() OVER (ORDER BY doubled) FROM (SELECT kind, doubled FROM priced) s GROUP BY 1, 2
    SELECT 1: kind text, doubled integer, rank bigint
    seat|20|1
SELECT id, p.id FROM priced p JOIN holds h USING (id) GROUP BY id
    SELECT 1: id integer, id integer
    1|1
SELECT id FROM priced p JOIN (SELECT id::bigint FROM holds) h USING (id) GROUP BY id
    SELECT 1: id bigint
    1
SELECT id FROM priced p LEFT JOIN (SELECT id::bigint FROM holds) h USING (id) GROUP BY p.id
    SELECT 2: id bigint
    1
    2
SELECT id FROM priced p FULL JOIN holds h USING (id) GROUP BY p.id, h.id
    SELECT 3: id integer
    1
    2
    3
SELECT j.kind FROM (priced CROSS JOIN (SELECT 1 AS n) s) j GROUP BY kind
    SELECT 1: kind text
    seat
SELECT x, count(*) FROM priced p, LATERAL (SELECT p.kind AS x) l GROUP BY x
    SELECT 1: x text, count bigint
    seat|2
SELECT (SELECT kind || count(*) FROM holds) FROM priced
    SELECT 2: ?column? text
    seat2
    seat2
SELECT (SELECT x || count(*) FROM (SELECT kind AS x FROM holds) s GROUP BY x) FROM priced
    SELECT 2: ?column? text
    seat2
    seat2
SELECT r, (r).id FROM (SELECT holds AS r FROM holds) s GROUP BY r
    SELECT 2: r user-defined, id integer
    (1,a)|1
    (3,b)|3
SELECT DISTINCT ON (kind) kind, sum(doubled) FILTER (WHERE id > 1) FROM priced GROUP BY kind, price
    SELECT 1: kind text, sum bigint
    seat|20
-- The fields of an anonymous record have no names once an expression has chosen it.
SELECT (coalesce(j)).n FROM ((SELECT 8 AS n) a CROSS JOIN (SELECT) b) j
    error 42703
SELECT (CASE WHEN true THEN s END).n FROM (SELECT 8 AS n) s
    error 42703
SELECT (coalesce(holds)).note, (CASE WHEN id = 1 THEN holds END).id FROM holds
    SELECT 2: note text, id integer
    a|1
    b|null
-- An output that is also a sort key is computed once.
CREATE SEQUENCE calls
    CREATE SEQUENCE
CREATE FUNCTION count_call(int) RETURNS bigint STABLE LANGUAGE plpgsql AS $$ BEGIN RETURN nextval('calls'); END $$
    CREATE FUNCTION
SELECT count_call(id) FROM holds ORDER BY count_call(id)
    SELECT 2: count_call bigint
    1
    2
SELECT DISTINCT ON (count_call(id)) count_call(id) FROM holds ORDER BY count_call(id) DESC
    SELECT 2: count_call bigint
    4
    3
SELECT currval('calls')
    SELECT 1: currval bigint
    4
-- Constant folding hides no column.
SELECT n + 1, count(*) FROM (SELECT 8 AS n) s
    error 42803
SELECT (n + 1) * 2, count(*) FROM (SELECT 8 AS n) s GROUP BY n + 1
    SELECT 1: ?column? integer, count bigint
    18|1
SELECT m * 2, count(*) FROM (SELECT n + 1 AS m FROM (SELECT 8 AS n) s) t GROUP BY m
    SELECT 1: ?column? integer, count bigint
    18|1
