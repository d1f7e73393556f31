-- A column that only the alias list of a join names can be dropped.
CREATE TABLE seats (first int, id int, second int, price int, third int)
    CREATE TABLE
CREATE TABLE fees (note int, id int, fee int, tax int)
    CREATE TABLE
INSERT INTO seats VALUES (1, 2, 3, 4, 5)
    INSERT 0 1
INSERT INTO fees VALUES (6, 2, 7, 8)
    INSERT 0 1
CREATE VIEW crossed AS SELECT b, d, g, price FROM (seats x CROSS JOIN seats y) j (a, b, c, d, e, f, g)
    CREATE VIEW
CREATE VIEW merged AS SELECT a, d, g FROM (seats FULL JOIN fees USING (id)) j (a, b, c, d, e, f, g)
    CREATE VIEW
CREATE VIEW nested AS SELECT q, d, fee FROM ((seats s (k, l) JOIN fees ON l = id) i (a, b, c, d) LEFT JOIN (SELECT 1) z ON true) j (p, q, r)
    CREATE VIEW
CREATE VIEW derived AS SELECT c FROM ((SELECT tax, id, fee FROM fees) s CROSS JOIN (SELECT) z) j (a, b, c)
    CREATE VIEW
CREATE FUNCTION get_price() RETURNS int RETURN (SELECT d FROM (seats CROSS JOIN fees) j (a, b, c, d))
    CREATE FUNCTION
ALTER TABLE seats DROP first
    ALTER TABLE
ALTER TABLE seats ADD later int
    ALTER TABLE
ALTER TABLE seats RENAME third TO renamed
    ALTER TABLE
ALTER TABLE seats DROP second, DROP renamed, DROP later
    ALTER TABLE
ALTER TABLE fees DROP note
    ALTER TABLE
ALTER TABLE seats DROP price
    error 2BP01
ALTER TABLE fees DROP tax
    error 2BP01
SELECT *, get_price() FROM crossed, merged, nested, derived
    SELECT 1: b integer, d integer, g integer, price integer, a integer, d integer, g integer, q integer, d integer, fee integer, c integer, get_price integer
    2|4|2|4|2|4|7|2|4|7|7|4
CREATE TABLE chairs AS SELECT 1 AS id, 2 AS price
    SELECT 1
SELECT (x).*, (x.*).* FROM chairs x (chair)
    SELECT 1: chair integer, price integer, chair integer, price integer
    1|2|1|2
SELECT (x).* FROM chairs x (price, id)
    SELECT 1: price integer, id integer
    1|2
SELECT (x).* FROM chairs LEFT JOIN chairs x (chair) ON false
    SELECT 1: chair integer, price integer
    null|null
SELECT (x).* FROM chairs x (chair), (SELECT chairs AS x FROM chairs) other
    SELECT 1: id integer, price integer
    1|2
CREATE VIEW renamed_chairs AS SELECT chair, price FROM (SELECT (x).* FROM chairs x (chair)) expanded
    CREATE VIEW
CREATE VIEW expanded_chairs AS SELECT (x).* FROM chairs x (chair)
    CREATE VIEW
CREATE FUNCTION get_chair() RETURNS int BEGIN ATOMIC SELECT chair FROM (SELECT (x).* FROM chairs x (chair)) expanded; END
    CREATE FUNCTION
ALTER TABLE chairs ADD note text
    ALTER TABLE
ALTER TABLE chairs RENAME id TO number
    ALTER TABLE
SELECT *, get_chair() FROM renamed_chairs, expanded_chairs
    SELECT 1: chair integer, price integer, chair integer, price integer, get_chair integer
    1|2|1|2|1
SELECT (x).* FROM expanded_chairs x (seat)
    SELECT 1: seat integer, price integer
    1|2
SELECT (x).* FROM jsonb_each('{"a": 1}') x (name)
    SELECT 1: name text, value jsonb
    a|1
SELECT (x).chair FROM chairs x (chair)
    SELECT 1: chair integer
    1
SELECT (x).price FROM chairs x (price, id)
    SELECT 1: price integer
    1
CREATE VIEW swapped_chairs AS SELECT (x).price, (x).note FROM chairs x (price, number)
    CREATE VIEW
TABLE swapped_chairs
    SELECT 1: price integer, note text
    1|null
CREATE TABLE pairs AS SELECT ARRAY[1] AS a, ARRAY[2] AS b
    SELECT 1
SELECT (x).a[1], (x.*).a[1:1], (x).b[(x).b[1]], (SELECT (x).a[1]) FROM pairs x (b, a)
    SELECT 1: a integer, a integer[], b integer, a integer
    2|{2}|1|2
SELECT (x).c[1] FROM pairs x (c) GROUP BY c
    SELECT 1: c integer
    1
SELECT (x::pairs).a, (x::pairs::record).a[1], (x::text::pairs).a, (coalesce(x)).a FROM pairs x (b, a)
    SELECT 1: a integer[], a integer, a integer[], a integer[]
    {2}|2|{1}|{1}
SELECT (x::pairs).* FROM pairs x (b, a)
    SELECT 1: b integer[], a integer[]
    {1}|{2}
SELECT (x::pairs).a FROM pairs x (b, a), (SELECT pairs AS x FROM pairs) other
    SELECT 1: a integer[]
    {1}
CREATE FUNCTION list_pairs(OUT a pairs, OUT b pairs) LANGUAGE sql AS 'SELECT ROW(ARRAY[1], ARRAY[2])::pairs, ROW(ARRAY[3], ARRAY[4])::pairs'
    CREATE FUNCTION
SELECT (x).a.b[1], (x).a.* FROM list_pairs() x (b, a)
    SELECT 1: b integer, a integer[], b integer[]
    4|{3}|{4}
CREATE VIEW swapped_pairs AS SELECT (x).a[1] AS element, (x::pairs).a AS list, (x::pairs).* FROM pairs x (b, a)
    CREATE VIEW
CREATE VIEW nested_pairs AS SELECT (x).a.b[1] AS element, (x).a.* FROM list_pairs() x (b, a)
    CREATE VIEW
CREATE FUNCTION get_element() RETURNS int RETURN (SELECT (x::pairs).a[1] FROM pairs x (b, a))
    CREATE FUNCTION
CREATE FUNCTION get_list(a int) RETURNS int[] LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT (get_list).a FROM pairs get_list (b, a)); END'
    CREATE FUNCTION
CREATE FUNCTION get_labeled_list() RETURNS int[] LANGUAGE plpgsql AS '#variable_conflict use_variable <<x>> DECLARE a int[] = ARRAY[9]; BEGIN RETURN (SELECT (x).a FROM pairs x (b, a)); END'
    CREATE FUNCTION
SELECT get_list(9), get_labeled_list()
    SELECT 1: get_list integer[], get_labeled_list integer[]
    {2}|{2}
TABLE nested_pairs
    SELECT 1: element integer, a integer[], b integer[]
    4|{3}|{4}
DROP VIEW nested_pairs
    DROP VIEW
ALTER TABLE pairs RENAME a TO first
    ALTER TABLE
ALTER TABLE pairs RENAME TO couples
    ALTER TABLE
SELECT *, get_element() FROM swapped_pairs
    SELECT 1: element integer, list integer[], b integer[], a integer[], get_element integer
    2|{2}|{1}|{2}|2
