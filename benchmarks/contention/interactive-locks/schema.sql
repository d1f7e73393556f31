DROP TABLE IF EXISTS venues, reservations;
CREATE TABLE venues (venue int PRIMARY KEY, reserved_count bigint NOT NULL);
CREATE TABLE reservations (cart uuid PRIMARY KEY, event int NOT NULL, number bigint NOT NULL);
CREATE UNIQUE INDEX ON reservations (event, number);
INSERT INTO venues VALUES (1, 0);
