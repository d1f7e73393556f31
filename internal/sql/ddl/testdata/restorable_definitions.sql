CREATE EXTENSION citext
    CREATE EXTENSION
CREATE TABLE sales (id serial PRIMARY KEY, amount int, email citext, flags bit(2), grid int[][], title varchar)
    CREATE TABLE
CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END'
    CREATE FUNCTION
CREATE TRIGGER audit AFTER INSERT OR UPDATE OF amount OR DELETE OR TRUNCATE ON sales EXECUTE FUNCTION audit()
    CREATE TRIGGER
CREATE TRIGGER repeated AFTER UPDATE OF amount, amount ON sales EXECUTE FUNCTION audit()
    error 42701
SELECT pg_get_triggerdef(oid) FROM pg_trigger WHERE tgname = 'audit'
    CREATE TRIGGER audit AFTER INSERT OR DELETE OR UPDATE OF amount OR TRUNCATE ON public.sales FOR EACH STATEMENT EXECUTE FUNCTION audit()
CREATE INDEX ON sales USING hash (flags)
    error 42704
CREATE UNIQUE INDEX emails ON sales (email citext_pattern_ops)
    CREATE INDEX
SELECT pg_get_indexdef('emails'::regclass)
    CREATE UNIQUE INDEX emails ON public.sales USING btree (email citext_pattern_ops)
SELECT set_config('search_path', '', false)
    
SELECT pg_get_indexdef('public.emails'::regclass)
    CREATE UNIQUE INDEX emails ON public.sales USING btree (email public.citext_pattern_ops)
SELECT set_config('search_path', 'public', false)
    public
ALTER TABLE sales ALTER id DROP DEFAULT
    ALTER TABLE
ALTER TABLE sales ALTER id ADD GENERATED ALWAYS AS IDENTITY
    ALTER TABLE
SELECT objid::regclass::text, deptype FROM pg_depend WHERE refobjid = 'sales'::regclass AND objid::regclass::text LIKE '%seq%' ORDER BY 1
    sales_id_seq|a
    sales_id_seq1|i
SELECT sequence_name FROM information_schema.sequences
    sales_id_seq
SELECT attndims FROM pg_attribute WHERE attname = 'grid'
    2
ALTER TABLE sales ALTER grid TYPE bigint[]
    ALTER TABLE
SELECT attndims FROM pg_attribute WHERE attname = 'grid'
    1
CREATE PUBLICATION feed
    CREATE PUBLICATION
COMMENT ON PUBLICATION feed IS 'all sales'
    COMMENT
SELECT obj_description(oid, 'pg_publication') FROM pg_publication
    all sales
DROP PUBLICATION feed
    DROP PUBLICATION

CREATE TABLE tags (names text[] UNIQUE, ids int[] UNIQUE)
    CREATE TABLE
CREATE TABLE tag_users (names varchar[] REFERENCES tags (names))
    error 42804
CREATE TABLE tag_users (ids bigint[] REFERENCES tags (ids))
    error 42804
CREATE TABLE tag_users (ids int[] REFERENCES tags (ids))
    CREATE TABLE
ALTER TABLE tag_users ALTER ids TYPE bigint[]
    error 42804
CREATE UNLOGGED TABLE carts (id int PRIMARY KEY, parent int REFERENCES carts)
    CREATE TABLE
CREATE TABLE items (cart int REFERENCES carts)
    error 42P16
CREATE UNLOGGED TABLE items (cart int REFERENCES carts)
    CREATE TABLE
ALTER TABLE items SET LOGGED
    error 42P16
ALTER TABLE carts SET LOGGED
    ALTER TABLE
ALTER TABLE items SET LOGGED
    ALTER TABLE
ALTER TABLE carts SET UNLOGGED
    error 42P16
ALTER TABLE items SET UNLOGGED
    ALTER TABLE
ALTER TABLE carts SET UNLOGGED
    ALTER TABLE

CREATE TABLE seats (id int, code int GENERATED ALWAYS AS (nullif(id, 1) / 10) STORED, price numeric, total int GENERATED ALWAYS AS (price * 2), kept int GENERATED ALWAYS AS (price * 2) STORED)
    CREATE TABLE
INSERT INTO seats (id, price) VALUES (1, 19.9), (2, 19.9), (3, 1)
    INSERT 0 3
ALTER TABLE seats ADD UNIQUE (code), ADD CHECK (code > 5), ALTER code SET NOT NULL, ALTER code SET EXPRESSION AS (id * 10)
    ALTER TABLE
ALTER TABLE seats ALTER total TYPE numeric(10, 2), ALTER kept TYPE numeric(10, 2)
    ALTER TABLE
SELECT * FROM seats ORDER BY id
    1|10|19.9|39.80|40.00
    2|20|19.9|39.80|40.00
    3|30|1|2.00|2.00

CREATE TABLE shows (id int, code text)
    CREATE TABLE
CREATE UNIQUE INDEX show_ids ON shows (id)
    CREATE INDEX
CREATE UNIQUE INDEX reversed_ids ON shows (id NULLS FIRST)
    CREATE INDEX
CREATE UNIQUE INDEX null_ids ON shows (id) NULLS NOT DISTINCT
    CREATE INDEX
CREATE UNIQUE INDEX patterns ON shows (code text_pattern_ops)
    CREATE INDEX
CREATE UNIQUE INDEX collated_codes ON shows (code COLLATE "POSIX")
    CREATE INDEX
CREATE VIEW index_name AS SELECT 'show_ids'::regclass::text
    CREATE VIEW
ALTER TABLE shows ADD UNIQUE USING INDEX reversed_ids
    error 42809
ALTER TABLE shows ADD UNIQUE USING INDEX patterns
    error 42809
ALTER TABLE shows ADD UNIQUE USING INDEX collated_codes
    error 42809
ALTER TABLE shows ADD PRIMARY KEY USING INDEX null_ids
    error 42P16
ALTER TABLE shows ADD CONSTRAINT patterns UNIQUE USING INDEX show_ids
    error 42P07
ALTER TABLE shows ADD CONSTRAINT show_key UNIQUE USING INDEX show_ids
    ALTER TABLE
TABLE index_name
    show_key

CREATE TABLE details (id int GENERATED ALWAYS AS IDENTITY REFERENCES shows (id) ON UPDATE CASCADE ON DELETE CASCADE)
    CREATE TABLE
INSERT INTO shows VALUES (1)
    INSERT 0 1
INSERT INTO details DEFAULT VALUES
    INSERT 0 1
UPDATE shows SET id = 2
    error 428C9
DELETE FROM shows
    DELETE 1
