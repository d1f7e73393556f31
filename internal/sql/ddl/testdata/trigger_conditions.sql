CREATE TABLE seats (id int, price int, version int)
    CREATE TABLE
INSERT INTO seats VALUES (1, 1, 0)
    INSERT 0 1
CREATE FUNCTION count_change() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.version = OLD.version + 1; RETURN NEW; END'
    CREATE FUNCTION
CREATE TRIGGER changed BEFORE UPDATE ON seats FOR EACH ROW WHEN (ROW(new.*) IS DISTINCT FROM ROW(old.*)) EXECUTE FUNCTION count_change()
    CREATE TRIGGER
ALTER TABLE seats DROP price
    error 2BP01
ALTER TABLE seats ALTER price TYPE text
    error 0A000
ALTER TABLE seats ADD note text
    ALTER TABLE
UPDATE seats SET note = 'a' RETURNING version
    0
ALTER TABLE seats RENAME price TO cents
    ALTER TABLE
UPDATE seats SET cents = 2 RETURNING version
    1
UPDATE seats SET cents = 2 RETURNING version
    1
CREATE OR REPLACE TRIGGER changed BEFORE UPDATE OF note ON seats FOR EACH ROW WHEN (new.* IS DISTINCT FROM old.*) EXECUTE FUNCTION count_change()
    CREATE TRIGGER
ALTER TABLE seats DROP cents
    ALTER TABLE
ALTER TABLE seats RENAME note TO remark
    ALTER TABLE
UPDATE seats SET remark = 'b' RETURNING version
    2
