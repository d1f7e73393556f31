-- name: drop_tables
DROP TABLE IF EXISTS append_lists, append_runs;

-- name: insert_run
INSERT INTO append_runs VALUES ($1) ON CONFLICT DO NOTHING;

-- name: find_run
SELECT run_id FROM append_runs WHERE run_id = $1;

-- name: run_operations
SELECT append_run_operations($1, $2, $3);

-- name: read_lists
SELECT slot, elements FROM append_lists WHERE slot = ANY ($1) AND generation = $2;

-- name: read_list
SELECT elements FROM append_lists WHERE slot = $1 AND generation = $2;

-- name: lock_list
SELECT elements FROM append_lists WHERE slot = $1 AND generation = $2 FOR UPDATE;

-- name: append_element
INSERT INTO append_lists VALUES ($1, $2, $3)
ON CONFLICT (slot, generation) DO UPDATE SET elements = append_lists.elements || excluded.elements;

-- name: scan_slot
SELECT generation, elements FROM append_lists WHERE slot = $1;
