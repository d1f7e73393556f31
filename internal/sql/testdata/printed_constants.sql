CREATE TYPE mood AS ENUM ('ok', 'bad')
    CREATE TYPE
CREATE DOMAIN day AS date
    CREATE DOMAIN
CREATE TABLE literals (a date DEFAULT 'Jan 2 2020', b timestamp(0) DEFAULT '2020-01-02T03:04:05.6', c time DEFAULT '3:04', d uuid DEFAULT 'A0EEBC999C0B4EF8BB6D6BB9BD380A11', e jsonb DEFAULT '{"b":1,"a":[1,2]}', f json DEFAULT '{"b":1}', g int[] DEFAULT '{1, 2}', h bytea DEFAULT 'abc', i numeric(10,2) DEFAULT '1.555', j float8 DEFAULT '1.50', k bigint DEFAULT ' 5', l mood[] DEFAULT '{ ok}', m day DEFAULT 'epoch', n interval[] DEFAULT '{15 minutes}', o numeric DEFAULT 'NaN', p bit(3) DEFAULT B'101')
    CREATE TABLE
CREATE TABLE numbers (a bigint DEFAULT 5000000000, b numeric DEFAULT -1.5, c int DEFAULT -2147483648, d bigint DEFAULT -5000000000, e numeric DEFAULT 99999999999999999999, f numeric DEFAULT 0::numeric, g int DEFAULT 0x10)
    CREATE TABLE
CREATE TABLE casts (a varchar(5) DEFAULT 'abc'::varchar(2), b numeric DEFAULT '1.555'::numeric(10,2), c timestamp DEFAULT '2020-01-02'::timestamp(3), d char(3) DEFAULT 'a'::char(3), e interval(0) DEFAULT '1 min'::interval(0), f text[] DEFAULT ARRAY[]::text[], g varchar[] DEFAULT ARRAY['a']::varchar[], h date DEFAULT 'epoch'::day)
    CREATE TABLE
CREATE TABLE calls (a text DEFAULT lower('A'), b timestamp DEFAULT (now() AT TIME ZONE 'utc'), c timestamp DEFAULT timezone('utc', now()), d timestamptz DEFAULT now() + '24 hours', e text DEFAULT 'a' || 'b', f text[] DEFAULT ARRAY['a', 'b'], g text DEFAULT md5(random()::text), h text DEFAULT encode('a', 'hex'), i text DEFAULT coalesce(current_setting('a.b', true), 'none'))
    CREATE TABLE
SELECT adrelid::regclass::text, adnum, pg_get_expr(adbin, adrelid), pg_get_expr(adbin, adrelid, true) FROM pg_attrdef ORDER BY 1, 2
    SELECT 40: adrelid text, adnum smallint, pg_get_expr text, pg_get_expr text
    calls|1|lower('A'::text)|lower('A'::text)
    calls|2|(now() AT TIME ZONE 'utc'::text)|(now() AT TIME ZONE 'utc'::text)
    calls|3|timezone('utc'::text, now())|timezone('utc'::text, now())
    calls|4|(now() + '24:00:00'::interval)|now() + '24:00:00'::interval
    calls|5|('a'::text || 'b'::text)|'a'::text || 'b'::text
    calls|6|ARRAY['a'::text, 'b'::text]|ARRAY['a'::text, 'b'::text]
    calls|7|md5((random())::text)|md5(random()::text)
    calls|8|encode('\x61'::bytea, 'hex'::text)|encode('\x61'::bytea, 'hex'::text)
    calls|9|COALESCE(current_setting('a.b'::text, true), 'none'::text)|COALESCE(current_setting('a.b'::text, true), 'none'::text)
    casts|1|'abc'::character varying(2)|'abc'::character varying(2)
    casts|2|1.555::numeric(10,2)|1.555::numeric(10,2)
    casts|3|'2020-01-02 00:00:00'::timestamp(3) without time zone|'2020-01-02 00:00:00'::timestamp(3) without time zone
    casts|4|'a'::character(3)|'a'::character(3)
    casts|5|'00:01:00'::interval(0)|'00:01:00'::interval(0)
    casts|6|ARRAY[]::text[]|ARRAY[]::text[]
    casts|7|ARRAY['a'::character varying]|ARRAY['a'::character varying]
    casts|8|('1970-01-01'::date)::day|'1970-01-01'::date::day
    literals|1|'2020-01-02'::date|'2020-01-02'::date
    literals|2|'2020-01-02 03:04:05.6'::timestamp without time zone|'2020-01-02 03:04:05.6'::timestamp without time zone
    literals|3|'03:04:00'::time without time zone|'03:04:00'::time without time zone
    literals|4|'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11'::uuid|'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11'::uuid
    literals|5|'{"a": [1, 2], "b": 1}'::jsonb|'{"a": [1, 2], "b": 1}'::jsonb
    literals|6|'{"b":1}'::json|'{"b":1}'::json
    literals|7|'{1,2}'::integer[]|'{1,2}'::integer[]
    literals|8|'\x616263'::bytea|'\x616263'::bytea
    literals|9|1.555|1.555
    literals|10|'1.5'::double precision|'1.5'::double precision
    literals|11|'5'::bigint|'5'::bigint
    literals|12|'{ok}'::mood[]|'{ok}'::mood[]
    literals|13|'1970-01-01'::date|'1970-01-01'::date
    literals|14|'{00:15:00}'::interval[]|'{00:15:00}'::interval[]
    literals|15|'NaN'::numeric|'NaN'::numeric
    literals|16|'101'::"bit"|'101'::"bit"
    numbers|1|'5000000000'::bigint|'5000000000'::bigint
    numbers|2|'-1.5'::numeric|'-1.5'::numeric
    numbers|3|'-2147483648'::integer|'-2147483648'::integer
    numbers|4|'-5000000000'::bigint|'-5000000000'::bigint
    numbers|5|'99999999999999999999'::numeric|'99999999999999999999'::numeric
    numbers|6|(0)::numeric|0::numeric
    numbers|7|16|16
CREATE TABLE checked (day date CHECK ('Jan 2 2020' < day), document jsonb CHECK (document @> '{"b":1}') CHECK (jsonb_typeof(document) = 'object') CHECK (document ->> 'a' IS NOT NULL), name text CHECK (name ~ '^a') CHECK (name LIKE 'a%') CHECK (lower(name) <> ALL (ARRAY['a', 'b'])))
    CREATE TABLE
SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid = 'checked'::regclass
    SELECT 7: pg_get_constraintdef text
    CHECK (('2020-01-02'::date < day))
    CHECK (((document ->> 'a'::text) IS NOT NULL))
    CHECK ((document @> '{"b": 1}'::jsonb))
    CHECK ((jsonb_typeof(document) = 'object'::text))
    CHECK ((lower(name) <> ALL (ARRAY['a'::text, 'b'::text])))
    CHECK ((name ~ '^a'::text))
    CHECK ((name ~~ 'a%'::text))
CREATE INDEX ON checked ((document ->> 'a'), coalesce(name, '')) WHERE name <> 'x' AND day IS NULL
    CREATE INDEX
SELECT indexdef FROM pg_indexes WHERE tablename = 'checked'
    SELECT 1: indexdef text
    CREATE INDEX checked_expr_coalesce_idx ON public.checked USING btree (((document ->> 'a'::text)), COALESCE(name, ''::text)) WHERE ((name <> 'x'::text) AND (day IS NULL))
CREATE TABLE names (a text DEFAULT 'numbers'::regclass::text, b text DEFAULT 'mood'::regtype::text)
    CREATE TABLE
SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = 'names'::regclass ORDER BY adnum
    SELECT 2: pg_get_expr text
    ('numbers'::regclass)::text
    ('mood'::regtype)::text
