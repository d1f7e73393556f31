-- name: drop_tables
DROP TABLE IF EXISTS hotrow_counters, hotrow_entries;

-- name: add_reference
ALTER TABLE hotrow_entries ADD COLUMN counter_id int REFERENCES hotrow_counters;

-- name: insert_counter
INSERT INTO hotrow_counters VALUES ($1, $2) ON CONFLICT DO NOTHING;

-- name: decrement
UPDATE hotrow_counters SET remaining = remaining - 1 WHERE counter_id = $1 AND remaining >= 1;

-- name: take_value
UPDATE hotrow_counters SET remaining = remaining - 1 WHERE counter_id = $1 AND remaining >= 1 RETURNING remaining;

-- name: decrement_spanning
SELECT hotrow_decrement($1, $2, $3);

-- name: take_value_spanning
SELECT hotrow_take_value($1, $2, $3);

-- name: read_value
SELECT hotrow_read_value($1, $2, $3);

-- name: get_counter
SELECT remaining FROM hotrow_counters WHERE counter_id = $1;

-- name: scan_entries
SELECT request_id FROM hotrow_entries WHERE bucket_id = $1;
