DROP TABLE IF EXISTS crawl_frontier;
CREATE TABLE crawl_frontier (url text PRIMARY KEY, due_at timestamptz NOT NULL);
CREATE INDEX crawl_frontier_due ON crawl_frontier (due_at);
INSERT INTO crawl_frontier SELECT 'page/' || md5(n::text), now() - n * interval '1 second' FROM generate_series(1, 200000) n;
ANALYZE crawl_frontier;
