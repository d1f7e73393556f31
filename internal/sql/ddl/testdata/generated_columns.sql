CREATE FUNCTION get_fee(price int) RETURNS int IMMUTABLE RETURN price / 10
    CREATE FUNCTION
CREATE TABLE shows (id int PRIMARY KEY)
    CREATE TABLE
INSERT INTO shows VALUES (1)
    INSERT 0 1
CREATE TABLE sales (id int PRIMARY KEY, price int, show_id int REFERENCES shows ON UPDATE CASCADE, note text, fee int GENERATED ALWAYS AS (get_fee(price)) STORED, code int GENERATED ALWAYS AS (show_id * 2) STORED)
    CREATE TABLE
INSERT INTO sales SELECT id, 100, 1 FROM generate_series(1, 8) id
    INSERT 0 8
CREATE OR REPLACE FUNCTION get_fee(price int) RETURNS int IMMUTABLE RETURN price / 5
    CREATE FUNCTION
UPDATE shows SET id = 2
    UPDATE 1
UPDATE sales SET note = 'a', id = 0 WHERE id = 1
    UPDATE 1
INSERT INTO sales VALUES (2, 100) ON CONFLICT (id) DO UPDATE SET note = 'a'
    INSERT 0 1
MERGE INTO sales USING (VALUES (3), (4)) source(number) ON id = number WHEN MATCHED AND id = 3 THEN UPDATE SET price = 200 WHEN MATCHED THEN UPDATE SET note = 'a'
    MERGE 2
UPDATE sales SET price = price WHERE id = 5
    UPDATE 1
UPDATE sales SET (note, price) = (SELECT 'a', 200) WHERE id = 6
    UPDATE 1
CREATE FUNCTION keep_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END'
    CREATE FUNCTION
CREATE TRIGGER keep_row BEFORE UPDATE OF price ON sales FOR EACH ROW EXECUTE FUNCTION keep_row()
    CREATE TRIGGER
UPDATE sales SET note = 'a' WHERE id = 7
    UPDATE 1
SELECT id, fee, code FROM sales ORDER BY id
    0|10|4
    2|10|4
    3|40|4
    4|20|4
    5|20|4
    6|40|4
    7|20|4
    8|10|4
