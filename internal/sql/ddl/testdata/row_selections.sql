CREATE TABLE shows AS SELECT 1 AS id, 2 AS price
    SELECT 1
CREATE TABLE orders AS SELECT 3 AS id, 4 AS total
    SELECT 1
SELECT (j).id FROM (shows CROSS JOIN orders) j
    error 42702
SELECT (s).id FROM (SELECT * FROM shows, orders) s
    error 42702
SELECT (j).total, (j.*).price, (j).* FROM (shows CROSS JOIN orders) j
    4|2|1|2|3|4
SELECT (j).total FROM (shows CROSS JOIN orders) j GROUP BY j
    error 42803
SELECT (s).id, (s).* FROM orders LEFT JOIN (SELECT 5 AS id) s ON false
    null|null
SELECT (s::shows).id, (s::shows).* FROM (SELECT 6 AS price, 7 AS id) s
    6|6|7
