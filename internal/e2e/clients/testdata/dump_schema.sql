-- One object of each kind that pg_dump must carry to PostgreSQL.
CREATE SCHEMA audit;
CREATE EXTENSION citext;
CREATE EXTENSION pgcrypto;
CREATE TYPE seat_status AS ENUM ('free', 'sold');
ALTER TYPE seat_status ADD VALUE 'held' BEFORE 'sold';
CREATE SEQUENCE invoice_numbers START 1000 INCREMENT 10;
CREATE FUNCTION add_tax(cents int, percent int DEFAULT 20) RETURNS int IMMUTABLE STRICT LANGUAGE sql AS 'SELECT cents + cents * percent / 100';
CREATE TABLE shows (
    id bigserial PRIMARY KEY,
    obsolete int,
    name varchar(80) NOT NULL UNIQUE,
    starts_at timestamptz NOT NULL DEFAULT now(),
    duration interval,
    tags text[] DEFAULT '{}',
    details jsonb,
    poster bytea,
    rating float8,
    available int NOT NULL CHECK (available >= 0)
) WITH (fillfactor = 90);
ALTER TABLE shows DROP obsolete;
ALTER TABLE shows ADD "Venue Name" text NOT NULL DEFAULT 'O''Hare';
CREATE TABLE seats (
    show_id bigint REFERENCES shows ON DELETE CASCADE DEFERRABLE INITIALLY DEFERRED,
    number int,
    status seat_status NOT NULL DEFAULT 'free',
    cents int CONSTRAINT price_known NOT NULL,
    gross int GENERATED ALWAYS AS (add_tax(cents)) STORED,
    PRIMARY KEY (show_id, number),
    CHECK (CASE WHEN status = 'sold'::seat_status THEN add_tax(cents) > 0 ELSE true END)
);
CREATE INDEX ON seats (status, cents DESC NULLS LAST) INCLUDE (gross) WHERE status IN ('held', 'sold');
CREATE UNIQUE INDEX ON shows (lower(name));
CREATE INDEX ON seats (add_tax(cents));
CREATE DOMAIN price AS numeric(10, 2) DEFAULT 1 NOT NULL CHECK (VALUE > add_tax(0));
CREATE TABLE customers (email citext PRIMARY KEY CHECK (email ~ 'COM$'), secret bytea DEFAULT gen_random_bytes(4), code text COLLATE "C");
CREATE TABLE sales (
    id int GENERATED ALWAYS AS IDENTITY (START 65000) PRIMARY KEY,
    show_id bigint NOT NULL REFERENCES shows,
    invoice text DEFAULT 'I-' || nextval('invoice_numbers'),
    token uuid DEFAULT gen_random_uuid(),
    amount price
);
CREATE UNLOGGED TABLE audit.log (note text);
CREATE FUNCTION audit.record_change() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path = audit, public AS $$
BEGIN INSERT INTO log VALUES (tg_argv[0] || new.number); RETURN new; END $$;
CREATE TRIGGER record_change AFTER UPDATE OF status ON seats FOR EACH ROW WHEN (new.status = 'sold'::seat_status) EXECUTE FUNCTION audit.record_change('seat ');
CREATE VIEW z_free_seats AS SELECT s.*, add_tax(cents, 5) AS reduced FROM seats s WHERE status = 'free';
CREATE VIEW known_customers AS SELECT email FROM customers
WHERE email = 'ÉMILE@example.com' AND email LIKE '%EXAMPLE%' AND email IN ('a', 'émile@EXAMPLE.com');
CREATE VIEW audit.free_counts (show, total) AS WITH free AS (SELECT * FROM z_free_seats) SELECT show_id, count(*) FROM free GROUP BY 1;
CREATE FUNCTION list_seats(show bigint) RETURNS SETOF seats STABLE LANGUAGE sql AS 'SELECT * FROM seats WHERE show_id = show';
CREATE FUNCTION count_seats(OUT total bigint) LANGUAGE sql RETURN (SELECT count(*) FROM seats);
CREATE PROCEDURE sell(show bigint) LANGUAGE plpgsql AS $$
BEGIN
    UPDATE shows SET available = available - 1 WHERE id = show;
    INSERT INTO sales (show_id, amount) VALUES (show, 19.5);
END $$;
ALTER TABLE sales ADD CONSTRAINT cheap CHECK (amount < 1000) NOT VALID;
COMMENT ON TABLE shows IS 'One row per performance';
COMMENT ON COLUMN shows.name IS 'As printed';
COMMENT ON CONSTRAINT cheap ON sales IS 'Added later';
GRANT SELECT ON shows TO PUBLIC;
REVOKE EXECUTE ON PROCEDURE sell FROM PUBLIC;

INSERT INTO shows (name, duration, tags, details, poster, rating, available)
SELECT E'Édith\t\\' || n, n * interval '1 day 3 min', ARRAY['a,b', NULL], jsonb_build_object('n', n), '\x00ff', n / 3.0, 1000000 FROM generate_series(1, 9) n;
INSERT INTO seats (show_id, number, cents) SELECT id, n, 100 + n FROM shows, generate_series(1, 2000) n;
INSERT INTO customers VALUES ('Émile@example.com');
UPDATE seats SET status = 'sold' WHERE number < 3;
