-- Statements of the loader. Each COPY is one transaction.

-- name: list_own_objects
SELECT 'TABLE'::text, quote_ident(relname), obj_description(oid, 'pg_class') FROM pg_class
WHERE relkind = 'r' AND relnamespace = (SELECT oid FROM pg_namespace WHERE nspname = current_schema()) AND obj_description(oid, 'pg_class') LIKE $1
UNION ALL
SELECT 'FUNCTION', quote_ident(proname) || '(' || pg_get_function_identity_arguments(oid) || ')', obj_description(oid, 'pg_proc') FROM pg_proc
WHERE pronamespace = (SELECT oid FROM pg_namespace WHERE nspname = current_schema()) AND obj_description(oid, 'pg_proc') LIKE $1;

-- name: copy_shows
COPY shows (show_id, name) FROM STDIN;

-- name: copy_sections
COPY sections (show_id, section_id, price_cents, available) FROM STDIN;

-- name: copy_seats
COPY seats (show_id, section_id, seat_id) FROM STDIN;

-- name: copy_customers
COPY customers (customer_id, name, email) FROM STDIN;

-- name: copy_orders
COPY orders (customer_id, order_id, show_id, section_id, total_cents) FROM STDIN;

-- name: copy_payments
COPY payments (customer_id, order_id, payment_id, idempotency_key, amount_cents) FROM STDIN;

-- name: copy_tickets
COPY tickets (customer_id, order_id, ticket_id, document) FROM STDIN WITH (FORMAT binary);

-- name: vacuum
VACUUM (FREEZE, ANALYZE) shows, sections, seats, customers, orders, payments, tickets;

-- name: insert_dataset
INSERT INTO onsale_datasets (dataset_id, definition) VALUES ($1, $2) ON CONFLICT DO NOTHING;

-- name: get_dataset
SELECT definition FROM onsale_datasets;

-- name: insert_filled_shard
INSERT INTO onsale_filled_shards (shard_index, shard_count) VALUES ($1, $2) ON CONFLICT DO NOTHING;

-- name: scan_filled_shards
SELECT shard_count FROM onsale_filled_shards;

-- name: insert_run
INSERT INTO onsale_runs (run_id) VALUES ($1);
