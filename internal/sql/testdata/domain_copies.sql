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

-- MERGE copies such a value, and a routine receives it.
MERGE INTO seats USING seats source ON seats.id = source.id + 1 WHEN MATCHED THEN UPDATE SET price = source.price WHEN NOT MATCHED THEN INSERT (id, price) VALUES (source.id + 1, source.price)
    MERGE 2
MERGE INTO seats USING seats source ON seats.id = source.id + 1 WHEN MATCHED THEN UPDATE SET price = source.price WHEN NOT MATCHED THEN INSERT (id, price) VALUES (source.id + 1, -7)
    error 23514
MERGE INTO seats USING seats source ON seats.id = source.id + 1 WHEN MATCHED THEN UPDATE SET price = -7 WHEN NOT MATCHED THEN INSERT (id, price) VALUES (source.id + 1, source.price)
    error 23514
CREATE FUNCTION add_prices(first amount, second amount DEFAULT 1) RETURNS int RETURN first + second
    CREATE FUNCTION
CREATE FUNCTION list_prices(price amount) RETURNS SETOF int LANGUAGE plpgsql AS 'BEGIN RETURN NEXT price; END'
    CREATE FUNCTION
CREATE FUNCTION get_fee(price amount) RETURNS amount RETURN price + 0
    CREATE FUNCTION
SELECT add_prices(price), add_prices(second => price, first => 5), list_prices(price) FROM seats WHERE id = 1
    SELECT 1: add_prices integer, add_prices integer, list_prices integer
    0|4|-1
SELECT add_prices(price, plain) FROM seats WHERE id = 1
    error 23514
SELECT add_prices(price + 0) FROM seats WHERE id = 1
    error 23514
SELECT get_fee(price) FROM seats WHERE id = 1
    error 23514
SELECT list_prices(-1)
    error 23514

-- A trigger passes it on, but cannot store a new one.
CREATE FUNCTION return_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN IF tg_op = ''DELETE'' THEN RETURN old; END IF; RETURN new; END'
    CREATE FUNCTION
CREATE TRIGGER after_change AFTER INSERT OR UPDATE OR DELETE ON seats FOR EACH ROW EXECUTE FUNCTION return_row()
    CREATE TRIGGER
INSERT INTO seats (id, price) SELECT 4, price FROM seats WHERE id = 1
    INSERT 0 1
UPDATE seats SET old_price = price WHERE id = 4
    UPDATE 1
CREATE TRIGGER before_change BEFORE UPDATE OR DELETE ON seats FOR EACH ROW EXECUTE FUNCTION return_row()
    CREATE TRIGGER
UPDATE seats SET plain = -9 WHERE id = 4 RETURNING price
    UPDATE 1: price integer
    -1
UPDATE seats SET price = plain WHERE id = 4
    error 23514
CREATE FUNCTION assign_price() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN IF new.plain = 1 THEN new.price := -8; ELSIF new.plain = 2 THEN RETURN ROW(new.id, -8, 1, 1, 1, NULL)::seats; END IF; RETURN new; END'
    CREATE FUNCTION
CREATE TRIGGER assign_price BEFORE INSERT OR UPDATE ON seats FOR EACH ROW EXECUTE FUNCTION assign_price()
    CREATE TRIGGER
UPDATE seats SET plain = 1 WHERE id = 4
    error 23514
UPDATE seats SET plain = 2 WHERE id = 4
    error 23514
INSERT INTO seats (id, price, plain) VALUES (5, 1, 1)
    error 23514
INSERT INTO seats (id, price, plain) VALUES (5, 1, 2)
    error 23514
INSERT INTO seats (id, price) VALUES (5, -1)
    error 23514
DELETE FROM seats WHERE id = 4 RETURNING price
    DELETE 1: price integer
    -1
