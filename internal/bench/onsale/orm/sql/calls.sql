-- Prepared statements of the functions style. A statement need not use every parameter that the driver binds.

-- name: hold_seats
SELECT o_reply, o_hold_id, o_seat_numbers FROM create_hold($1, $2, $3, $4, $5, $6, $7, $8);

-- name: pay_hold
SELECT create_payment($3, $4, $5, $6);

-- name: release_hold
SELECT cancel_hold($3, $4);
