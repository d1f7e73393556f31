-- The sale as Django or Rails would declare it: a serial id on every table, and an index on every
-- foreign key, status and timestamp. No key says which rows are used together.

CREATE TABLE shows (
    id        bigserial PRIMARY KEY,
    name      text NOT NULL,
    available int NOT NULL CHECK (available >= 0)  -- the number of the show's available seats
);

CREATE TABLE sections (
    id          bigserial PRIMARY KEY,
    show_id     bigint NOT NULL REFERENCES shows,
    number      int NOT NULL,
    price_cents int NOT NULL CHECK (price_cents > 0)
);
CREATE INDEX sections_show_id ON sections (show_id);

CREATE TABLE customers (
    id    bigserial PRIMARY KEY,
    name  text NOT NULL,
    email text NOT NULL
);

CREATE TABLE holds (
    id           bigserial PRIMARY KEY,
    request_id   bigint NOT NULL,
    customer_id  bigint NOT NULL REFERENCES customers,
    show_id      bigint NOT NULL REFERENCES shows,
    section_id   bigint NOT NULL REFERENCES sections,
    seat_numbers int[] NOT NULL,
    amount_cents int NOT NULL CHECK (amount_cents > 0),
    status       varchar(16) NOT NULL,
    created_at   timestamptz NOT NULL,
    expires_at   timestamptz  -- NULL once the hold is closed
);
CREATE INDEX holds_customer_id ON holds (customer_id);
CREATE INDEX holds_show_id ON holds (show_id);
CREATE INDEX holds_section_id ON holds (section_id);
CREATE INDEX holds_status ON holds (status);
CREATE INDEX holds_created_at ON holds (created_at);
CREATE INDEX holds_expires_at ON holds (expires_at);

CREATE TABLE seats (
    id         bigserial PRIMARY KEY,
    section_id bigint NOT NULL REFERENCES sections,
    number     int NOT NULL,
    status     varchar(16) NOT NULL DEFAULT 'available',
    hold_id    bigint REFERENCES holds,
    UNIQUE (section_id, number)
);
CREATE INDEX seats_section_id ON seats (section_id);
CREATE INDEX seats_hold_id ON seats (hold_id);
CREATE INDEX seats_status ON seats (status);

CREATE TABLE orders (
    id          bigserial PRIMARY KEY,
    customer_id bigint NOT NULL REFERENCES customers,
    hold_id     bigint REFERENCES holds,  -- NULL for the preloaded order
    total_cents int NOT NULL CHECK (total_cents > 0),
    created_at  timestamptz NOT NULL
);
CREATE INDEX orders_customer_id ON orders (customer_id);
CREATE INDEX orders_hold_id ON orders (hold_id);
CREATE INDEX orders_created_at ON orders (created_at);

CREATE TABLE payments (
    id              bigserial PRIMARY KEY,
    request_id      bigint NOT NULL,
    order_id        bigint NOT NULL REFERENCES orders,
    idempotency_key uuid NOT NULL UNIQUE,
    amount_cents    int NOT NULL CHECK (amount_cents > 0),
    created_at      timestamptz NOT NULL
);
CREATE INDEX payments_order_id ON payments (order_id);
CREATE INDEX payments_created_at ON payments (created_at);

CREATE TABLE tickets (
    id       bigserial PRIMARY KEY,
    order_id bigint NOT NULL REFERENCES orders,
    number   int NOT NULL,
    document bytea NOT NULL
);
CREATE INDEX tickets_order_id ON tickets (order_id);
