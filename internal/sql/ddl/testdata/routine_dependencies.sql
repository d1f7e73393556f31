-- A RETURN or BEGIN ATOMIC body depends on the objects that it names.
CREATE FUNCTION callee(x int) RETURNS int RETURN x
    CREATE FUNCTION
CREATE FUNCTION callee(x text) RETURNS int RETURN 0
    CREATE FUNCTION
CREATE FUNCTION caller() RETURNS int RETURN callee(1) + 1
    CREATE FUNCTION
CREATE FUNCTION quoted() RETURNS int LANGUAGE sql AS 'SELECT callee(1)'
    CREATE FUNCTION
DROP FUNCTION callee(int)
    error 2BP01
DROP FUNCTION callee(text)
    DROP FUNCTION
SELECT caller()
    2
CREATE OR REPLACE FUNCTION caller() RETURNS int RETURN 3
    CREATE FUNCTION
DROP FUNCTION callee(int)
    DROP FUNCTION
CREATE TABLE source (k int PRIMARY KEY)
    CREATE TABLE
CREATE TABLE parent (k int PRIMARY KEY)
    CREATE TABLE
CREATE TABLE target (k int REFERENCES parent, v int DEFAULT caller())
    CREATE TABLE
CREATE TABLE updated (k int)
    CREATE TABLE
CREATE TABLE deleted (k int)
    CREATE TABLE
CREATE TABLE shadowed (k int)
    CREATE TABLE
CREATE SEQUENCE counter
    CREATE SEQUENCE
CREATE TYPE mood AS ENUM ('calm')
    CREATE TYPE
CREATE PROCEDURE modify() BEGIN ATOMIC INSERT INTO target (k) SELECT k FROM source; UPDATE updated SET k = nextval('counter'); DELETE FROM deleted WHERE 'calm'::mood IS NULL; WITH shadowed AS (SELECT 1) SELECT * FROM shadowed; END
    CREATE PROCEDURE
DROP TABLE source
    error 2BP01
DROP TABLE target
    error 2BP01
DROP TABLE updated
    error 2BP01
DROP TABLE deleted
    error 2BP01
DROP SEQUENCE counter
    error 2BP01
DROP TYPE mood
    error 2BP01
DROP TABLE shadowed
    DROP TABLE
DROP TABLE parent CASCADE
    DROP TABLE
DROP FUNCTION caller() CASCADE
    DROP FUNCTION
CALL modify()
    CALL
DROP TABLE source CASCADE
    DROP TABLE
CALL modify()
    error 42883
DROP TABLE target, deleted
    DROP TABLE
-- The relations of a view are not dependencies of the body.
CREATE VIEW keys AS SELECT k FROM updated WHERE k IN (SELECT k FROM updated)
    CREATE VIEW
CREATE FUNCTION count_keys() RETURNS bigint RETURN (SELECT count(*) FROM keys)
    CREATE FUNCTION
DROP VIEW keys
    error 2BP01
CREATE OR REPLACE VIEW keys AS SELECT 1 AS k
    CREATE VIEW
DROP TABLE updated
    DROP TABLE
SELECT count_keys()
    1
-- check_function_bodies does not apply.
SELECT set_config('check_function_bodies', 'off', false)
    off
CREATE FUNCTION unchecked() RETURNS bigint RETURN count_keys()
    CREATE FUNCTION
CREATE FUNCTION invalid() RETURNS bigint RETURN missing()
    error 42883
DROP FUNCTION count_keys()
    error 2BP01
DROP FUNCTION count_keys(), unchecked()
    DROP FUNCTION
