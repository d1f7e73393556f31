-- Prepared statements of both styles. Each runs outside a transaction block.

-- name: get_availability
SELECT available, price_cents FROM sections WHERE show_id = $1 AND section_id = $2;

-- name: get_seat_map
SELECT seat_id FROM seats
WHERE show_id = $1 AND section_id = $2 AND seat_id >= $3 AND seat_id < $4 AND hold_id IS NULL;

-- name: get_order
SELECT o.total_cents, p.amount_cents
FROM orders o LEFT JOIN payments p ON p.customer_id = o.customer_id AND p.order_id = o.order_id
WHERE o.customer_id = $1 AND o.order_id = $2;

-- name: get_ticket
SELECT document FROM tickets WHERE customer_id = $1 AND order_id = $2 AND ticket_id = $3;
