package controller_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/cluster"
)

func TestScheduledNodesAreReadyInTimeAfterTakeover(t *testing.T) {
	runCluster(t, threeNodes, func(t *testing.T, c *testCluster) {
		c.startDelay.Store(int64(40 * time.Second))
		c.getInstance(1).kill()
		c.waitForNodes(3)
		time.Sleep(time.Minute)
		term := c.readState().Term
		c.getActiveController().kill()
		c.waitUntil("the standby is active", func() bool { return c.readState().Term > term })
		from := time.Now().Add(time.Minute)
		require.NoError(t, c.admin.AddNodeFloor(c.ctx, &cluster.NodeFloor{NodeCount: 8, From: from.Unix(), Until: from.Add(time.Hour).Unix()}))
		c.waitForNodes(8)
		require.False(t, time.Now().After(from), "the nodes were %s late", time.Since(from))
	})
}
