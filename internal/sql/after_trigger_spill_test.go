package sql_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"spate/internal/sim"
	"spate/internal/sql"
)

// Each DELETE writes 12 MB in a transaction of at most 4 MiB on each node.
func TestWritesOfAfterTriggersGoToFiles(t *testing.T) {
	sim.Run(t, sim.Options{Seed: 1, NodeCount: 2, MemoryBytes: 16 << 20}, func(t *testing.T, cluster *sim.Cluster) {
		for _, node := range cluster.ListNodes() { // One owns the rows.
			c := openClient(t, node.Engine, sql.Options{})
			for _, statement := range []string{
				"DROP TABLE IF EXISTS orders, audit, totals", "CREATE TABLE orders AS SELECT generate_series(1, 1200) AS id",
				"CREATE TABLE audit (id int PRIMARY KEY, previous_total int, body text)", "CREATE TABLE totals AS SELECT 0 AS total",
				`CREATE OR REPLACE FUNCTION audit_row() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN
					INSERT INTO audit SELECT old.id, total, repeat('x', 10000) FROM totals;
					UPDATE totals SET total = total + (SELECT count(*) FROM audit WHERE id IN (old.id, 1));
					BEGIN DELETE FROM audit WHERE id = 1; RAISE division_by_zero; EXCEPTION WHEN division_by_zero THEN END;
					RETURN old; END$$`,
				"CREATE TRIGGER audit AFTER DELETE ON orders FOR EACH ROW EXECUTE FUNCTION audit_row()",
				`DO $$BEGIN
					INSERT INTO audit VALUES (0, 0, 'kept');
					BEGIN DELETE FROM orders; RAISE division_by_zero; EXCEPTION WHEN division_by_zero THEN END;
					DELETE FROM orders; END$$`,
			} {
				c.mustRun(t, statement)
			}
			require.Equal(t, []string{"1201|12000004|2397|2399|0"},
				c.mustRun(t, "SELECT count(*), sum(length(body)), max(previous_total), (TABLE totals), (SELECT count(*) FROM orders) FROM audit"))
		}
	})
}
