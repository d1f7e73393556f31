CREATE TABLE holds (id int PRIMARY KEY, seat_count int NOT NULL CHECK (seat_count > 0))

DO $$ BEGIN RAISE 'seat % of %: %', 1, ARRAY['a b'], NULL USING DETAIL = 'detail', HINT = 1 + 1; END $$
--> ERROR P0001 seat 1 of {"a b"}: <NULL> | detail | 2

DO $$ BEGIN RAISE EXCEPTION 'busy' USING ERRCODE = '40001'; END $$
--> ERROR 40001 busy

DO $$ BEGIN RAISE unique_violation; END $$
--> ERROR 23505 unique_violation

DO $$ BEGIN RAISE SQLSTATE 'AB123' USING MESSAGE = 'custom'; END $$
--> ERROR AB123 custom

DO $$ BEGIN RAISE USING ERRCODE = 'division_by_zero'; END $$
--> ERROR 22012 division_by_zero

DO $$ BEGIN RAISE INFO E'a\tb'; RAISE WARNING 'w' USING ERRCODE = '22012'; RAISE USING HINT = 'only a hint'; END $$
--> INFO 00000 a	b
--> WARNING 22012 w
--> ERROR P0001 P0001 |  | only a hint

DO $$ BEGIN RAISE; EXCEPTION WHEN OTHERS THEN RAISE NOTICE '%', SQLSTATE; END $$
--> NOTICE 00000 0Z002

DO $$ DECLARE n int := 0; code text; name text; BEGIN
  INSERT INTO holds VALUES (1, 1);
  BEGIN
    n := 5; INSERT INTO holds VALUES (2, 1); UPDATE holds SET seat_count = seat_count + 1; INSERT INTO holds VALUES (3, 1), (1, 1);
  EXCEPTION WHEN division_by_zero THEN RAISE 'wrong handler';
  WHEN check_violation OR unique_violation THEN
    GET STACKED DIAGNOSTICS code = RETURNED_SQLSTATE, name = CONSTRAINT_NAME;
    RAISE NOTICE '% % % % %', n, code, name, SQLSTATE, SQLERRM;
    INSERT INTO holds VALUES (4, 4);
  END;
END $$
--> NOTICE 00000 5 23505 holds_pkey 23505 duplicate key value violates unique constraint "holds_pkey"

SELECT * FROM holds ORDER BY id
--> [1 | 1]
--> [4 | 4]

DO $$ BEGIN INSERT INTO holds VALUES (5, 0); EXCEPTION WHEN integrity_constraint_violation THEN RAISE NOTICE '%', SQLSTATE; END $$
--> NOTICE 00000 23514

DO $$ BEGIN BEGIN PERFORM 1 / 0; EXCEPTION WHEN SQLSTATE '23505' THEN NULL; END; EXCEPTION WHEN OTHERS THEN RAISE NOTICE '%', SQLERRM; END $$
--> NOTICE 00000 division by zero

DO $$ BEGIN RAISE 'first'; EXCEPTION WHEN raise_exception THEN
  BEGIN RAISE 'second'; EXCEPTION WHEN OTHERS THEN RAISE NOTICE '%', SQLERRM; END;
  RAISE NOTICE '%', SQLERRM; RAISE;
END $$
--> NOTICE 00000 second
--> NOTICE 00000 first
--> ERROR P0001 first

DO $$ DECLARE n int := 1 / 0; BEGIN NULL; EXCEPTION WHEN OTHERS THEN NULL; END $$
--> ERROR 22012

DO $$ BEGIN RAISE EXCEPTION 'busy' USING ERRCODE = '40001'; EXCEPTION WHEN serialization_failure THEN RAISE NOTICE 'caught'; END $$
--> NOTICE 00000 caught

DO $$ DECLARE text text; BEGIN GET STACKED DIAGNOSTICS text = MESSAGE_TEXT; END $$
--> ERROR 0Z002

CREATE FUNCTION add_hold(hold_id int) RETURNS bool LANGUAGE plpgsql AS $$
BEGIN
  FOR attempt IN 1..2 LOOP
    BEGIN INSERT INTO holds VALUES (hold_id, 1); RETURN true; EXCEPTION WHEN unique_violation THEN CONTINUE; END;
  END LOOP;
  RETURN false;
END $$

SELECT add_hold(n) FROM generate_series(3, 5) n
--> [t]
--> [f]
--> [t]

SELECT id FROM holds ORDER BY id
--> [1]
--> [3]
--> [4]
--> [5]

CREATE FUNCTION refuse(reason text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  DELETE FROM holds;
  RAISE '%', reason;
END $$

DO $$ DECLARE context text; BEGIN PERFORM refuse('closed');
EXCEPTION WHEN OTHERS THEN
  GET STACKED DIAGNOSTICS context = PG_EXCEPTION_CONTEXT;
  RAISE NOTICE '% %', split_part(context, E'\n', 1), (SELECT count(*) FROM holds);
END $$
--> NOTICE 00000 PL/pgSQL function refuse(text) line 4 at RAISE 4

DO $$ BEGIN
  BEGIN CREATE TABLE drafts (id int PRIMARY KEY); INSERT INTO drafts VALUES (1), (1); EXCEPTION WHEN unique_violation THEN NULL; END;
  PERFORM FROM drafts;
EXCEPTION WHEN undefined_table THEN RAISE NOTICE 'rolled back'; END $$
--> NOTICE 00000 rolled back

DO $$ BEGIN CREATE TABLE holds (id int); EXCEPTION WHEN duplicate_table THEN RAISE NOTICE 'exists'; END $$
--> NOTICE 00000 exists

DO $$ DECLARE r record; BEGIN FOR r IN SELECT id FROM holds ORDER BY id LOOP
  BEGIN SELECT id INTO STRICT r FROM holds WHERE id > r.id; RAISE NOTICE '%', r.id;
  EXCEPTION WHEN too_many_rows THEN RAISE NOTICE 'many'; WHEN no_data_found THEN RAISE NOTICE 'none'; END;
END LOOP; END $$
--> NOTICE 00000 many
--> NOTICE 00000 many
--> NOTICE 00000 5
--> NOTICE 00000 none
