CREATE TYPE tier AS ENUM ('floor', 'box')
    CREATE TYPE
CREATE TYPE seat_spec AS (id int, label varchar(3), tier tier, tags text[])
    CREATE TYPE
CREATE TYPE seat_spec AS (id int)
    error 42710
CREATE TABLE seat_spec (id int)
    error 42P07
CREATE TYPE repeated AS (id int, id int)
    error 42701
CREATE TYPE pseudo AS (id record)
    error 42P16
SELECT '(1,a,box,{x})'::seat_spec, (ROW(2, 'abcd', 'floor', NULL)::seat_spec).label, to_jsonb('(1,,,)'::seat_spec)
    (1,a,box,{x})|abc|{"id": 1, "tags": null, "tier": null, "label": null}
SELECT * FROM json_populate_recordset(NULL::seat_spec, '[{"id": 1, "tier": "box", "tags": ["a"]}]')
    1|null|box|{a}
SELECT * FROM seat_spec
    error 42809
DROP TABLE seat_spec
    error 42809
CREATE FUNCTION sum_ids(specs seat_spec[]) RETURNS seat_spec LANGUAGE plpgsql AS $$ DECLARE total seat_spec; BEGIN SELECT sum(s.id) INTO total.id FROM unnest(specs) s; RETURN total; END $$
    CREATE FUNCTION
SELECT * FROM sum_ids(ARRAY[(1, 'a', 'box', NULL)::seat_spec, '(2,,,)'])
    3|null|null|null
ALTER TYPE seat_spec ADD ATTRIBUTE price numeric(4, 1), DROP ATTRIBUTE tags, ALTER ATTRIBUTE id TYPE smallint
    ALTER TYPE
ALTER TYPE seat_spec DROP ATTRIBUTE missing
    error 42703
ALTER TYPE seat_spec DROP ATTRIBUTE IF EXISTS missing
    ALTER TYPE
ALTER TYPE seat_spec RENAME ATTRIBUTE label TO name
    ALTER TYPE
ALTER TYPE seat_spec RENAME ATTRIBUTE name TO id
    error 42701
SELECT attname, attnum, format_type(atttypid, atttypmod), relkind FROM pg_type t JOIN pg_class c ON c.oid = typrelid JOIN pg_attribute ON attrelid = c.oid WHERE typname = 'seat_spec' AND NOT attisdropped ORDER BY 2
    id|1|smallint|c
    name|2|character varying(3)|c
    tier|3|tier|c
    price|5|numeric(4,1)|c
DROP TYPE tier
    error 2BP01
DROP TYPE tier CASCADE
    DROP TYPE
SELECT to_jsonb('{"(1,a,2.25)"}'::seat_spec[])
    [{"id": 1, "name": "a", "price": 2.3}]
CREATE VIEW specs AS SELECT ('(1,a,2.25)'::seat_spec).price
    CREATE VIEW
ALTER TYPE seat_spec RENAME TO ticket_spec
    ALTER TYPE
CREATE SCHEMA archive
    CREATE SCHEMA
ALTER TYPE ticket_spec SET SCHEMA archive
    ALTER TYPE
COMMENT ON TYPE archive.ticket_spec IS 'a ticket'
    COMMENT
SELECT price, obj_description('archive.ticket_spec'::regtype, 'pg_type') FROM specs
    2.3|a ticket
DROP TYPE archive.ticket_spec
    error 2BP01
DROP SCHEMA archive CASCADE
    DROP SCHEMA
SELECT to_regclass('specs'), to_regproc('sum_ids')
    null|null
