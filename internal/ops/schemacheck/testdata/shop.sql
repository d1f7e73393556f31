\restrict key
SET statement_timeout = 0;
SET lock_timeout = 0;
SET idle_in_transaction_session_timeout = 0;
SET transaction_timeout = 0;
SET client_encoding = 'UTF8';
SET standard_conforming_strings = on;
SELECT pg_catalog.set_config('search_path', '', false);
SET check_function_bodies = false;
SET xmloption = content;
SET client_min_messages = warning;
SET row_security = off;
CREATE EXTENSION IF NOT EXISTS btree_gist WITH SCHEMA public;
COMMENT ON EXTENSION btree_gist IS 'support for indexing common datatypes in GiST';
CREATE EXTENSION IF NOT EXISTS citext WITH SCHEMA public;
COMMENT ON EXTENSION citext IS 'data type for case-insensitive character strings';
CREATE EXTENSION IF NOT EXISTS pg_trgm WITH SCHEMA public;
COMMENT ON EXTENSION pg_trgm IS 'text similarity measurement and index searching based on trigrams';
CREATE EXTENSION IF NOT EXISTS pgcrypto WITH SCHEMA public;
COMMENT ON EXTENSION pgcrypto IS 'cryptographic functions';
CREATE TYPE public.address AS (
	city text
);
ALTER TYPE public.address OWNER TO postgres;
CREATE DOMAIN public.cents AS integer
	CONSTRAINT cents_check CHECK ((VALUE >= 0));
ALTER DOMAIN public.cents OWNER TO postgres;
CREATE FUNCTION public.announce() RETURNS trigger
    LANGUAGE plpgsql
    AS $$
DECLARE r record;
BEGIN
    PERFORM pg_notify('bookings', new.id::text);
    FOR r IN SELECT * FROM customers LOOP
        RAISE NOTICE '%;', to_tsvector(r.email);
    END LOOP;
    RETURN new;
END $$;
ALTER FUNCTION public.announce() OWNER TO postgres;
SET default_tablespace = '';
SET default_table_access_method = heap;
CREATE TABLE public.bookings (
    id integer NOT NULL,
    customer_id bigint,
    amount public.cents,
    during tstzrange
);
ALTER TABLE public.bookings OWNER TO postgres;
CREATE FUNCTION public.count_bookings() RETURNS bigint
    LANGUAGE sql
    BEGIN ATOMIC
 SELECT 1;
 SELECT count(*) AS count
    FROM public.bookings;
END;
ALTER FUNCTION public.count_bookings() OWNER TO postgres;
CREATE FUNCTION public.report() RETURNS SETOF bigint
    LANGUAGE sql
    AS $$SELECT sum(amount) FROM bookings GROUP BY ROLLUP (id)$$;
ALTER FUNCTION public.report() OWNER TO postgres;
CREATE TABLE public.customers (
    id bigint NOT NULL,
    email public.citext,
    home public.address,
    search tsvector,
    code bytea DEFAULT public.gen_random_bytes(12)
);
ALTER TABLE public.customers OWNER TO postgres;
CREATE SEQUENCE public.customers_id_seq
    START WITH 1
    INCREMENT BY 1
    NO MINVALUE
    NO MAXVALUE
    CACHE 1;
ALTER SEQUENCE public.customers_id_seq OWNER TO postgres;
ALTER SEQUENCE public.customers_id_seq OWNED BY public.customers.id;
CREATE TABLE public.log (
    at date,
    note text
)
PARTITION BY RANGE (at);
ALTER TABLE public.log OWNER TO postgres;
CREATE MATERIALIZED VIEW public.totals AS
 SELECT sum((amount)::integer) AS sum
   FROM public.bookings
  WITH NO DATA;
ALTER MATERIALIZED VIEW public.totals OWNER TO postgres;
ALTER TABLE ONLY public.customers ALTER COLUMN id SET DEFAULT nextval('public.customers_id_seq'::regclass);
COPY public.bookings (id, customer_id, amount, during) FROM stdin;
\.
COPY public.customers (id, email, home, search, code) FROM stdin;
1	it's;	\N	\N	\\xae4a06c9546b800265f18c25
\.
SELECT pg_catalog.setval('public.customers_id_seq', 1, true);
ALTER TABLE ONLY public.bookings
    ADD CONSTRAINT bookings_id_during_excl EXCLUDE USING gist (id WITH =, during WITH &&);
ALTER TABLE ONLY public.bookings
    ADD CONSTRAINT bookings_pkey PRIMARY KEY (id);
ALTER TABLE ONLY public.customers
    ADD CONSTRAINT customers_email_key UNIQUE (email);
ALTER TABLE ONLY public.customers
    ADD CONSTRAINT customers_pkey PRIMARY KEY (id);
CREATE INDEX customers_search_idx ON public.customers USING gin (search);
CREATE INDEX totals_sum_idx ON public.totals USING btree (sum);
CREATE TRIGGER announce AFTER UPDATE ON public.bookings FOR EACH ROW EXECUTE FUNCTION public.announce();
ALTER TABLE ONLY public.bookings
    ADD CONSTRAINT bookings_customer_id_fkey FOREIGN KEY (customer_id) REFERENCES public.customers(id);
ALTER TABLE public.bookings ENABLE ROW LEVEL SECURITY;
CREATE POLICY own ON public.bookings USING ((customer_id = 1));
REFRESH MATERIALIZED VIEW public.totals;
\unrestrict key
