-- A routine must not change a table that its calling statement uses.
CREATE FUNCTION run(command text) RETURNS int LANGUAGE plpgsql AS $$ BEGIN EXECUTE command; RETURN 5; END $$
    CREATE FUNCTION
CREATE TABLE ticket (id int PRIMARY KEY, seat int, note int)
    CREATE TABLE
INSERT INTO ticket VALUES (1, run('CREATE UNIQUE INDEX ticket_seat ON ticket (seat)'))
    error 55006
INSERT INTO ticket VALUES (1, run('ALTER TABLE ticket ALTER note TYPE text'))
    error 55006
INSERT INTO ticket VALUES (1, run('ALTER TABLE ticket ADD CHECK (seat <> 5)'))
    error 55006
INSERT INTO ticket VALUES (1, run('TRUNCATE ticket'))
    error 55006
INSERT INTO ticket VALUES (1, run('DROP TABLE ticket'))
    error 55006
INSERT INTO ticket VALUES (1, run('COMMENT ON TABLE ticket IS ''sold'''))
    INSERT 0 1
INSERT INTO ticket VALUES (2, run('CREATE TABLE scan (ticket int REFERENCES ticket)'))
    INSERT 0 1
UPDATE ticket SET seat = run('ALTER TABLE ticket ADD extra int')
    error 55006
SELECT run('ALTER TABLE ticket DROP note') FROM ticket
    error 55006
CREATE VIEW sold AS SELECT id FROM ticket
    CREATE VIEW
SELECT run('CREATE INDEX ON ticket (seat)') FROM sold
    error 55006
SELECT run('CREATE INDEX ON ' || 'ticket'::regclass || ' (seat)')
    5
UPDATE ticket SET seat = run('ALTER TABLE ticket ALTER seat SET NOT NULL')
    error 55006
CREATE FUNCTION add_index() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN CREATE INDEX ON ticket (note); RETURN new; END $$
    CREATE FUNCTION
CREATE TRIGGER add_index BEFORE INSERT ON ticket FOR EACH ROW EXECUTE FUNCTION add_index()
    CREATE TRIGGER
INSERT INTO ticket VALUES (3, 3)
    error 55006
SELECT * FROM ticket ORDER BY id
    1|5|null
    2|5|null

-- Nor may a transaction change a table whose deferred checks have not run.
CREATE TABLE purchase (id int PRIMARY KEY)
    CREATE TABLE
CREATE TABLE item (id int PRIMARY KEY, purchase int REFERENCES purchase DEFERRABLE INITIALLY DEFERRED)
    CREATE TABLE
INSERT INTO purchase VALUES (1)
    INSERT 0 1
BEGIN
    BEGIN
INSERT INTO item VALUES (1, 99)
    INSERT 0 1
ALTER TABLE item DROP CONSTRAINT item_purchase_fkey
    error 55006
BEGIN
    BEGIN
INSERT INTO item VALUES (1, 1)
    INSERT 0 1
ALTER TABLE purchase ADD note text
    ALTER TABLE
SET CONSTRAINTS ALL IMMEDIATE
    SET CONSTRAINTS
SET CONSTRAINTS ALL DEFERRED
    SET CONSTRAINTS
ALTER TABLE item ADD note text
    ALTER TABLE
COMMIT
    COMMIT
BEGIN
    BEGIN
DELETE FROM purchase
    DELETE 1
CREATE INDEX ON purchase (note)
    error 55006
ROLLBACK
    ROLLBACK
CREATE TABLE venue (id int PRIMARY KEY)
    CREATE TABLE
CREATE TABLE artist (id int PRIMARY KEY)
    CREATE TABLE
CREATE TABLE booking (venue_id int REFERENCES venue INITIALLY DEFERRED, artist_id int REFERENCES artist INITIALLY DEFERRED)
    CREATE TABLE
BEGIN
    BEGIN
INSERT INTO booking VALUES (1, NULL)
    INSERT 0 1
ALTER TABLE booking DROP CONSTRAINT booking_venue_id_fkey
    error 55006
ROLLBACK
    ROLLBACK
BEGIN
    BEGIN
INSERT INTO booking VALUES (1, NULL)
    INSERT 0 1
DROP TABLE venue, booking
    error 55006
ROLLBACK
    ROLLBACK
BEGIN
    BEGIN
INSERT INTO booking VALUES (1, 1)
    INSERT 0 1
DROP TABLE venue CASCADE
    DROP TABLE
COMMIT
    error 23503
    insert or update on table "booking" violates foreign key constraint "booking_artist_id_fkey" / Key (artist_id)=(1) is not present in table "artist".
BEGIN
    BEGIN
INSERT INTO booking VALUES (1, 1)
    INSERT 0 1
DROP TABLE venue CASCADE
    DROP TABLE
ALTER TABLE artist DROP CONSTRAINT artist_pkey CASCADE
    ALTER TABLE
COMMIT
    COMMIT
TABLE booking
    1|1
