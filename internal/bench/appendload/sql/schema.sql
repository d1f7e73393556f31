-- A list's key is (slot, generation). Slots spread over partitions; generations keep lists short.
CREATE TABLE append_lists (
    slot       int NOT NULL,
    generation int NOT NULL,
    elements   text NOT NULL,  -- each element is followed by a space
    PRIMARY KEY (slot, generation)
);

CREATE TABLE append_runs (
    run_id bigint PRIMARY KEY
);

-- Runs operation i on slot p_slots[i]: a read if p_elements[i] is 0, otherwise an append.
-- Returns the lists that were read, each followed by a semicolon.
CREATE OR REPLACE FUNCTION append_run_operations(p_generation int, p_slots int[], p_elements int[])
RETURNS text LANGUAGE plpgsql AS $$
DECLARE
    v_elements text;
    v_result   text := '';
BEGIN
    FOR i IN 1 .. cardinality(p_slots) LOOP
        IF p_elements[i] = 0 THEN
            SELECT elements INTO v_elements FROM append_lists WHERE slot = p_slots[i] AND generation = p_generation;
            v_result := v_result || coalesce(v_elements, '') || ';';
        ELSE
            INSERT INTO append_lists VALUES (p_slots[i], p_generation, p_elements[i]::text || ' ')
            ON CONFLICT (slot, generation) DO UPDATE SET elements = append_lists.elements || excluded.elements;
        END IF;
    END LOOP;
    RETURN v_result;
END $$;
