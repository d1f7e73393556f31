SELECT 'a'::citext
    error 42704
CREATE EXTENSION citext
    CREATE EXTENSION
CREATE EXTENSION citext
    error 42710
CREATE TABLE customers (email citext PRIMARY KEY, name citext, aliases citext[])
    CREATE TABLE
INSERT INTO customers VALUES ('Émile@Example.com', 'b', '{Em}'), ('zoe@example.com', 'A', NULL), ('Al@example.com', 'B', NULL)
    INSERT 0 3
INSERT INTO customers VALUES ('éMILE@example.COM')
    error 23505
    duplicate key value violates unique constraint "customers_pkey" / Key (email)=(éMILE@example.COM) already exists.
INSERT INTO customers VALUES ('ZOE@example.com'::text) ON CONFLICT (email) DO UPDATE SET email = excluded.email RETURNING email
    ZOE@example.com
SELECT email FROM customers WHERE email = 'ÉMILE@EXAMPLE.COM' AND 'EM' = ANY (aliases)
    Émile@Example.com
SELECT email FROM customers WHERE email = 'al@example.com'::text
    SELECT 0
SELECT email FROM customers WHERE email IN ('al@example.com', 'none')
    Al@example.com
SELECT email FROM customers WHERE email LIKE 'aL%' AND email ~ 'EXAMPLE' AND email NOT LIKE 'x%'::text
    Al@example.com
SELECT email, upper(email), length(email), email || '!' FROM customers ORDER BY email
    Al@example.com|AL@EXAMPLE.COM|14|Al@example.com!
    ZOE@example.com|ZOE@EXAMPLE.COM|15|ZOE@example.com!
    Émile@Example.com|ÉMILE@EXAMPLE.COM|17|Émile@Example.com!
SELECT count(DISTINCT name), min(name), max(email) FROM customers
    2|A|Émile@Example.com
SELECT to_jsonb(c), row_to_json(c) FROM customers c WHERE name = 'a'
    {"name": "A", "email": "ZOE@example.com", "aliases": null}|{"email":"ZOE@example.com","name":"A","aliases":null}
CREATE TABLE orders (email citext REFERENCES customers ON DELETE CASCADE)
    CREATE TABLE
INSERT INTO orders VALUES ('AL@EXAMPLE.COM')
    INSERT 0 1
SELECT c.email, o.email FROM customers c JOIN orders o USING (email)
    Al@example.com|AL@EXAMPLE.COM
SELECT format_type(atttypid, atttypmod), pg_type_is_visible(atttypid) FROM pg_attribute WHERE attrelid = 'customers'::regclass AND attnum > 0 ORDER BY attnum
    citext|t
    citext|t
    citext[]|t
CREATE TABLE names (name text UNIQUE)
    CREATE TABLE
INSERT INTO names VALUES ('Ann')
    INSERT 0 1
ALTER TABLE names ALTER name TYPE citext
    ALTER TABLE
SELECT name FROM names WHERE name = 'ANN'
    Ann
DROP EXTENSION citext
    error 2BP01
DROP EXTENSION citext CASCADE
    DROP EXTENSION
SELECT digest('a', 'md5')
    error 42883
CREATE EXTENSION pgcrypto
    CREATE EXTENSION
SELECT digest('a', 'md5'), digest('\x00'::bytea, 'SHA256'), digest('', 'sha1'), length(digest('a', 'sha512')), hmac('data', 'key', 'sha256')
    \x0cc175b9c0f1b6a831c399e269772661|\x6e340b9cffb37a989ca544e6bb780a2c78901d3fb33738768511a30617afa01d|\xda39a3ee5e6b4b0d3255bfef95601890afd80709|64|\x5031fe3d989c6d1537a013fa6e739da23463fdaec3b70137d828e36ace221bd0
SELECT crypt('pässword', '$2a$05$abcdefghijklmnopqrstuv'), crypt('', '$2a$04$......................'), crypt(repeat('ab', 50), '$2a$04$......................')
    $2a$05$abcdefghijklmnopqrstuucZGbUxuMlEqps0qcu2pjhO7vaatQZIC|$2a$04$......................w74bL5gU7LSJClZClCa.Pkz14aTv/XO|$2a$04$......................fRqEVzF/uB63mNbwTZgGgPPlgKtsLAS
SELECT crypt('a', h) = h, crypt('b', h) = h, left(h, 7), length(gen_random_bytes(12)) FROM crypt('a', gen_salt('bf')) h
    t|f|$2a$06$|12
SELECT gen_random_bytes(0)
    error 39000
SELECT gen_salt('bf', 3)
    error 22023
CREATE TABLE tickets (id uuid DEFAULT gen_random_uuid(), code bytea DEFAULT public.gen_random_bytes(12))
    CREATE TABLE
DROP FUNCTION gen_salt(text)
    error 2BP01
DROP EXTENSION pgcrypto
    error 2BP01
CREATE EXTENSION IF NOT EXISTS "uuid-ossp"
    CREATE EXTENSION
SELECT extname, extversion FROM pg_extension ORDER BY 1
    pgcrypto|1.4
    plpgsql|1.0
    uuid-ossp|1.1
ALTER TABLE tickets DROP code
    ALTER TABLE
DROP EXTENSION pgcrypto
    DROP EXTENSION
DROP EXTENSION IF EXISTS pgcrypto
    DROP EXTENSION
INSERT INTO tickets DEFAULT VALUES
    INSERT 0 1
