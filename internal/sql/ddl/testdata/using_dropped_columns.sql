-- USING reads the columns from before the statement, also if the drop of the primary key rewrites the rows first.
CREATE TABLE seats (id int PRIMARY KEY, fee int NOT NULL, price int, doubled int GENERATED ALWAYS AS (fee * 2) STORED, label text UNIQUE)
    CREATE TABLE
INSERT INTO seats (id, fee, price, label) VALUES (1, 10, 100, 'a'), (2, 20, 200, 'b')
    INSERT 0 2
ALTER TABLE seats ADD tax int DEFAULT 7
    ALTER TABLE
INSERT INTO seats (id, fee, price, tax) VALUES (3, 30, 300, NULL)
    INSERT 0 1
BEGIN
    BEGIN
ALTER TABLE seats DROP CONSTRAINT seats_pkey, DROP tax, ALTER price TYPE bigint USING price + tax
    ALTER TABLE
SELECT * FROM seats ORDER BY id
    1|10|107|20|a
    2|20|207|40|b
    3|30|null|60|null
ROLLBACK
    ROLLBACK
BEGIN
    BEGIN
ALTER TABLE seats DROP tax, DROP doubled, DROP fee, DROP CONSTRAINT seats_pkey, ALTER price TYPE bigint USING price + coalesce(tax, -1) + doubled + fee
    ALTER TABLE
SELECT * FROM seats ORDER BY id
    1|137|a
    2|267|b
    3|389|null
SELECT attname FROM pg_attribute WHERE attrelid = 'seats'::regclass AND attnum > 0 AND NOT attisdropped ORDER BY attnum
    id
    price
    label
INSERT INTO seats VALUES (1, 1, 'a')
    error 23505
    duplicate key value violates unique constraint "seats_label_key" / Key (label)=(a) already exists.
ROLLBACK
    ROLLBACK
BEGIN
    BEGIN
ALTER TABLE seats DROP label, DROP id, ALTER price TYPE text USING concat(id, label, price), ADD id int DEFAULT 5, ADD PRIMARY KEY (price)
    ALTER TABLE
SELECT * FROM seats ORDER BY price
    10|1a100|20|7|5
    20|2b200|40|7|5
    30|3300|60|null|5
ROLLBACK
    ROLLBACK
ALTER TABLE seats DROP tax, DROP id, ALTER price TYPE bigint
    ALTER TABLE
INSERT INTO seats (fee, price) VALUES (40, 400)
    INSERT 0 1
SELECT * FROM seats ORDER BY price
    10|100|20|a
    20|200|40|b
    30|300|60|null
    40|400|80|null
