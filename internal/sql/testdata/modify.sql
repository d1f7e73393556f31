CREATE TABLE t (id int PRIMARY KEY, g int, s varchar(10), n numeric(6,2), a int[])
    CREATE TABLE
CREATE TABLE u (tid int, k int, v text, PRIMARY KEY (tid, k))
    CREATE TABLE
INSERT INTO t VALUES (1, 10, 'a', 1.5, '{1,2}'), (2, 10, 'b', NULL, '{}'), (3, 20, NULL, 3, NULL), (4, NULL, 'a', 4.25, '{3,NULL}')
    INSERT 0 4
INSERT INTO u VALUES (1, 1, 'x'), (1, 2, 'y'), (3, 1, NULL), (9, 1, 'z')
    INSERT 0 4
CREATE TABLE d (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, x int DEFAULT 7, y int GENERATED ALWAYS AS (x * 2) STORED)
    CREATE TABLE
INSERT INTO d DEFAULT VALUES RETURNING *
    INSERT 0 1: id integer, x integer, y integer
    1|7|14
INSERT INTO d VALUES (DEFAULT, 1, DEFAULT), (DEFAULT, DEFAULT, DEFAULT) RETURNING *
    INSERT 0 2: id integer, x integer, y integer
    2|1|2
    3|7|14
INSERT INTO d (id) VALUES (9)
    error 428C9
INSERT INTO d (id) OVERRIDING SYSTEM VALUE VALUES (9) RETURNING id
    INSERT 0 1: id integer
    9
INSERT INTO d (id) OVERRIDING USER VALUE VALUES (20) RETURNING id
    INSERT 0 1: id integer
    4
UPDATE d SET y = 1
    error 428C9
UPDATE d SET x = DEFAULT WHERE id = 2 RETURNING old.y, new.y
    UPDATE 1: y integer, y integer
    2|14
INSERT INTO t (id) VALUES (1, 2)
    error 42601
INSERT INTO t (id, g) VALUES (1)
    error 42601
INSERT INTO t (id, id) VALUES (1, 2)
    error 42701
INSERT INTO t (id) VALUES (true)
    error 42804
INSERT INTO t (id) VALUES (1), (1 / (random() * 0)::int)
    error 23505
INSERT INTO u SELECT tid + 10, k, v FROM u RETURNING tid
    INSERT 0 4: tid integer
    11
    11
    13
    19
UPDATE u SET tid = tid + 100 WHERE tid > 10 RETURNING tid, k
    UPDATE 4: tid integer, k integer
    111|1
    111|2
    113|1
    119|1
DELETE FROM u WHERE tid > 100 RETURNING *, new.k
    DELETE 4: tid integer, k integer, v text, k integer
    111|1|x|null
    111|2|y|null
    113|1|null|null
    119|1|z|null
UPDATE t SET g = id, n = g WHERE id = 1 RETURNING *
    UPDATE 1: id integer, g integer, s character varying(10), n numeric(6,2), a integer[]
    1|1|a|10.00|{1,2}
UPDATE t SET (g, s) = (SELECT max(k), max(v) FROM u WHERE tid = id) WHERE id < 3 RETURNING id, g, s
    UPDATE 2: id integer, g integer, s character varying(10)
    1|2|y
    2|null|null
UPDATE t SET (g, s) = (5, DEFAULT), a[3] = 9, a[1] = 0 WHERE id = 1 RETURNING *
    UPDATE 1: id integer, g integer, s character varying(10), n numeric(6,2), a integer[]
    1|5|null|10.00|{0,2,9}
UPDATE t SET g = 1, g = 2
    error 42601
UPDATE t SET missing = 1
    error 42703
UPDATE t AS x SET g = g + 1 FROM u WHERE u.tid = x.id RETURNING x.id, g, tid
    UPDATE 2: id integer, g integer, tid integer
    1|6|1
    3|21|3
UPDATE t SET n = w.n FROM (VALUES (1, 0.5), (4, 9)) w (id, n) WHERE w.id = t.id RETURNING *
    UPDATE 2: id integer, g integer, s character varying(10), n numeric(6,2), a integer[], id integer, n numeric
    1|6|null|0.50|{0,2,9}|1|0.5
    4|null|a|9.00|{3,NULL}|4|9
UPDATE t SET g = (SELECT sum(g) FROM t) RETURNING g
    UPDATE 4: g integer
    27
    27
    27
    27
UPDATE t SET id = 2 WHERE id = 1
    error 23505
DELETE FROM u USING t WHERE tid = id AND id = 3 RETURNING *
    DELETE 1: tid integer, k integer, v text, id integer, g integer, s character varying(10), n numeric(6,2), a integer[]
    3|1|null|3|27|null|3.00|null
DELETE FROM u WHERE (tid, k) IN (SELECT tid, k FROM u ORDER BY tid DESC LIMIT 1 FOR UPDATE SKIP LOCKED) RETURNING tid
    DELETE 1: tid integer
    9
-- ON CONFLICT.
CREATE TABLE c (id int PRIMARY KEY, email text, hits int NOT NULL DEFAULT 0, live bool DEFAULT true)
    CREATE TABLE
CREATE UNIQUE INDEX ON c (lower(email)) WHERE live
    CREATE INDEX
INSERT INTO c VALUES (1, 'a'), (1, 'b'), (2, 'A'), (3, 'c') ON CONFLICT DO NOTHING RETURNING id
    INSERT 0 2: id integer
    1
    3
INSERT INTO c VALUES (1, 'z'), (4, 'd') ON CONFLICT (id) DO UPDATE SET hits = c.hits + 1, email = excluded.email RETURNING *, old.email, old IS NULL
    INSERT 0 2: id integer, email text, hits integer, live boolean, email text, ?column? boolean
    1|z|1|t|a|f
    4|d|0|t|null|t
INSERT INTO c AS x VALUES (5, 'Z') ON CONFLICT (lower(email)) WHERE live DO UPDATE SET hits = x.hits + 10 WHERE x.hits > 0 RETURNING *
    INSERT 0 1: id integer, email text, hits integer, live boolean
    1|z|11|t
INSERT INTO c VALUES (1) ON CONFLICT ON CONSTRAINT c_pkey DO UPDATE SET hits = 0 WHERE false
    INSERT 0 0
INSERT INTO c VALUES (6), (6) ON CONFLICT (id) DO UPDATE SET hits = 1
    error 21000
INSERT INTO c VALUES (6, 'z') ON CONFLICT (id) DO NOTHING
    error 23505
INSERT INTO c VALUES (6) ON CONFLICT (lower(email)) DO NOTHING
    error 42P10
INSERT INTO c VALUES (6) ON CONFLICT DO UPDATE SET hits = 1
    error 42601
INSERT INTO c VALUES (1) ON CONFLICT (id) DO UPDATE SET hits = hits + 1
    error 42702
-- Data-modifying WITH.
WITH moved AS (DELETE FROM c WHERE id > 2 RETURNING id) INSERT INTO u SELECT id, 7 FROM moved RETURNING *
    INSERT 0 2: tid integer, k integer, v text
    3|7|null
    4|7|null
WITH added AS (INSERT INTO c VALUES (8)) SELECT count(*) FROM c
    SELECT 1: count bigint
    1
WITH added AS (INSERT INTO c VALUES (9) RETURNING id) UPDATE c SET hits = 5 WHERE id = (TABLE added)
    UPDATE 0
WITH changed AS (UPDATE c SET hits = hits + 1 RETURNING id) SELECT 1 FROM changed LIMIT 0
    SELECT 0: ?column? integer
WITH first AS (UPDATE c SET hits = 100 WHERE id = 8 RETURNING id) UPDATE c SET hits = 200 FROM first WHERE c.id = first.id
    UPDATE 0
TABLE c
    SELECT 3: id integer, email text, hits integer, live boolean
    1|z|12|t
    8|null|100|t
    9|null|1|t
WITH added AS (INSERT INTO c VALUES (10)) TABLE added
    error 0A000
SELECT (WITH added AS (INSERT INTO c VALUES (10) RETURNING id) TABLE added)
    error 0A000
CREATE TABLE child (id int REFERENCES c)
    CREATE TABLE
WITH first AS (INSERT INTO child VALUES (11) RETURNING id) INSERT INTO c SELECT id FROM first
    INSERT 0 1
-- Counters.
CREATE TABLE stock (id int PRIMARY KEY, available int CHECK (available >= 0), sold smallint, capacity int, CHECK (sold <= capacity))
    CREATE TABLE
INSERT INTO stock VALUES (1, 5, 0, 6), (2, NULL, 32767, NULL)
    INSERT 0 2
UPDATE stock SET available = available - $1, sold = sold + $1 WHERE id = 1 AND available >= $1 RETURNING capacity <<< 3
    UPDATE 1: capacity integer <- integer
    6
UPDATE stock SET available = available - $1, sold = sold + $1 WHERE id = 1 AND available >= $1 RETURNING capacity <<< 3
    UPDATE 0: capacity integer <- integer
UPDATE stock SET available = available - $1, sold = sold + $1 WHERE id = 1 AND available >= $1 RETURNING capacity <<< null
    UPDATE 0: capacity integer <- integer
UPDATE stock SET available = available - 3 WHERE id = 1
    error 23514
UPDATE stock SET sold = sold + 4 WHERE id = 1
    error 23514
UPDATE stock SET sold = 1 + sold WHERE id = 1 AND sold < capacity AND capacity = 6
    UPDATE 1
UPDATE stock SET sold = sold + 1 WHERE id = 1 AND capacity = 5
    UPDATE 0
UPDATE stock SET sold = sold + 1 WHERE id = 2
    error 22003
UPDATE stock SET available = available + 1 WHERE id = 2
    UPDATE 1
UPDATE stock SET available = available + 1 WHERE id = 2 AND available > 0
    UPDATE 0
UPDATE stock SET available = available + 1 WHERE id = 3
    UPDATE 0
UPDATE stock SET available = available + 1 WHERE id = 1 RETURNING available, old.available
    UPDATE 1: available integer, available integer
    3|2
UPDATE stock SET available = available + 5000000000 WHERE id = 1
    error 22003
TABLE stock
    SELECT 2: id integer, available integer, sold smallint, capacity integer
    1|3|4|6
    2|null|32767|null

-- The rows of one ON CONFLICT statement see each other, within and across batches.
CREATE TABLE upserts (id int PRIMARY KEY, code int UNIQUE, n int DEFAULT 0 CHECK (n >= 0), twice int GENERATED ALWAYS AS (id * 2) STORED UNIQUE)
    CREATE TABLE
INSERT INTO upserts SELECT g % 1700, g % 1300 FROM generate_series(1, 4000) g ON CONFLICT DO NOTHING
    INSERT 0 1300
INSERT INTO upserts SELECT g + 5000, g FROM generate_series(1, 2500) g ON CONFLICT (code) DO UPDATE SET n = upserts.n + excluded.id
    INSERT 0 2500
SELECT count(*), sum(id), sum(code), sum(n) FROM upserts
    SELECT 1: count bigint, sum bigint, sum bigint, sum bigint
    2501|9132550|3126250|7339350
INSERT INTO upserts VALUES (9001, 1), (9002, 1) ON CONFLICT (code) DO UPDATE SET code = -1 RETURNING *
    INSERT 0 2: id integer, code integer, n integer, twice integer
    1|-1|5001|2
    9002|1|0|18004
INSERT INTO upserts VALUES (9003, 2), (9004, -2) ON CONFLICT (code) DO UPDATE SET code = -2
    error 21000
INSERT INTO upserts VALUES (3, -3), (3, -4) ON CONFLICT (twice) DO UPDATE SET id = -3 RETURNING *
    INSERT 0 2: id integer, code integer, n integer, twice integer
    -3|3|5003|-6
    3|-4|0|6
INSERT INTO upserts VALUES (9005, 5, 0), (9006, 9006, -1) ON CONFLICT (id) DO NOTHING
    error 23505
INSERT INTO upserts SELECT 9007, 9000 / g FROM unnest('{1,1,0}'::int[]) g ON CONFLICT (id) DO UPDATE SET n = 1
    error 21000
CREATE TABLE numbered (id serial, code int PRIMARY KEY)
    CREATE TABLE
INSERT INTO numbered (code) VALUES (1), (2) ON CONFLICT DO NOTHING RETURNING currval('numbered_id_seq')
    INSERT 0 2: currval bigint
    1
    2
