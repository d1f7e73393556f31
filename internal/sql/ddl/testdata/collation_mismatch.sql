-- A definition that PostgreSQL would not restore is refused.
CREATE TABLE codes (a text COLLATE "C", b text COLLATE "POSIX", c text)
    CREATE TABLE
CREATE VIEW sorted AS SELECT c FROM codes ORDER BY a || b
    error 42P21
CREATE VIEW grouped AS SELECT count(*) FROM codes GROUP BY a || b
    error 42P21
CREATE VIEW united AS SELECT count(*) FROM (SELECT a FROM codes UNION SELECT b FROM codes) s
    error 42P21
CREATE FUNCTION count_codes() RETURNS bigint RETURN (SELECT count(*) FROM (SELECT DISTINCT a || b FROM codes) s)
    error 42P21
CREATE VIEW sorted AS SELECT c FROM codes ORDER BY (a || b) COLLATE "C", a || c, length(a || b), (a COLLATE "POSIX") COLLATE "C"
    CREATE VIEW
CREATE VIEW united AS SELECT a FROM codes UNION SELECT c FROM codes
    CREATE VIEW
CREATE VIEW branches AS SELECT CASE WHEN a COLLATE "C" > '' THEN b COLLATE "POSIX" END FROM codes
    CREATE VIEW
ALTER TABLE codes ADD CHECK (a COLLATE "C" < b)
    ALTER TABLE
CREATE VIEW inner_clause AS WITH s AS (SELECT a COLLATE "C" AS code FROM codes) SELECT code FROM s WHERE code < 'b' COLLATE "POSIX"
    CREATE VIEW
CREATE VIEW compared_rows AS SELECT (a COLLATE "C", b COLLATE "POSIX") < ('a', 'b') AS is_less FROM codes
    CREATE VIEW
CREATE VIEW last_clause AS SELECT a FROM codes UNION ALL SELECT b FROM codes UNION SELECT a COLLATE "C" FROM codes
    CREATE VIEW
