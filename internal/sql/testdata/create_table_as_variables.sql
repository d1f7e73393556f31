-- The query of CREATE TABLE AS sees variables and parameters.
CREATE TABLE holds AS SELECT * FROM (VALUES (1, 7), (2, 8), (3, 8)) v (id, show_id)
    SELECT 3
CREATE FUNCTION list_holds(show_id int) RETURNS int[] LANGUAGE plpgsql AS $$ #variable_conflict use_variable DECLARE ids int[]; BEGIN CREATE TEMP TABLE found_holds AS SELECT id FROM holds WHERE holds.show_id = show_id; ids := ARRAY(TABLE found_holds ORDER BY 1); DROP TABLE found_holds; RETURN ids; END $$
    CREATE FUNCTION
SELECT list_holds(7), list_holds(8), list_holds(9)
    SELECT 1: list_holds integer[], list_holds integer[], list_holds integer[]
    {1}|{2,3}|{}
DO $$ DECLARE show_id int := 7; BEGIN CREATE TABLE ambiguous AS SELECT id FROM holds WHERE holds.show_id = show_id; END $$
    error 42702
DO $$ #variable_conflict use_column DECLARE show_id int := 7; BEGIN CREATE TABLE by_column AS SELECT id FROM holds WHERE holds.show_id = show_id; END $$
    DO
TABLE by_column
    SELECT 3: id integer
    1
    2
    3
DO $$ DECLARE r record; price numeric(5, 2) := 1; BEGIN SELECT * INTO r FROM holds WHERE id = 2; CREATE TABLE by_record AS SELECT r.id, price, (SELECT count(*) FROM holds h WHERE h.show_id = r.show_id); END $$
    DO
TABLE by_record
    SELECT 1: id integer, price numeric(5,2), count bigint
    2|1.00|2
DO $$ BEGIN EXECUTE 'CREATE TABLE by_using AS SELECT id, $2 AS label FROM holds WHERE show_id = $1' USING 8, 'x'; END $$
    DO
TABLE by_using
    SELECT 2: id integer, label text
    2|x
    3|x
CREATE FUNCTION copy_holds(selected int) RETURNS void LANGUAGE sql AS 'CREATE TABLE by_argument AS SELECT id, $1 AS number FROM holds WHERE show_id = selected'
    CREATE FUNCTION
SELECT copy_holds(7)
    SELECT 1: copy_holds void
    null
TABLE by_argument
    SELECT 1: id integer, number integer
    1|7
CREATE TABLE by_parameter AS SELECT id, $2 AS label FROM holds WHERE show_id = $1 <<< 8 <<< x
    SELECT 2: <- integer, text
TABLE by_parameter
    SELECT 2: id integer, label text
    2|x
    3|x
SELECT id INTO by_select_into FROM holds WHERE show_id = $1 <<< 7
    SELECT 1: <- integer
TABLE by_select_into
    SELECT 1: id integer
    1
DO $$ DECLARE n int := 1; BEGIN CREATE TABLE changed AS WITH d AS (DELETE FROM holds WHERE id = n RETURNING id) TABLE d; CREATE TABLE empty AS SELECT n WITH NO DATA; END $$
    DO
SELECT (SELECT id FROM changed), (SELECT n FROM empty), (SELECT count(*) FROM holds)
    SELECT 1: id integer, n integer, count bigint
    1|null|2
DO $$ DECLARE n int := 1; BEGIN CREATE VIEW without_variables AS SELECT n; END $$
    error 42703
