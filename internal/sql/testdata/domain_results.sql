-- A result keeps a domain where PostgreSQL does, and otherwise loses its modifier too.
CREATE DOMAIN price AS numeric(10, 2) CHECK (VALUE > 0)
    CREATE DOMAIN
CREATE DOMAIN code AS varchar(3)
    CREATE DOMAIN
CREATE DOMAIN day AS date
    CREATE DOMAIN
CREATE DOMAIN seat_list AS text[]
    CREATE DOMAIN
CREATE TYPE color AS ENUM ('red')
    CREATE TYPE
CREATE DOMAIN paint AS color
    CREATE DOMAIN
CREATE DOMAIN document AS jsonb
    CREATE DOMAIN
CREATE DOMAIN moment AS timestamptz(0)
    CREATE DOMAIN
CREATE TABLE tickets (amount price, fee numeric(10, 2), label code, sold day, seats seat_list, shade paint, amounts price[], notes document, start moment)
    CREATE TABLE
INSERT INTO tickets VALUES (10, 1, 'a', '2030-01-01', '{A1,A2}', 'red', '{1}', '{"a": 1}', '2030-01-01')
    INSERT 0 1
CREATE FUNCTION list_types(regclass) RETURNS text LANGUAGE sql AS $$ SELECT string_agg(format_type(atttypid, atttypmod), ', ' ORDER BY attnum) FROM pg_attribute WHERE attrelid = $1 AND attnum > 0 $$
    CREATE FUNCTION
CREATE FUNCTION get_price() RETURNS price RETURN 1
    CREATE FUNCTION
CREATE FUNCTION describe(query text) RETURNS text LANGUAGE plpgsql AS $$ DECLARE result text; BEGIN EXECUTE 'CREATE TABLE described AS SELECT * FROM (' || query || ') s (a, b, c, d, e)'; result := list_types(to_regclass('described')); DROP TABLE described; RETURN result; END $$
    CREATE FUNCTION
SELECT describe('SELECT NULLIF(amount, 0), coalesce(amount, fee), coalesce(fee, amount), coalesce(amount, amount), coalesce(amount, NULL) FROM tickets')
    SELECT 1: describe text
    numeric, numeric, numeric, price, numeric
SELECT describe('SELECT fee::price, amount::numeric, amount::numeric(10, 2), get_price(), (SELECT amount) FROM tickets')
    SELECT 1: describe text
    price, numeric, numeric(10,2), price, price
SELECT describe('SELECT NULLIF(fee, 0), NULLIF(sold, now()), NULLIF(label, label), greatest(amount, amount), least(amount, fee) FROM tickets')
    SELECT 1: describe text
    numeric(10,2), date, text, price, numeric
SELECT describe('SELECT CASE WHEN fee > 0 THEN amount END, CASE WHEN fee > 0 THEN amount ELSE amount END, +amount, abs(amount), label COLLATE "C" FROM tickets')
    SELECT 1: describe text
    numeric, price, numeric, numeric, code
SELECT describe('SELECT amount, amount, label, sold, seats FROM tickets UNION ALL SELECT amount, fee, label, NULL, seats FROM tickets')
    SELECT 1: describe text
    price, numeric, code, date, seat_list
SELECT describe('SELECT max(amount), min(sold), any_value(amount), array_agg(amount), max(seats) FROM tickets')
    SELECT 1: describe text
    numeric, date, price, price[], text[]
SELECT describe('SELECT mode() WITHIN GROUP (ORDER BY amount), percentile_disc(0.5) WITHIN GROUP (ORDER BY amount), min(label), array_agg(seats), max(start) FROM tickets')
    SELECT 1: describe text
    price, price, text, text[], timestamp with time zone
SELECT describe('SELECT lag(amount) OVER (), lead(amount, 1) OVER (), lag(amount, 1, 0) OVER (), first_value(amount) OVER (), lag(amount, 1, amount) OVER () FROM tickets')
    SELECT 1: describe text
    price, price, numeric, price, price
SELECT describe('SELECT seats[1], seats[1:1], seats || seats, array_append(seats, ''x''), array_reverse(seats) FROM tickets')
    SELECT 1: describe text
    text, text[], text[], text[], text[]
SELECT describe('SELECT amounts[1], amounts[1:1], unnest(amounts), ARRAY[amount], ARRAY(SELECT amount) FROM tickets')
    SELECT 1: describe text
    price, price[], price, price[], price[]
SELECT describe('SELECT amounts || amounts, array_append(amounts, 0), array_append(amounts, amount), array_remove(amounts, amount), ARRAY[amount, 0] FROM tickets')
    SELECT 1: describe text
    price[], numeric[], price[], price[], numeric[]
SELECT describe('SELECT label::text, label::varchar, shade::color, notes[''a''], "numeric"(amount) FROM tickets')
    SELECT 1: describe text
    text, character varying, color, jsonb, numeric
SELECT describe('SELECT seats::text[], amounts::numeric[], date(sold), timestamptz(start), (tickets).amount FROM tickets')
    SELECT 1: describe text
    text[], numeric[], date, timestamp with time zone, price
SELECT describe('SELECT amount, label, sold, 1, 2 FROM tickets FULL JOIN (SELECT amount, ''a''::text AS label, sold FROM tickets) o USING (amount, label, sold)')
    SELECT 1: describe text
    price, character varying, day, integer, integer
SELECT describe('SELECT amount, label, fee, 1, 2 FROM tickets LEFT JOIN (SELECT fee AS amount, label, amount AS fee FROM tickets) o USING (amount, label, fee)')
    SELECT 1: describe text
    numeric, code, numeric, integer, integer
SELECT describe('VALUES (1::price, 1::price, 1.0, NULL, 1), (2::price, 2, 2::price, 1::price, 1)')
    SELECT 1: describe text
    price, numeric, numeric, numeric, integer
CREATE TABLE rates AS SELECT NULLIF(amount, 0) AS rate, fee::price AS checked FROM tickets
    SELECT 1
UPDATE rates SET rate = 0.0725 RETURNING rate
    UPDATE 1: rate numeric
    0.0725
UPDATE rates SET checked = -1
    error 23514
CREATE VIEW prices AS SELECT fee::price, coalesce(amount, fee), lag(amount) OVER () FROM tickets
    CREATE VIEW
SELECT list_types('prices'), * FROM prices
    SELECT 1: list_types text, fee numeric(10,2), coalesce numeric, lag numeric(10,2)
    price, numeric, price|1.00|10.00|null
CREATE DOMAIN required AS int NOT NULL
    CREATE DOMAIN
CREATE TABLE counts AS SELECT 1::required AS n
    SELECT 1
CREATE TABLE outer_nulls AS SELECT (SELECT n FROM counts WHERE false) AS missing, lag(n) OVER () FROM counts
    SELECT 1
TABLE outer_nulls
    SELECT 1: missing integer, lag integer
    null|null
-- A violation names its domain.
CREATE FUNCTION describe_violation(query text) RETURNS text LANGUAGE plpgsql AS $$ DECLARE schema text; name text; BEGIN EXECUTE query; EXCEPTION WHEN integrity_constraint_violation THEN GET STACKED DIAGNOSTICS schema = SCHEMA_NAME, name = PG_DATATYPE_NAME; RETURN schema || '.' || name; END $$
    CREATE FUNCTION
CREATE DOMAIN small_price AS price
    CREATE DOMAIN
SELECT describe_violation('INSERT INTO tickets VALUES (0)'), describe_violation('SELECT NULL::required'), describe_violation('SELECT 0::small_price')
    SELECT 1: describe_violation text, describe_violation text, describe_violation text
    public.price|public.required|public.small_price
-- VALUE has the collation of the base type.
CREATE DOMAIN upper_code AS text COLLATE "C" CHECK (VALUE = upper(VALUE))
    CREATE DOMAIN
SELECT 'é'::upper_code
    error 23514
CREATE DOMAIN ascii_text AS text COLLATE "C"
    CREATE DOMAIN
CREATE DOMAIN upper_ascii AS ascii_text CHECK (VALUE = upper(VALUE))
    CREATE DOMAIN
SELECT 'é'::upper_ascii
    SELECT 1: upper_ascii text
    é
-- A domain over an array adds a dimension only beside a plain array.
SELECT ARRAY[seats, '{B1,B2}'::text[]], ARRAY[seats, seats]::text[], ARRAY[seats::text[], seats::text[]] FROM tickets
    SELECT 1: array text[], array text[], array text[]
    {{A1,A2},{B1,B2}}|{"{A1,A2}","{A1,A2}"}|{{A1,A2},{A1,A2}}
