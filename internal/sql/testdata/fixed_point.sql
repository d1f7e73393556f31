-- Additions to a numeric of fixed scale round, overflow and compare like any update.
CREATE TABLE account (id int PRIMARY KEY, balance numeric(5, 2) CHECK (balance > -10.005), wide numeric(30, 4), coarse numeric(5, -1), free numeric, n int)
    CREATE TABLE
INSERT INTO account VALUES (1, 1, 1, 10, 1.0, 1), (2, 'NaN', 922337203685477.5807, NULL, NULL, NULL), (3, NULL, 1e25, 0, 0, 0), (4, 999.98, -0.00005, 15, 0, 0)
    INSERT 0 4
UPDATE account SET balance = balance + $1, wide = wide - $1 WHERE id = 1 <<< 0.5
    UPDATE 1: <- numeric
UPDATE account SET balance = balance - $1 WHERE id = 1 <<< 0.005
    UPDATE 1: <- numeric
UPDATE account SET wide = $1 + wide WHERE id = 1 <<< 0.000100000000000000000000000
    UPDATE 1: <- numeric
UPDATE account SET wide = wide + 1 WHERE id = 1 AND wide > 0.5001
    UPDATE 0
UPDATE account SET wide = wide + 1 WHERE id = 1 AND wide > 0.50005
    UPDATE 1
UPDATE account SET wide = wide + 1 WHERE id = 1 AND wide = 1.5001
    UPDATE 1
UPDATE account SET wide = wide + 1 WHERE id = 1 AND wide < 3
    UPDATE 1
UPDATE account SET wide = (wide + 0.25)::numeric(5, 1) WHERE id = 1
    UPDATE 1
UPDATE account SET wide = (wide + 0.25)::int WHERE id = 1
    UPDATE 1
UPDATE account SET wide = wide + 0.1::float4 WHERE id = 1
    UPDATE 1
UPDATE account SET coarse = coarse + 6, free = free + 1.000 WHERE id = 1
    UPDATE 1
UPDATE account SET n = n + 1.5 WHERE id = 1
    UPDATE 1
UPDATE account SET n = n + 2.0 WHERE id = 1 AND n > 2.5
    UPDATE 1
UPDATE account SET balance = balance - 11.51 WHERE id = 1
    error 23514
UPDATE account SET balance = balance - 11.50 WHERE id = 1
    UPDATE 1
UPDATE account SET balance = balance + 1, wide = wide + 0.0001 WHERE id = 2
    UPDATE 1
UPDATE account SET balance = balance + 1, wide = wide + 1 WHERE id = 3
    UPDATE 1
ALTER TABLE account DROP CONSTRAINT account_balance_check
    ALTER TABLE
UPDATE account SET balance = balance + 0.01 WHERE id = 4
    UPDATE 1
UPDATE account SET balance = balance + 0.01 WHERE id = 4
    error 22003
UPDATE account SET wide = wide + 1e18 WHERE id = 4
    UPDATE 1
UPDATE account SET balance = balance + 'Infinity' WHERE id = 4
    error 22003
SELECT * FROM account
    SELECT 4: id integer, balance numeric(5,2), wide numeric(30,4), coarse numeric(5,-1), free numeric, n integer
    1|-10.00|4.1000|20|2.000|5
    2|NaN|922337203685477.5808|null|null|null
    3|null|10000000000000000000000001.0000|0|0|0
    4|999.99|999999999999999999.9999|20|0|0
ALTER TABLE account ADD fee numeric(4, 1) DEFAULT 2.5
    ALTER TABLE
UPDATE account SET fee = fee + 1 WHERE id = 1
    UPDATE 1
UPDATE account SET fee = fee + 1 WHERE id = 1
    UPDATE 1
SELECT fee, count(*), sum(balance), min(wide), avg(fee) FROM account GROUP BY fee
    SELECT 2: fee numeric(4,1), count bigint, sum numeric, min numeric, avg numeric
    2.5|3|NaN|922337203685477.5808|2.5000000000000000
    4.5|1|-10.00|4.1000|4.5000000000000000
CREATE INDEX ON account (fee) INCLUDE (balance)
    CREATE INDEX
ALTER TABLE account ALTER balance TYPE numeric, ALTER fee TYPE numeric(6, 3)
    ALTER TABLE
SELECT id, balance, fee FROM account WHERE fee > 0
    SELECT 4: id integer, balance numeric, fee numeric(6,3)
    1|-10.00|4.500
    2|NaN|2.500
    3|null|2.500
    4|999.99|2.500
SELECT x::numeric(3, 2), (-x)::numeric(3, 2), (x / 1000)::numeric(2, 4), x::numeric(25, 18) FROM unnest('{0, 0.1, 0.004, 0.005, 9.9, 1.2300}'::numeric[]) x
    SELECT 6: x numeric(3,2), numeric numeric(3,2), numeric numeric(2,4), x numeric(25,18)
    0.00|0.00|0.0000|0.000000000000000000
    0.00|0.00|0.0000|0.004000000000000000
    0.01|-0.01|0.0000|0.005000000000000000
    0.10|-0.10|0.0001|0.100000000000000000
    1.23|-1.23|0.0012|1.230000000000000000
    9.90|-9.90|0.0099|9.900000000000000000
SELECT 9.995::numeric(3, 2)
    error 22003
SELECT 10::numeric(3, 2)
    error 22003
SELECT (-9223372036854775808)::numeric(19, 0), (-9223372036854775808)::bigint::numeric * 0.01, 0.000, -0.001, 10::numeric(25, 18)
    SELECT 1: numeric numeric(19,0), ?column? numeric, ?column? numeric, ?column? numeric, numeric numeric(25,18)
    -9223372036854775808|-92233720368547758.08|0.000|-0.001|10.000000000000000000
