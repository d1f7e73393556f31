CREATE TABLE hotrow_counters (
    counter_id int PRIMARY KEY,
    remaining  bigint NOT NULL CHECK (remaining >= 0)
);

-- Keyed by another column than the counter, so these rows are in other partitions.
CREATE TABLE hotrow_entries (
    bucket_id  int NOT NULL,
    request_id bigint NOT NULL,
    PRIMARY KEY (bucket_id, request_id)
);

-- Returns 0, or NULL if the counter is exhausted.
CREATE OR REPLACE FUNCTION hotrow_decrement(p_counter_id int, p_bucket_id int, p_request_id bigint)
RETURNS bigint LANGUAGE plpgsql AS $$
BEGIN
    UPDATE hotrow_counters SET remaining = remaining - 1 WHERE counter_id = p_counter_id AND remaining >= 1;
    IF NOT FOUND THEN
        RETURN NULL;
    END IF;
    INSERT INTO hotrow_entries VALUES (p_bucket_id, p_request_id);
    RETURN 0;
END $$;

-- Returns the new value, or NULL if the counter is exhausted.
CREATE OR REPLACE FUNCTION hotrow_take_value(p_counter_id int, p_bucket_id int, p_request_id bigint)
RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE
    v_remaining bigint;
BEGIN
    UPDATE hotrow_counters SET remaining = remaining - 1 WHERE counter_id = p_counter_id AND remaining >= 1
    RETURNING remaining INTO v_remaining;
    IF NOT FOUND THEN
        RETURN NULL;
    END IF;
    INSERT INTO hotrow_entries VALUES (p_bucket_id, p_request_id);
    RETURN v_remaining;
END $$;
