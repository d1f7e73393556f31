CREATE EXTENSION citext
    CREATE EXTENSION
CREATE DOMAIN amount AS numeric
    CREATE DOMAIN

CREATE TABLE offers (a numeric CHECK (a / 100 <= 0.5))
    CREATE TABLE
ALTER TABLE offers ALTER a TYPE int
    ALTER TABLE
INSERT INTO offers VALUES (90)
    error 23514
    new row for relation "offers" violates check constraint "offers_a_check" / Failing row contains (90).
INSERT INTO offers VALUES (50)
    INSERT 0 1
DROP TABLE offers
    DROP TABLE

CREATE TABLE offers (a varchar(20) CHECK (a ~ '^[a-z]+$'))
    CREATE TABLE
ALTER TABLE offers ALTER a TYPE citext
    ALTER TABLE
INSERT INTO offers VALUES ('SALE')
    error 23514
    new row for relation "offers" violates check constraint "offers_a_check" / Failing row contains (SALE).
INSERT INTO offers VALUES ('sale')
    INSERT 0 1
DROP TABLE offers
    DROP TABLE

CREATE TABLE offers (a varchar(20) CHECK (a LIKE 's%'))
    CREATE TABLE
ALTER TABLE offers ALTER a TYPE citext
    ALTER TABLE
INSERT INTO offers VALUES ('SALE')
    error 23514
    new row for relation "offers" violates check constraint "offers_a_check" / Failing row contains (SALE).
INSERT INTO offers VALUES ('sale')
    INSERT 0 1
DROP TABLE offers
    DROP TABLE

CREATE TABLE offers (a varchar(20) CHECK (a <> 'Sale'))
    CREATE TABLE
ALTER TABLE offers ALTER a TYPE citext
    ALTER TABLE
INSERT INTO offers VALUES ('SALE')
    INSERT 0 1
INSERT INTO offers VALUES ('Sale')
    error 23514
    new row for relation "offers" violates check constraint "offers_a_check" / Failing row contains (Sale).
DROP TABLE offers
    DROP TABLE

CREATE TABLE offers (a varchar(20) CHECK (a IN ('sale', 'hold')))
    CREATE TABLE
ALTER TABLE offers ALTER a TYPE citext
    ALTER TABLE
INSERT INTO offers VALUES ('SALE')
    error 23514
    new row for relation "offers" violates check constraint "offers_a_check" / Failing row contains (SALE).
INSERT INTO offers VALUES ('sale')
    INSERT 0 1
DROP TABLE offers
    DROP TABLE

CREATE TABLE offers (a text CHECK (a ~ '^[a-z]+$'))
    CREATE TABLE
ALTER TABLE offers ALTER a TYPE citext
    ALTER TABLE
INSERT INTO offers VALUES ('SALE')
    INSERT 0 1
DROP TABLE offers
    DROP TABLE

CREATE TABLE offers (a int CHECK (a / 2 = 1))
    CREATE TABLE
ALTER TABLE offers ALTER a TYPE numeric
    ALTER TABLE
INSERT INTO offers VALUES (3)
    error 23514
    new row for relation "offers" violates check constraint "offers_a_check" / Failing row contains (3).
INSERT INTO offers VALUES (2)
    INSERT 0 1
DROP TABLE offers
    DROP TABLE

CREATE TABLE offers (a int CHECK (a + 5000000000 < 5000000001))
    CREATE TABLE
ALTER TABLE offers ALTER a TYPE numeric
    ALTER TABLE
INSERT INTO offers VALUES (0.7)
    INSERT 0 1
INSERT INTO offers VALUES (1)
    error 23514
    new row for relation "offers" violates check constraint "offers_a_check" / Failing row contains (1).
DROP TABLE offers
    DROP TABLE

CREATE TABLE offers (a numeric CHECK (coalesce(a, 1) / 2 < 1.5))
    CREATE TABLE
ALTER TABLE offers ALTER a TYPE bigint
    ALTER TABLE
INSERT INTO offers VALUES (3)
    error 23514
    new row for relation "offers" violates check constraint "offers_a_check" / Failing row contains (3).
INSERT INTO offers VALUES (2)
    INSERT 0 1
DROP TABLE offers
    DROP TABLE

CREATE TABLE offers (a numeric CHECK (abs(a) / 2 BETWEEN 0 AND 1))
    CREATE TABLE
ALTER TABLE offers ALTER a TYPE int
    ALTER TABLE
INSERT INTO offers VALUES (3)
    error 23514
    new row for relation "offers" violates check constraint "offers_a_check" / Failing row contains (3).
INSERT INTO offers VALUES (2)
    INSERT 0 1
DROP TABLE offers
    DROP TABLE

CREATE TABLE offers (a float8 CHECK (a / 2 < 1.2))
    CREATE TABLE
ALTER TABLE offers ALTER a TYPE int
    ALTER TABLE
INSERT INTO offers VALUES (3)
    error 23514
    new row for relation "offers" violates check constraint "offers_a_check" / Failing row contains (3).
DROP TABLE offers
    DROP TABLE

CREATE TABLE offers (a int CHECK (a * 1.5 < 3))
    CREATE TABLE
ALTER TABLE offers ALTER a TYPE bigint
    ALTER TABLE
ALTER TABLE offers ALTER a TYPE float8
    ALTER TABLE
INSERT INTO offers VALUES (2)
    error 23514
    new row for relation "offers" violates check constraint "offers_a_check" / Failing row contains (2).
INSERT INTO offers VALUES (1.9)
    INSERT 0 1
DROP TABLE offers
    DROP TABLE

CREATE TABLE offers (a amount CHECK (a / 2 <= 1))
    CREATE TABLE
ALTER TABLE offers ALTER a TYPE int
    ALTER TABLE
INSERT INTO offers VALUES (3)
    error 23514
    new row for relation "offers" violates check constraint "offers_a_check" / Failing row contains (3).
DROP TABLE offers
    DROP TABLE

CREATE TABLE offers (a int CHECK (a IN (1, 2)))
    CREATE TABLE
ALTER TABLE offers ALTER a TYPE numeric
    ALTER TABLE
INSERT INTO offers VALUES (1.2)
    error 23514
    new row for relation "offers" violates check constraint "offers_a_check" / Failing row contains (1.2).
INSERT INTO offers VALUES (1)
    INSERT 0 1
DROP TABLE offers
    DROP TABLE

CREATE TABLE offers (a char(3) CHECK (lower(a) <> 'a'))
    CREATE TABLE
ALTER TABLE offers ALTER a TYPE varchar
    ALTER TABLE
INSERT INTO offers VALUES ('A')
    error 23514
    new row for relation "offers" violates check constraint "offers_a_check" / Failing row contains (A).
DROP TABLE offers
    DROP TABLE

CREATE TABLE offers (a date CHECK (a > '2020-01-01'::timestamp))
    CREATE TABLE
ALTER TABLE offers ALTER a TYPE timestamp
    ALTER TABLE
INSERT INTO offers VALUES ('2020-01-01 01:00')
    INSERT 0 1
DROP TABLE offers
    DROP TABLE

CREATE TABLE refunds (refunded numeric, amount numeric, code varchar(5), CHECK (refunded / amount < 0.5))
    CREATE TABLE
CREATE UNIQUE INDEX ON refunds ((amount / 10))
    CREATE INDEX
CREATE UNIQUE INDEX codes ON refunds (lower(code))
    CREATE INDEX
ALTER TABLE refunds ALTER refunded TYPE bigint
    ALTER TABLE
ALTER TABLE refunds ALTER amount TYPE bigint, ALTER code TYPE varchar(9)
    ALTER TABLE
INSERT INTO refunds VALUES (9, 10)
    error 23514
    new row for relation "refunds" violates check constraint "refunds_check" / Failing row contains (9, 10, null).
INSERT INTO refunds VALUES (1, 10, 'a'), (1, 11, 'b')
    INSERT 0 2
INSERT INTO refunds VALUES (1, 12, 'A') ON CONFLICT (lower(code)) DO NOTHING
    INSERT 0 0

CREATE TABLE offers (a int CHECK (coalesce(a, 5000000000) <> 1))
    CREATE TABLE
ALTER TABLE offers ALTER a TYPE numeric
    ALTER TABLE
INSERT INTO offers VALUES (1.2)
    error 23514
    new row for relation "offers" violates check constraint "offers_a_check" / Failing row contains (1.2).
INSERT INTO offers VALUES (2)
    INSERT 0 1
DROP TABLE offers
    DROP TABLE

CREATE TABLE offers (a real CHECK (round(a) <> 2))
    CREATE TABLE
ALTER TABLE offers ALTER a TYPE numeric
    ALTER TABLE
INSERT INTO offers VALUES (2.5)
    error 23514
    new row for relation "offers" violates check constraint "offers_a_check" / Failing row contains (2.5).
INSERT INTO offers VALUES (3)
    INSERT 0 1
DROP TABLE offers
    DROP TABLE

CREATE TABLE offers (a int CHECK (a % 5000000000 <> 1))
    CREATE TABLE
ALTER TABLE offers ALTER a TYPE numeric
    ALTER TABLE
INSERT INTO offers VALUES (1.2)
    error 23514
    new row for relation "offers" violates check constraint "offers_a_check" / Failing row contains (1.2).
DROP TABLE offers
    DROP TABLE

CREATE TABLE offers (a int CHECK ((a | 5000000000) > 0))
    CREATE TABLE
ALTER TABLE offers ALTER a TYPE numeric
    ALTER TABLE
INSERT INTO offers VALUES (1)
    INSERT 0 1
DROP TABLE offers
    DROP TABLE

CREATE TABLE offers (a int2 CHECK (abs(a) <> 1 AND coalesce(a, 0) < 9))
    CREATE TABLE
ALTER TABLE offers ALTER a TYPE numeric
    ALTER TABLE
INSERT INTO offers VALUES (1.2)
    INSERT 0 1
INSERT INTO offers VALUES (8.7)
    error 23514
    new row for relation "offers" violates check constraint "offers_a_check" / Failing row contains (8.7).
DROP TABLE offers
    DROP TABLE

CREATE TABLE offers (a int2 CHECK (a BETWEEN 0 AND 1 AND (a, 1) < (2, 2) AND CASE a WHEN 1 THEN false ELSE true END))
    CREATE TABLE
ALTER TABLE offers ALTER a TYPE numeric
    ALTER TABLE
INSERT INTO offers VALUES (1.2)
    error 23514
    new row for relation "offers" violates check constraint "offers_a_check" / Failing row contains (1.2).
INSERT INTO offers VALUES (0.7)
    INSERT 0 1
DROP TABLE offers
    DROP TABLE

CREATE TABLE offers (a int2 CHECK (a NOT IN (1, 2) AND a <> ALL (ARRAY[1]) AND a IS DISTINCT FROM 1))
    CREATE TABLE
ALTER TABLE offers ALTER a TYPE numeric
    ALTER TABLE
INSERT INTO offers VALUES (1.2)
    INSERT 0 1
DROP TABLE offers
    DROP TABLE
