-- Statements of the loader. Each COPY is one transaction. Loaded rows bring their ids, as in a restored dump.

-- name: copy_shows
COPY shows (id, name, available) FROM STDIN;

-- name: copy_sections
COPY sections (id, show_id, number, price_cents) FROM STDIN;

-- name: copy_seats
COPY seats (id, section_id, number) FROM STDIN;

-- name: copy_customers
COPY customers (id, name, email) FROM STDIN;

-- name: copy_orders
COPY orders (id, customer_id, total_cents, created_at) FROM STDIN;

-- name: copy_payments
COPY payments (id, order_id, request_id, idempotency_key, amount_cents, created_at) FROM STDIN;

-- name: copy_tickets
COPY tickets (id, order_id, number, document) FROM STDIN WITH (FORMAT binary);

-- name: skip_loaded_ids
SELECT setval('orders_id_seq', $1), setval('payments_id_seq', $1);
