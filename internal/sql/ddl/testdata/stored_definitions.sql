-- A definition depends only on the overloads that it calls.
CREATE FUNCTION normalize_code(text) RETURNS text IMMUTABLE RETURN lower($1)
    CREATE FUNCTION
CREATE FUNCTION normalize_code(int) RETURNS text IMMUTABLE RETURN 'int'
    CREATE FUNCTION
CREATE FUNCTION normalize_code(bool) RETURNS text IMMUTABLE RETURN 'bool'
    CREATE FUNCTION
CREATE TABLE codes (code text CHECK (normalize_code(code) <> ''), normalized text GENERATED ALWAYS AS (normalize_code(code)) STORED)
    CREATE TABLE
CREATE UNIQUE INDEX codes_key ON codes (normalize_code(code))
    CREATE INDEX
CREATE VIEW normalized_codes AS SELECT s.normalize_code AS first, normalize_code.normalize_code AS second FROM (SELECT normalize_code(code) FROM codes) s, normalize_code('B'::text)
    CREATE VIEW
DROP FUNCTION normalize_code(int) CASCADE
    DROP FUNCTION
ALTER FUNCTION normalize_code(bool) RENAME TO unused
    ALTER FUNCTION
DROP FUNCTION normalize_code(text)
    error 2BP01
ALTER FUNCTION normalize_code(text) RENAME TO upper
    ALTER FUNCTION
INSERT INTO codes VALUES ('A') RETURNING *
    A|a
INSERT INTO codes VALUES ('a') ON CONFLICT DO NOTHING
    INSERT 0 0
TABLE normalized_codes
    a|b
DROP FUNCTION public.upper(text) CASCADE
    DROP FUNCTION
TABLE codes
    A

-- A later overload takes over no call.
CREATE DOMAIN short_name AS varchar CHECK (length(VALUE) < 5)
    CREATE DOMAIN
CREATE TABLE teams (name short_name, initial text DEFAULT upper('a'::varchar), size int GENERATED ALWAYS AS (length(name)) STORED)
    CREATE TABLE
CREATE VIEW team_names AS SELECT upper(name), has_table_privilege('teams'::varchar, 'select') FROM teams
    CREATE VIEW
CREATE FUNCTION get_upper(name varchar, suffix text DEFAULT upper('s'::varchar)) RETURNS text RETURN upper(name) || suffix
    CREATE FUNCTION
CREATE FUNCTION upper(varchar) RETURNS text IMMUTABLE RETURN 'later'
    CREATE FUNCTION
CREATE FUNCTION length(varchar) RETURNS int IMMUTABLE RETURN 100
    CREATE FUNCTION
CREATE FUNCTION has_table_privilege(varchar, text) RETURNS bool RETURN false
    CREATE FUNCTION
INSERT INTO teams VALUES ('red') RETURNING *
    red|A|3
SELECT *, get_upper('b') FROM team_names
    RED|t|BS
CREATE VIEW both_overloads AS SELECT upper(name) AS defined, upper(name::text) AS built_in FROM teams
    CREATE VIEW
TABLE both_overloads
    later|RED
DROP FUNCTION upper(varchar), length(varchar), has_table_privilege(varchar, text) CASCADE
    DROP FUNCTION
TABLE team_names
    RED|t

-- Qualifiers keep their meaning.
CREATE TABLE sales (amount int)
    CREATE TABLE
INSERT INTO sales VALUES (10), (20)
    INSERT 0 2
CREATE FUNCTION public.round(numeric) RETURNS numeric IMMUTABLE RETURN 15
    CREATE FUNCTION
CREATE DOMAIN public.name AS text CHECK (VALUE <> 'refused')
    CREATE DOMAIN
CREATE VIEW shares AS WITH sales AS (SELECT sum(amount) AS amount FROM sales) SELECT s.amount, sales.amount AS total, public.round(10.6) FROM public.sales s, sales
    CREATE VIEW
TABLE shares
    10|30|15
    20|30|15
CREATE VIEW refused_name AS SELECT pg_typeof('a'::public.name)::oid = 'pg_catalog.name'::regtype
    CREATE VIEW
TABLE refused_name
    f
CREATE VIEW counted AS WITH renamed AS (SELECT 1) SELECT count(*) FROM sales
    CREATE VIEW
ALTER TABLE sales RENAME TO renamed
    ALTER TABLE
TABLE counted
    2
CREATE SCHEMA live
    CREATE SCHEMA
CREATE SCHEMA archive
    CREATE SCHEMA
CREATE TABLE live.orders AS SELECT generate_series(1, 3) AS id
    SELECT 3
CREATE TABLE archive.orders AS SELECT 1 AS id
    SELECT 1
CREATE VIEW archived AS SELECT orders.id, to_json(orders) FROM live.orders WHERE EXISTS (SELECT FROM archive.orders WHERE archive.orders.id = live.orders.id)
    CREATE VIEW
CREATE VIEW joined AS SELECT live.orders.*, archive.orders.id AS other FROM live.orders, archive.orders WHERE live.orders.id = 3
    CREATE VIEW
ALTER SCHEMA live RENAME TO current
    ALTER SCHEMA
ALTER TABLE archive.orders ADD note text
    ALTER TABLE
SELECT * FROM archived, joined
    1|{"id":1}|3|1
CREATE SEQUENCE numbers
    CREATE SEQUENCE
CREATE SEQUENCE archive.numbers START 100
    CREATE SEQUENCE
CREATE FUNCTION archive.nextval(regclass) RETURNS bigint RETURN pg_catalog.nextval($1) + 1000
    CREATE FUNCTION
CREATE DOMAIN archive.serial AS text
    CREATE DOMAIN
CREATE FUNCTION get_next(regclass) RETURNS bigint RETURN nextval($1)
    CREATE FUNCTION
SELECT set_config('search_path', 'archive, public', false)
    archive, public
CREATE TABLE public.tickets (first bigint DEFAULT archive.nextval('public.numbers'), second bigint DEFAULT get_next('numbers'), third archive.serial, fourth regclass[] DEFAULT '{orders}', fifth regtype DEFAULT 'serial')
    CREATE TABLE
SELECT set_config('search_path', 'public', false)
    public
INSERT INTO tickets DEFAULT VALUES RETURNING *
    1001|100|null|{archive.orders}|archive.serial
DROP SEQUENCE archive.numbers
    error 2BP01

-- A temporary object replaces no name in a body or a trigger condition.
CREATE TABLE admins (name text)
    CREATE TABLE
CREATE FUNCTION count_admins() RETURNS bigint SECURITY DEFINER RETURN (SELECT count(*) FROM admins)
    CREATE FUNCTION
CREATE PROCEDURE add_admin() BEGIN ATOMIC INSERT INTO admins VALUES ('added'); END
    CREATE PROCEDURE
CREATE TYPE status AS ENUM ('open', 'paid')
    CREATE TYPE
CREATE TABLE payments (state status)
    CREATE TABLE
CREATE FUNCTION skip_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END'
    CREATE FUNCTION
CREATE TRIGGER paid BEFORE INSERT ON payments FOR EACH ROW WHEN (new.state = 'paid'::public.status) EXECUTE FUNCTION skip_row()
    CREATE TRIGGER
CREATE TEMP TABLE admins AS SELECT 'guest'::text AS name
    SELECT 1
CREATE DOMAIN pg_temp.status AS public.status CHECK (false)
    CREATE DOMAIN
SELECT count_admins()
    0
CALL add_admin()
    CALL
TABLE public.admins
    added
INSERT INTO payments VALUES ('open'), ('paid') RETURNING *
    open
DISCARD TEMP
    DISCARD TEMP

-- A view or a body depends on the columns and the keys that it uses.
CREATE TABLE shows (id int PRIMARY KEY, state text, title text, unread int, last int)
    CREATE TABLE
CREATE TABLE seats (show_id int, state text, row_number int, unread int)
    CREATE TABLE
INSERT INTO shows VALUES (1, 'open', 'a', 0, 9)
    INSERT 0 1
INSERT INTO seats VALUES (1, 'sold', 1, 0), (1, 'sold', 2, 0)
    INSERT 0 2
CREATE VIEW sold AS SELECT id FROM shows WHERE EXISTS (SELECT FROM seats WHERE state = 'sold')
    CREATE VIEW
ALTER TABLE seats DROP state
    error 2BP01
ALTER TABLE seats ALTER state TYPE varchar
    error 0A000
CREATE VIEW distinct_seats AS SELECT count(*) FROM (SELECT DISTINCT * FROM seats) s
    CREATE VIEW
ALTER TABLE seats DROP row_number
    error 2BP01
DROP VIEW distinct_seats
    DROP VIEW
CREATE VIEW fields AS SELECT count(*) FROM (SELECT DISTINCT (s).* FROM seats s) expanded
    CREATE VIEW
ALTER TABLE seats DROP row_number
    error 2BP01
DROP VIEW fields
    DROP VIEW
CREATE VIEW natural_join AS SELECT title FROM shows NATURAL JOIN (SELECT 1 AS id) s
    CREATE VIEW
CREATE VIEW aliased AS SELECT e FROM shows s (a, b, c, d, e)
    CREATE VIEW
ALTER TABLE shows DROP unread CASCADE
    ALTER TABLE
SELECT * FROM natural_join, aliased
    a|9
CREATE VIEW aliased_join AS SELECT e, f FROM (shows CROSS JOIN seats) j (a, b, c, d, e, f)
    CREATE VIEW
ALTER TABLE shows ADD added int
    ALTER TABLE
TABLE aliased_join
    1|sold
    1|sold
CREATE VIEW by_key AS SELECT id, count(*) FROM shows GROUP BY id
    CREATE VIEW
CREATE VIEW titles AS SELECT id, title FROM shows GROUP BY id
    CREATE VIEW
ALTER TABLE shows DROP CONSTRAINT shows_pkey
    error 2BP01
ALTER TABLE shows DROP CONSTRAINT shows_pkey CASCADE
    ALTER TABLE
SELECT to_regclass('by_key'), to_regclass('titles')
    by_key|null
CREATE TABLE stock (id int, quantity int, note text, unread int)
    CREATE TABLE
INSERT INTO stock VALUES (1, 5), (2, 7)
    INSERT 0 2
CREATE FUNCTION get_quantity(item int) RETURNS int RETURN (SELECT quantity FROM stock WHERE id = item)
    CREATE FUNCTION
CREATE PROCEDURE set_note(item int) BEGIN ATOMIC UPDATE stock SET note = 'set' WHERE id = item; END
    CREATE PROCEDURE
ALTER TABLE stock DROP quantity
    error 2BP01
ALTER TABLE stock DROP note
    error 2BP01
ALTER TABLE stock ALTER quantity TYPE bigint
    error 0A000
ALTER TABLE stock DROP unread, ADD item int DEFAULT 0
    ALTER TABLE
ALTER TABLE stock RENAME quantity TO amount
    ALTER TABLE
ALTER TABLE stock RENAME TO inventory
    ALTER TABLE
ALTER TABLE inventory SET SCHEMA archive
    ALTER TABLE
CALL set_note(2)
    CALL
SELECT get_quantity(2), note FROM archive.inventory WHERE id = 2
    7|set
CREATE FUNCTION list_inventory() RETURNS SETOF archive.inventory BEGIN ATOMIC SELECT id, amount, note, item FROM (SELECT * FROM archive.inventory) s; END
    CREATE FUNCTION
ALTER TABLE archive.inventory ADD later int
    ALTER TABLE

-- Dropping a table drops what names its indexes.
CREATE TABLE events (id int PRIMARY KEY)
    CREATE TABLE
CREATE VIEW index_name AS SELECT 'events_pkey'::regclass::text
    CREATE VIEW
CREATE VIEW table_size AS SELECT pg_relation_size('events') IS NULL
    CREATE VIEW
ALTER TABLE events SET SCHEMA archive
    ALTER TABLE
TABLE index_name
    archive.events_pkey
DROP TABLE archive.events CASCADE
    DROP TABLE
SELECT to_regclass('index_name'), to_regclass('table_size')
    null|null
ALTER TABLE seats RENAME TO places
    ALTER TABLE

-- The expressions of a domain follow renames, and are dropped by themselves.
CREATE SCHEMA rules
    CREATE SCHEMA
CREATE FUNCTION rules.is_valid(bigint) RETURNS bool RETURN $1 > 0
    CREATE FUNCTION
CREATE SEQUENCE rules.ids
    CREATE SEQUENCE
CREATE DOMAIN checked_id AS bigint DEFAULT nextval('rules.ids') CHECK (rules.is_valid(VALUE))
    CREATE DOMAIN
CREATE DOMAIN open_status AS status DEFAULT 'open' CHECK (VALUE = ANY ('{open}'))
    CREATE DOMAIN
CREATE TABLE requests (id checked_id, state open_status CHECK (state::status <> 'paid'))
    CREATE TABLE
ALTER FUNCTION rules.is_valid RENAME TO is_positive
    ALTER FUNCTION
ALTER SEQUENCE rules.ids RENAME TO request_ids
    ALTER SEQUENCE
ALTER SCHEMA rules RENAME TO policies
    ALTER SCHEMA
ALTER TYPE status RENAME VALUE 'open' TO 'new'
    ALTER TYPE
ALTER TYPE status RENAME VALUE 'paid' TO 'open'
    ALTER TYPE
INSERT INTO requests DEFAULT VALUES RETURNING *
    1|new
DROP FUNCTION policies.is_positive
    error 2BP01
DROP SEQUENCE policies.request_ids
    error 2BP01
DROP FUNCTION policies.is_positive CASCADE
    DROP FUNCTION
INSERT INTO requests (id) VALUES (-1), (DEFAULT) RETURNING *
    -1|new
    2|new

-- Enum labels.
CREATE INDEX ON payments ((state::text))
    error 42P17
CREATE TABLE labels (label text, state status GENERATED ALWAYS AS (label::status) STORED)
    error 42P17
CREATE TYPE tier AS ENUM ('first', '', 'gold')
    CREATE TYPE
ALTER TYPE tier ADD VALUE 'before' BEFORE ''
    ALTER TYPE
ALTER TYPE tier ADD VALUE 'after' AFTER ''
    ALTER TYPE
ALTER TYPE tier RENAME VALUE '' TO 'basic'
    ALTER TYPE
ALTER TYPE tier RENAME VALUE '' TO 'missing'
    error 22023
ALTER TYPE tier ADD VALUE ''
    ALTER TYPE
SELECT enum_range(NULL::tier)
    {first,before,basic,after,gold,""}
CREATE VIEW best_tier AS SELECT s.tier FROM (SELECT 'gold'::tier) s
    CREATE VIEW
ALTER TYPE tier RENAME TO rank
    ALTER TYPE
TABLE best_tier
    gold

-- A type change keeps the types of literals, and converts all columns at once.
CREATE EXTENSION citext
    CREATE EXTENSION
CREATE TABLE settings (is_on bool DEFAULT 't', since timestamp DEFAULT '2020-01-01', factor numeric DEFAULT 2 CHECK (factor > '1.5'), code char(8) DEFAULT 'abc', flag bool DEFAULT true, host inet DEFAULT '10.0.0.1')
    CREATE TABLE
INSERT INTO settings DEFAULT VALUES
    INSERT 0 1
ALTER TABLE settings ALTER is_on TYPE text, ALTER since TYPE text, ALTER factor TYPE int, ALTER code TYPE citext, ALTER flag TYPE citext, ALTER host TYPE citext
    ALTER TABLE
INSERT INTO settings DEFAULT VALUES
    INSERT 0 1
TABLE settings
    true|2020-01-01 00:00:00|2|abc|true|10.0.0.1/32
    true|2020-01-01 00:00:00|2|abc|true|10.0.0.1/32
CREATE TABLE prices (id int PRIMARY KEY, parent int REFERENCES prices, low numeric, high numeric, fee int, CHECK (low <= high))
    CREATE TABLE
INSERT INTO prices VALUES (1, 1, 1.5, 2.5, 7)
    INSERT 0 1
ALTER TABLE prices ALTER low TYPE int USING high * 100, ALTER high TYPE int USING low * 100
    error 23514
    check constraint "prices_check" of relation "prices" is violated by some row / 
ALTER TABLE prices ALTER id TYPE text USING 'a', ALTER parent TYPE text USING 'b'
    error 23503
    insert or update on table "prices" violates foreign key constraint "prices_parent_fkey" / Key (parent)=(b) is not present in table "prices".
ALTER TABLE prices ALTER low TYPE int USING low * 100, ALTER high TYPE int USING high * 100 + fee, DROP fee, ALTER id TYPE text, ALTER parent TYPE text
    ALTER TABLE
TABLE prices
    1|1|150|257

-- Storing a name needs USAGE on its schema.
CREATE ROLE definition_guest
    CREATE ROLE
CREATE SCHEMA private
    CREATE SCHEMA
CREATE FUNCTION private.get_key() RETURNS text IMMUTABLE RETURN 'secret'
    CREATE FUNCTION
CREATE FUNCTION private.keep_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN new; END'
    CREATE FUNCTION
CREATE TYPE private.level AS ENUM ('secret')
    CREATE TYPE
CREATE SEQUENCE private.ids
    CREATE SEQUENCE
GRANT USAGE ON private.ids TO definition_guest
    GRANT
CREATE TABLE granted (key text DEFAULT private.get_key(), id int DEFAULT nextval('private.ids'), level text DEFAULT 'secret'::private.level)
    CREATE TABLE
GRANT ALL ON granted TO definition_guest
    GRANT
CREATE FUNCTION count_places() RETURNS bigint RETURN (SELECT count(*) FROM places)
    CREATE FUNCTION
SET ROLE definition_guest
    SET
INSERT INTO granted DEFAULT VALUES RETURNING *
    secret|1|secret
SELECT count_places()
    error 42501
CREATE TEMP VIEW own_view AS SELECT 1
    CREATE VIEW
CREATE TEMP VIEW other_view AS TABLE own_view
    CREATE VIEW
TABLE other_view
    1
CREATE TEMP TABLE copied (key text DEFAULT private.get_key())
    error 42501
CREATE TEMP TABLE copied (level private.level)
    error 42501
CREATE TEMP TABLE copied (id int DEFAULT nextval('private.ids'))
    error 42501
CREATE TEMP TABLE copied (key text)
    CREATE TABLE
CREATE INDEX ON copied (private.get_key())
    error 42501
CREATE TRIGGER copying BEFORE INSERT ON copied FOR EACH ROW EXECUTE FUNCTION private.keep_row()
    error 42501
CREATE FUNCTION pg_temp.echo(key text DEFAULT private.get_key()) RETURNS text RETURN key
    error 42501
CREATE FUNCTION pg_temp.echo() RETURNS text RETURN private.get_key()
    error 42501
SELECT enum_range(NULL::private.level)
    error 42501
SELECT set_config('role', 'none', false)
    none
DISCARD TEMP
    DISCARD TEMP
DROP OWNED BY definition_guest
    DROP OWNED
DROP ROLE definition_guest
    DROP ROLE

-- A change of a column's type needs no privilege on the names in stored text, and keeps the conversions of arguments.
CREATE ROLE retyping_owner
    CREATE ROLE
CREATE SCHEMA restricted
    CREATE SCHEMA
CREATE TYPE restricted.status AS ENUM ('open')
    CREATE TYPE
CREATE FUNCTION restricted.is_valid(numeric) RETURNS bool IMMUTABLE RETURN true
    CREATE FUNCTION
CREATE TABLE retyped (state restricted.status DEFAULT 'open', price int CHECK (restricted.is_valid(price)))
    CREATE TABLE
CREATE FUNCTION restricted.is_valid(bigint) RETURNS bool IMMUTABLE RETURN false
    CREATE FUNCTION
ALTER TABLE retyped OWNER TO retyping_owner
    ALTER TABLE
SET ROLE retyping_owner
    SET
ALTER TABLE retyped ALTER state TYPE text
    ALTER TABLE
SELECT set_config('role', 'none', false)
    none
ALTER TABLE retyped ALTER price TYPE bigint
    ALTER TABLE
INSERT INTO retyped (price) VALUES (1) RETURNING *
    open|1
DROP TABLE retyped
    DROP TABLE
DROP ROLE retyping_owner
    DROP ROLE

-- A body does not depend on the columns that are added after it.
CREATE TABLE venues (id int PRIMARY KEY, city text)
    CREATE TABLE
INSERT INTO venues VALUES (1, 'Oslo')
    INSERT 0 1
CREATE FUNCTION list_venues() RETURNS SETOF venues BEGIN ATOMIC SELECT * FROM venues; END
    CREATE FUNCTION
CREATE FUNCTION move_venue() RETURNS venues BEGIN ATOMIC UPDATE venues SET id = id + 1 RETURNING *; END
    CREATE FUNCTION
ALTER TABLE venues ADD capacity int
    ALTER TABLE
ALTER TABLE venues ADD remark text
    ALTER TABLE
ALTER TABLE venues ALTER capacity TYPE text
    ALTER TABLE
ALTER TABLE venues DROP capacity
    ALTER TABLE
CREATE FUNCTION list_remarks() RETURNS SETOF venues BEGIN ATOMIC SELECT * FROM venues; END
    CREATE FUNCTION
ALTER TABLE venues DROP remark
    error 2BP01
DROP FUNCTION list_remarks
    DROP FUNCTION
ALTER TABLE venues RENAME remark TO remarks
    ALTER TABLE
ALTER TABLE venues DROP remarks
    ALTER TABLE
ALTER TABLE venues DROP city
    error 2BP01
SELECT * FROM move_venue()
    2|Oslo
SELECT * FROM list_venues()
    2|Oslo
-- A field selection from a whole row follows a rename.
CREATE TABLE plays (id int, title text)
    CREATE TABLE
INSERT INTO plays VALUES (1, 'a')
    INSERT 0 1
CREATE VIEW play_titles AS SELECT (p).title, (p.*).title || title AS twice, (SELECT title FROM (SELECT (p).title) q) AS nested FROM plays p ORDER BY title
    CREATE VIEW
ALTER TABLE plays RENAME title TO name
    ALTER TABLE
ALTER TABLE plays ADD title text DEFAULT 'b'
    ALTER TABLE
ALTER TABLE plays RENAME title TO subtitle
    ALTER TABLE
ALTER TABLE plays RENAME TO dramas
    ALTER TABLE
SELECT title, twice, nested FROM play_titles
    a|aa|a
