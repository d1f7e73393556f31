package sim

import (
	"context"
	"flag"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/kv/keys"
)

var lossSeedCount = flag.Uint64("loss-seeds", 3, "number of seeds of the tests that use runLightLoad")

// runLightLoad runs test for several seeds on four nodes, while each of four clients updates two rows five times a second.
func runLightLoad(t *testing.T, test func(*testing.T, *loadedCluster, *rand.Rand)) {
	const rowCount, partitionCount, loadClientCount = 400, 4, 4
	for seed := *firstSeed; seed < *firstSeed+*lossSeedCount; seed++ {
		Run(t, Options{Seed: seed, NodeCount: partitionCount, IsPlacementManual: true, LogRetention: time.Minute}, func(t *testing.T, base *Cluster) {
			c := &loadedCluster{scenario: &scenario{Cluster: base, t: t, nodes: base.ListNodes()}}
			admin := startSQLClient(t, base)
			admin.mustRunScript("CREATE TABLE counters (id int PRIMARY KEY, total int); INSERT INTO counters SELECT id, 0 FROM generate_series(0, 400) id")
			group := splitTable(admin, "counters", rowCount/partitionCount, rowCount)
			for index, node := range c.nodes {
				c.move(keys.AppendInteger(group, int64(index*rowCount/partitionCount)), node)
			}
			ctx, cancel := context.WithCancel(c.ctx)
			var clients sync.WaitGroup
			for index := range uint64(loadClientCount) {
				random := rand.New(rand.NewPCG(seed, index))
				client := newSQLClient(t, base, random)
				clients.Go(func() {
					for ; ctx.Err() == nil; time.Sleep(200 * time.Millisecond) {
						_, _ = client.query("UPDATE counters SET total = total + 1 WHERE id IN ($1, $2)", random.Int64N(rowCount), random.Int64N(rowCount)) // the fault may abort it
					}
				})
			}
			defer clients.Wait()
			defer cancel()
			time.Sleep(2 * time.Second)
			t.Logf("seed %d", seed)
			test(t, c, rand.New(rand.NewPCG(seed, loadClientCount)))
		})
	}
}

func TestNodeWithLossyPathsToPeersIsReplacedAndNoOther(t *testing.T) {
	runLightLoad(t, func(t *testing.T, c *loadedCluster, random *rand.Rand) {
		c.nodes[0].Process.SetTwoWayLoss(listNodeProcesses(c.nodes[1:]), 0.3, random)
		time.Sleep(10 * time.Second)
		require.Equal(t, []int{0}, c.listFencedIndexes())
	})
}

func TestLossyProxySealsNoNode(t *testing.T) {
	runLightLoad(t, func(t *testing.T, c *loadedCluster, random *rand.Rand) {
		c.ListProxies()[0].SetTwoWayLoss(slices.Concat(listNodeProcesses(c.nodes), c.ListControllers()), 0.25, random)
		time.Sleep(20 * time.Second)
		require.Empty(t, c.listFencedIndexes())
	})
}

func TestCutBetweenTwoNodesSealsOneOfThem(t *testing.T) {
	runLightLoad(t, func(t *testing.T, c *loadedCluster, random *rand.Rand) {
		c.nodes[0].Process.SetTwoWayCuts([]*Process{c.nodes[1].Process}, true)
		client := newSQLClient(t, c.Cluster, random)
		var update sync.WaitGroup
		defer update.Wait()
		update.Go(func() {
			_, _ = client.query("UPDATE counters SET total = total + 1 WHERE id IN ($1, $2)", int64(0), int64(100))
		}) // the seal may abort it
		time.Sleep(3 * time.Second)
		require.Contains(t, [][]int{{0}, {1}}, c.listFencedIndexes())
	})
}

func TestCutFromOnlyProxySealsNodeWithin3Seconds(t *testing.T) {
	runLightLoad(t, func(t *testing.T, c *loadedCluster, _ *rand.Rand) {
		c.ListProxies()[0].SetTwoWayCuts(listNodeProcesses(c.nodes[:1]), true)
		time.Sleep(3 * time.Second)
		require.Equal(t, []int{0}, c.listFencedIndexes())
	})
}
