CREATE TABLE stock (id int PRIMARY KEY, count int NOT NULL CHECK (count >= 0), note text DEFAULT 'new', doubled int GENERATED ALWAYS AS (count * 2) STORED)
    CREATE TABLE
CREATE INDEX ON stock (count)
    CREATE INDEX
CREATE TABLE changes (id int, amount int)
    CREATE TABLE
INSERT INTO stock VALUES (1, 10, 'a'), (2, 5, 'b'), (3, 7, 'c'), (6, 1, 'f')
    INSERT 0 4
INSERT INTO changes VALUES (1, 3), (2, -5), (4, 9), (5, 0), (6, 0)
    INSERT 0 5
MERGE INTO stock s USING changes c ON s.id = c.id WHEN MATCHED AND amount = 0 THEN DO NOTHING WHEN MATCHED AND count + amount = 0 THEN DELETE WHEN MATCHED THEN UPDATE SET count = count + amount WHEN NOT MATCHED AND amount > 0 THEN INSERT (id, count) VALUES (id, amount) RETURNING merge_action(), *
    MERGE 3: merge_action text, id integer, amount integer, id integer, count integer, note text, doubled integer
    DELETE|2|-5|2|5|b|10
    INSERT|4|9|4|9|new|18
    UPDATE|1|3|1|13|a|26
SELECT * FROM stock WHERE count > 0
    SELECT 4: id integer, count integer, note text, doubled integer
    1|13|a|26
    3|7|c|14
    4|9|new|18
    6|1|f|2
MERGE INTO stock USING (VALUES (1), (1)) v (id) ON stock.id = v.id WHEN MATCHED THEN UPDATE SET count = 0
    error 21000
MERGE INTO stock USING (VALUES (8), (8)) v (id) ON stock.id = v.id WHEN NOT MATCHED THEN INSERT VALUES (v.id, 1)
    error 23505
MERGE INTO stock USING (SELECT $1::int AS id) v ON stock.id = v.id WHEN MATCHED THEN UPDATE SET count = count - $2 <<< 1 <<< 99
    error 23514
MERGE INTO stock USING changes ON false WHEN MATCHED THEN DELETE WHEN MATCHED THEN DO NOTHING
    error 42601
MERGE INTO stock USING changes c ON false WHEN NOT MATCHED THEN INSERT VALUES (c.id, count)
    error 42703
MERGE INTO stock s USING (SELECT 3 AS id) v ON s.id = v.id WHEN NOT MATCHED BY SOURCE AND s.id > 4 THEN UPDATE SET (count, note) = (2, DEFAULT) RETURNING v.id, s.*
    MERGE 1: id integer, id integer, count integer, note text, doubled integer
    null|6|2|new|4
WITH listed AS (SELECT n AS id FROM generate_series(3, 5) n) MERGE INTO stock s USING listed l LEFT JOIN changes c USING (id) ON s.id = l.id WHEN NOT MATCHED BY SOURCE THEN DELETE WHEN NOT MATCHED THEN INSERT VALUES (l.id, c.amount) WHEN MATCHED THEN UPDATE SET note = (SELECT max(amount) FROM changes)
    MERGE 5
WITH merged AS (MERGE INTO stock s USING stock t ON s.id = t.id + 1 WHEN NOT MATCHED THEN INSERT VALUES (t.id + 1, t.count) WHEN MATCHED THEN UPDATE SET count = t.count RETURNING s.id) SELECT sum(id) FROM merged
    SELECT 1: sum bigint
    15
SELECT * FROM stock
    SELECT 4: id integer, count integer, note text, doubled integer
    3|7|9|14
    4|7|9|14
    5|9|new|18
    6|0|new|0
MERGE INTO changes c USING stock s ON c.id = s.id WHEN MATCHED THEN UPDATE SET amount = s.count WHEN NOT MATCHED THEN INSERT DEFAULT VALUES
    MERGE 4
CREATE FUNCTION mark() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN new.note := tg_op; RETURN new; END $$
    CREATE FUNCTION
CREATE TRIGGER mark BEFORE INSERT OR UPDATE ON stock FOR EACH ROW EXECUTE FUNCTION mark()
    CREATE TRIGGER
DO $$ BEGIN MERGE INTO stock s USING changes c ON s.id = c.id WHEN MATCHED THEN UPDATE SET count = 1 WHEN NOT MATCHED AND c.id > 0 THEN INSERT VALUES (c.id, 0); ASSERT found; END $$
    DO
SELECT * FROM stock
    SELECT 6: id integer, count integer, note text, doubled integer
    1|0|INSERT|0
    2|0|INSERT|0
    3|7|9|14
    4|1|UPDATE|2
    5|1|UPDATE|2
    6|1|UPDATE|2
SELECT merge_action()
    error 42601
-- Every part of an action reads the currval of its own source row.
CREATE SEQUENCE entry_numbers
    CREATE SEQUENCE
CREATE TABLE entries (id int PRIMARY KEY, number bigint DEFAULT currval('entry_numbers'), other bigint)
    CREATE TABLE
CREATE FUNCTION get_entry_number() RETURNS bigint STABLE LANGUAGE plpgsql AS $$ BEGIN RETURN currval('entry_numbers'); END $$
    CREATE FUNCTION
MERGE INTO entries USING (SELECT g, nextval('entry_numbers') FROM generate_series(1, 4) g) source ON id = g WHEN NOT MATCHED THEN INSERT (id) VALUES (g)
    MERGE 4
MERGE INTO entries USING (SELECT g, nextval('entry_numbers') FROM generate_series(5, 8) g) source ON id = g WHEN NOT MATCHED THEN INSERT VALUES (g, get_entry_number(), nextval('entry_numbers'))
    MERGE 4
TABLE entries
    SELECT 8: id integer, number bigint, other bigint
    1|1|null
    2|2|null
    3|3|null
    4|4|null
    5|5|6
    6|7|8
    7|9|10
    8|11|12
MERGE INTO entries USING (SELECT g, nextval('entry_numbers') FROM generate_series(7, 10) g) source ON id = g WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT VALUES (g, 0, (SELECT currval('entry_numbers') + g)) RETURNING id, other, currval('entry_numbers')
    MERGE 4: id integer, other bigint, currval bigint
    10|26|16
    7|10|13
    8|12|14
    9|24|15
MERGE INTO entries USING (SELECT g, nextval('entry_numbers') FROM generate_series(11, 13) g) source ON id = g WHEN NOT MATCHED THEN INSERT VALUES (g, 0, get_entry_number()) RETURNING id, other
    MERGE 3: id integer, other bigint
    11|17
    12|18
    13|19
MERGE INTO entries USING (SELECT g, nextval('entry_numbers') FROM generate_series(14, 16) g) source ON id = g WHEN NOT MATCHED THEN INSERT VALUES (g, 0, nextval('entry_numbers')) RETURNING id, other
    MERGE 3: id integer, other bigint
    14|21
    15|23
    16|25
ALTER TABLE entries ALTER number SET DEFAULT get_entry_number()
    ALTER TABLE
MERGE INTO entries USING (SELECT g, nextval('entry_numbers') FROM generate_series(17, 19) g) source ON id = g WHEN NOT MATCHED THEN INSERT VALUES (g) RETURNING id, number
    MERGE 3: id integer, number bigint
    17|26
    18|27
    19|28
ALTER TABLE entries ADD CHECK (other = currval('entry_numbers')) NOT VALID
    ALTER TABLE
MERGE INTO entries USING (SELECT g, nextval('entry_numbers') AS n FROM generate_series(20, 22) g) source ON id = g WHEN NOT MATCHED THEN INSERT VALUES (g, 0, n)
    MERGE 3
