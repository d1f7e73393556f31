CREATE ROLE listing_owner
    CREATE ROLE
CREATE TABLE seats (id serial)
    CREATE TABLE
CREATE VIEW listing AS SELECT 1 AS id WHERE EXISTS (TABLE seats)
    CREATE VIEW
CREATE VIEW outer_listing AS TABLE listing
    CREATE VIEW
CREATE VIEW mentions AS WITH seats AS (SELECT 1) SELECT 'seats'::regclass::text, (NULL::seats).id FROM seats, pg_class, seats_id_seq
    CREATE VIEW
ALTER VIEW listing OWNER TO listing_owner
    ALTER VIEW
ALTER VIEW mentions OWNER TO listing_owner
    ALTER VIEW
DO 'BEGIN LOCK listing IN ACCESS SHARE MODE; END'
    error 42501
DO 'BEGIN LOCK outer_listing IN ACCESS SHARE MODE; END'
    error 42501
DO 'BEGIN LOCK mentions IN ACCESS SHARE MODE; END'
    DO
GRANT SELECT ON seats TO listing_owner
    GRANT
DO 'BEGIN LOCK listing, outer_listing IN ACCESS SHARE MODE; END'
    DO
DO 'BEGIN LOCK outer_listing IN ROW EXCLUSIVE MODE; END'
    error 42501
GRANT UPDATE ON seats TO listing_owner
    GRANT
DO 'BEGIN LOCK outer_listing IN ROW EXCLUSIVE MODE; END'
    DO
SELECT has_column_privilege('seats', 'id', 'delete')
    error 22023
SELECT has_any_column_privilege('seats', 'select, truncate')
    error 22023
SELECT has_column_privilege('seats', 'id', 'references'), has_any_column_privilege('seats', 'insert, update with grant option')
    t|t
DROP VIEW outer_listing, listing, mentions
    DROP VIEW
DROP TABLE seats
    DROP TABLE
DROP ROLE listing_owner
    DROP ROLE
