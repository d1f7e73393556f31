-- A body depends on the constraint that it names, and follows its renames.
CREATE TABLE seats (id int PRIMARY KEY, code int CONSTRAINT unique_code UNIQUE, note int)
    CREATE TABLE
CREATE PROCEDURE add_by_key(seat int) BEGIN ATOMIC INSERT INTO seats (id) VALUES (seat) ON CONFLICT ON CONSTRAINT seats_pkey DO NOTHING; END
    CREATE PROCEDURE
ALTER TABLE seats ALTER note TYPE text
    ALTER TABLE
CREATE PROCEDURE add_by_code(seat int) BEGIN ATOMIC INSERT INTO seats (id, code) VALUES (seat, 1) ON CONFLICT ON CONSTRAINT unique_code DO UPDATE SET id = seat; END
    CREATE PROCEDURE
SELECT proname, conname FROM pg_proc p JOIN pg_depend ON objid = p.oid JOIN pg_constraint c ON (refclassid, refobjid) = (c.tableoid, c.oid) ORDER BY 1
    add_by_code|unique_code
    add_by_key|seats_pkey
ALTER INDEX seats_pkey RENAME TO seat_key
    ALTER INDEX
ALTER TABLE seats RENAME CONSTRAINT unique_code TO code_key
    ALTER TABLE
ALTER TABLE seats RENAME CONSTRAINT seat_key TO id_key
    ALTER TABLE
CALL add_by_code(1)
    CALL
CALL add_by_code(2)
    CALL
CALL add_by_key(2)
    CALL
SELECT id, code FROM seats
    2|1
ALTER TABLE seats DROP CONSTRAINT code_key
    error 2BP01
ALTER TABLE seats DROP CONSTRAINT id_key
    error 2BP01
ALTER TABLE seats DROP CONSTRAINT code_key CASCADE
    ALTER TABLE
CALL add_by_code(3)
    error 42883

-- An index is inferred when the body runs.
CREATE PROCEDURE add_inferred(seat int) BEGIN ATOMIC INSERT INTO seats (id, code) VALUES (seat, 1) ON CONFLICT (code) DO UPDATE SET id = seat; END
    CREATE PROCEDURE
CALL add_inferred(4)
    error 42P10
CREATE UNIQUE INDEX ON seats (code)
    CREATE INDEX
CALL add_inferred(4)
    CALL
SELECT id, code FROM seats
    4|1

-- Inference ignores the operator class.
CREATE EXTENSION citext
    CREATE EXTENSION
CREATE TABLE users (email citext, label text)
    CREATE TABLE
CREATE UNIQUE INDEX by_email ON users (email text_ops)
    CREATE INDEX
CREATE UNIQUE INDEX by_label ON users (lower(label) bpchar_ops)
    CREATE INDEX
ALTER TABLE users RENAME email TO address
    ALTER TABLE
INSERT INTO users (address) VALUES ('a'), ('A'), ('a') ON CONFLICT (address) DO NOTHING
    INSERT 0 2
INSERT INTO users (label) VALUES ('a'), ('A ') ON CONFLICT (lower(label)) DO NOTHING
    INSERT 0 1
SELECT pg_get_indexdef('by_email'::regclass), pg_get_indexdef('by_label'::regclass)
    CREATE UNIQUE INDEX by_email ON public.users USING btree (address text_ops)|CREATE UNIQUE INDEX by_label ON public.users USING btree (lower(label) bpchar_ops)
