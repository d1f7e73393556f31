-- An assigned element must pass a NOT VALID check, even if it equals the stored one.
CREATE DOMAIN amount AS int
    CREATE DOMAIN
CREATE DOMAIN amounts AS int[]
    CREATE DOMAIN
CREATE TABLE seats (id int PRIMARY KEY, prices amount[], fees amounts)
    CREATE TABLE
INSERT INTO seats VALUES (1, '{2}', '{2}')
    INSERT 0 1
ALTER DOMAIN amount ADD CHECK (VALUE > 2) NOT VALID
    ALTER DOMAIN
ALTER DOMAIN amounts ADD CHECK (VALUE[1] > 2) NOT VALID
    ALTER DOMAIN
UPDATE seats SET prices[1] = 2
    error 23514
UPDATE seats SET prices[1] = '2'
    error 23514
INSERT INTO seats VALUES (1) ON CONFLICT (id) DO UPDATE SET prices[1] = 2
    error 23514
MERGE INTO seats USING (SELECT) s ON true WHEN MATCHED THEN UPDATE SET prices[1] = 2
    error 23514
UPDATE seats SET fees[1] = 2
    error 23514
UPDATE seats SET fees[2] = 5
    error 23514
UPDATE seats SET prices[1] = prices[1]
    UPDATE 1
UPDATE seats SET fees[2] = 1, fees[1] = 3, prices[1] = 3
    UPDATE 1
SELECT prices::text, fees::text FROM seats
    SELECT 1: prices text, fees text
    {3}|{3,1}
