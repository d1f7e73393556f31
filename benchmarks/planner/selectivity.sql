CREATE TABLE orders (id int PRIMARY KEY, status text, buyer int, created timestamptz);
INSERT INTO orders SELECT n, CASE WHEN n % 5000 = 0 THEN 'pending' ELSE 'paid' END, n % 20000, timestamptz '2026-01-01' + n * interval '1 min' FROM generate_series(1, 200000) n;
CREATE INDEX ON orders (status);
CREATE INDEX ON orders (buyer);
CREATE INDEX ON orders (created);
ANALYZE orders;
SELECT count(*) FROM orders WHERE buyer = 77;
SELECT count(*) FROM orders WHERE buyer = 77 AND status = 'paid';
SELECT id FROM orders WHERE status = 'paid' ORDER BY created DESC LIMIT 3;
