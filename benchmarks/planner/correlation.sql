CREATE TABLE payment (id int PRIMARY KEY, venue int, buyer int, amount numeric);
CREATE INDEX ON payment (venue);
INSERT INTO payment SELECT g, 1, g, 1 FROM generate_series(1, 30000) g;
ANALYZE payment;
SELECT sum((SELECT sum(amount) FROM payment WHERE venue = 1 AND buyer = g)) FROM generate_series(1, 100) g;
