-- Prepared statements of the functions style: one round trip per transaction.

-- name: hold_seats
SELECT hold_seats($1, $2, $3, $4, $5, $6);

-- name: pay_hold
SELECT pay_hold($1, $2, $3, $4, $5, $6);

-- name: release_hold
SELECT release_hold($1, $2, $3, $4);
