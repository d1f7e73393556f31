package allocator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/cluster"
)

// newBusyCluster returns a node that uses 85% of its core, and seven that have not reported yet.
func newBusyCluster(t *testing.T) *testCluster {
	c := newUniformCluster(t, 8, 1)
	for range 50 {
		c.now = c.now.Add(cluster.HeartbeatInterval)
		c.observeNode(0, 400, 0.85, &cluster.RequestLoad{ArrivalCount: 1000, CompletedCount: 1000})
	}
	return c
}

func TestBusySourceFirstShedsOnlyItsExcess(t *testing.T) {
	c := newBusyCluster(t)
	for index := 1; index < len(c.state.Nodes); index++ {
		c.observeNode(index, 0, 0, nil)
	}
	firstCount := len(c.applyPlan())
	require.InDelta(t, 125, firstCount, 25)
	c.now = c.now.Add(2 * cluster.HeartbeatInterval)
	require.Greater(t, len(c.applyPlan()), 100)
}

func TestFirstNodeOfBatchWaitsBrieflyForOthers(t *testing.T) {
	c := newBusyCluster(t)
	c.observeNode(1, 0, 0, nil)
	takePlan := func() []Reshape {
		return c.tracker.TakeSnapshot(c.now, c.state.State, func(id uint64) bool { return id <= 2 }).Plan()
	}
	require.Empty(t, takePlan())
	c.now = c.now.Add(200 * time.Millisecond)
	require.NotEmpty(t, takePlan())
}

// The cores that three nodes lose raise the mean load per core above busyRatio times the target.
func TestLimitedSourcesDoNotFloodNewNode(t *testing.T) {
	c := newUniformCluster(t, 9, 8)
	c.reportBusyNodes(50, 8, 0)
	for id := range uint64(3) {
		c.tracker.nodes[id+1].StolenShare = 0.7
	}
	c.observeNode(8, 0, 0, nil)
	var receivedCount int
	for _, reshape := range c.applyPlan() {
		if reshape.Subranges[0].Owner == 9 {
			receivedCount++
		}
	}
	require.InDelta(t, 170, receivedCount, 50, "400 ranges are about the target load")
}
