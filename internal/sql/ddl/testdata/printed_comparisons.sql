-- The printed text of a view can be created again, with the same rows.
CREATE EXTENSION citext
    CREATE EXTENSION
CREATE DOMAIN code AS varchar(5)
    CREATE DOMAIN
CREATE TABLE words (id int PRIMARY KEY, word citext, code code)
    CREATE TABLE
INSERT INTO words VALUES (1, 'B', 'B'), (2, 'b', 'c')
    INSERT 0 2
CREATE VIEW ranges AS SELECT id, 'b' BETWEEN word AND code AS a, word BETWEEN 'a' AND code AS b, word NOT BETWEEN SYMMETRIC code AND 'b' AS c FROM words
    CREATE VIEW
CREATE VIEW grouped AS SELECT id, code FROM words GROUP BY id
    CREATE VIEW
ALTER TABLE words ADD note text
    ALTER TABLE
ALTER TABLE words RENAME code TO label
    ALTER TABLE
SELECT pg_get_viewdef('grouped') LIKE '%original_columns%'
    f
TABLE ranges ORDER BY id
    1|f|t|f
    2|t|t|f
