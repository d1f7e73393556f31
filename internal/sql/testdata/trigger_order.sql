-- The check of a row precedes its trigger, although later rows have actions.
CREATE TABLE shows (id int PRIMARY KEY)
    CREATE TABLE
CREATE TABLE tickets (show_id int REFERENCES shows)
    CREATE TABLE
CREATE TABLE posters (id int PRIMARY KEY, show_id int REFERENCES shows ON DELETE CASCADE ON UPDATE CASCADE DEFERRABLE INITIALLY DEFERRED)
    CREATE TABLE
INSERT INTO shows VALUES (1), (2), (3), (4), (5), (6), (9)
    INSERT 0 7
INSERT INTO tickets VALUES (1)
    INSERT 0 1
CREATE FUNCTION delete_tickets() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN DELETE FROM tickets WHERE show_id = old.id; RETURN NULL; END'
    CREATE FUNCTION
CREATE TRIGGER cleanup AFTER DELETE ON shows FOR EACH ROW EXECUTE FUNCTION delete_tickets()
    CREATE TRIGGER
DELETE FROM shows
    error 23503
DELETE FROM tickets
    DELETE 1
-- An action finds the children as the triggers of earlier rows have left them.
INSERT INTO posters SELECT id, id FROM shows
    INSERT 0 7
CREATE FUNCTION change_posters() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN CASE old.id WHEN 1 THEN INSERT INTO posters VALUES (20, 2); WHEN 2 THEN UPDATE posters SET id = 30 WHERE id = 3; WHEN 3 THEN UPDATE posters SET show_id = 9 WHERE id = 4; WHEN 4 THEN UPDATE posters SET show_id = 5 WHERE id = 9; ELSE DELETE FROM posters WHERE id = 6; END CASE; RETURN NULL; END'
    CREATE FUNCTION
CREATE TRIGGER change AFTER DELETE ON shows FOR EACH ROW EXECUTE FUNCTION change_posters()
    CREATE TRIGGER
DELETE FROM shows WHERE id < 9
    DELETE 6
TABLE posters
    SELECT 1: id integer, show_id integer
    4|9
-- A BEFORE UPDATE trigger can change any generated column, so each counts as updated.
CREATE TABLE totals (id int, price int, doubled int GENERATED ALWAYS AS (price * 2) STORED)
    CREATE TABLE
INSERT INTO totals VALUES (1, 1)
    INSERT 0 1
CREATE FUNCTION refuse_change() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE 'changed'; END $$
    CREATE FUNCTION
CREATE FUNCTION raise_price() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.price := 5; RETURN NEW; END $$
    CREATE FUNCTION
CREATE TRIGGER refuse_change AFTER UPDATE OF doubled ON totals FOR EACH ROW EXECUTE FUNCTION refuse_change()
    CREATE TRIGGER
UPDATE totals SET id = 2
    UPDATE 1
CREATE TRIGGER raise_price BEFORE UPDATE ON totals FOR EACH ROW EXECUTE FUNCTION raise_price()
    CREATE TRIGGER
UPDATE totals SET id = 3
    error P0001
ALTER TABLE totals DISABLE TRIGGER raise_price
    ALTER TABLE
UPDATE totals SET id = 4
    error P0001
