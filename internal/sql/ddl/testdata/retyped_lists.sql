-- The constants of an IN list keep their common type under a type change.
CREATE TABLE rates (value real CHECK (value IN (0.1, 0.5)), share numeric CHECK (share NOT IN (0.1, 0.3, value)), country char(3) CHECK (country IN ('US', 'CAN')))
    CREATE TABLE
INSERT INTO rates VALUES (0.1, 0.2, 'US')
    INSERT 0 1
ALTER TABLE rates ALTER value TYPE double precision, ALTER share TYPE real, ALTER country TYPE varchar
    ALTER TABLE
INSERT INTO rates (value) VALUES (0.1)
    error 23514
    new row for relation "rates" violates check constraint "rates_value_check" / Failing row contains (0.1, null, null).
INSERT INTO rates (value) VALUES (0.1::real)
    INSERT 0 1
INSERT INTO rates (share) VALUES (0.1)
    INSERT 0 1
INSERT INTO rates (value, share) VALUES (0.5, 0.5)
    error 23514
    new row for relation "rates" violates check constraint "rates_check" / Failing row contains (0.5, 0.5, null).
INSERT INTO rates (country) VALUES ('US ')
    INSERT 0 1
CREATE TABLE seats (id int, size int, price numeric(6, 2), state varchar(4))
    CREATE TABLE
CREATE UNIQUE INDEX ON seats (id) WHERE size IN (1, 2) AND price IN (1.5, 2) AND state IN ('held', 'sold')
    CREATE INDEX
ALTER TABLE seats ALTER size TYPE bigint, ALTER price TYPE numeric(10, 2), ALTER state TYPE text
    ALTER TABLE
INSERT INTO seats VALUES (1, 1, 2, 'held'), (1, 2, 1.5, 'sold') ON CONFLICT (id) WHERE size IN (1, 2) AND price IN (1.5, 2) AND state IN ('held', 'sold') DO NOTHING
    INSERT 0 1
