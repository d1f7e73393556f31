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
