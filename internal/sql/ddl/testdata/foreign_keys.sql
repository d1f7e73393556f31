CREATE TABLE parent (a int, b text, value int, PRIMARY KEY (a, b), UNIQUE (value))
    CREATE TABLE
CREATE TABLE child (id int PRIMARY KEY, b varchar, a bigint, value int REFERENCES parent (value), FOREIGN KEY (b, a) REFERENCES parent (b, a))
    CREATE TABLE
INSERT INTO parent VALUES (1, 'x', 10), (2, 'y', 20), (3, 'z', NULL)
    INSERT 0 3
INSERT INTO child VALUES (1, 'x', 1, 20), (2, NULL, 7, NULL)
    INSERT 0 2
INSERT INTO child VALUES (3, 'y', 1, NULL)
    error 23503
    insert or update on table "child" violates foreign key constraint "child_b_a_fkey" / Key (b, a)=(y, 1) is not present in table "parent".
INSERT INTO child VALUES (3, NULL, NULL, 30)
    error 23503
    insert or update on table "child" violates foreign key constraint "child_value_fkey" / Key (value)=(30) is not present in table "parent".
UPDATE child SET a = 2 WHERE id = 1
    error 23503
    insert or update on table "child" violates foreign key constraint "child_b_a_fkey" / Key (b, a)=(x, 2) is not present in table "parent".
DELETE FROM parent WHERE a = 1
    error 23503
    update or delete on table "parent" violates foreign key constraint "child_b_a_fkey" on table "child" / Key (b, a)=(x, 1) is still referenced from table "child".
UPDATE parent SET value = 21 WHERE a = 2
    error 23503
    update or delete on table "parent" violates foreign key constraint "child_value_fkey" on table "child" / Key (value)=(20) is still referenced from table "child".
UPDATE parent SET value = 11 WHERE a = 1
    UPDATE 1
DELETE FROM parent WHERE a = 3
    DELETE 1
CREATE INDEX ON child (a)
    CREATE INDEX
DELETE FROM parent WHERE a = 1
    error 23503
    update or delete on table "parent" violates foreign key constraint "child_b_a_fkey" on table "child" / Key (b, a)=(x, 1) is still referenced from table "child".
TRUNCATE parent
    error 0A000
DROP TABLE parent
    error 2BP01
ALTER TABLE parent DROP CONSTRAINT parent_pkey
    error 2BP01
ALTER TABLE parent DROP COLUMN value
    error 2BP01
ALTER TABLE parent DROP COLUMN value CASCADE
    ALTER TABLE
TRUNCATE parent CASCADE
    TRUNCATE TABLE
SELECT count(*) FROM child
    0
DROP TABLE parent CASCADE
    DROP TABLE
INSERT INTO child VALUES (9, 'q', 9, 9)
    INSERT 0 1

-- Actions.
CREATE TABLE shows (id int PRIMARY KEY)
    CREATE TABLE
CREATE TABLE seats (show_id int REFERENCES shows ON DELETE CASCADE ON UPDATE CASCADE, seat int, PRIMARY KEY (show_id, seat))
    CREATE TABLE
CREATE TABLE holds (id int PRIMARY KEY, show_id int DEFAULT 0, seat int DEFAULT 0, FOREIGN KEY (show_id, seat) REFERENCES seats MATCH FULL ON DELETE SET NULL ON UPDATE CASCADE)
    CREATE TABLE
CREATE TABLE notes (show_id smallint DEFAULT 0 REFERENCES shows ON DELETE SET DEFAULT ON UPDATE CASCADE)
    CREATE TABLE
CREATE TABLE pins (show_id int REFERENCES shows ON DELETE RESTRICT ON UPDATE RESTRICT)
    CREATE TABLE
INSERT INTO shows SELECT generate_series(0, 3)
    INSERT 0 4
INSERT INTO seats SELECT s, n FROM generate_series(1, 3) s, generate_series(1, 150) n
    INSERT 0 450
INSERT INTO holds VALUES (1, 1, 1), (2, 2, 150), (3, NULL, NULL)
    INSERT 0 3
INSERT INTO holds VALUES (4, 1, NULL)
    error 23503
    insert or update on table "holds" violates foreign key constraint "holds_show_id_seat_fkey" / MATCH FULL does not allow mixing of null and nonnull key values.
INSERT INTO notes VALUES (1), (2), (2)
    INSERT 0 3
INSERT INTO pins VALUES (3)
    INSERT 0 1
UPDATE shows SET id = 5 WHERE id = 1
    UPDATE 1
UPDATE shows SET id = 100000 WHERE id = 5
    error 22003
DELETE FROM shows WHERE id = 2
    DELETE 1
SELECT * FROM holds ORDER BY id
    1|5|1
    2|null|null
    3|null|null
SELECT * FROM notes ORDER BY 1
    0
    0
    5
SELECT show_id, count(*) FROM seats GROUP BY 1 ORDER BY 1
    3|150
    5|150
DELETE FROM shows WHERE id = 0
    error 23503
    update or delete on table "shows" violates foreign key constraint "notes_show_id_fkey" on table "notes" / Key (id)=(0) is still referenced from table "notes".
DELETE FROM shows WHERE id = 3
    error 23001
    update or delete on table "shows" violates RESTRICT setting of foreign key constraint "pins_show_id_fkey" on table "pins" / Key (id)=(3) is referenced from table "pins".
UPDATE shows SET id = 3 WHERE id = 3
    UPDATE 1
DROP TABLE shows, seats, holds, notes, pins
    DROP TABLE

-- A table that references itself.
CREATE TABLE tree (id int PRIMARY KEY, parent int REFERENCES tree ON DELETE CASCADE)
    CREATE TABLE
INSERT INTO tree VALUES (3, 2), (2, 1), (1, NULL), (4, 4), (5, 1)
    INSERT 0 5
DELETE FROM tree WHERE id = 2
    DELETE 1
DELETE FROM tree WHERE id = 4
    DELETE 1
SELECT * FROM tree ORDER BY id
    1|null
    5|1
INSERT INTO tree SELECT n, CASE WHEN n < 20000 THEN n + 1 END FROM generate_series(10, 20000) n
    INSERT 0 19991
INSERT INTO tree SELECT n, n + 1 FROM generate_series(30000, 50000) n
    error 23503
    insert or update on table "tree" violates foreign key constraint "tree_parent_fkey" / Key (parent)=(50001) is not present in table "tree".
TRUNCATE tree
    TRUNCATE TABLE

-- Deferred checks.
CREATE TABLE authors (id int PRIMARY KEY)
    CREATE TABLE
CREATE TABLE books (id int PRIMARY KEY, author int CONSTRAINT written REFERENCES authors DEFERRABLE INITIALLY DEFERRED)
    CREATE TABLE
INSERT INTO books VALUES (1, 1)
    error 23503
    insert or update on table "books" violates foreign key constraint "written" / Key (author)=(1) is not present in table "authors".
BEGIN
    BEGIN
INSERT INTO books VALUES (1, 1), (2, 2)
    INSERT 0 2
INSERT INTO authors VALUES (1)
    INSERT 0 1
DELETE FROM books WHERE id = 2
    DELETE 1
COMMIT
    COMMIT
BEGIN
    BEGIN
DELETE FROM authors
    DELETE 1
COMMIT
    error 23503
    update or delete on table "authors" violates foreign key constraint "written" on table "books" / Key (id)=(1) is still referenced from table "books".
BEGIN
    BEGIN
DELETE FROM authors
    DELETE 1
INSERT INTO authors VALUES (1)
    INSERT 0 1
COMMIT
    COMMIT
BEGIN
    BEGIN
INSERT INTO books VALUES (3, 3)
    INSERT 0 1
SET CONSTRAINTS ALL IMMEDIATE
    error 23503
    insert or update on table "books" violates foreign key constraint "written" / Key (author)=(3) is not present in table "authors".
BEGIN
    BEGIN
SET CONSTRAINTS written IMMEDIATE
    SET CONSTRAINTS
INSERT INTO books VALUES (3, 3)
    error 23503
    insert or update on table "books" violates foreign key constraint "written" / Key (author)=(3) is not present in table "authors".
BEGIN
    BEGIN
INSERT INTO books VALUES (3, 3)
    INSERT 0 1
ROLLBACK
    ROLLBACK
INSERT INTO authors VALUES (2)
    INSERT 0 1
SET CONSTRAINTS missing DEFERRED
    error 42704
SET CONSTRAINTS books_pkey DEFERRED
    error 42809
ALTER TABLE books ALTER CONSTRAINT written NOT DEFERRABLE
    ALTER TABLE
BEGIN
    BEGIN
SET CONSTRAINTS ALL DEFERRED
    SET CONSTRAINTS
INSERT INTO books VALUES (3, 3)
    error 23503
    insert or update on table "books" violates foreign key constraint "written" / Key (author)=(3) is not present in table "authors".

-- Adding a foreign key to a loaded table.
CREATE TABLE reviews (book int, title text)
    CREATE TABLE
INSERT INTO reviews VALUES (1), (8), (NULL)
    INSERT 0 3
ALTER TABLE reviews ADD FOREIGN KEY (book) REFERENCES books
    error 23503
    insert or update on table "reviews" violates foreign key constraint "reviews_book_fkey" / Key (book)=(8) is not present in table "books".
ALTER TABLE reviews ADD FOREIGN KEY (book) REFERENCES books NOT VALID
    ALTER TABLE
INSERT INTO reviews VALUES (9)
    error 23503
    insert or update on table "reviews" violates foreign key constraint "reviews_book_fkey" / Key (book)=(9) is not present in table "books".
ALTER TABLE reviews VALIDATE CONSTRAINT reviews_book_fkey
    error 23503
    insert or update on table "reviews" violates foreign key constraint "reviews_book_fkey" / Key (book)=(8) is not present in table "books".
DELETE FROM reviews WHERE book = 8
    DELETE 1
ALTER TABLE reviews VALIDATE CONSTRAINT reviews_book_fkey
    ALTER TABLE
DELETE FROM books
    error 23503
    update or delete on table "books" violates foreign key constraint "reviews_book_fkey" on table "reviews" / Key (id)=(1) is still referenced from table "reviews".
ALTER TABLE books ALTER id TYPE bigint
    ALTER TABLE
ALTER TABLE books ALTER id TYPE text
    error 42804
ALTER TABLE books ALTER id TYPE int USING id + 1
    error 23503
    insert or update on table "reviews" violates foreign key constraint "reviews_book_fkey" / Key (book)=(1) is not present in table "books".
ALTER TABLE reviews ADD FOREIGN KEY (title) REFERENCES books
    error 42804
ALTER TABLE reviews ADD FOREIGN KEY (book) REFERENCES books (author)
    error 42830
ALTER TABLE reviews ADD FOREIGN KEY (book, title) REFERENCES books
    error 42830
ALTER TABLE reviews ADD FOREIGN KEY (missing) REFERENCES books
    error 42703
ALTER TABLE books ADD FOREIGN KEY (id) REFERENCES reviews
    error 42704
ALTER TABLE books ADD FOREIGN KEY (id) REFERENCES missing
    error 42P01
ALTER TABLE reviews ADD author int DEFAULT 9 REFERENCES authors
    error 23503
    insert or update on table "reviews" violates foreign key constraint "reviews_author_fkey" / Key (author)=(9) is not present in table "authors".
ALTER TABLE reviews ADD author int REFERENCES authors
    ALTER TABLE
UPDATE reviews SET author = 9
    error 23503
    insert or update on table "reviews" violates foreign key constraint "reviews_author_fkey" / Key (author)=(9) is not present in table "authors".
ALTER TABLE reviews DROP CONSTRAINT reviews_book_fkey
    ALTER TABLE
DELETE FROM books
    DELETE 1
