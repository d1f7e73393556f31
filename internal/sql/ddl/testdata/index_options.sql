CREATE TABLE seats (id int PRIMARY KEY WITH (fillfactor = 80), label int, zone int, tags text[])
    CREATE TABLE
CREATE INDEX by_zone ON seats (zone) INCLUDE (label) WITH (fillfactor = 70, deduplicate_items = off) WHERE (zone > 0)
    CREATE INDEX
CREATE INDEX by_hash ON seats USING hash (zone) WITH (fillfactor = 50)
    CREATE INDEX
CREATE INDEX by_tags ON seats USING gin (tags) WITH (fastupdate)
    CREATE INDEX
CREATE INDEX by_range ON seats USING brin (zone) WITH (pages_per_range = 32)
    CREATE INDEX
CREATE INDEX plain ON seats (label)
    CREATE INDEX
ALTER TABLE seats ADD CONSTRAINT by_label UNIQUE NULLS NOT DISTINCT (label) WITH (fillfactor = '60')
    ALTER TABLE
ALTER TABLE seats ALTER id TYPE bigint, ALTER label TYPE numeric
    ALTER TABLE
TRUNCATE seats
    TRUNCATE TABLE
SELECT relname, reloptions, pg_get_indexdef(oid) FROM pg_class JOIN pg_index ON indexrelid = oid WHERE indrelid = 'seats'::regclass ORDER BY 1
    by_hash|{fillfactor=50}|CREATE INDEX by_hash ON public.seats USING hash (zone) WITH (fillfactor='50')
    by_label|{fillfactor=60}|CREATE UNIQUE INDEX by_label ON public.seats USING btree (label) NULLS NOT DISTINCT WITH (fillfactor='60')
    by_range|{pages_per_range=32}|CREATE INDEX by_range ON public.seats USING brin (zone) WITH (pages_per_range='32')
    by_tags|{fastupdate=true}|CREATE INDEX by_tags ON public.seats USING gin (tags) WITH (fastupdate='true')
    by_zone|{fillfactor=70,deduplicate_items=off}|CREATE INDEX by_zone ON public.seats USING btree (zone) INCLUDE (label) WITH (fillfactor='70', deduplicate_items=off) WHERE (zone > 0)
    plain|null|CREATE INDEX plain ON public.seats USING btree (label)
    seats_pkey|{fillfactor=80}|CREATE UNIQUE INDEX seats_pkey ON public.seats USING btree (id) WITH (fillfactor='80')
SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conname = 'by_label'
    UNIQUE NULLS NOT DISTINCT (label)
