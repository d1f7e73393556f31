package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The backlog exceeds the pool. If it waited there, every request would be late.
func TestUniformOverloadWithRetriesKeepsGoodput(t *testing.T) {
	const nodeCount, capacity = 2, 800
	load := zoneLoad{requestRate: capacity / 4, connectionCount: 600, retryTimeout: 20 * time.Second, preparesOnce: true, hasUniqueRequests: true}
	runZonedCluster(t, Options{NodeCount: nodeCount, RequestCost: nodeCount * time.Second / capacity, IsPlacementManual: true}, load, func(t *testing.T, c *zonedCluster) {
		require.NoError(t, c.Admin.Scale(c.ctx, nodeCount))
		start := time.Now()
		c.requestRate.Store(2 * capacity)
		time.Sleep(time.Second)
		c.requestRate.Store(capacity * 11 / 10)
		time.Sleep(6 * time.Second)
		summary := c.summarizeRequests(start.Add(4*time.Second), time.Now(), nil)
		require.Greater(t, summary.goodCount, summary.count/4)
	})
}
