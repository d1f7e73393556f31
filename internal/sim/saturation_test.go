package sim

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/cluster"
)

func TestSaturatedNodeIsNotSealedAndShedsItsRanges(t *testing.T) {
	const rangeCount, loadClientCount, requestCost = 600, 150, 2 * time.Millisecond
	const nodeCapacity = int64(time.Second / requestCost)
	Run(t, Options{Seed: *firstSeed, NodeCount: 1, RequestCost: requestCost}, func(t *testing.T, c *Cluster) {
		require.NoError(t, c.Admin.Scale(c.ctx, 1))
		admin := startSQLClient(t, c)
		admin.mustRunScript(fmt.Sprintf("CREATE TABLE counters (id int PRIMARY KEY, total int); INSERT INTO counters SELECT id, 0 FROM generate_series(0, %d) id", rangeCount))
		splitTable(admin, "counters", 1, rangeCount)
		var commitCount atomic.Int64
		var clients sync.WaitGroup
		defer clients.Wait()
		ctx, cancel := context.WithCancel(c.ctx)
		defer cancel()
		for index := range uint64(loadClientCount) {
			random := rand.New(rand.NewPCG(*firstSeed, index))
			client := newSQLClient(t, c, random)
			clients.Go(func() {
				for ctx.Err() == nil {
					if _, err := client.query("UPDATE counters SET total = total + 1 WHERE id = $1", random.Int64N(rangeCount)); err == nil {
						commitCount.Add(1)
					}
				}
			})
		}
		measureRate := func() int64 {
			commitCount.Store(0)
			time.Sleep(time.Second)
			return commitCount.Load()
		}
		time.Sleep(3 * time.Second)
		require.InEpsilon(t, nodeCapacity, measureRate(), 0.1)

		require.NoError(t, c.Admin.Scale(c.ctx, 2))
		WaitUntil(t, "the second node is ready", func() bool { return len(c.ListNodes()) == 2 })
		readyAt, added := time.Now(), c.ListNodes()[1]
		WaitUntil(t, "it owns a third of the ranges", func() bool { return added.Engine.GetPartitionCount() >= rangeCount/3 })
		t.Logf("the new node owned a third of the ranges %v after it was ready", time.Since(readyAt))
		require.Less(t, time.Since(readyAt), 500*time.Millisecond)
		require.Greater(t, measureRate(), nodeCapacity*14/10)
		require.Zero(t, c.State.GetView().Counters.Seals)
	})
}

func TestDrainedNodesAreSealedFewAtOnce(t *testing.T) {
	Run(t, Options{Seed: *firstSeed, NodeCount: 16}, func(t *testing.T, c *Cluster) {
		require.NoError(t, c.Admin.Scale(c.ctx, 1))
		WaitUntil(t, "one node is left", func() bool {
			sealingCount := 0
			for _, node := range c.State.GetView().Nodes {
				if node.State == cluster.NodeState_SEALING {
					sealingCount++
				}
			}
			require.LessOrEqual(t, sealingCount, 2)
			return len(c.ListNodes()) == 1
		})
	})
}
