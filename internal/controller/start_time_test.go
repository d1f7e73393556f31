package controller_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/cluster"
)

// checkScheduledNodesAfterTakeover kills the active controller takeoverDelay after the registration of a node that took 40 s to start.
func checkScheduledNodesAfterTakeover(t *testing.T, takeoverDelay time.Duration) {
	runCluster(t, threeNodes, func(t *testing.T, c *testCluster) {
		c.startDelay.Store(int64(40 * time.Second))
		c.getInstance(1).kill()
		time.Sleep(5 * time.Second)
		c.isFull.Store(true) // The next controller would measure the start of a substitute.
		c.waitUntil("the replacement has registered", func() bool { return c.client.GetView().GetNode(4) != nil })
		time.Sleep(takeoverDelay)
		term := c.client.GetView().Term
		c.getActiveController().kill()
		c.waitUntil("the standby is active", func() bool { return c.readState().Term > term })
		c.isFull.Store(false)
		from := time.Now().Add(time.Minute)
		require.NoError(t, c.admin.AddNodeFloor(c.ctx, &cluster.NodeFloor{NodeCount: 8, From: from.Unix(), Until: from.Add(time.Hour).Unix()}))
		c.waitForNodes(8)
		require.False(t, time.Now().After(from), "the nodes were %s late", time.Since(from))
	})
}

func TestScheduledNodesAreReadyInTimeAfterTakeover(t *testing.T) {
	checkScheduledNodesAfterTakeover(t, time.Minute)
}

func TestStartTimeSurvivesTakeoverAtRegistration(t *testing.T) {
	checkScheduledNodesAfterTakeover(t, 0)
}
