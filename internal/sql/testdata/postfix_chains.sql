CREATE TABLE flags AS SELECT * FROM (VALUES (1, true), (2, false), (NULL, NULL)) v (id, flag)
    SELECT 3
SELECT id IS NULL IS TRUE, id ISNULL NOTNULL IS NOT FALSE, NOT flag IS NOT UNKNOWN IS FALSE, id = 1 IS TRUE IS DISTINCT FROM flag FROM flags ORDER BY id
    SELECT 3: ?column? boolean, ?column? boolean, ?column? boolean, ?column? boolean
    f|t|t|f
    f|t|t|f
    t|t|f|t
SELECT id IN (1, 3)IN (true), id NOT IN (1) NOT IN (false) IN (true), id IN (1) BETWEEN true AND true, id = ANY ('{1}') = flag FROM flags ORDER BY id
    SELECT 3: ?column? boolean, ?column? boolean, ?column? boolean, ?column? boolean
    t|f|t|t
    f|t|f|t
    null|null|null|null
SELECT id IN ((SELECT 1 WHERE 'é' IS NULL IS FALSE)) IN (VALUES (true)), substring('ab' FROM 2) LIKE ANY ('{b}') IN (true) FROM flags ORDER BY id
    SELECT 3: ?column? boolean, ?column? boolean
    t|t
    f|t
    null|t
SELECT 1 IN (1, 2) IN (true), 7
    SELECT 1: ?column? boolean, ?column? integer
    t|7
SELECT 3 IN (1, 2) IN (true), 8
    SELECT 1: ?column? boolean, ?column? integer
    f|8
CREATE VIEW tested AS SELECT id IS NULL IS TRUE AS a, id IN (1) IN (false) AS b, id = ANY ('{1}') = false AS c, id IN (SELECT 1) IN (false) AS d FROM flags
    CREATE VIEW
SELECT * FROM tested ORDER BY 1, 2
    SELECT 3: a boolean, b boolean, c boolean, d boolean
    f|f|f|f
    f|t|t|t
    t|null|null|null
SELECT 1 IS DISTINCT FROM NULL IS TRUE
    error 42601
SELECT 1 = (1) = true
    error 42601
SELECT 'a' LIKE ('a') IN (true)
    error 42601
SELECT 1 IS NULL IS TRUE IS 2
    error 42601
