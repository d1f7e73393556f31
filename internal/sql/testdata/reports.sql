-- Aggregates and sort limits that the owners of the data evaluate in part.
CREATE TABLE sales (region int, item int, amount int, total bigint, price numeric, label text, is_paid bool, PRIMARY KEY (region, item))
    CREATE TABLE
CREATE TABLE regions (region int PRIMARY KEY, name text, rate int, weight numeric, huge bigint)
    CREATE TABLE
INSERT INTO sales SELECT n / 3000, n % 3000, nullif(n * 7919 % 10007, 5), 9000000000000000000 * (1 - n % 3), n % 7 / 4.0, nullif('l' || n % 5, 'l0'), nullif(n % 3, 2) = 0 FROM generate_series(0, 11999) n
    INSERT 0 12000
INSERT INTO sales VALUES (9, 0, NULL, NULL, NULL, NULL, NULL), (9, 1, NULL, 9000000000000000000, NULL, '', NULL), (9, 2, NULL, 9000000000000000000, NULL, NULL, NULL)
    INSERT 0 3
INSERT INTO regions VALUES (0, 'north', 3, 0.5, 9000000000000000000), (1, 'north', -2, 1.25, -9000000000000000000), (2, 'south', NULL, 2, 1), (9, NULL, 1, NULL, NULL)
    INSERT 0 4
SELECT count(*), count(amount), sum(amount), avg(amount), min(amount), max(amount), sum(total), avg(total) FROM sales
    SELECT 1: count bigint, count bigint, sum bigint, avg numeric, min integer, max integer, sum numeric, avg numeric
    12003|11999|60042819|5003.9852487707308942|0|10006|18000000000000000000|1499750041659723.3794
SELECT region, count(*), count(label), min(label), max(label), bool_and(is_paid), bool_or(is_paid), sum(amount), sum(total) FROM sales GROUP BY region
    SELECT 5: region integer, count bigint, count bigint, min text, max text, bool_and boolean, bool_or boolean, sum bigint, sum numeric
    0|3000|2400|l1|l4|f|t|15012910|0
    1|3000|2400|l1|l4|f|t|15018107|0
    2|3000|2400|l1|l4|f|t|15003300|0
    3|3000|2400|l1|l4|f|t|15008502|0
    9|3|1|||null|null|null|18000000000000000000
SELECT label, is_paid, count(*), sum(price), avg(price), min(region), sum(region) FROM sales GROUP BY 1, 2
    SELECT 16: label text, is_paid boolean, count bigint, sum numeric, avg numeric, min integer, sum bigint
    l1|f|800|599.25000000000000000000|0.74906250000000000000|0|1200
    l1|null|800|600.75000000000000000000|0.75093750000000000000|0|1200
    l1|t|800|600.00000000000000000000|0.75000000000000000000|0|1200
    l2|f|800|598.75000000000000000000|0.74843750000000000000|0|1200
    l2|null|800|599.75000000000000000000|0.74968750000000000000|0|1200
    l2|t|800|601.25000000000000000000|0.75156250000000000000|0|1200
    l3|f|800|600.00000000000000000000|0.75000000000000000000|0|1200
    l3|null|800|599.25000000000000000000|0.74906250000000000000|0|1200
    l3|t|800|600.25000000000000000000|0.75031250000000000000|0|1200
    l4|f|800|600.75000000000000000000|0.75093750000000000000|0|1200
    l4|null|800|598.75000000000000000000|0.74843750000000000000|0|1200
    l4|t|800|599.75000000000000000000|0.74968750000000000000|0|1200
    null|f|800|600.25000000000000000000|0.75031250000000000000|0|1200
    null|null|802|601.25000000000000000000|0.75156250000000000000|0|1218
    null|t|800|598.75000000000000000000|0.74843750000000000000|0|1200
    |null|1|null|null|9|9
SELECT item % 2, sum(item), max(item), sum(amount) FROM sales GROUP BY 1
    SELECT 2: ?column? integer, sum bigint, max integer, sum bigint
    0|8994002|2998|30041044
    1|9000001|2999|30001775
SELECT sum(amount), count(*) FROM sales WHERE region = 5
    SELECT 1: sum bigint, count bigint
    null|0
SELECT sum(amount), count(amount), min(amount) FROM sales WHERE region IN (9, 1) AND item > 0 AND label || 'x' <> 'l2x'
    SELECT 1: sum bigint, count bigint, min integer
    9011020|1800|14
SELECT count(*) FILTER (WHERE is_paid), sum(amount) FILTER (WHERE label = 'l1'), sum(amount) FILTER (WHERE amount < 100) FROM sales
    SELECT 1: count bigint, sum bigint, sum bigint
    4000|11992248|5908
SELECT price, count(*) FROM sales GROUP BY price HAVING sum(amount) > 0
    SELECT 7: price numeric, count bigint
    0.00000000000000000000|1715
    0.25000000000000000000|1715
    0.50000000000000000000|1714
    0.75000000000000000000|1714
    1.00000000000000000000|1714
    1.2500000000000000|1714
    1.5000000000000000|1714
SELECT label FROM sales GROUP BY label
    SELECT 6: label text
    
    l1
    l2
    l3
    l4
    null
SELECT name, count(*), sum(amount), sum(rate), avg(rate), sum(weight), sum(huge), min(rate), count(rate) FROM sales JOIN regions USING (region) GROUP BY name
    SELECT 3: name text, count bigint, sum bigint, sum bigint, avg numeric, sum numeric, sum numeric, min integer, count bigint
    north|6000|30031017|3000|0.50000000000000000000|5250.00|0|-2|6000
    null|3|null|3|1.00000000000000000000|null|null|1|3
    south|3000|15003300|null|null|6000|3000|null|0
SELECT name, sum(amount * rate), max(label) FROM regions JOIN sales USING (region) WHERE rate > 0 GROUP BY name
    SELECT 2: name text, sum bigint, max text
    north|45038730|l4
    null|null|
SELECT a.name, count(*), sum(s.amount) FROM regions a, sales s, regions b WHERE s.region >= a.region AND b.name = a.name GROUP BY 1
    SELECT 2: name text, count bigint, sum bigint
    north|42012|210145456
    south|6003|30011802
SELECT count(*), sum(a.amount), sum(b.region) FROM sales a JOIN sales b ON a.amount = b.amount WHERE a.region = 0
    SELECT 1: count bigint, sum bigint, sum bigint
    4993|24990713|5979
SELECT region, (SELECT sum(amount) FROM sales s WHERE s.region = r.region AND s.amount > r.rate) FROM regions r
    SELECT 4: region integer, sum bigint
    0|15012910
    1|15018107
    2|null
    9|null
SELECT count(*), sum(amount) FROM regions JOIN sales ON (sales.region, item) = (regions.region, rate)
    SELECT 1: count bigint, sum bigint
    2|3743
SELECT amount, region, item FROM sales ORDER BY amount DESC, region, item LIMIT 6
    SELECT 6: amount integer, region integer, item integer
    null|1|1807
    null|9|0
    null|9|1
    null|9|2
    10006|0|1040
    10006|3|2047
SELECT amount, region, item FROM sales ORDER BY amount DESC NULLS LAST, region DESC, item LIMIT 3 OFFSET 2
    SELECT 3: amount integer, region integer, item integer
    10005|0|2080
    10004|1|120
    10003|1|1160
SELECT amount, region, item FROM sales WHERE amount <> 1 ORDER BY amount, region DESC, item LIMIT 4
    SELECT 4: amount integer, region integer, item integer
    0|3|1007
    0|0|0
    2|2|1927
    3|2|887
SELECT label, region, item FROM sales WHERE region IN (0, 3) ORDER BY label NULLS FIRST, item DESC, region LIMIT 3
    SELECT 3: label text, region integer, item integer
    null|0|2995
    null|3|2995
    null|0|2990
SELECT label, region, item FROM sales ORDER BY label, item DESC, region LIMIT 3
    SELECT 3: label text, region integer, item integer
    |9|1
    l1|0|2996
    l1|1|2996
SELECT r.region, s.amount FROM regions r, LATERAL (SELECT amount FROM sales WHERE region = r.region ORDER BY amount LIMIT 1) s
    SELECT 4: region integer, amount integer
    0|0
    1|4
    2|1
    9|null
CREATE INDEX ON sales (label) INCLUDE (amount)
    CREATE INDEX
SELECT label, sum(amount), count(*) FROM sales WHERE label >= 'l3' GROUP BY label
    SELECT 2: label text, sum bigint, count bigint
    l3|12036890|2400
    l4|11989162|2400
SELECT label, sum(total) FROM sales WHERE label = 'l3' GROUP BY label
    SELECT 1: label text, sum numeric
    l3|0
ALTER TABLE sales ADD COLUMN fee int DEFAULT 4
    ALTER TABLE
UPDATE sales SET fee = nullif(item % 3, 0) WHERE region = 1
    UPDATE 3000
SELECT fee, count(*), count(fee), sum(fee) FROM sales GROUP BY fee
    SELECT 4: fee integer, count bigint, count bigint, sum bigint
    1|1000|1000|1000
    2|1000|1000|2000
    4|9003|9003|36012
    null|1000|0|null
SELECT sum(fee), min(fee), count(fee) FROM sales
    SELECT 1: sum bigint, min integer, count bigint
    39012|1|11003
