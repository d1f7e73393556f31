CREATE TABLE seats (id serial PRIMARY KEY)
    CREATE TABLE
CREATE VIEW listing AS TABLE seats
    CREATE VIEW
DO 'BEGIN LOCK seats, listing, pg_class, information_schema.tables IN ACCESS SHARE MODE; END'
    DO
DO 'BEGIN LOCK pg_class IN ROW EXCLUSIVE MODE; END'
    DO
DO 'BEGIN LOCK seats_id_seq IN ACCESS SHARE MODE; END'
    error 42809
DO 'BEGIN LOCK seats_pkey IN ACCESS SHARE MODE; END'
    error 42809
DO 'BEGIN CREATE ROLE catalog_locker; SET LOCAL ROLE catalog_locker; LOCK pg_class IN ROW EXCLUSIVE MODE; END'
    error 42501
