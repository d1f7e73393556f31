-- Every key starts with the show, so a purchase needs only the node that owns that show.
CREATE TABLE IF NOT EXISTS shows (
    show_id int PRIMARY KEY
);

CREATE TABLE IF NOT EXISTS orders (
    show_id  int REFERENCES shows,
    order_id text, -- chosen by the client, so that a repeated request finds its first result
    buyer    text NOT NULL,
    seat_ids int[] NOT NULL,
    PRIMARY KEY (show_id, order_id)
);

CREATE TABLE IF NOT EXISTS seats (
    show_id  int REFERENCES shows,
    seat_id  int,
    order_id text,
    PRIMARY KEY (show_id, seat_id)
);

CREATE INDEX IF NOT EXISTS free_seats ON seats (show_id, seat_id) WHERE order_id IS NULL;
