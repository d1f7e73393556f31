CREATE TYPE tier AS ENUM ('floor', 'balcony');
CREATE TABLE shows (show_id serial PRIMARY KEY, title varchar(40) NOT NULL UNIQUE);
CREATE TABLE tickets (
    seat_id int PRIMARY KEY REFERENCES seats ON DELETE CASCADE,
    show_id int NOT NULL REFERENCES shows,
    tier tier DEFAULT 'floor',
    price numeric(8, 2) CHECK (price IS NOT NULL),
    note text
);
CREATE INDEX tickets_by_show ON tickets (show_id, price DESC) WHERE note IS NULL;
COMMENT ON COLUMN tickets.note IS 'Free text';
INSERT INTO shows (title) VALUES ('Opening night');
\dt
\di
\ds
\dT
\d tickets
\d shows
\d tickets_by_show
\copy tickets FROM 'tickets.csv' WITH (FORMAT csv, HEADER)
\copy (SELECT * FROM tickets ORDER BY seat_id) TO STDOUT WITH (FORMAT csv, HEADER)
SELECT tier, sum(price) FROM tickets WHERE price > $1 GROUP BY tier ORDER BY tier \bind 1 \g
