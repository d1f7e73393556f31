-- A primary key determines other columns only in the query that names its table.
CREATE TABLE seats (id int PRIMARY KEY, price int)
    CREATE TABLE
INSERT INTO seats VALUES (1, 7)
    INSERT 0 1
CREATE VIEW all_seats AS TABLE seats
    CREATE VIEW
SELECT price FROM (TABLE seats) s GROUP BY id
    error 42803
SELECT price FROM all_seats GROUP BY id
    error 42803
WITH s AS (TABLE seats) SELECT price FROM s GROUP BY id
    error 42803
CREATE VIEW prices AS SELECT price FROM all_seats GROUP BY id
    error 42803
SELECT b FROM (seats JOIN all_seats USING (id)) j (a, b, c) GROUP BY a
    SELECT 1: b integer
    7
SELECT price, (SELECT max(id) + a.price FROM seats) FROM seats a WHERE id IN (SELECT id FROM seats) GROUP BY id
    SELECT 1: price integer, ?column? integer
    7|8
SELECT * FROM (SELECT price FROM seats GROUP BY id) s UNION ALL SELECT price FROM seats GROUP BY id
    SELECT 2: price integer
    7
    7
WITH s AS NOT MATERIALIZED (SELECT price FROM seats GROUP BY id) SELECT * FROM s a, s b
    SELECT 1: price integer, price integer
    7|7
