-- Statements that read the final state for the checker, one key range at a time.

-- name: scan_runs
SELECT run_id FROM onsale_runs;

-- name: scan_sections
SELECT section_id, available FROM sections WHERE show_id = $1 AND section_id >= $2 AND section_id < $3;

-- name: scan_seats
SELECT section_id, seat_id, hold_id FROM seats WHERE show_id = $1 AND section_id >= $2 AND section_id < $3;

-- name: scan_holds
SELECT section_id, hold_id, customer_id, seat_ids, amount_cents, status FROM holds
WHERE show_id = $1 AND section_id >= $2 AND section_id < $3;

-- name: scan_orders
SELECT customer_id, order_id, show_id, section_id, total_cents FROM orders
WHERE customer_id >= $1 AND customer_id < $2;

-- name: scan_payments
SELECT customer_id, order_id, payment_id, amount_cents FROM payments
WHERE customer_id >= $1 AND customer_id < $2;

-- name: sum_ticket_bytes
SELECT coalesce(sum(length(document)), 0) FROM tickets WHERE customer_id >= $1 AND customer_id < $2;
