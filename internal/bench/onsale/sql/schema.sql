-- Rows of a show are keyed (show_id, section_id, ...) and rows of a customer (customer_id, ...).
-- A hold touches one section. A payment touches one section and one customer.

CREATE TABLE shows (
    show_id int PRIMARY KEY,
    name    text NOT NULL
);

CREATE TABLE sections (
    show_id     int NOT NULL REFERENCES shows,
    section_id  int NOT NULL,
    price_cents int NOT NULL CHECK (price_cents > 0),
    available   int NOT NULL CHECK (available >= 0),  -- the number of seats with hold_id NULL
    PRIMARY KEY (show_id, section_id)
) WITH (fillfactor = 20);

CREATE TABLE seats (
    show_id    int NOT NULL,
    section_id int NOT NULL,
    seat_id    int NOT NULL,
    hold_id    bigint,  -- NULL when the seat is available
    PRIMARY KEY (show_id, section_id, seat_id),
    FOREIGN KEY (show_id, section_id) REFERENCES sections
) WITH (fillfactor = 80);

CREATE TABLE holds (
    show_id      int NOT NULL,
    section_id   int NOT NULL,
    hold_id      bigint NOT NULL,
    customer_id  int NOT NULL,
    seat_ids     int[] NOT NULL,
    amount_cents int NOT NULL CHECK (amount_cents > 0),
    status       text NOT NULL DEFAULT 'held' CHECK (status IN ('held', 'paid', 'released', 'expired')),
    created_at   timestamptz NOT NULL DEFAULT now(),
    PRIMARY KEY (show_id, section_id, hold_id),
    FOREIGN KEY (show_id, section_id) REFERENCES sections
) WITH (fillfactor = 80);

CREATE TABLE customers (
    customer_id int PRIMARY KEY,
    name        text NOT NULL,
    email       text NOT NULL
);

CREATE TABLE orders (
    customer_id int NOT NULL REFERENCES customers,
    order_id    bigint NOT NULL,  -- the hold_id that was paid; 0 for the preloaded order
    show_id     int NOT NULL,
    section_id  int NOT NULL,
    total_cents int NOT NULL CHECK (total_cents > 0),
    created_at  timestamptz NOT NULL DEFAULT now(),
    PRIMARY KEY (customer_id, order_id)
);

CREATE TABLE payments (
    customer_id     int NOT NULL,
    order_id        bigint NOT NULL,
    payment_id      bigint NOT NULL,
    idempotency_key uuid NOT NULL,
    amount_cents    int NOT NULL CHECK (amount_cents > 0),
    PRIMARY KEY (customer_id, order_id, payment_id),
    UNIQUE (customer_id, idempotency_key),
    FOREIGN KEY (customer_id, order_id) REFERENCES orders
);

CREATE TABLE tickets (
    customer_id int NOT NULL,
    order_id    bigint NOT NULL,
    ticket_id   int NOT NULL,
    document    bytea NOT NULL,
    PRIMARY KEY (customer_id, order_id, ticket_id),
    FOREIGN KEY (customer_id, order_id) REFERENCES orders
);
