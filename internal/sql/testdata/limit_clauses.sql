-- LIMIT and OFFSET can be on different sides of parentheses.
(SELECT generate_series(1, 3) LIMIT 1) OFFSET 1
    SELECT 1: generate_series integer
    2
(SELECT generate_series(1, 3) OFFSET 1) LIMIT 1
    SELECT 1: generate_series integer
    2
(SELECT generate_series(1, 4) LIMIT 1) ORDER BY 1 DESC OFFSET 1
    SELECT 1: generate_series integer
    3
(SELECT generate_series(1, 5) / 2 ORDER BY 1 OFFSET 1) FETCH FIRST 1 ROW WITH TIES
    SELECT 2: ?column? integer
    1
    1
SELECT * FROM (((SELECT generate_series(1, 3) OFFSET 1)) LIMIT 1) s
    SELECT 1: generate_series integer
    2
SELECT ((SELECT generate_series(1, 3) LIMIT 1) OFFSET 2)
    SELECT 1: generate_series integer
    3

-- Neither can repeat. The outer clause decides about ties.
((SELECT 1 LIMIT 1) LIMIT 2)
    error 42601
((SELECT 1 LIMIT ALL) OFFSET 0) LIMIT 2
    error 42601
(SELECT 1 OFFSET 1) OFFSET 2
    error 42601
(SELECT 1 ORDER BY 1 FETCH FIRST 1 ROW WITH TIES) OFFSET 1
    SELECT 0: ?column? integer
(SELECT generate_series(1, 5) / 2 ORDER BY 1 FETCH FIRST 1 ROW WITH TIES) OFFSET 1
    SELECT 1: ?column? integer
    1
