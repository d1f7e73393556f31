CREATE TABLE stock (id int PRIMARY KEY, code text UNIQUE, total int NOT NULL DEFAULT 0)
    CREATE TABLE
INSERT INTO stock VALUES (1, 'a') RETURNING xmax, xmax = 0
    INSERT 0 1: xmax xid, ?column? boolean
    0|t
INSERT INTO stock VALUES (1, 'b'), (2, 'b') ON CONFLICT DO NOTHING RETURNING id, xmax
    INSERT 0 1: id integer, xmax xid
    2|0
INSERT INTO stock AS s VALUES (3, 'a'), (4, 'd') ON CONFLICT (code) DO UPDATE SET total = 1 RETURNING *, s.xmax != 0, xmax::text::bigint > 0, xmax = '0'
    INSERT 0 2: id integer, code text, total integer, ?column? boolean, ?column? boolean, ?column? boolean
    1|a|1|t|t|f
    4|d|0|f|f|t
INSERT INTO stock (id) VALUES (1) ON CONFLICT (id) DO UPDATE SET total = stock.total + 1 RETURNING xmax = 0
    INSERT 0 1: ?column? boolean
    f
INSERT INTO stock (id) VALUES (5) ON CONFLICT (id) DO UPDATE SET total = stock.total + 1 RETURNING xmax = 0
    INSERT 0 1: ?column? boolean
    t
INSERT INTO stock (id) VALUES (5) ON CONFLICT (id) DO UPDATE SET total = stock.total + 1 RETURNING xmax = 0
    INSERT 0 1: ?column? boolean
    f
WITH changed AS (INSERT INTO stock (id) SELECT generate_series(1, 7) ON CONFLICT (id) DO UPDATE SET id = excluded.id + 10 RETURNING id, xmax) SELECT id FROM changed WHERE xmax = 0
    SELECT 3: id integer
    3
    6
    7
CREATE TABLE tags (name text UNIQUE)
    CREATE TABLE
INSERT INTO tags VALUES ('a') ON CONFLICT (name) DO UPDATE SET name = 'a' RETURNING xmax = 0
    INSERT 0 1: ?column? boolean
    t
INSERT INTO tags VALUES ('a'), ('b') ON CONFLICT (name) DO UPDATE SET name = 'a' RETURNING name, xmax = 0
    INSERT 0 2: name text, ?column? boolean
    a|f
    b|t
