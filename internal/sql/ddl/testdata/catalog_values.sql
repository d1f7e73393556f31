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
ALTER TABLE draft DISABLE TRIGGER ALL
    ALTER TABLE
INSERT INTO draft VALUES (1, 99)
    INSERT 0 1
ALTER TABLE draft ENABLE TRIGGER ALL
    ALTER TABLE
INSERT INTO draft VALUES (2, 99)
    error 23503
    insert or update on table "draft" violates foreign key constraint "draft_parent_fkey" / Key (parent)=(99) is not present in table "draft".
SELECT set_config('intervalstyle', 'iso_8601', false)
    iso_8601
SELECT interval '0', interval '1 year 2 mons -3 days 4:05:06.000007', interval '-0.5 s', interval '90 min'::text, to_json(interval '1 day')
    PT0S|P1Y2M-3DT4H5M6.000007S|PT-0.5S|PT1H30M|"P1D"
SELECT 'array_in(cstring,oid,integer)'::regprocedure, ('abc'::name)[0], ('abc'::name)[5]
    array_in(cstring,oid,integer)|a|
