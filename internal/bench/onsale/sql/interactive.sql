-- Prepared statements of the interactive style. The driver runs them between BEGIN and COMMIT, in
-- the order and with the branches of functions.sql.

-- name: decrement_available
UPDATE sections SET available = available - $3
WHERE show_id = $1 AND section_id = $2 AND available >= $3
RETURNING price_cents;

-- name: claim_seats
SELECT seat_id FROM seats
WHERE show_id = $1 AND section_id = $2 AND seat_id >= $3 AND seat_id < $4 AND hold_id IS NULL
ORDER BY seat_id LIMIT $5 FOR UPDATE SKIP LOCKED;

-- name: assign_seats
UPDATE seats SET hold_id = $4 WHERE show_id = $1 AND section_id = $2 AND seat_id = ANY ($3);

-- name: insert_hold
INSERT INTO holds (show_id, section_id, hold_id, customer_id, seat_ids, amount_cents)
VALUES ($1, $2, $3, $4, $5, $6);

-- name: mark_hold_paid
UPDATE holds SET status = 'paid'
WHERE show_id = $1 AND section_id = $2 AND hold_id = $3 AND customer_id = $4 AND status = 'held'
RETURNING amount_cents;

-- name: find_payment
SELECT payment_id FROM payments WHERE customer_id = $1 AND idempotency_key = $2;

-- name: insert_order
INSERT INTO orders (customer_id, order_id, show_id, section_id, total_cents) VALUES ($1, $2, $3, $4, $5);

-- name: insert_payment
INSERT INTO payments (customer_id, order_id, payment_id, idempotency_key, amount_cents)
VALUES ($1, $2, $3, $4, $5);

-- name: close_hold
UPDATE holds SET status = $4
WHERE show_id = $1 AND section_id = $2 AND hold_id = $3 AND status = 'held'
RETURNING seat_ids;

-- name: free_seats
UPDATE seats SET hold_id = NULL WHERE show_id = $1 AND section_id = $2 AND seat_id = ANY ($3);

-- name: increment_available
UPDATE sections SET available = available + $3 WHERE show_id = $1 AND section_id = $2;
