package sim

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCutAfterInterruptionOfAnotherNodeSealsOnlyCutNode(t *testing.T) {
	runLightLoad(t, func(t *testing.T, c *loadedCluster, random *rand.Rand) {
		processes := listNodeProcesses(c.nodes)
		client := newSQLClient(t, c.Cluster, random)
		// The statement uses the paths between all nodes, so the nodes find each fault at once.
		updateAllNodes := func() { _, _ = client.query("UPDATE counters SET total = total + 1 WHERE id % 100 = 0") } // the fault may abort it
		processes[0].SetTwoWayCuts(processes[1:], true)
		time.AfterFunc(900*time.Millisecond, func() { processes[0].SetTwoWayCuts(processes[1:], false) })
		updateAllNodes()
		time.Sleep(time.Second)
		require.Empty(t, c.listFencedIndexes())
		processes[1].SetTwoWayCuts([]*Process{processes[0], processes[2], processes[3]}, true)
		updateAllNodes()
		time.Sleep(3 * time.Second)
		require.Equal(t, []int{1}, c.listFencedIndexes())
	})
}

func TestCutFromProxyAfterItsInterruptionSealsNodeWithin3Seconds(t *testing.T) {
	runLightLoad(t, func(t *testing.T, c *loadedCluster, random *rand.Rand) {
		c.network.update(func() { c.network.hasBackoff = true })
		proxy, others := c.ListProxies()[0].Process, slices.Concat(listNodeProcesses(c.nodes), c.ListControllers())
		proxy.SetTwoWayCuts(others, true)
		time.Sleep(500*time.Millisecond + time.Duration(random.Int64N(int64(500*time.Millisecond))))
		proxy.SetTwoWayCuts(others, false)
		time.Sleep(100 * time.Millisecond)
		proxy.SetTwoWayCuts([]*Process{c.nodes[1].Process}, true)
		time.Sleep(3 * time.Second)
		require.Equal(t, []int{1}, c.listFencedIndexes())
	})
}
