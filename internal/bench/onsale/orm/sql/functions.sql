-- Holds p_seat_count seats: the first available ones from p_first_number, wrapping around the
-- section. o_reply is 'held', 'sold out' or 'over limit'.
CREATE OR REPLACE FUNCTION create_hold(
    p_show_id bigint, p_section_id bigint, p_request_id bigint, p_customer_id bigint, p_first_number int, p_seat_count int,
    p_ticket_limit int, p_lifetime_ms int, OUT o_reply text, OUT o_hold_id bigint, OUT o_seat_numbers int[]
) LANGUAGE plpgsql AS $$
DECLARE
    v_count       bigint;
    v_price_cents int;
    v_seat        record;
    v_seat_ids    bigint[] := '{}';
BEGIN
    o_seat_numbers := '{}';
    SELECT count(*) INTO v_count FROM seats s JOIN holds h ON h.id = s.hold_id
    WHERE h.customer_id = p_customer_id AND h.show_id = p_show_id;
    IF v_count + p_seat_count > p_ticket_limit THEN
        o_reply := 'over limit';
        RETURN;
    END IF;
    SELECT price_cents INTO v_price_cents FROM sections WHERE id = p_section_id;

    FOR v_seat IN
        SELECT id, number FROM seats WHERE section_id = p_section_id AND number >= p_first_number AND status = 'available'
        ORDER BY number LIMIT p_seat_count FOR UPDATE SKIP LOCKED
    LOOP
        v_seat_ids := array_append(v_seat_ids, v_seat.id);
        o_seat_numbers := array_append(o_seat_numbers, v_seat.number);
    END LOOP;
    IF cardinality(v_seat_ids) < p_seat_count THEN
        FOR v_seat IN
            SELECT id, number FROM seats WHERE section_id = p_section_id AND number < p_first_number AND status = 'available'
            ORDER BY number LIMIT p_seat_count - cardinality(v_seat_ids) FOR UPDATE SKIP LOCKED
        LOOP
            v_seat_ids := array_append(v_seat_ids, v_seat.id);
            o_seat_numbers := array_append(o_seat_numbers, v_seat.number);
        END LOOP;
    END IF;
    IF cardinality(v_seat_ids) < p_seat_count THEN
        -- Skipped seats may become available, so only a plain read can say that the section is sold out.
        SELECT count(*) INTO v_count FROM seats WHERE section_id = p_section_id AND status = 'available';
        IF v_count >= p_seat_count THEN
            RAISE EXCEPTION 'section_id=%: the remaining seats are locked', p_section_id USING ERRCODE = '40001';
        END IF;
        o_reply := 'sold out';
        RETURN;
    END IF;

    INSERT INTO holds (request_id, customer_id, show_id, section_id, seat_numbers, amount_cents, status, created_at, expires_at)
    VALUES (p_request_id, p_customer_id, p_show_id, p_section_id, o_seat_numbers, v_price_cents * p_seat_count, 'held',
            now(), now() + p_lifetime_ms * interval '1 millisecond')
    RETURNING id INTO o_hold_id;
    UPDATE seats SET status = 'held', hold_id = o_hold_id WHERE id = ANY (v_seat_ids);
    UPDATE shows SET available = available - p_seat_count WHERE id = p_show_id;
    o_reply := 'held';
END $$;

-- Turns a hold into an order with a payment. Returns 'paid', 'duplicate' if p_idempotency_key has
-- been charged already, or 'closed' if the hold was released or has expired.
CREATE OR REPLACE FUNCTION create_payment(p_hold_id bigint, p_customer_id bigint, p_request_id bigint, p_idempotency_key uuid)
RETURNS text LANGUAGE plpgsql AS $$
DECLARE
    v_amount_cents int;
    v_order_id     bigint;
BEGIN
    UPDATE holds SET status = 'paid', expires_at = NULL WHERE id = p_hold_id AND customer_id = p_customer_id AND status = 'held'
    RETURNING amount_cents INTO v_amount_cents;
    IF NOT FOUND THEN
        PERFORM 1 FROM payments WHERE idempotency_key = p_idempotency_key;
        IF FOUND THEN
            RETURN 'duplicate';
        END IF;
        RETURN 'closed';
    END IF;

    UPDATE seats SET status = 'sold' WHERE hold_id = p_hold_id;
    INSERT INTO orders (customer_id, hold_id, total_cents, created_at) VALUES (p_customer_id, p_hold_id, v_amount_cents, now())
    RETURNING id INTO v_order_id;
    INSERT INTO payments (request_id, order_id, idempotency_key, amount_cents, created_at)
    VALUES (p_request_id, v_order_id, p_idempotency_key, v_amount_cents, now());
    RETURN 'paid';
END $$;

-- Returns the seats of a hold to the inventory. Returns false if the hold is no longer held.
CREATE OR REPLACE FUNCTION cancel_hold(p_hold_id bigint, p_status text) RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
    v_show_id    bigint;
    v_seat_count int;
BEGIN
    UPDATE holds SET status = p_status, expires_at = NULL WHERE id = p_hold_id AND status = 'held' RETURNING show_id INTO v_show_id;
    IF NOT FOUND THEN
        RETURN false;
    END IF;

    UPDATE seats SET status = 'available', hold_id = NULL WHERE hold_id = p_hold_id;
    GET DIAGNOSTICS v_seat_count = ROW_COUNT;
    UPDATE shows SET available = available + v_seat_count WHERE id = v_show_id;
    RETURN true;
END $$;
