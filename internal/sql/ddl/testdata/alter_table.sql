CREATE TABLE t (a int, b text)
    CREATE TABLE
INSERT INTO t VALUES (2, 'two'), (1, 'one'), (3, NULL)
    INSERT 0 3
CREATE INDEX t_b ON t (b)
    CREATE INDEX
ALTER TABLE t ADD c int NOT NULL
    error 23502
    column "c" of relation "t" contains null values / 
ALTER TABLE t ADD c int NOT NULL DEFAULT 7, ADD d text DEFAULT 'x', ADD e serial, ADD f int GENERATED ALWAYS AS (a * 10) STORED
    ALTER TABLE
ALTER TABLE t ADD g int DEFAULT 4
    ALTER TABLE
UPDATE t SET g = NULL WHERE a = 1
    UPDATE 1
ALTER TABLE t ALTER g SET DEFAULT 5
    ALTER TABLE
INSERT INTO t (a) VALUES (4)
    INSERT 0 1
SELECT * FROM t ORDER BY a
    1|one|7|x|2|10|null
    2|two|7|x|1|20|4
    3|null|7|x|3|30|4
    4|null|7|x|4|40|5
SELECT a FROM t WHERE g = 4 ORDER BY a
    2
    3
SELECT a FROM t WHERE g IS NULL
    1
UPDATE t SET g = g + 1 WHERE a = 2 RETURNING g
    5
ALTER TABLE t ADD g int
    error 42701
ALTER TABLE t ADD IF NOT EXISTS g int
    ALTER TABLE
ALTER TABLE t ADD h int DEFAULT 1 UNIQUE
    error 23505
    could not create unique index "t_h_key" / Key (h)=(1) is duplicated.
ALTER TABLE t ADD h int DEFAULT 1 CHECK (h > a)
    error 23514
    check constraint "t_check" of relation "t" is violated by some row / 
ALTER TABLE t ADD PRIMARY KEY (b)
    error 23502
    column "b" of relation "t" contains null values / 
ALTER TABLE t ADD PRIMARY KEY (c)
    error 23505
    could not create unique index "t_pkey" / Key (c)=(7) is duplicated.
ALTER TABLE t ADD PRIMARY KEY (a)
    ALTER TABLE
ALTER TABLE t ADD PRIMARY KEY (e)
    error 42P16
INSERT INTO t (a) VALUES (1)
    error 23505
    duplicate key value violates unique constraint "t_pkey" / Key (a)=(1) already exists.
SELECT a, f FROM t WHERE b = 'two'
    2|20
ALTER TABLE t ALTER a DROP NOT NULL
    error 42P16
ALTER TABLE t ALTER b SET NOT NULL
    error 23502
    column "b" of relation "t" contains null values / 
ALTER TABLE t ALTER c DROP NOT NULL, ALTER d SET NOT NULL, ALTER d DROP DEFAULT
    ALTER TABLE
INSERT INTO t (a) VALUES (5)
    error 23502
    null value in column "d" of relation "t" violates not-null constraint / Failing row contains (5, null, 7, null, 6, 50, 5).
ALTER TABLE t ADD CONSTRAINT small CHECK (a < 3)
    error 23514
    check constraint "small" of relation "t" is violated by some row / 
ALTER TABLE t ADD CONSTRAINT small CHECK (a < 3) NOT VALID
    ALTER TABLE
INSERT INTO t (a, d, e) VALUES (5, 'y', 0)
    error 23514
    new row for relation "t" violates check constraint "small" / Failing row contains (5, null, 7, y, 0, 50, 5).
ALTER TABLE t VALIDATE CONSTRAINT small
    error 23514
    check constraint "small" of relation "t" is violated by some row / 
ALTER TABLE t RENAME CONSTRAINT small TO tiny
    ALTER TABLE
ALTER TABLE t RENAME a TO id
    ALTER TABLE
INSERT INTO t (id, d, e) VALUES (5, 'y', 0)
    error 23514
    new row for relation "t" violates check constraint "tiny" / Failing row contains (5, null, 7, y, 0, 50, 5).
INSERT INTO t (id, d, e) VALUES (0, 'y', 0) RETURNING f
    0
ALTER TABLE t DROP CONSTRAINT tiny, DROP CONSTRAINT IF EXISTS tiny
    ALTER TABLE
ALTER TABLE t DROP CONSTRAINT tiny
    error 42704
ALTER TABLE t RENAME b TO c
    error 42701
ALTER TABLE t RENAME missing TO other
    error 42703
ALTER TABLE t DROP id
    error 2BP01
ALTER TABLE t DROP f, DROP e, DROP b, DROP IF EXISTS missing
    ALTER TABLE
SELECT relname FROM pg_class WHERE relnamespace = 2200 ORDER BY 1
    t
    t_pkey
ALTER TABLE t ADD b text
    ALTER TABLE
SELECT * FROM t ORDER BY id
    0|7|y|5|null
    1|7|x|null|null
    2|7|x|5|null
    3|7|x|4|null
    4|7|x|5|null
ALTER TABLE t DROP CONSTRAINT t_pkey
    ALTER TABLE
INSERT INTO t (id, d) VALUES (1, 'again')
    INSERT 0 1
ALTER TABLE t ADD UNIQUE (id)
    error 23505
    could not create unique index "t_id_key" / Key (id)=(1) is duplicated.
CREATE UNIQUE INDEX pair ON t (id, d)
    CREATE INDEX
ALTER TABLE t ADD CONSTRAINT t_key PRIMARY KEY USING INDEX pair
    ALTER TABLE
INSERT INTO t (id, d) VALUES (1, 'again')
    error 23505
    duplicate key value violates unique constraint "t_key" / Key (id, d)=(1, again) already exists.
ALTER TABLE t DROP d
    ALTER TABLE
SELECT * FROM t ORDER BY 1, 3
    0|7|5|null
    1|7|5|null
    1|7|null|null
    2|7|5|null
    3|7|4|null
    4|7|5|null
ALTER TABLE t RENAME TO u
    ALTER TABLE
ALTER TABLE IF EXISTS t ADD z int
    ALTER TABLE
ALTER TABLE t ADD z int
    error 42P01
ALTER TABLE u SET (fillfactor = 70), ALTER id SET STATISTICS 100
    ALTER TABLE
SELECT reloptions FROM pg_class WHERE relname = 'u'
    {fillfactor=70}

-- Types.
CREATE TABLE v (id int PRIMARY KEY, n text DEFAULT '1', s varchar(5) CHECK (s <> 'no'), price numeric(5,2) UNIQUE)
    CREATE TABLE
INSERT INTO v VALUES (1, '10', 'abc', 1.25), (70000, '9', 'abcde', 1.35)
    INSERT 0 2
CREATE INDEX ON v (length(s))
    CREATE INDEX
ALTER TABLE v ALTER id TYPE bigint, ALTER s TYPE varchar(10)
    ALTER TABLE
INSERT INTO v VALUES (5000000000, '3', 'abcdefgh', NULL)
    INSERT 0 1
ALTER TABLE v ALTER id TYPE smallint
    error 22003
ALTER TABLE v ALTER s TYPE varchar(3)
    error 22001
ALTER TABLE v ALTER n TYPE int
    error 42804
ALTER TABLE v ALTER n TYPE int USING n::int
    error 42804
ALTER TABLE v ALTER n DROP DEFAULT, ALTER n TYPE int USING n::int + id / 70000, ALTER n SET DEFAULT 2
    ALTER TABLE
ALTER TABLE v ALTER price TYPE numeric(5,0)
    error 23505
    could not create unique index "v_price_key" / Key (price)=(1) is duplicated.
ALTER TABLE v ALTER price TYPE numeric(5,1)
    ALTER TABLE
ALTER TABLE v ALTER s TYPE text USING 'no'
    error 23514
    check constraint "v_s_check" of relation "v" is violated by some row / 
ALTER TABLE v ALTER id TYPE text
    ALTER TABLE
SELECT * FROM v ORDER BY id
    1|10|abc|1.3
    5000000000|71431|abcdefgh|null
    70000|10|abcde|1.4
SELECT n FROM v WHERE id = '70000'
    10

-- Identity.
CREATE TABLE w (id int NOT NULL, x int)
    CREATE TABLE
ALTER TABLE w ALTER x ADD GENERATED ALWAYS AS IDENTITY
    error 55000
ALTER TABLE w ALTER id ADD GENERATED ALWAYS AS IDENTITY
    ALTER TABLE
INSERT INTO w DEFAULT VALUES RETURNING id
    1
ALTER TABLE w ALTER id SET GENERATED BY DEFAULT RESTART WITH 50
    ALTER TABLE
INSERT INTO w VALUES (DEFAULT), (7) RETURNING id
    50
    7
ALTER TABLE w ALTER id SET DEFAULT 1
    error 42601
ALTER TABLE w ALTER id TYPE bigint
    ALTER TABLE
SELECT seqmax FROM pg_sequence WHERE seqrelid = 'w_id_seq'::regclass
    9223372036854775807
DROP SEQUENCE w_id_seq
    error 2BP01
TRUNCATE w RESTART IDENTITY
    TRUNCATE TABLE
INSERT INTO w DEFAULT VALUES RETURNING id
    1
ALTER TABLE w ALTER id DROP IDENTITY
    ALTER TABLE
ALTER TABLE w ALTER id DROP IDENTITY IF EXISTS
    ALTER TABLE
SELECT to_regclass('w_id_seq')
    null

-- Schema and data changes in one transaction.
BEGIN
    BEGIN
ALTER TABLE w ADD y int
    ALTER TABLE
UPDATE w SET y = id + 1
    UPDATE 1
ALTER TABLE w ALTER y SET NOT NULL
    ALTER TABLE
CREATE UNIQUE INDEX ON w (y)
    CREATE INDEX
SELECT * FROM w WHERE y = 2
    1|null|2
TRUNCATE w
    TRUNCATE TABLE
CREATE TABLE transient (id serial)
    CREATE TABLE
INSERT INTO transient DEFAULT VALUES RETURNING id
    1
ROLLBACK
    ROLLBACK
SELECT * FROM w
    1|null
CREATE TABLE transient (id serial)
    CREATE TABLE
INSERT INTO transient DEFAULT VALUES RETURNING id
    1
