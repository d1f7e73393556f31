-- Holds p_seat_count seats: the first available ones from p_first_seat_id, wrapping around the
-- section. Returns their IDs, or NULL if the section has too few seats left.
CREATE OR REPLACE FUNCTION hold_seats(
    p_show_id int, p_section_id int, p_hold_id bigint, p_customer_id int, p_first_seat_id int, p_seat_count int
) RETURNS int[] LANGUAGE plpgsql AS $$
DECLARE
    v_price_cents int;
    v_seat_id     int;
    v_seat_ids    int[] := '{}';
BEGIN
    UPDATE sections SET available = available - p_seat_count
    WHERE show_id = p_show_id AND section_id = p_section_id AND available >= p_seat_count
    RETURNING price_cents INTO v_price_cents;
    IF NOT FOUND THEN
        RETURN NULL;
    END IF;

    FOR v_seat_id IN
        SELECT seat_id FROM seats
        WHERE show_id = p_show_id AND section_id = p_section_id AND seat_id >= p_first_seat_id AND hold_id IS NULL
        ORDER BY seat_id LIMIT p_seat_count FOR UPDATE SKIP LOCKED
    LOOP
        v_seat_ids := array_append(v_seat_ids, v_seat_id);
    END LOOP;
    IF cardinality(v_seat_ids) < p_seat_count THEN
        FOR v_seat_id IN
            SELECT seat_id FROM seats
            WHERE show_id = p_show_id AND section_id = p_section_id AND seat_id < p_first_seat_id AND hold_id IS NULL
            ORDER BY seat_id LIMIT p_seat_count - cardinality(v_seat_ids) FOR UPDATE SKIP LOCKED
        LOOP
            v_seat_ids := array_append(v_seat_ids, v_seat_id);
        END LOOP;
        -- Skipped seats may become available, so a short claim does not mean sold out.
        IF cardinality(v_seat_ids) < p_seat_count THEN
            RAISE EXCEPTION 'show_id=% section_id=%: the remaining seats are locked', p_show_id, p_section_id
                USING ERRCODE = '40001';
        END IF;
    END IF;

    UPDATE seats SET hold_id = p_hold_id
    WHERE show_id = p_show_id AND section_id = p_section_id AND seat_id = ANY (v_seat_ids);
    INSERT INTO holds (show_id, section_id, hold_id, customer_id, seat_ids, amount_cents)
    VALUES (p_show_id, p_section_id, p_hold_id, p_customer_id, v_seat_ids, v_price_cents * p_seat_count);
    RETURN v_seat_ids;
END $$;

-- Turns a hold into an order with a payment. Returns 'paid', 'duplicate' if p_idempotency_key has
-- been charged already, or 'closed' if the hold was released or has expired.
CREATE OR REPLACE FUNCTION pay_hold(
    p_show_id int, p_section_id int, p_hold_id bigint, p_customer_id int, p_payment_id bigint, p_idempotency_key uuid
) RETURNS text LANGUAGE plpgsql AS $$
DECLARE
    v_amount_cents int;
BEGIN
    UPDATE holds SET status = 'paid'
    WHERE show_id = p_show_id AND section_id = p_section_id AND hold_id = p_hold_id
      AND customer_id = p_customer_id AND status = 'held'
    RETURNING amount_cents INTO v_amount_cents;
    IF NOT FOUND THEN
        PERFORM 1 FROM payments WHERE customer_id = p_customer_id AND idempotency_key = p_idempotency_key;
        IF FOUND THEN
            RETURN 'duplicate';
        END IF;
        RETURN 'closed';
    END IF;

    INSERT INTO orders (customer_id, order_id, show_id, section_id, total_cents)
    VALUES (p_customer_id, p_hold_id, p_show_id, p_section_id, v_amount_cents);
    INSERT INTO payments (customer_id, order_id, payment_id, idempotency_key, amount_cents)
    VALUES (p_customer_id, p_hold_id, p_payment_id, p_idempotency_key, v_amount_cents);
    RETURN 'paid';
END $$;

-- Returns the seats of a hold to the inventory. p_status is 'released' or 'expired'.
-- Returns false if the hold is no longer held.
CREATE OR REPLACE FUNCTION release_hold(p_show_id int, p_section_id int, p_hold_id bigint, p_status text)
RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
    v_seat_ids   int[];
    v_seat_count int;
BEGIN
    UPDATE holds SET status = p_status
    WHERE show_id = p_show_id AND section_id = p_section_id AND hold_id = p_hold_id AND status = 'held'
    RETURNING seat_ids INTO v_seat_ids;
    IF NOT FOUND THEN
        RETURN false;
    END IF;

    UPDATE seats SET hold_id = NULL
    WHERE show_id = p_show_id AND section_id = p_section_id AND seat_id = ANY (v_seat_ids);
    GET DIAGNOSTICS v_seat_count = ROW_COUNT;
    UPDATE sections SET available = available + v_seat_count
    WHERE show_id = p_show_id AND section_id = p_section_id;
    RETURN true;
END $$;
