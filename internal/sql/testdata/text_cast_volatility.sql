-- A conversion through text is as volatile as the input and output functions of its types.
CREATE TABLE holds (id int, duration interval, durations interval[], tags text[], line text, start time)
    CREATE TABLE
CREATE INDEX ON holds ((duration::text))
    error 42P17
CREATE INDEX ON holds ((duration::varchar(9)))
    error 42P17
CREATE INDEX ON holds (text(duration))
    error 42P17
CREATE INDEX ON holds ((line || duration))
    error 42P17
CREATE INDEX ON holds ((durations::text[]))
    error 42P17
CREATE INDEX ON holds ((line::interval))
    error 42P17
CREATE INDEX ON holds ((line::int[]))
    error 42P17
CREATE INDEX ON holds ((line::time))
    error 42P17
CREATE INDEX ON holds (id) WHERE line <> interval '1 min'::text
    error 42P17
ALTER TABLE holds ADD search text GENERATED ALWAYS AS (tags::text) STORED
    error 42P17
CREATE INDEX ON holds ((start::text), (id || line), (tags::varchar[]), quote_literal(id), (duration + '1 min'), (tags || '{a}'))
    CREATE INDEX
CREATE INDEX ON holds (quote_literal(duration))
    error 42P17
-- No plan keeps the IntervalStyle of its first execution.
CREATE FUNCTION get_label() RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN 'held for ' || interval '15 min'; END $$
    CREATE FUNCTION
CREATE VIEW labels AS SELECT interval '15 min'::text AS label, ARRAY[interval '1 hour']::text[] AS labels
    CREATE VIEW
SELECT set_config('intervalstyle', 'iso_8601', false)
    SELECT 1: set_config text
    iso_8601
SELECT 'held for ' || interval '15 min', get_label(), * FROM labels
    SELECT 1: ?column? text, get_label text, label text, labels text[]
    held for PT15M|held for PT15M|PT15M|{PT1H}
SELECT set_config('intervalstyle', 'postgres', false)
    SELECT 1: set_config text
    postgres
SELECT 'held for ' || interval '15 min', get_label(), * FROM labels
    SELECT 1: ?column? text, get_label text, label text, labels text[]
    held for 00:15:00|held for 00:15:00|00:15:00|{01:00:00}
