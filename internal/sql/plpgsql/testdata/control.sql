DO $$ DECLARE a int := 1; b CONSTANT text NOT NULL DEFAULT 'x'; c numeric(5,2) = a / 3.0; d a%TYPE := '7'; e ALIAS FOR a;
BEGIN e := e + 1; RAISE NOTICE '% % % % 100%%', a, b, c, d; END $$
--> NOTICE 00000 2 x 0.33 7 100%

DO $$ <<outer_block>> DECLARE x int := 1; BEGIN
  DECLARE x int := x + 10; BEGIN outer_block.x := 5; RAISE NOTICE '% %', x, outer_block.x; END;
  <<inner_block>> BEGIN EXIT inner_block; RAISE 'not reached'; END inner_block;
  RAISE NOTICE '%', x;
END outer_block $$
--> NOTICE 00000 11 5
--> NOTICE 00000 5

DO $$ BEGIN FOR i IN 1..2 LOOP DECLARE x int; BEGIN RAISE NOTICE '%', x; x := i; END; END LOOP; END $$
--> NOTICE 00000 <NULL>
--> NOTICE 00000 <NULL>

CREATE FUNCTION classify(n int) RETURNS text LANGUAGE plpgsql AS $$
BEGIN
  IF n < 0 THEN RETURN 'negative'; ELSIF n = 0 THEN RETURN 'zero'; ELSEIF n > 99 THEN NULL; ELSE RETURN n; END IF;
END $$

SELECT classify(-1), classify(0), classify(5), classify(NULL)
--> [negative | zero | 5 | null]

SELECT classify(100)
--> ERROR 2F005

DO $$ BEGIN FOR i IN 1..4 LOOP
  CASE i WHEN 1, 2 THEN RAISE NOTICE 'low'; WHEN 3 THEN RAISE NOTICE 'three'; ELSE RAISE NOTICE 'other'; END CASE;
  CASE WHEN i < 4 THEN NULL; END CASE;
END LOOP; END $$
--> NOTICE 00000 low
--> NOTICE 00000 low
--> NOTICE 00000 three
--> NOTICE 00000 other
--> ERROR 20000

DO $$ BEGIN CASE 'a' WHEN 'b' THEN NULL; WHEN 'a' THEN RAISE NOTICE 'a'; END CASE; END $$
--> NOTICE 00000 a

DO $$ DECLARE seen int[] := '{}'; n int := 0; BEGIN
  FOR i IN REVERSE 10..1 BY 4 LOOP seen := seen || i; END LOOP;
  FOR i IN 5..4 LOOP seen := seen || i; END LOOP; RAISE NOTICE '% %', seen, FOUND;
  FOR i IN 2147483646..2147483647 LOOP seen := seen || i; i := 0; END LOOP; RAISE NOTICE '% %', seen, FOUND;
  FOR i IN 0.6..'2' LOOP seen := seen || i; END LOOP;
  WHILE n < 5 LOOP n := n + 1; CONTINUE WHEN n % 2 = 0; seen := seen || n; END LOOP;
  <<a>> LOOP <<b>> FOR j IN 1..3 LOOP n := n + 1; CONTINUE a WHEN n = 6; EXIT a WHEN n > 7; END LOOP b; END LOOP;
  RAISE NOTICE '% %', seen, n;
END $$
--> NOTICE 00000 {10,6,2} f
--> NOTICE 00000 {10,6,2,2147483646,2147483647} t
--> NOTICE 00000 {10,6,2,2147483646,2147483647,1,2,1,3,5} 8

DO $$ BEGIN FOR i IN 1..NULL LOOP END LOOP; END $$
--> ERROR 22004

DO $$ BEGIN FOR i IN 1..2 BY 0 LOOP END LOOP; END $$
--> ERROR 22023

DO $$ DECLARE x int; s int[]; BEGIN
  FOREACH x IN ARRAY ARRAY[[1,2],[3,NULL]] LOOP RAISE NOTICE '%', x; END LOOP;
  FOREACH s SLICE 1 IN ARRAY ARRAY[[1,2],[3,4]] LOOP RAISE NOTICE '%', s; END LOOP;
  FOREACH x IN ARRAY '{}'::int[] LOOP END LOOP; RAISE NOTICE '%', FOUND;
END $$
--> NOTICE 00000 1
--> NOTICE 00000 2
--> NOTICE 00000 3
--> NOTICE 00000 <NULL>
--> NOTICE 00000 {1,2}
--> NOTICE 00000 {3,4}
--> NOTICE 00000 f

DO $$ DECLARE a int; b text; BEGIN FOREACH a, b IN ARRAY ARRAY[ROW(1, 'x'::text), ROW(2, 'y'::text)] LOOP RAISE NOTICE '% %', a, b; END LOOP; END $$
--> NOTICE 00000 1 x
--> NOTICE 00000 2 y

DO $$ DECLARE x int; BEGIN FOREACH x IN ARRAY NULL::int[] LOOP END LOOP; END $$
--> ERROR 22004

DO $$ DECLARE x int; BEGIN FOREACH x IN ARRAY 1 LOOP END LOOP; END $$
--> ERROR 42804

DO $$ DECLARE a int[]; m text[] := '{{a,b},{c,d}}'; BEGIN a[3] := 1.6; a[1] = 5; m[2][1] := 9; RAISE NOTICE '% % %', a, m, a[3]; END $$
--> NOTICE 00000 {5,NULL,2} {{a,b},{9,d}} 2

DO $$ DECLARE a int[]; BEGIN a[NULL] := 1; END $$
--> ERROR 22004

DO $$ DECLARE a int; BEGIN a[1] := 1; END $$
--> ERROR 42804

DO $$ DECLARE n int; b bool; t text; d date; BEGIN n := '12'::text; b := 1; t := true; d := '2024-02-29'::text; RAISE NOTICE '% % % %', n, b, t, d; END $$
--> NOTICE 00000 12 t true 2024-02-29

DO $$ DECLARE n int; BEGIN n := 'x'::text; END $$
--> ERROR 22P02

DO $$ DECLARE v varchar(2); BEGIN v := 'abc'; END $$
--> ERROR 22001

DO $$ DECLARE n smallint; BEGIN n := 40000; END $$
--> ERROR 22003

DO $$ DECLARE n int NOT NULL := 1; BEGIN n := NULL; END $$
--> ERROR 22004

DO $$ DECLARE "Mixed ""Name" int := 1; value int := 2; exception int; BEGIN exception := 3; RAISE NOTICE '%', "Mixed ""Name" + value + exception; END; $$
--> NOTICE 00000 6

CREATE FUNCTION fibonacci(n int) RETURNS bigint LANGUAGE plpgsql IMMUTABLE AS $$
BEGIN /* comment */ IF $1 < 2 THEN RETURN fibonacci.n; END IF; -- comment
RETURN fibonacci(n - 1) + fibonacci(n - 2); END $$

SELECT fibonacci(15)
--> [610]

CREATE FUNCTION recurse() RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN recurse(); END $$

SELECT recurse()
--> ERROR 54001

DO $$ BEGIN ASSERT 1 = 1; ASSERT NULL, 'message'; EXCEPTION WHEN OTHERS THEN NULL; END $$
--> ERROR P0004

-- Errors at compilation.
DO $$ BEGIN missing := 1; END $$
--> ERROR 42601

DO $$ DECLARE c CONSTANT int := 1; BEGIN c := 2; END $$
--> ERROR 22005

DO $$ DECLARE a int; a int; BEGIN END $$
--> ERROR 42601

DO $$ DECLARE a int NOT NULL; BEGIN END $$
--> ERROR 22004

DO $$ DECLARE a missing_type; BEGIN END $$
--> ERROR 42704

DO $$ DECLARE a missing_table%ROWTYPE; BEGIN END $$
--> ERROR 42P01

DO $$ BEGIN EXIT; END $$
--> ERROR 42601

DO $$ <<a>> BEGIN CONTINUE a; END $$
--> ERROR 42601

DO $$ <<a>> BEGIN END b $$
--> ERROR 42601

DO $$ BEGIN IF true THEN END; END $$
--> ERROR 42601

DO $$ BEGIN IF false THEN PERFORM 1 +; END IF; END $$
--> ERROR 42601

DO $$ BEGIN RAISE NOTICE '% %', 1; END $$
--> ERROR 42601

DO $$ BEGIN RAISE missing_condition; END $$
--> ERROR 42704

DO $$ BEGIN RETURN 1; END $$
--> ERROR 42804

DO $$ BEGIN RETURN NEXT 1; END $$
--> ERROR 42804

DO $$ BEGIN END; junk $$
--> ERROR 42601
