CREATE DOMAIN email AS text CHECK (VALUE LIKE '%@%')
    CREATE DOMAIN
CREATE FUNCTION normalize_email(address email) RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT lower(address)'
    CREATE FUNCTION
CREATE TABLE customers (id int, address text, backup email, normalized text GENERATED ALWAYS AS (normalize_email(address::email)) STORED)
    CREATE TABLE
CREATE UNIQUE INDEX ON customers (normalize_email(address::email))
    CREATE INDEX
CREATE UNIQUE INDEX ON customers (id) WHERE backup = 'a@'::email
    CREATE INDEX
CREATE UNIQUE INDEX ON customers (coalesce(backup, 'none@'::email), id)
    CREATE INDEX
CREATE INDEX ON customers ((address::email))
    CREATE INDEX
CREATE INDEX ON customers ((ARRAY[address]::email[]))
    CREATE INDEX
INSERT INTO customers VALUES (1, 'A@x', 'a@'), (2, 'B@x', NULL)
    INSERT 0 2
INSERT INTO customers VALUES (3, 'a@X', NULL)
    error 23505
    duplicate key value violates unique constraint "customers_normalize_email_idx" / Key (normalize_email(address::email))=(a@x) already exists.
INSERT INTO customers VALUES (2, 'c@x', 'none@') ON CONFLICT DO NOTHING
    INSERT 0 0
INSERT INTO customers VALUES (3, 'invalid', NULL)
    error 23514
    value for domain email violates check constraint "email_check" / 
INSERT INTO customers VALUES (4, 'b@X', NULL) ON CONFLICT (normalize_email(address::email)) DO UPDATE SET address = excluded.address RETURNING *
    2|b@X|null|b@x
INSERT INTO customers VALUES (1, 'd@x', 'a@') ON CONFLICT (id) WHERE backup = 'a@'::email DO NOTHING
    INSERT 0 0
SELECT id, normalized FROM customers WHERE normalize_email(address::email) = 'a@x'
    1|a@x
SELECT id FROM customers WHERE address::email = 'b@X'
    2
SELECT id FROM customers WHERE id = 1 AND backup = 'a@'::email
    1
CREATE INDEX ON customers (((now() || address)::email))
    error 42P17
CREATE INDEX ON customers (((random() || address)::email))
    error 42P17
CREATE DOMAIN instant AS timestamptz
    CREATE DOMAIN
CREATE INDEX ON customers ((address::instant))
    error 42P17
CREATE UNIQUE INDEX ON customers ((normalize_email(address) IN ('a@x', 'c@x')))
    CREATE INDEX
CREATE INDEX ON customers (id) WHERE normalize_email(address) BETWEEN 'a' AND 'b'
    CREATE INDEX
ALTER TABLE customers ADD rank int GENERATED ALWAYS AS (CASE normalize_email(address) WHEN 'a@x' THEN 1 WHEN 'b@x' THEN 2 END) STORED
    ALTER TABLE
INSERT INTO customers VALUES (5, 'c@x', NULL) ON CONFLICT DO NOTHING
    INSERT 0 0
SELECT id, rank FROM customers WHERE (normalize_email(address) IN ('a@x', 'c@x')) = false
    2|2
SELECT id, rank FROM customers WHERE (normalize_email(address) IN ('b@x', 'c@x')) = false
    1|1
SELECT id FROM customers WHERE id > 0 AND normalize_email(address) BETWEEN 'a' AND 'c' ORDER BY 1
    1
    2
CREATE FUNCTION get_label(text) RETURNS text LANGUAGE plpgsql STABLE AS 'BEGIN RETURN $1; END'
    CREATE FUNCTION
CREATE INDEX ON customers ((get_label(address) IN ('a', 'b')))
    error 42P17
DROP DOMAIN email
    error 2BP01
DELETE FROM customers
    DELETE 2
