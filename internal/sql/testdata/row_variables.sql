-- A row variable follows the changes that its block makes to the table.
CREATE TABLE orders (id int PRIMARY KEY, legacy int, price int, fee int)
    CREATE TABLE
INSERT INTO orders VALUES (1, 7, 5000, 250)
    INSERT 0 1
CREATE TABLE results (number serial, result text)
    CREATE TABLE
DO 'DECLARE item orders%ROWTYPE; BEGIN ALTER TABLE orders DROP legacy; FOR item IN SELECT * FROM orders LOOP INSERT INTO results (result) VALUES (ROW(item.price, item.fee, item)); END LOOP; END'
    DO
DO 'DECLARE item orders; BEGIN ALTER TABLE orders ADD tax int DEFAULT 19; SELECT * FROM orders INTO item; item.tax := item.tax + 1; INSERT INTO results (result) VALUES (item); END'
    DO
DO 'DECLARE item orders; items orders[]; BEGIN SELECT * FROM orders INTO item; items := ARRAY[item]; ALTER TABLE orders DROP price; ALTER TABLE orders RENAME fee TO charge; item.id := 2; INSERT INTO results (result) VALUES (item.id), (item.tax), ((items[1]).charge); END'
    DO
TABLE results
    SELECT 5: number integer, result text
    1|(5000,250,"(1,5000,250)")
    2|(1,5000,250,20)
    3|2
    4|19
    5|250
-- A variable that was filled before ADD COLUMN has the column only as a part of the whole row.
CREATE TABLE seats AS SELECT 1 AS id
    SELECT 1
DO 'DECLARE seat seats; BEGIN SELECT * INTO seat FROM seats; ALTER TABLE seats ADD price int DEFAULT 7; seat.id := 2; PERFORM seat.price; END'
    error 42703
DO 'DECLARE seat seats; BEGIN SELECT * INTO seat FROM seats; ALTER TABLE seats ADD price int DEFAULT 7; seat.price := 8; END'
    error 42703
DO 'DECLARE seat seats; BEGIN SELECT * INTO seat FROM seats; ALTER TABLE seats ADD price int DEFAULT 7, ADD note text; INSERT INTO results VALUES (11, seat); SELECT * INTO seat FROM seats; INSERT INTO results VALUES (12, seat.price); END'
    DO
SELECT * FROM results WHERE number > 10
    SELECT 2: number integer, result text
    11|(1,7,)
    12|7
