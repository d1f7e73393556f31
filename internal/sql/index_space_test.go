package sql_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"spate/internal/kv"
	"spate/internal/sim"
	"spate/internal/sql"
)

func TestConcurrentIndexIsDroppedBeforeItFillsTheStore(t *testing.T) {
	sim.Run(t, sim.Options{Seed: 1, NodeCount: 1}, func(t *testing.T, cluster *sim.Cluster) {
		var remainingBatchCount int
		var lastWrittenBytes int64
		c := openClient(t, cluster.PickNode().Engine, sql.Options{GuardSpace: func() func(context.Context, int64) error {
			return func(_ context.Context, writtenBytes int64) error {
				lastWrittenBytes = writtenBytes
				if remainingBatchCount--; remainingBatchCount < 0 {
					return kv.ErrStoreFull
				}
				return nil
			}
		}})
		c.mustRun(t, "CREATE TABLE orders AS SELECT generate_series(1, 5000) AS id")
		for batchCount := range 3 {
			remainingBatchCount = batchCount
			requireCode(t, "53100", c.run("CREATE INDEX CONCURRENTLY by_id ON orders (id)"), "5,000 rows need three batches")
		}
		remainingBatchCount = 100
		c.mustRun(t, "CREATE INDEX CONCURRENTLY by_id ON orders (id)")
		require.Greater(t, lastWrittenBytes, int64(2*2048*16), "two batches precede the last")
	})
}
