CREATE TABLE seats (id int PRIMARY KEY, price numeric(6,2) NOT NULL CHECK (price > 0), label varchar(5))

INSERT INTO seats VALUES (1, 10, 'a'), (2, 20.5, 'b'), (3, 30, NULL)

DO $$ DECLARE p seats.price%TYPE; l text; n bigint; BEGIN
  RAISE NOTICE '%', FOUND;
  SELECT price / 3, label INTO p, l FROM seats ORDER BY id; GET DIAGNOSTICS n = ROW_COUNT; RAISE NOTICE '% % % %', p, l, FOUND, n;
  SELECT INTO p, l price FROM seats WHERE id = 2; RAISE NOTICE '% %', p, l;
  SELECT price, label FROM seats WHERE id = 9 INTO p; RAISE NOTICE '% %', p, FOUND;
  PERFORM 1 FROM seats; GET CURRENT DIAGNOSTICS n := ROW_COUNT; RAISE NOTICE '% %', FOUND, n;
  UPDATE seats SET price = price WHERE id > 1; GET DIAGNOSTICS n = ROW_COUNT; RAISE NOTICE '% %', FOUND, n;
  DELETE FROM seats WHERE id = 9; RAISE NOTICE '%', FOUND;
  n := count(*) FROM seats; RAISE NOTICE '% %', n, (SELECT max(id) FROM seats WHERE id < n);
  INSERT INTO seats VALUES (4, 1) RETURNING id INTO STRICT n; DELETE FROM seats WHERE id = n; RAISE NOTICE '%', FOUND;
END $$
--> NOTICE 00000 f
--> NOTICE 00000 3.33 a t 1
--> NOTICE 00000 20.50 <NULL>
--> NOTICE 00000 <NULL> f
--> NOTICE 00000 t 3
--> NOTICE 00000 t 2
--> NOTICE 00000 f
--> NOTICE 00000 3 2
--> NOTICE 00000 t

DO $$ DECLARE n int; BEGIN SELECT id INTO STRICT n FROM seats; END $$
--> ERROR P0003

DO $$ DECLARE n int; BEGIN SELECT id INTO STRICT n FROM seats WHERE false; END $$
--> ERROR P0002

DO $$ DECLARE n int; BEGIN UPDATE seats SET price = 1 RETURNING id INTO n; END $$
--> ERROR P0003

DO $$ DECLARE n int; BEGIN UPDATE seats SET price = 1 INTO n; END $$
--> ERROR 42601

DO $$ DECLARE n int; BEGIN n := id FROM seats; END $$
--> ERROR 21000

DO $$ BEGIN SELECT 1; END $$
--> ERROR 42601

DO $$ DECLARE id int := 1; BEGIN PERFORM FROM seats WHERE id = 1; END $$
--> ERROR 42702

DO $$ #variable_conflict use_column
DECLARE id int := 1; BEGIN RAISE NOTICE '%', (SELECT sum(id) FROM seats); END $$
--> NOTICE 00000 6

DO $$ #variable_conflict use_variable
DECLARE id int := 1; BEGIN RAISE NOTICE '%', (SELECT sum(id) FROM seats); END $$
--> NOTICE 00000 3

DO $$ DECLARE s seats%ROWTYPE; t seats; r record; BEGIN
  RAISE NOTICE '% % %', s, s.id, s IS NULL;
  s.price := 1.239; RAISE NOTICE '%', s;
  SELECT * INTO s FROM seats WHERE id = 2; t := s; t.id := 7; RAISE NOTICE '% %', s, t;
  INSERT INTO seats VALUES (t.*); INSERT INTO seats SELECT 8, t.price RETURNING * INTO r; RAISE NOTICE '% %', r, to_json(r);
  DELETE FROM seats WHERE id > 3;
  SELECT 5, '6' INTO s; RAISE NOTICE '%', s;
  SELECT id INTO s.id FROM seats WHERE id = 3; RAISE NOTICE '%', s;
  s := ROW(1, 2, 3); r := s; r.label := 'z'; RAISE NOTICE '% %', s, r;
  SELECT * INTO r FROM seats WHERE false; RAISE NOTICE '% % %', r, r.id, r IS NULL;
END $$
--> NOTICE 00000 <NULL> <NULL> t
--> NOTICE 00000 (,1.24,)
--> NOTICE 00000 (2,20.50,b) (7,20.50,b)
--> NOTICE 00000 (8,20.50,) {"id":8,"price":20.50,"label":null}
--> NOTICE 00000 (5,6.00,)
--> NOTICE 00000 (3,6.00,)
--> NOTICE 00000 (1,2.00,3) (1,2.00,z)
--> NOTICE 00000 (,,) <NULL> t

DO $$ DECLARE r record; BEGIN RAISE NOTICE '%', r.id; END $$
--> ERROR 55000

DO $$ DECLARE r record; BEGIN SELECT 1 AS a INTO r; r.b := 1; END $$
--> ERROR 42703

DO $$ DECLARE r record; BEGIN FOR i IN 1..2 LOOP
  IF i = 1 THEN SELECT 1 AS a, 2 AS b INTO r; ELSE SELECT 3 AS b INTO r; END IF; RAISE NOTICE '%', r.b;
END LOOP; END $$
--> NOTICE 00000 2
--> NOTICE 00000 3

DO $$ DECLARE r record; a int; b text; bound int := 1; BEGIN
  FOR r IN SELECT * FROM seats WHERE id > bound ORDER BY id LOOP
    bound := 99;
    FOR a, b IN SELECT id, label FROM seats WHERE id < r.id ORDER BY id LOOP RAISE NOTICE '% % %', r.id, a, b; END LOOP;
    INSERT INTO seats VALUES (r.id + 10, 1);
  END LOOP;
  RAISE NOTICE '% %', r.id, FOUND;
  FOR a IN DELETE FROM seats WHERE id > 10 RETURNING id LOOP EXIT; END LOOP;
  FOR a IN SELECT 1 WHERE false LOOP END LOOP; RAISE NOTICE '% % %', a, FOUND, (SELECT count(*) FROM seats);
END $$
--> NOTICE 00000 2 1 a
--> NOTICE 00000 3 1 a
--> NOTICE 00000 3 2 b
--> NOTICE 00000 3 t
--> NOTICE 00000 <NULL> f 3

DO $$ DECLARE n int; r record; BEGIN
  EXECUTE format('SELECT count(*) FROM %I WHERE id > $1 AND label <> $2', 'seats') INTO n USING 1, 'x'; RAISE NOTICE '% %', n, FOUND;
  EXECUTE 'CREATE TABLE copies (id int PRIMARY KEY); INSERT INTO copies SELECT id FROM seats'; GET DIAGNOSTICS n = ROW_COUNT; RAISE NOTICE '%', n;
  FOR r IN EXECUTE 'SELECT id FROM copies WHERE id >= $1 ORDER BY 1' USING n - 1 LOOP RAISE NOTICE '%', r.id; END LOOP;
  EXECUTE 'SELECT 1'; EXECUTE '';
  ALTER TABLE copies ADD COLUMN note text DEFAULT 'new';
  SELECT * INTO r FROM copies ORDER BY id; RAISE NOTICE '%', r;
END $$
--> NOTICE 00000 1 f
--> NOTICE 00000 3
--> NOTICE 00000 2
--> NOTICE 00000 3
--> NOTICE 00000 (1,new)

DO $$ DECLARE n int := 1; BEGIN EXECUTE 'SELECT n'; END $$
--> ERROR 42703

DO $$ BEGIN EXECUTE NULL; END $$
--> ERROR 22004

CREATE FUNCTION divide(a int, b int DEFAULT 2, OUT quotient int, OUT remainder int) LANGUAGE plpgsql AS $$
BEGIN quotient := a / b; $4 := a % b; RETURN; END $$

SELECT divide(7), (divide(9, 5)).remainder, d.* FROM divide(b => 3, a => 10) d
--> [(3,1) | 4 | 3 | 1]

CREATE FUNCTION increment(INOUT n int) LANGUAGE plpgsql AS $$ BEGIN n := n + 1; END $$

SELECT increment(increment(1))
--> [3]

CREATE FUNCTION list_prices(minimum numeric) RETURNS TABLE (seat int, cost numeric) LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN QUERY SELECT id, price FROM seats WHERE price >= minimum ORDER BY id;
  IF NOT FOUND THEN seat := 0; RETURN NEXT; RETURN; END IF;
  RETURN QUERY EXECUTE 'SELECT $1, 0.0' USING -1;
END $$

SELECT * FROM list_prices(20)
--> [2 | 20.50]
--> [3 | 30.00]
--> [-1 | 0.0]

SELECT list_prices(99)
--> [(0,)]

CREATE FUNCTION list_seats() RETURNS SETOF seats LANGUAGE plpgsql AS $$
DECLARE s seats; BEGIN RETURN NEXT s; FOR s IN SELECT * FROM seats WHERE id = 1 LOOP RETURN NEXT s; END LOOP; RETURN QUERY SELECT * FROM seats WHERE id = 2; END $$

SELECT * FROM list_seats()
--> [null | null | null]
--> [1 | 10.00 | a]
--> [2 | 20.50 | b]

CREATE FUNCTION list_numbers() RETURNS SETOF int LANGUAGE plpgsql AS $$ BEGIN RETURN NEXT 1.5; RETURN QUERY VALUES (3), (4); END $$

SELECT sum(n) FROM list_numbers() n
--> [9]

CREATE FUNCTION list_mismatch() RETURNS SETOF int LANGUAGE plpgsql AS $$ BEGIN RETURN QUERY SELECT count(*) FROM seats; END $$

SELECT list_mismatch()
--> ERROR 42804

CREATE FUNCTION get_seat(int) RETURNS seats LANGUAGE plpgsql AS $$
DECLARE r record; BEGIN IF $1 = 0 THEN RETURN NULL; ELSIF $1 < 0 THEN RETURN ROW(1, 2); END IF; SELECT * INTO r FROM seats WHERE id = $1; RETURN r; END $$

SELECT get_seat(1), get_seat(0), s.label FROM get_seat(2) s
--> [(1,10.00,a) | null | b]

SELECT get_seat(-1)
--> ERROR 42804

CREATE PROCEDURE reprice(factor numeric, INOUT total numeric DEFAULT NULL) LANGUAGE plpgsql AS $$
BEGIN UPDATE seats SET price = price * factor; SELECT sum(price) INTO total FROM seats; END $$

CALL reprice(2)
--> [121.00]

CREATE PROCEDURE announce(message text) LANGUAGE plpgsql AS $$ BEGIN RAISE WARNING '%', message; END $$

DO $$ BEGIN CALL announce('doors open'); END $$
--> WARNING 01000 doors open
