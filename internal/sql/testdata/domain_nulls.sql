-- A routine checks a NULL only where it is converted to the domain.
CREATE DOMAIN quantity AS int NOT NULL
    CREATE DOMAIN
CREATE TABLE orders (id int PRIMARY KEY, amount quantity)
    CREATE TABLE
CREATE VIEW joined AS SELECT k, amount FROM (VALUES (1)) v (k) LEFT JOIN orders ON id = k
    CREATE VIEW
CREATE FUNCTION replace_null(amount quantity DEFAULT NULL) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT coalesce(amount, 0)'
    CREATE FUNCTION
CREATE INDEX ON orders (replace_null(id))
    CREATE INDEX
SELECT replace_null(amount) FROM joined
    SELECT 1: replace_null integer
    0
SELECT replace_null(amount + 1) FROM joined
    error 23502
SELECT replace_null(amount::int) FROM joined
    error 23502
SELECT replace_null(max(amount)) FROM joined
    error 23502
SELECT replace_null(CASE WHEN k = 0 THEN amount END) FROM joined
    error 23502
SELECT replace_null(NULL)
    error 23502
SELECT replace_null()
    error 23502
CREATE FUNCTION get_amount() RETURNS quantity LANGUAGE sql AS 'SELECT amount FROM joined'
    CREATE FUNCTION
SELECT get_amount()::text
    SELECT 1: get_amount text
    null
CREATE FUNCTION get_no_row() RETURNS quantity LANGUAGE sql AS 'SELECT amount FROM orders'
    CREATE FUNCTION
SELECT get_no_row()::text
    SELECT 1: get_no_row text
    null
CREATE FUNCTION convert_null() RETURNS quantity LANGUAGE sql AS 'SELECT NULL::int'
    CREATE FUNCTION
SELECT convert_null()::text
    error 23502
CREATE FUNCTION list_joined() RETURNS SETOF orders LANGUAGE sql AS 'TABLE joined'
    CREATE FUNCTION
SELECT list_joined()::text
    SELECT 1: list_joined text
    (1,)
CREATE FUNCTION list_converted() RETURNS SETOF orders LANGUAGE sql AS 'SELECT 1, NULL::int'
    CREATE FUNCTION
SELECT list_converted()::text
    error 23502
CREATE FUNCTION convert_row() RETURNS orders LANGUAGE sql AS 'SELECT ROW(1, NULL::int)'
    CREATE FUNCTION
SELECT convert_row()::text
    error 23502
CREATE FUNCTION find_order() RETURNS orders LANGUAGE plpgsql AS 'DECLARE r orders; BEGIN SELECT * INTO r FROM orders; RETURN r; END'
    CREATE FUNCTION
SELECT find_order()::text
    SELECT 1: find_order text
    (,)
CREATE FUNCTION return_null() RETURNS quantity LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END'
    CREATE FUNCTION
SELECT return_null()::text
    error 23502
CREATE FUNCTION return_amount() RETURNS quantity LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT amount FROM joined); END'
    CREATE FUNCTION
SELECT return_amount()::text
    SELECT 1: return_amount text
    null
CREATE FUNCTION return_joined() RETURNS SETOF orders LANGUAGE plpgsql AS 'BEGIN RETURN QUERY TABLE joined; END'
    CREATE FUNCTION
SELECT return_joined()::text
    SELECT 1: return_joined text
    (1,)
