-- Prepared statements of the interactive style. The driver runs them between BEGIN and COMMIT, in
-- the order and with the branches of functions.sql.

-- name: count_customer_seats
SELECT count(*) FROM seats s JOIN holds h ON h.id = s.hold_id WHERE h.customer_id = $1 AND h.show_id = $2;

-- name: get_price
SELECT price_cents FROM sections WHERE id = $1;

-- name: claim_seats
SELECT number FROM seats WHERE section_id = $2 AND number >= $3 AND number < $4 AND status = 'available'
ORDER BY number LIMIT $5 FOR UPDATE SKIP LOCKED;

-- name: count_available_seats
SELECT count(*) FROM seats WHERE section_id = $1 AND status = 'available';

-- name: insert_hold
INSERT INTO holds (show_id, section_id, request_id, customer_id, seat_numbers, amount_cents, status, created_at, expires_at)
VALUES ($1, $2, $3, $4, $5, $6, 'held', now(), now() + $7 * interval '1 millisecond')
RETURNING id;

-- name: assign_seats
UPDATE seats SET status = 'held', hold_id = $3 WHERE section_id = $1 AND number = ANY ($2);

-- name: add_to_available
UPDATE shows SET available = available + $2 WHERE id = $1;

-- name: mark_hold_paid
UPDATE holds SET status = 'paid', expires_at = NULL WHERE id = $3 AND customer_id = $4 AND status = 'held'
RETURNING amount_cents;

-- name: find_payment
SELECT id FROM payments WHERE idempotency_key = $2;

-- name: mark_seats_sold
UPDATE seats SET status = 'sold' WHERE hold_id = $1;

-- name: insert_order
INSERT INTO orders (customer_id, hold_id, total_cents, created_at) VALUES ($1, $2, $3, now()) RETURNING id;

-- name: insert_payment
INSERT INTO payments (order_id, request_id, idempotency_key, amount_cents, created_at) VALUES ($1, $2, $3, $4, now());

-- name: close_hold
UPDATE holds SET status = $4, expires_at = NULL WHERE id = $3 AND status = 'held' RETURNING seat_numbers;

-- name: free_seats
UPDATE seats SET status = 'available', hold_id = NULL WHERE hold_id = $1;
