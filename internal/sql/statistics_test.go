package sql_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"spate/internal/sim"
	"spate/internal/sql"
)

func TestRangesOfKeysWithLongCommonPrefix(t *testing.T) {
	c := newClient(t, sql.Options{})
	for _, rowCount := range []int{900, 3000, 21000} {
		c.mustRun(t, "CREATE TABLE files (path text PRIMARY KEY, size int, note text)")
		c.mustRun(t, "CREATE INDEX ON files (size)")
		c.mustRun(t, fmt.Sprintf("INSERT INTO files SELECT repeat('p', 150) || g, g %% 300 FROM generate_series(1, %d) g", rowCount))
		c.mustRun(t, "ANALYZE")
		for low := range 297 {
			require.Len(t, c.mustRun(t, fmt.Sprintf("SELECT * FROM files WHERE size BETWEEN %d AND %d ORDER BY path LIMIT 10", low, low+3)), 10)
		}
		c.mustRun(t, "DROP TABLE files")
	}
}

func TestAnalyzeOfIndexInTwoGroups(t *testing.T) {
	runOnCluster(t, func(t *testing.T, _ *sim.Cluster, c *client) {
		c.mustRun(t, "CREATE TABLE coupons (id int PRIMARY KEY)")
		c.mustRun(t, "CREATE TABLE orders (id bigserial PRIMARY KEY, coupon int REFERENCES coupons)")
		c.mustRun(t, "CREATE INDEX ON orders (coupon)")
		c.mustRun(t, "WITH c AS (INSERT INTO coupons VALUES (1)) INSERT INTO orders (coupon) VALUES (1), (NULL)")
		c.mustRun(t, "ANALYZE")
	})
}

func TestAnalyzeAfterRolledBackTruncation(t *testing.T) {
	runOnCluster(t, func(t *testing.T, _ *sim.Cluster, c *client) {
		c.mustRun(t, "CREATE TABLE orders (id int PRIMARY KEY)")
		txn := c.begin()
		defer txn.Rollback()
		savepoint := txn.CreateSavepoint()
		require.Nil(t, c.runIn(txn, "TRUNCATE orders").err)
		require.NoError(t, txn.RollbackTo(t.Context(), savepoint))
		require.Nil(t, c.runIn(txn, "ANALYZE orders").err)
	})
}
