-- A domain matches only itself exactly, and is not a preferred type.
CREATE DOMAIN price AS numeric
    CREATE DOMAIN
CREATE DOMAIN cents AS numeric
    CREATE DOMAIN
CREATE DOMAIN email AS text
    CREATE DOMAIN
CREATE FUNCTION round(price) RETURNS numeric RETURN pg_catalog.round($1 * 20) / 20
    CREATE FUNCTION
CREATE FUNCTION lower(email) RETURNS text RETURN 'email'
    CREATE FUNCTION
CREATE FUNCTION to_euros(cents) RETURNS text RETURN 'cents'
    CREATE FUNCTION
CREATE FUNCTION to_euros(double precision) RETURNS text RETURN 'float'
    CREATE FUNCTION
CREATE TABLE tickets AS SELECT 19.43::price AS amount, 'A'::email AS buyer
    SELECT 1
SELECT round(amount), round(amount + 0), round(amount::cents), round(amount, 1), lower(buyer), lower('A'), lower(buyer::text), lower('A'::varchar) FROM tickets
    SELECT 1: round numeric, round numeric, round numeric, round numeric, lower text, lower text, lower text, lower text
    19.4500000000000000|19|19|19.4|email|a|a|a
SELECT to_euros(12.5), to_euros(12.5::cents), to_euros(12.5::price), to_euros(1), to_euros('1')
    SELECT 1: to_euros text, to_euros text, to_euros text, to_euros text, to_euros text
    float|cents|float|float|float
CREATE VIEW rounded AS SELECT round(amount) AS own, round(amount + 0) AS plain, to_euros(12.5) AS first, to_euros(1::cents) AS second FROM tickets
    CREATE VIEW
TABLE rounded
    SELECT 1: own numeric, plain numeric, first text, second text
    19.4500000000000000|19|float|cents
CREATE FUNCTION pick(cents) RETURNS int RETURN 1
    CREATE FUNCTION
SELECT pick(1.5), pick(1), pick('1')
    SELECT 1: pick integer, pick integer, pick integer
    1|1|1
CREATE FUNCTION pick(real) RETURNS int RETURN 2
    CREATE FUNCTION
SELECT pick(1.5)
    error 42725
-- The search path decides among overloads with the same effective argument types.
CREATE SCHEMA tenant
    CREATE SCHEMA
CREATE FUNCTION public.get_fee(int) RETURNS int RETURN 5
    CREATE FUNCTION
CREATE FUNCTION tenant.get_fee(VARIADIC int[]) RETURNS int RETURN 0
    CREATE FUNCTION
CREATE FUNCTION public.get_tax(int) RETURNS int RETURN 19
    CREATE FUNCTION
CREATE FUNCTION tenant.get_tax(int, int DEFAULT 7) RETURNS int RETURN $2
    CREATE FUNCTION
CREATE FUNCTION public.get_rate(base int, extra int DEFAULT 1) RETURNS int RETURN 1
    CREATE FUNCTION
CREATE FUNCTION tenant.get_rate(a int, b int) RETURNS int RETURN 2
    CREATE FUNCTION
CREATE FUNCTION public.get_kind(numeric) RETURNS text RETURN 'numeric'
    CREATE FUNCTION
CREATE FUNCTION tenant.get_kind(price) RETURNS text RETURN 'price'
    CREATE FUNCTION
SELECT set_config('search_path', 'tenant, public', false)
    SELECT 1: set_config text
    tenant, public
SELECT get_fee(100), get_tax(100), get_rate(1), get_rate(1, 1), get_rate(extra => 1, base => 1), get_kind(1.0), get_kind(1::price)
    SELECT 1: get_fee integer, get_tax integer, get_rate integer, get_rate integer, get_rate integer, get_kind text, get_kind text
    0|7|1|2|1|numeric|price
CREATE VIEW public.charges AS SELECT get_fee(100), get_tax(100), get_rate(1), get_kind(1.0)
    CREATE VIEW
SELECT set_config('search_path', 'public, tenant', false)
    SELECT 1: set_config text
    public, tenant
SELECT get_fee(100), get_tax(100), get_rate(1, 1), get_kind(1::price), * FROM charges
    SELECT 1: get_fee integer, get_tax integer, get_rate integer, get_kind text, get_fee integer, get_tax integer, get_rate integer, get_kind text
    5|19|1|price|0|7|1|numeric
-- A function with the name of one of PostgreSQL is called if it matches better, or is qualified.
CREATE FUNCTION public.to_number(text, text) RETURNS numeric RETURN 1
    CREATE FUNCTION
CREATE FUNCTION public.to_number(text) RETURNS numeric RETURN 2
    CREATE FUNCTION
CREATE FUNCTION public.corr(text, text) RETURNS int RETURN 3
    CREATE FUNCTION
CREATE FUNCTION public.max(boolean) RETURNS int RETURN 4
    CREATE FUNCTION
CREATE VIEW numbers AS SELECT public.to_number('9', '9') AS first, to_number('9') AS second, corr('a', 'b'), max(true)
    CREATE VIEW
TABLE numbers
    SELECT 1: first numeric, second numeric, corr integer, max integer
    1|2|3|4
SELECT set_config('search_path', 'public, pg_catalog', false)
    SELECT 1: set_config text
    public, pg_catalog
SELECT to_number('9', '9')
    SELECT 1: to_number numeric
    1
