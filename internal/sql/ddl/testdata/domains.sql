CREATE DOMAIN cents AS int DEFAULT 100 NOT NULL CHECK (VALUE >= 0)
    CREATE DOMAIN
CREATE DOMAIN small_cents AS cents CONSTRAINT small CHECK (VALUE < 1000)
    CREATE DOMAIN
CREATE DOMAIN code AS varchar(3) CHECK (VALUE ~ '^[A-Z]+$')
    CREATE DOMAIN
CREATE DOMAIN cents AS text
    error 42710
CREATE DOMAIN invalid AS int CHECK (other > 0)
    error 42703
CREATE TABLE payments (id int PRIMARY KEY, amount cents, fee small_cents, currency code, history cents[])
    CREATE TABLE
INSERT INTO payments (id) VALUES (1) RETURNING *
    1|100|100|null|null
INSERT INTO payments VALUES (2, -1)
    error 23514
    value for domain cents violates check constraint "cents_check" / 
INSERT INTO payments VALUES (2, NULL)
    error 23502
    domain cents does not allow null values / 
INSERT INTO payments VALUES (2, 1, 1000)
    error 23514
    value for domain small_cents violates check constraint "small" / 
INSERT INTO payments VALUES (2, 1, -1)
    error 23514
    value for domain small_cents violates check constraint "cents_check" / 
INSERT INTO payments VALUES (2, 1, 1, 'EURO')
    error 22001
INSERT INTO payments VALUES (2, 1, 1, 'eur')
    error 23514
    value for domain code violates check constraint "code_check" / 
INSERT INTO payments VALUES (2, 1, 1, 'EUR', '{1,-2}')
    error 23514
    value for domain cents violates check constraint "cents_check" / 
INSERT INTO payments VALUES (2, 1, 1, 'EUR', '{1,2}')
    INSERT 0 1
UPDATE payments SET amount = amount - 2 WHERE id = 2
    error 23514
    value for domain cents violates check constraint "cents_check" / 
SELECT amount - 5000, coalesce(currency, 'none'), pg_typeof(amount), pg_typeof(amount + 1), pg_typeof(history), pg_typeof(amount::int) FROM payments ORDER BY id
    -4900|none|cents|integer|cents[]|integer
    -4999|EUR|cents|integer|cents[]|integer
SELECT (-1)::cents
    error 23514
    value for domain cents violates check constraint "cents_check" / 
SELECT NULL::cents
    error 23502
    domain cents does not allow null values / 
SELECT 'ABCD'::code, '5'::small_cents
    ABC|5
CREATE FUNCTION subtract(a cents, b int) RETURNS cents LANGUAGE sql AS 'SELECT a - b'
    CREATE FUNCTION
SELECT subtract(5, 2)
    3
SELECT subtract(-5, -9)
    error 23514
    value for domain cents violates check constraint "cents_check" / 
SELECT subtract(5, 9)
    error 23514
    value for domain cents violates check constraint "cents_check" / 
DO $$ DECLARE total cents := 1; BEGIN total := total - 2; END $$
    error 23514
    value for domain cents violates check constraint "cents_check" / 
CREATE TABLE copied AS SELECT amount, amount + 0 AS plain FROM payments
    SELECT 2
SELECT attname, format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid IN ('payments'::regclass, 'copied'::regclass) AND attnum > 0 ORDER BY attrelid, attnum
    id|integer
    amount|cents
    fee|small_cents
    currency|code
    history|cents[]
    amount|cents
    plain|integer
SELECT column_name, data_type, domain_name, udt_name FROM information_schema.columns WHERE table_name = 'payments' AND column_name NOT IN ('fee', 'history') ORDER BY ordinal_position
    id|integer|null|int4
    amount|integer|cents|int4
    currency|character varying|code|varchar
SELECT typname, typtype, typnotnull, format_type(typbasetype, typtypmod), typdefault FROM pg_type WHERE typtype = 'd' AND oid > 16383 ORDER BY 1
    cents|d|t|integer|100
    code|d|f|character varying(3)|null
    small_cents|d|f|cents|100
SELECT conname, pg_get_constraintdef(oid) FROM pg_constraint WHERE contypid = 'cents'::regtype ORDER BY 1
    cents_check|CHECK ((VALUE >= 0))
    cents_not_null|NOT NULL
ALTER DOMAIN code SET NOT NULL
    error 23502
    column "currency" of table "payments" contains null values / 
ALTER DOMAIN code ADD CONSTRAINT dollar CHECK (VALUE = 'USD')
    error 23514
    column "currency" of table "payments" contains values that violate the new constraint / 
ALTER DOMAIN code ADD CONSTRAINT dollar CHECK (VALUE = 'USD') NOT VALID
    ALTER DOMAIN
INSERT INTO payments VALUES (3, 1, 1, 'EUR')
    error 23514
    value for domain code violates check constraint "dollar" / 
UPDATE payments SET fee = 2 WHERE id = 2
    UPDATE 1
ALTER DOMAIN code VALIDATE CONSTRAINT dollar
    error 23514
    column "currency" of table "payments" contains values that violate the new constraint / 
ALTER DOMAIN code DROP CONSTRAINT dollar
    ALTER DOMAIN
ALTER DOMAIN code DROP CONSTRAINT dollar
    error 42704
ALTER DOMAIN code SET DEFAULT 'NOK'
    ALTER DOMAIN
ALTER DOMAIN code RENAME TO currency_code
    ALTER DOMAIN
ALTER TABLE payments ADD other currency_code
    ALTER TABLE
SELECT id, other FROM payments ORDER BY id
    1|NOK
    2|NOK
ALTER TABLE copied ALTER plain TYPE small_cents
    ALTER TABLE
INSERT INTO copied VALUES (1, 5000)
    error 23514
    value for domain small_cents violates check constraint "small" / 
DROP DOMAIN cents
    error 2BP01
DROP DOMAIN cents CASCADE
    DROP DOMAIN
SELECT * FROM payments ORDER BY id
    1|null|NOK
    2|EUR|NOK

-- A sequence cannot have a domain as its type.
CREATE TABLE numbered (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, other int NOT NULL)
    CREATE TABLE
CREATE DOMAIN number_type AS bigint
    CREATE DOMAIN
ALTER TABLE numbered ALTER id TYPE number_type
    error 22023
ALTER SEQUENCE numbered_id_seq AS number_type
    error 22023
CREATE SEQUENCE typed_numbers AS number_type
    error 22023
ALTER TABLE numbered ADD third number_type GENERATED ALWAYS AS IDENTITY
    error 22023

-- A change validates only the constraint that it adds.
ALTER TABLE numbered ALTER other TYPE number_type, ALTER other DROP NOT NULL
    ALTER TABLE
INSERT INTO numbered (other) VALUES (5), (NULL)
    INSERT 0 2
ALTER DOMAIN number_type ADD CONSTRAINT large CHECK (VALUE > 10) NOT VALID
    ALTER DOMAIN
ALTER DOMAIN number_type ADD CHECK (VALUE > 0)
    ALTER DOMAIN
ALTER DOMAIN number_type ADD CHECK (VALUE > 7)
    error 23514
    column "other" of table "numbered" contains values that violate the new constraint / 
ALTER DOMAIN number_type SET NOT NULL
    error 23502
    column "other" of table "numbered" contains null values / 
DELETE FROM numbered WHERE other IS NULL
    DELETE 1
ALTER DOMAIN number_type SET NOT NULL
    ALTER DOMAIN
ALTER DOMAIN number_type VALIDATE CONSTRAINT large
    error 23514
    column "other" of table "numbered" contains values that violate the new constraint / 

-- A column overrides the collation of its domain, also with the default.
CREATE DOMAIN ascii_label AS text COLLATE "C"
    CREATE DOMAIN
CREATE TABLE guests (name ascii_label COLLATE "default", code ascii_label)
    CREATE TABLE
INSERT INTO guests VALUES ('rené', 'rené') RETURNING upper(name), upper(code)
    RENÉ|RENé

-- A signature with a domain does not name the function of its base type.
CREATE FUNCTION format_label(text) RETURNS text RETURN $1
    CREATE FUNCTION
DROP FUNCTION format_label(ascii_label)
    error 42883
