-- A seat's pair is the seat whose seat_id differs in the lowest bit. Exactly one seat of each pair is held.

CREATE TABLE query_shows (
    show_id int PRIMARY KEY,
    name    text NOT NULL
);

CREATE TABLE query_sections (
    show_id     int NOT NULL,
    section_id  int NOT NULL,
    price_cents int NOT NULL,
    PRIMARY KEY (show_id, section_id)
);

CREATE TABLE query_seats (
    show_id    int NOT NULL,
    section_id int NOT NULL,
    seat_id    int NOT NULL,
    code       bigint NOT NULL,  -- distinct, in random order
    hold_id    bigint,
    PRIMARY KEY (show_id, section_id, seat_id)
);

CREATE TABLE query_owners (
    owner_id int PRIMARY KEY
);
