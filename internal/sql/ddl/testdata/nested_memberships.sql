CREATE TABLE seats (id int CHECK ((id IN (0, 9)) NOT IN (true)), is_odd bool GENERATED ALWAYS AS ((id IN (1, 7)) IN (true)) STORED)
    CREATE TABLE
INSERT INTO seats VALUES (1), (2)
    INSERT 0 2
INSERT INTO seats VALUES (9)
    error 23514
    new row for relation "seats" violates check constraint "seats_id_check" / Failing row contains (9, f).
CREATE VIEW flags AS SELECT id, is_odd, (id IN (1, 7)) IN (true) a, ((id NOT IN (1, 7)) IN (true)) IN (false, NULL) b, (id IN (1, 7)) BETWEEN true AND true c FROM seats
    CREATE VIEW
TABLE flags ORDER BY id
    1|t|t|t|t
    2|f|f|null|f
CREATE VIEW subquery_flags AS SELECT (id IN (SELECT 1)) IN (true) a, (id IN (1, 7)) IN (SELECT true) b, (id IN (SELECT 1)) NOT IN (SELECT true) c, (id::text LIKE ANY (ARRAY['1'])) IN (true) d FROM seats
    CREATE VIEW
TABLE subquery_flags ORDER BY a
    f|f|t|f
    t|t|f|t
