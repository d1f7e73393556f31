package sim

import (
	"context"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestControllerReportsThrashingCache(t *testing.T) {
	markParallel(t)
	const rowCount, clientCount = 20_000, 30
	Run(t, Options{Seed: *firstSeed, NodeCount: 1}, func(t *testing.T, c *Cluster) {
		_, err := startSQLClient(t, c).query("CREATE TABLE items (id int PRIMARY KEY, digest bytea)")
		require.NoError(t, err)
		_, err = startSQLClient(t, c).query("INSERT INTO items SELECT id, sha512(id::text::bytea) || sha512((-id)::text::bytea) FROM generate_series(0, $1::int) id", int64(rowCount))
		require.NoError(t, err)
		time.Sleep(5 * time.Second) // The rows are flushed.
		hasShortage := func() bool {
			status, err := c.Admin.GetStatus(t.Context())
			require.NoError(t, err)
			return status.CacheShortage != ""
		}
		waitForShortage := func(expected bool) {
			for deadline := time.Now().Add(time.Minute); hasShortage() != expected; time.Sleep(100 * time.Millisecond) {
				require.True(t, time.Now().Before(deadline), "expected has_shortage=%v", expected)
			}
		}
		require.False(t, hasShortage())
		files := c.ListNodes()[0].Engine.Files
		require.Positive(t, files.GetIndexBytes())
		capacity := files.GetCacheCapacity()
		files.SetCacheCapacity(512 << 10)

		ctx, stop := context.WithCancel(t.Context())
		var clients sync.WaitGroup
		defer clients.Wait()
		defer stop()
		for seed := range uint64(clientCount) {
			client := newSQLClient(t, c, rand.New(rand.NewPCG(seed, 0)))
			clients.Go(func() {
				for ctx.Err() == nil {
					drawID := func() int64 { return client.random.Int64N(rowCount) }
					_, _ = client.query("SELECT digest FROM items WHERE id IN ($1, $2, $3, $4)", drawID(), drawID(), drawID(), drawID()) // only load
				}
			})
		}
		waitForShortage(true)
		files.SetCacheCapacity(capacity)
		waitForShortage(false)
	})
}
