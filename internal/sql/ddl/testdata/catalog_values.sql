CREATE TYPE tier AS ENUM ('floor', 'box')
    CREATE TYPE
ALTER TYPE tier ADD VALUE 'circle' BEFORE 'box'
    ALTER TYPE
SELECT enumsortorder FROM pg_enum WHERE enumtypid = 'tier'::regtype ORDER BY 1
    1
    1.5
    2
CREATE UNLOGGED TABLE draft (id int PRIMARY KEY, parent int REFERENCES draft, CONSTRAINT positive CHECK (id > 0) NO INHERIT)
    CREATE TABLE
SELECT relpersistence FROM pg_class WHERE oid = 'draft'::regclass
    u
SELECT connoinherit FROM pg_constraint WHERE conrelid = 'draft'::regclass AND contype = 'c'
    t
SELECT count(*) FROM pg_trigger WHERE tgrelid = 'draft'::regclass
    4
CREATE TABLE gate (id int NOT NULL, CONSTRAINT gate_id_not_null CHECK (id IS NOT NULL))
    CREATE TABLE
SELECT conname FROM pg_constraint WHERE conrelid = 'gate'::regclass ORDER BY 1
    gate_id_not_null
    gate_id_not_null1
SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conname = 'positive'
    CHECK ((id > 0)) NO INHERIT
SELECT tgtype, tgisinternal, tgdeferrable FROM pg_trigger ORDER BY 1
    5|t|f
    9|t|f
    17|t|f
    17|t|f
ALTER TABLE draft SET LOGGED
    ALTER TABLE
SELECT relpersistence FROM pg_class WHERE oid = 'draft'::regclass
    p
