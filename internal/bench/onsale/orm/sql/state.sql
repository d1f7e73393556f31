-- Statements that read the final state for the checker, which knows a hold or payment by its request_id.

-- name: scan_shows
SELECT id::int, available FROM shows;

-- name: scan_seats
SELECT c.number, s.number, h.request_id,
       s.status = CASE h.status WHEN 'held' THEN 'held' WHEN 'paid' THEN 'sold' ELSE 'available' END
FROM sections c JOIN seats s ON s.section_id = c.id LEFT JOIN holds h ON h.id = s.hold_id
WHERE c.show_id = $1 AND c.number >= $2 AND c.number < $3;

-- name: scan_holds
SELECT c.number, h.request_id, h.customer_id::int, h.seat_numbers, h.amount_cents, h.status
FROM sections c JOIN holds h ON h.section_id = c.id
WHERE c.show_id = $1 AND c.number >= $2 AND c.number < $3;

-- name: scan_orders
SELECT o.customer_id::int, h.request_id, h.show_id::int, c.number, o.total_cents
FROM orders o LEFT JOIN holds h ON h.id = o.hold_id LEFT JOIN sections c ON c.id = h.section_id
WHERE o.customer_id >= $1 AND o.customer_id < $2;

-- name: scan_payments
SELECT o.customer_id::int, h.request_id, p.request_id, p.amount_cents
FROM orders o JOIN payments p ON p.order_id = o.id LEFT JOIN holds h ON h.id = o.hold_id
WHERE o.customer_id >= $1 AND o.customer_id < $2;

-- name: sum_ticket_bytes
SELECT coalesce(sum(length(document)), 0) FROM tickets WHERE id >= $1 AND id < $2;
