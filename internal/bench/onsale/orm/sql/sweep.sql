-- Expires up to $1 holds, in both styles.

-- name: sweep_holds
WITH expired AS (
    UPDATE holds SET status = 'expired', expires_at = NULL
    WHERE id IN (
        SELECT id FROM holds WHERE expires_at <= now() AND status = 'held' ORDER BY expires_at LIMIT $1 FOR UPDATE SKIP LOCKED
    )
    RETURNING id, request_id, show_id, section_id, cardinality(seat_numbers) AS seat_count
), freed AS (
    UPDATE seats SET status = 'available', hold_id = NULL WHERE hold_id IN (SELECT id FROM expired)
), counted AS (
    UPDATE shows SET available = available + totals.seat_count
    FROM (SELECT show_id, sum(seat_count)::int AS seat_count FROM expired GROUP BY show_id ORDER BY show_id) totals
    WHERE shows.id = totals.show_id
)
SELECT request_id, show_id::int, section_id::int FROM expired;
