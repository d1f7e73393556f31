CREATE DOMAIN email AS text CHECK (VALUE <> '')
    CREATE DOMAIN
CREATE DOMAIN number AS int CHECK (VALUE > 0)
    CREATE DOMAIN
CREATE FUNCTION normalize_email(email) RETURNS email LANGUAGE sql IMMUTABLE AS 'SELECT $1'
    CREATE FUNCTION
CREATE FUNCTION is_number(int) RETURNS bool LANGUAGE plpgsql IMMUTABLE AS 'BEGIN PERFORM $1::number; RETURN true; EXCEPTION WHEN check_violation THEN RETURN false; END'
    CREATE FUNCTION
CREATE TABLE customers (id int, address text, backup email)
    CREATE TABLE
CREATE UNIQUE INDEX ON customers ((address::email))
    CREATE INDEX
CREATE UNIQUE INDEX ON customers (normalize_email(backup))
    CREATE INDEX
CREATE UNIQUE INDEX ON customers (id) WHERE address::email <> ''
    CREATE INDEX
CREATE UNIQUE INDEX ON customers (is_number(id), id)
    CREATE INDEX
INSERT INTO customers VALUES (-1, 'a', 'b'), (-2, 'c', 'd'), (3, 'e', 'f')
    INSERT 0 3
ALTER DOMAIN email ADD CONSTRAINT has_host CHECK (VALUE LIKE '%@%') NOT VALID
    ALTER DOMAIN
UPDATE customers SET address = 'a@', backup = 'b@' WHERE id = -1
    UPDATE 1
DELETE FROM customers WHERE id = -2
    DELETE 1
UPDATE customers SET address = 'g', backup = 'f@' WHERE id = 3
    error 23514
    value for domain email violates check constraint "has_host" / 
INSERT INTO customers VALUES (4, 'h', 'h@')
    error 23514
    value for domain email violates check constraint "has_host" / 
ALTER DOMAIN email DROP CONSTRAINT has_host
    ALTER DOMAIN
INSERT INTO customers VALUES (-2, 'c', 'd'), (5, 'a', 'b')
    INSERT 0 2
TABLE customers ORDER BY id
    -2|c|d
    -1|a@|b@
    3|e|f
    5|a|b

-- The body of a routine converts the value.
CREATE FUNCTION get_domain_length(text) RETURNS int LANGUAGE sql IMMUTABLE SET search_path FROM CURRENT AS 'SELECT length($1::email)'
    CREATE FUNCTION
CREATE FUNCTION copy_address(text) RETURNS text LANGUAGE plpgsql IMMUTABLE SET search_path FROM CURRENT AS 'DECLARE address email := $1; BEGIN RETURN address; END'
    CREATE FUNCTION
CREATE TABLE contacts (address text)
    CREATE TABLE
CREATE UNIQUE INDEX ON contacts (get_domain_length(address))
    CREATE INDEX
CREATE UNIQUE INDEX ON contacts (copy_address(address))
    CREATE INDEX
INSERT INTO contacts VALUES ('a'), ('bb')
    INSERT 0 2
ALTER DOMAIN email ADD CONSTRAINT has_host CHECK (VALUE LIKE '%@%') NOT VALID
    ALTER DOMAIN
UPDATE contacts SET address = 'a@a' WHERE address = 'a'
    UPDATE 1
DELETE FROM contacts WHERE address = 'bb'
    DELETE 1
INSERT INTO contacts VALUES ('cccc')
    error 23514
    value for domain email violates check constraint "has_host" / 
ALTER DOMAIN email DROP CONSTRAINT has_host
    ALTER DOMAIN
INSERT INTO contacts VALUES ('a'), ('bb')
    INSERT 0 2

-- The new check raises an error, or the result of a routine becomes NOT NULL.
CREATE DOMAIN code AS text
    CREATE DOMAIN
CREATE FUNCTION get_code(text) RETURNS code LANGUAGE sql IMMUTABLE AS 'SELECT $1'
    CREATE FUNCTION
CREATE TABLE coupons (label text)
    CREATE TABLE
CREATE INDEX ON coupons (get_code(label))
    CREATE INDEX
INSERT INTO coupons VALUES ('a'), ('b'), (NULL)
    INSERT 0 3
ALTER DOMAIN code ADD CHECK (VALUE::int > 0)
    ALTER DOMAIN
ALTER DOMAIN code SET NOT NULL
    ALTER DOMAIN
UPDATE coupons SET label = '1' WHERE label = 'a'
    UPDATE 1
DELETE FROM coupons
    DELETE 3
