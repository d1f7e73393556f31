-- The stars of a routine and the whole row of a join keep their columns after ADD COLUMN.
CREATE TABLE shows (id int PRIMARY KEY, title text)
    CREATE TABLE
INSERT INTO shows VALUES (1, 'x')
    INSERT 0 1
CREATE TABLE archive (id int, title text, refund int DEFAULT 0)
    CREATE TABLE
CREATE FUNCTION get_show() RETURNS shows BEGIN ATOMIC SELECT s FROM shows s; END
    CREATE FUNCTION
CREATE FUNCTION archive_rows() RETURNS shows BEGIN ATOMIC INSERT INTO archive SELECT (s).* FROM shows s; INSERT INTO archive SELECT * FROM shows; SELECT s FROM shows s WHERE ROW(s.*)::text = '(1,x)'; END
    CREATE FUNCTION
CREATE FUNCTION archive_results() RETURNS void BEGIN ATOMIC INSERT INTO archive SELECT (get_show()).*; INSERT INTO archive SELECT * FROM get_show(); INSERT INTO archive VALUES ((get_show()).*); END
    CREATE FUNCTION
CREATE FUNCTION archive_argument(given shows) RETURNS void BEGIN ATOMIC INSERT INTO archive SELECT given.*; INSERT INTO archive SELECT ($1).*; END
    CREATE FUNCTION
CREATE FUNCTION archive_in_query() RETURNS shows BEGIN ATOMIC WITH archived AS (INSERT INTO archive SELECT * FROM shows) SELECT s FROM shows s; END
    CREATE FUNCTION
CREATE FUNCTION archive_updated() RETURNS void BEGIN ATOMIC WITH updated AS (UPDATE shows SET id = id RETURNING *) INSERT INTO archive TABLE updated; END
    CREATE FUNCTION
CREATE FUNCTION list_updated() RETURNS TABLE (id int, title text) BEGIN ATOMIC UPDATE shows s SET id = s.id RETURNING (s).*; END
    CREATE FUNCTION
CREATE VIEW listing AS SELECT j::text FROM (shows JOIN (VALUES (1, 5, 6)) orders(id, total, tax) USING (id)) j
    CREATE VIEW
ALTER TABLE shows RENAME title TO name
    ALTER TABLE
ALTER TABLE shows ADD price int DEFAULT 77
    ALTER TABLE
ALTER TABLE shows ADD note int DEFAULT 78
    ALTER TABLE
SELECT archive_rows(), archive_results(), archive_argument(get_show()), archive_in_query()
    SELECT 1: archive_rows user-defined, archive_results void, archive_argument void, archive_in_query user-defined
    (1,x,77,78)|null|null|(1,x,77,78)
SELECT *, count(*) FROM archive GROUP BY 1, 2, 3
    SELECT 1: id integer, title text, refund integer, count bigint
    1|x|0|8
SELECT archive_updated(), list_updated()::text
    SELECT 1: archive_updated void, list_updated text
    null|(1,x)
SELECT max(refund) FROM archive
    SELECT 1: max integer
    0
TABLE listing
    SELECT 1: j text
    (1,x,5,6)
ALTER TABLE shows DROP price
    ALTER TABLE
SELECT archive_rows(), archive_results(), archive_argument(get_show()), archive_in_query()
    SELECT 1: archive_rows user-defined, archive_results void, archive_argument void, archive_in_query user-defined
    (1,x,78)|null|null|(1,x,78)
SELECT *, count(*) FROM archive GROUP BY 1, 2, 3
    SELECT 1: id integer, title text, refund integer, count bigint
    1|x|0|17
CREATE TABLE seats (id int, label text)
    CREATE TABLE
INSERT INTO seats VALUES (1, 'a')
    INSERT 0 1
CREATE VIEW seat_pairs AS SELECT j::text FROM (seats a JOIN seats b USING (id)) j
    CREATE VIEW
ALTER TABLE seats ADD price int DEFAULT 7
    ALTER TABLE
ALTER TABLE seats DROP label
    ALTER TABLE
TABLE seat_pairs
    SELECT 1: j text
    (1)
ALTER TABLE seats DROP id
    error 2BP01
