-- A stored value that violates a NOT VALID check can be copied and cast within its domain.
CREATE DOMAIN amount AS int
    CREATE DOMAIN
CREATE DOMAIN fee AS amount
    CREATE DOMAIN
CREATE TABLE seats (id int PRIMARY KEY, price amount, old_price amount, extra fee, plain int, prices amount[])
    CREATE TABLE
INSERT INTO seats VALUES (1, -1, 1, 1, -2, '{-3}')
    INSERT 0 1
ALTER DOMAIN amount ADD CHECK (VALUE > 0) NOT VALID
    ALTER DOMAIN
SELECT price::amount, amount(price), prices::amount[]::text FROM seats
    SELECT 1: price integer, amount integer, prices text
    -1|-1|{-3}
UPDATE seats SET old_price = price RETURNING old_price
    UPDATE 1: old_price integer
    -1
INSERT INTO seats (id, price, prices) SELECT 2, price, prices FROM seats RETURNING price
    INSERT 0 1: price integer
    -1
INSERT INTO seats (id, price, old_price) SELECT 2, price, price FROM seats WHERE id = 1 ON CONFLICT (id) DO UPDATE SET old_price = excluded.price RETURNING old_price
    INSERT 0 1: old_price integer
    -1

-- Any conversion runs the check.
SELECT price::int::amount FROM seats
    error 23514
SELECT price::fee FROM seats
    error 23514
SELECT plain::amount FROM seats
    error 23514
UPDATE seats SET extra = price
    error 23514
UPDATE seats SET old_price = price, price = plain
    error 23514
UPDATE seats SET prices[1] = plain
    error 23514
INSERT INTO seats (id, price) SELECT 3, plain FROM seats WHERE id = 1
    error 23514
INSERT INTO seats (id, price) SELECT 3, price + 0 FROM seats WHERE id = 1
    error 23514
INSERT INTO seats (id, price) SELECT 3, price::int FROM seats WHERE id = 1
    error 23514
INSERT INTO seats (id, price) SELECT 3, price FROM seats WHERE false UNION ALL SELECT 4, -4
    error 23514
INSERT INTO seats (id, price) SELECT 2, price FROM seats WHERE id = 1 ON CONFLICT (id) DO UPDATE SET price = -5
    error 23514
INSERT INTO seats (id, price) VALUES (2, -6) ON CONFLICT (id) DO UPDATE SET price = excluded.price
    error 23514

-- A routine can write back an unchanged value.
DO $$DECLARE seat record; BEGIN FOR seat IN TABLE seats LOOP UPDATE seats SET price = seat.price WHERE id = seat.id; END LOOP; END$$
    DO
DO $$DECLARE converted int := -1; BEGIN UPDATE seats SET price = converted; END$$
    error 23514
