package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/controller"
)

const (
	expensiveRequestCost = 5 * time.Millisecond
	// nodeRequestRate is what a node completes per second at expensiveRequestCost.
	nodeRequestRate = 200
)

func TestTenTimesTheCapacityKeepsGoodputAndEnds(t *testing.T) {
	const nodeCount, capacity, overloadSeconds = 2, 2 * nodeRequestRate, 3
	load := zoneLoad{requestRate: capacity / 4, connectionCount: 400, poolTimeout: 250 * time.Millisecond, clientTimeout: time.Second}
	runZonedCluster(t, Options{NodeCount: nodeCount, RequestCost: expensiveRequestCost}, load, func(t *testing.T, c *zonedCluster) {
		require.NoError(t, c.Admin.Scale(c.ctx, nodeCount))
		start := time.Now()
		c.requestRate.Store(10 * capacity)
		time.Sleep(overloadSeconds * time.Second)
		end := time.Now()
		c.requestRate.Store(capacity / 4)
		time.Sleep(3 * time.Second)
		c.requireNormalService(end.Add(2*time.Second), time.Now())
		require.Greater(t, c.summarizeRequests(start, end, nil).goodCount, overloadSeconds*capacity*8/10, "the list clients take a part")
		require.Zero(t, c.getView().Counters.Seals)
	})
}

func TestClusterThatRestartsAtItsPeakRegainsItsSizeAtOnce(t *testing.T) {
	const minNodeCount, peakNodeCount = 2, 4
	load := zoneLoad{requestRate: 2 * nodeRequestRate, connectionCount: 100, poolTimeout: 250 * time.Millisecond, clientTimeout: 2 * time.Second}
	runZonedCluster(t, Options{NodeCount: minNodeCount, RequestCost: expensiveRequestCost}, load, func(t *testing.T, c *zonedCluster) {
		WaitUntil(t, "the cluster has doubled", func() bool { return len(c.ListNodes()) == peakNodeCount })
		time.Sleep(2 * time.Second)
		for _, process := range c.ListControllers() {
			process.Kill(false)
		}
		c.KillNodes()
		start := time.Now()
		c.StartController()
		WaitUntil(t, "the nodes are replaced", func() bool { return len(c.ListNodes()) == peakNodeCount })
		status, err := c.Admin.GetStatus(c.ctx)
		require.NoError(t, err)
		isStart := func(decision *controller.Decision) bool { return strings.HasPrefix(decision.Action, "start") }
		require.Equal(t, "the cluster needs 4 nodes", status.Decisions[slices.IndexFunc(status.Decisions, isStart)].Reason)
		time.Sleep(time.Until(start.Add(5 * time.Second)))
		summary := c.summarizeRequests(start.Add(3*time.Second), time.Now(), nil)
		require.Greater(t, summary.goodCount, summary.count*9/10)
	})
}
