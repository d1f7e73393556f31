CREATE DOMAIN amount AS int CHECK (VALUE > 0)
    CREATE DOMAIN
CREATE TABLE seats (id int PRIMARY KEY, price amount DEFAULT -5, fees amount[], doubled amount GENERATED ALWAYS AS (price * 2) STORED)
    CREATE TABLE
CREATE FUNCTION repair() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN IF new.id = 9 THEN RETURN NULL; END IF; new.price = abs(new.price); new.fees = NULL; RETURN new; END'
    CREATE FUNCTION
CREATE TRIGGER repair BEFORE INSERT OR UPDATE ON seats FOR EACH ROW EXECUTE FUNCTION repair()
    CREATE TRIGGER
INSERT INTO seats VALUES (1, 50) RETURNING doubled
    INSERT 0 1: doubled integer
    100
INSERT INTO seats VALUES (2, -1)
    error 23514
INSERT INTO seats VALUES (9, -1)
    error 23514
INSERT INTO seats VALUES (2)
    error 23514
INSERT INTO seats VALUES (2, 1, ARRAY[-1])
    error 23514
INSERT INTO seats SELECT g, 2 - g FROM generate_series(1, 2) g
    error 23505
UPDATE seats SET price = -price
    error 23514
INSERT INTO seats VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET price = -1
    error 23514
MERGE INTO seats USING (VALUES (2)) v (id) ON v.id = seats.id WHEN NOT MATCHED THEN INSERT VALUES (v.id, -1)
    error 23514
ALTER DOMAIN amount ADD CHECK (VALUE < 10) NOT VALID
    ALTER DOMAIN
INSERT INTO seats SELECT 9, price FROM seats
    INSERT 0 0
SELECT id, price FROM seats
    SELECT 1: id integer, price integer
    1|50
