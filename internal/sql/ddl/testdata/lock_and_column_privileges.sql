CREATE ROLE lock_reader
    CREATE ROLE
CREATE TABLE seats (id int PRIMARY KEY, removed int, label text)
    CREATE TABLE
ALTER TABLE seats DROP removed
    ALTER TABLE
CREATE VIEW labels AS SELECT label FROM seats
    CREATE VIEW
SELECT has_column_privilege('seats', 'label', 'select'), has_column_privilege('seats', 'ctid', 'select'), has_column_privilege('labels', 'label', 'select'), has_column_privilege('pg_class', 'relname', 'select')
    t|t|t|t
SELECT n, has_column_privilege('seats', n::int2, 'select'), has_column_privilege('labels'::regclass, n::int2, 'select') FROM generate_series(-7, 4) n
    -7|null|null
    -6|t|null
    -5|t|null
    -4|t|null
    -3|t|null
    -2|t|null
    -1|t|null
    0|null|null
    1|t|t
    2|null|null
    3|t|null
    4|null|null
SELECT attnum, has_column_privilege(attrelid, attname, 'select') FROM pg_attribute WHERE attrelid = 'seats'::regclass AND attnum > 0 ORDER BY 1
    1|t
    2|null
    3|t
SELECT attname FROM pg_class c JOIN pg_attribute ON attrelid = c.oid WHERE relname = 'labels' AND attnum > 0 AND has_column_privilege('labels', attname, 'select')
    label
SELECT has_column_privilege('seats', 77::int2, 'bogus')
    error 22023
SELECT has_column_privilege(1::oid, 'id', 'select')
    null
REVOKE ALL ON seats FROM lock_reader
    REVOKE
GRANT SELECT ON seats TO lock_reader
    GRANT
SET ROLE lock_reader
    SET
DO 'BEGIN LOCK seats IN ACCESS SHARE MODE; END'
    DO
SELECT set_config('role', 'none', false)
    none
SET ROLE lock_reader
    SET
DO 'BEGIN LOCK seats IN ROW SHARE MODE; END'
    error 42501
SELECT set_config('role', 'none', false)
    none
SET ROLE lock_reader
    SET
DO 'BEGIN LOCK seats IN ROW EXCLUSIVE MODE; END'
    error 42501
SELECT set_config('role', 'none', false)
    none
REVOKE ALL ON seats FROM lock_reader
    REVOKE
GRANT REFERENCES, TRIGGER ON seats TO lock_reader
    GRANT
SET ROLE lock_reader
    SET
DO 'BEGIN LOCK seats IN ACCESS SHARE MODE; END'
    error 42501
SELECT set_config('role', 'none', false)
    none
REVOKE ALL ON seats FROM lock_reader
    REVOKE
GRANT INSERT ON seats TO lock_reader
    GRANT
SET ROLE lock_reader
    SET
DO 'BEGIN LOCK seats IN ACCESS SHARE MODE; END'
    DO
SELECT set_config('role', 'none', false)
    none
SET ROLE lock_reader
    SET
DO 'BEGIN LOCK seats IN ROW SHARE MODE; END'
    DO
SELECT set_config('role', 'none', false)
    none
SET ROLE lock_reader
    SET
DO 'BEGIN LOCK seats IN ROW EXCLUSIVE MODE; END'
    DO
SELECT set_config('role', 'none', false)
    none
REVOKE ALL ON seats FROM lock_reader
    REVOKE
GRANT MAINTAIN ON seats TO lock_reader
    GRANT
SET ROLE lock_reader
    SET
DO 'BEGIN LOCK seats IN ACCESS SHARE MODE; END'
    DO
SELECT set_config('role', 'none', false)
    none
DROP TABLE seats CASCADE
    DROP TABLE
DROP ROLE lock_reader
    DROP ROLE
