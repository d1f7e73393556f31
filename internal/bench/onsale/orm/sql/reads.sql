-- Prepared statements of both styles. Each runs outside a transaction block.

-- name: get_availability
SELECT s.available, c.price_cents FROM shows s JOIN sections c ON c.show_id = s.id WHERE s.id = $1 AND c.id = $2;

-- name: get_seat_map
SELECT number FROM seats WHERE section_id = $2 AND number >= $3 AND number < $4 AND status = 'available';

-- name: get_order
SELECT o.total_cents, p.amount_cents FROM orders o LEFT JOIN payments p ON p.order_id = o.id
WHERE o.customer_id = $1 AND coalesce(o.hold_id, 0) = $2;

-- name: get_ticket
SELECT document FROM tickets WHERE order_id = $1 AND number = $3;

-- name: report_sales
SELECT h.show_id, count(*), sum(o.total_cents), sum(h.amount_cents) FILTER (WHERE h.status = 'paid')
FROM orders o JOIN holds h ON h.id = o.hold_id
WHERE o.created_at >= now() - $1 * interval '1 millisecond'
GROUP BY h.show_id;
