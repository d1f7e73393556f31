-- name: drop_tables
DROP TABLE IF EXISTS query_items, query_owners, query_seats, query_sections, query_shows, query_holds, query_events, query_counters;

-- name: vacuum
VACUUM ANALYZE query_shows, query_sections, query_seats;

-- name: insert_shows
INSERT INTO query_shows SELECT s, 'Show ' || s FROM generate_series(0, $1 - 1) s;

-- name: insert_sections
INSERT INTO query_sections SELECT s, n, 1000 + n % 10 FROM generate_series(0, $1 - 1) s, generate_series(0, $2 - 1) n;

-- name: insert_owners
INSERT INTO query_owners SELECT generate_series(0, $1 - 1);

-- name: copy_seats
COPY query_seats FROM STDIN;

-- Bulk load

-- name: drop_items
DROP TABLE IF EXISTS query_items;

-- name: create_items
CREATE TABLE query_items (owner_id int, item_id int, code bigint NOT NULL, document bytea, PRIMARY KEY (owner_id, item_id));

-- name: index_items
CREATE INDEX ON query_items (code);

-- name: reference_owners
ALTER TABLE query_items ADD FOREIGN KEY (owner_id) REFERENCES query_owners;

-- name: copy_narrow_items
COPY query_items (owner_id, item_id, code) FROM STDIN;

-- name: copy_wide_items
COPY query_items FROM STDIN (FORMAT binary);

-- name: sum_items
SELECT sum(code + coalesce(length(document), 0))::bigint FROM query_items;

-- name: get_item
SELECT code + length(document) FROM query_items WHERE owner_id = $1 AND item_id = $2;

-- The sale, and reads during it

-- name: swap_pair
UPDATE query_seats SET hold_id = CASE WHEN hold_id IS NULL THEN 1 END
WHERE show_id = $1 AND section_id = $2 AND seat_id IN ($3, $3 + 1);

-- name: count_free_seats
SELECT count(*) FROM query_seats WHERE show_id = $1 AND hold_id IS NULL;

-- name: get_seat_map
SELECT section_id, seat_id, hold_id IS NULL FROM query_seats WHERE show_id = $1 ORDER BY section_id, seat_id;

-- name: report_by_show
SELECT count(hold_id) + sum(code)::bigint FROM query_seats GROUP BY show_id ORDER BY show_id;

-- name: report_revenue
SELECT sum(price_cents) FROM query_seats JOIN query_sections USING (show_id, section_id) JOIN query_shows USING (show_id)
WHERE hold_id IS NOT NULL GROUP BY name ORDER BY 1 DESC, name LIMIT 5;

-- name: report_highest_codes
SELECT code, hold_id FROM query_seats ORDER BY code DESC LIMIT 10;

-- Secondary index

-- name: index_seats
CREATE INDEX query_seats_code ON query_seats (code);

-- name: drop_seat_index
DROP INDEX IF EXISTS query_seats_code;

-- name: find_seat
SELECT show_id, section_id, seat_id, hold_id FROM query_seats WHERE code = $1;

-- name: get_seat_code
SELECT code FROM query_seats WHERE show_id = $1 AND section_id = $2 AND seat_id = $3;

-- Expiries and claims

-- name: drop_holds
DROP TABLE IF EXISTS query_holds;

-- name: create_holds
CREATE TABLE query_holds (show_id int, hold_id int, expires_at int NOT NULL, status text NOT NULL, PRIMARY KEY (show_id, hold_id));

-- name: insert_holds
INSERT INTO query_holds SELECT s, n, n % 2, 'held' FROM generate_series(0, $1 - 1) s, generate_series(0, $2 - 1) n;

-- name: expire_holds
UPDATE query_holds SET status = 'expired' WHERE status = 'held' AND expires_at < 1;

-- name: delete_expired_holds
DELETE FROM query_holds WHERE status = 'expired';

-- name: count_holds
SELECT count(*) FROM query_holds WHERE status = $1;

-- name: claim_hold
UPDATE query_holds SET status = 'paid'
WHERE show_id = 0 AND hold_id = (
    SELECT hold_id FROM query_holds WHERE show_id = 0 AND status = 'held' ORDER BY hold_id LIMIT 1 FOR UPDATE SKIP LOCKED
) RETURNING hold_id::bigint;

-- Serial keys

-- name: create_events
CREATE TABLE query_events (event_id bigserial PRIMARY KEY, amount int NOT NULL);

-- name: fill_events
INSERT INTO query_events (amount) SELECT 0 FROM generate_series(1, $1);

-- name: insert_event
INSERT INTO query_events (amount) VALUES (1) RETURNING event_id;

-- name: sum_events
SELECT sum(amount) FROM query_events;

-- One row with many versions

-- name: create_counters
CREATE TABLE query_counters (counter_id int PRIMARY KEY, update_count bigint NOT NULL, writer text);

-- name: insert_counter
INSERT INTO query_counters VALUES (1, 0);

-- name: update_counter
UPDATE query_counters SET update_count = update_count + 1, writer = $1 WHERE counter_id = 1;

-- name: get_counter
SELECT update_count FROM query_counters WHERE counter_id = 1;
