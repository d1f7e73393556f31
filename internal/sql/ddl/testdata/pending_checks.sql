-- Renames, SET SCHEMA, DROP INDEX and DROP TRIGGER keep the pending deferred checks of a table.
CREATE SCHEMA archive
    CREATE SCHEMA
CREATE TABLE authors (id int PRIMARY KEY, code text)
    CREATE TABLE
CREATE UNIQUE INDEX authors_code ON authors (code)
    CREATE INDEX
CREATE TABLE books (id int PRIMARY KEY, title text, author_id int CONSTRAINT books_author REFERENCES authors DEFERRABLE INITIALLY DEFERRED, code text REFERENCES authors (code) DEFERRABLE INITIALLY DEFERRED)
    CREATE TABLE
CREATE INDEX books_by_author ON books (author_id)
    CREATE INDEX
CREATE FUNCTION return_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END'
    CREATE FUNCTION
CREATE TRIGGER books_inserted BEFORE INSERT ON books FOR EACH ROW EXECUTE FUNCTION return_row()
    CREATE TRIGGER
INSERT INTO authors VALUES (1, 'a')
    INSERT 0 1
INSERT INTO books VALUES (1, 'first', 1)
    INSERT 0 1
BEGIN
    BEGIN
INSERT INTO books VALUES (2, 'second', 2)
    INSERT 0 1
ALTER TABLE books RENAME author_id TO writer_id
    ALTER TABLE
ALTER TABLE books RENAME title TO author_id
    ALTER TABLE
ALTER TABLE authors RENAME id TO writer_id
    ALTER TABLE
ALTER TABLE books RENAME CONSTRAINT books_author TO books_writer
    ALTER TABLE
ALTER INDEX authors_pkey RENAME TO writers_pkey
    ALTER INDEX
ALTER INDEX books_by_author RENAME TO books_by_writer
    ALTER INDEX
DROP INDEX books_by_writer
    DROP INDEX
DROP TRIGGER books_inserted ON books
    DROP TRIGGER
ALTER TABLE books RENAME TO novels
    ALTER TABLE
ALTER TABLE authors RENAME TO writers
    ALTER TABLE
ALTER TABLE novels SET SCHEMA archive
    ALTER TABLE
ALTER TABLE writers SET SCHEMA archive
    ALTER TABLE
COMMIT
    error 23503
    insert or update on table "novels" violates foreign key constraint "books_writer" / Key (writer_id)=(2) is not present in table "writers".
BEGIN
    BEGIN
DELETE FROM authors
    DELETE 1
ALTER TABLE books RENAME author_id TO writer_id
    ALTER TABLE
ALTER TABLE books RENAME title TO author_id
    ALTER TABLE
ALTER TABLE authors RENAME id TO writer_id
    ALTER TABLE
ALTER TABLE books RENAME CONSTRAINT books_author TO books_writer
    ALTER TABLE
ALTER INDEX authors_pkey RENAME TO writers_pkey
    ALTER INDEX
ALTER INDEX books_by_author RENAME TO books_by_writer
    ALTER INDEX
DROP INDEX books_by_writer
    DROP INDEX
DROP TRIGGER books_inserted ON books
    DROP TRIGGER
ALTER TABLE books RENAME TO novels
    ALTER TABLE
ALTER TABLE authors RENAME TO writers
    ALTER TABLE
ALTER TABLE novels SET SCHEMA archive
    ALTER TABLE
ALTER TABLE writers SET SCHEMA archive
    ALTER TABLE
COMMIT
    error 23503
    update or delete on table "writers" violates foreign key constraint "books_writer" on table "novels" / Key (writer_id)=(1) is still referenced from table "novels".
BEGIN
    BEGIN
INSERT INTO books VALUES (2, 'second', 2)
    INSERT 0 1
DROP INDEX authors_code, books_by_author CASCADE
    DROP INDEX
COMMIT
    error 23503
    insert or update on table "books" violates foreign key constraint "books_author" / Key (author_id)=(2) is not present in table "authors".
BEGIN
    BEGIN
INSERT INTO books VALUES (2, 'second', 2)
    INSERT 0 1
ALTER TABLE books RENAME CONSTRAINT books_author TO books_writer
    ALTER TABLE
SET CONSTRAINTS books_writer IMMEDIATE
    error 23503
    insert or update on table "books" violates foreign key constraint "books_writer" / Key (author_id)=(2) is not present in table "authors".
ROLLBACK
    ROLLBACK
BEGIN
    BEGIN
INSERT INTO books VALUES (2, 'second', 2)
    INSERT 0 1
ALTER TABLE books RENAME author_id TO writer_id
    ALTER TABLE
ALTER TABLE books ALTER writer_id TYPE bigint
    error 55006
ROLLBACK
    ROLLBACK
BEGIN
    BEGIN
INSERT INTO books VALUES (2, 'second', 2)
    INSERT 0 1
ALTER TABLE books RENAME author_id TO writer_id
    ALTER TABLE
CREATE INDEX ON books (title)
    error 55006
ROLLBACK
    ROLLBACK
BEGIN
    BEGIN
INSERT INTO books VALUES (2, 'second', 2)
    INSERT 0 1
ALTER TABLE books RENAME author_id TO writer_id
    ALTER TABLE
DROP TABLE books
    error 55006
ROLLBACK
    ROLLBACK
BEGIN
    BEGIN
INSERT INTO books VALUES (2, 'second', 2)
    INSERT 0 1
DELETE FROM authors
    DELETE 1
ALTER TABLE books RENAME author_id TO writer_id
    ALTER TABLE
ALTER TABLE books RENAME title TO author_id
    ALTER TABLE
ALTER TABLE authors RENAME id TO writer_id
    ALTER TABLE
ALTER TABLE books RENAME CONSTRAINT books_author TO books_writer
    ALTER TABLE
ALTER INDEX authors_pkey RENAME TO writers_pkey
    ALTER INDEX
ALTER INDEX books_by_author RENAME TO books_by_writer
    ALTER INDEX
DROP INDEX books_by_writer
    DROP INDEX
DROP TRIGGER books_inserted ON books
    DROP TRIGGER
ALTER TABLE books RENAME TO novels
    ALTER TABLE
ALTER TABLE authors RENAME TO writers
    ALTER TABLE
ALTER TABLE novels SET SCHEMA archive
    ALTER TABLE
ALTER TABLE writers SET SCHEMA archive
    ALTER TABLE
DROP INDEX archive.authors_code CASCADE
    DROP INDEX
INSERT INTO archive.writers VALUES (1), (2)
    INSERT 0 2
COMMIT
    COMMIT
SELECT id, writer_id FROM archive.novels ORDER BY id
    1|1
    2|2
