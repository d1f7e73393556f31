package controller_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/cluster"
	"spate/internal/controller"
)

func TestNodeFloorAppliesOnlyDuringItsPeriod(t *testing.T) {
	runCluster(t, controller.Policy{MinNodes: 2, MaxNodes: 8, ScaleInDelay: 10 * time.Second}, func(t *testing.T, c *testCluster) {
		now := time.Now().Unix()
		require.ErrorContains(t, c.admin.AddNodeFloor(c.ctx, &cluster.NodeFloor{NodeCount: 9, Until: now + 60}), "maximum of 8")
		require.ErrorContains(t, c.admin.AddNodeFloor(c.ctx, &cluster.NodeFloor{NodeCount: 5, Until: now - 1}), "must end in the future")
		require.NoError(t, c.admin.AddNodeFloor(c.ctx, &cluster.NodeFloor{NodeCount: 5, From: now + 40, Until: now + 80}))
		time.Sleep(10 * time.Second)
		require.Equal(t, 2, c.countInstances())
		for _, offset := range []int64{40, 79} {
			time.Sleep(time.Until(time.Unix(now+offset, 0)))
			require.Equal(t, 5, c.countInstances())
			require.Len(t, c.getStatus().NodeFloors, 1)
		}
		c.waitForNodes(2)
		require.Empty(t, c.getStatus().NodeFloors)
	})
}
