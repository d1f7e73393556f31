package sql_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"spate/internal/sim"
	"spate/internal/sql"
)

func TestScanOfGroupWhoseIDEndsInAMaximalByte(t *testing.T) {
	runOnCluster(t, func(t *testing.T, _ *sim.Cluster, c *client) {
		txn := c.begin()
		defer txn.Rollback()
		for number := range 256 {
			for _, format := range []string{"CREATE TABLE t%d (id int PRIMARY KEY)", "INSERT INTO t%d VALUES (1)"} {
				require.Nil(t, c.runIn(txn, fmt.Sprintf(format, number)).err)
			}
			for _, format := range []string{"SELECT id FROM t%d", "SELECT count(*) FROM t%d", "SELECT id FROM t%d ORDER BY id DESC"} {
				result := c.runIn(txn, fmt.Sprintf(format, number))
				require.Nil(t, result.err)
				require.Equal(t, []string{"1"}, result.rows)
			}
		}
	})
}

func TestNullBoundOfShardedIndexReadsNothing(t *testing.T) {
	c := newClient(t, sql.Options{}, "CREATE TABLE t (at timestamp PRIMARY KEY)")
	require.Empty(t, c.recordCalls(t, "SELECT at FROM t WHERE at < NULL::timestamp").calls)
}
