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
