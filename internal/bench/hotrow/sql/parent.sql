-- Reads the counter, as an order reads the price of its show, and inserts a row that refers to it.
CREATE OR REPLACE FUNCTION hotrow_read_value(p_counter_id int, p_bucket_id int, p_request_id bigint)
RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE
    v_remaining bigint;
BEGIN
    SELECT remaining INTO v_remaining FROM hotrow_counters WHERE counter_id = p_counter_id;
    INSERT INTO hotrow_entries VALUES (p_bucket_id, p_request_id, p_counter_id);
    RETURN v_remaining;
END $$;
