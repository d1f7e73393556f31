package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/ops/admin"
)

func TestScaleRaisesMinimumForPeriod(t *testing.T) {
	c := StartCluster(t, "--min-nodes", "1", "--max-nodes", "2", "--storage-latency", "0")
	_, err := c.TryRun("scale", "--min", "2")
	require.Error(t, err)
	_, err = c.TryRun("scale", "--min", "2", "--until", "1h", "--spread", "missing/7")
	require.Error(t, err)
	_, err = c.Connect().Exec(t.Context(), "CREATE TABLE shows (id int PRIMARY KEY)")
	require.NoError(t, err)
	_, err = c.TryRun("scale", "--min", "2", "--until", "1h", "--spread", `shows/"7"`)
	require.Error(t, err)
	c.Run("scale", "--min", "2", "--until", "1h", "--spread", "shows/7")
	spread := c.GetStatus().NodeFloors[0].Spread
	require.Len(t, spread, 1)
	require.Regexp(t, `^/\d+/7$`, spread[0])
	c.Run("scale", "--min", "2", "--until", "2h", "--spread", spread[0])
	WaitUntil(t, time.Minute, "two nodes serve", func() bool { return len(c.ListServing(admin.RoleCompute)) == 2 })
	require.Contains(t, string(c.Run("status")), "at least 2 compute nodes")
	require.Zero(t, c.GetStatus().PinnedNodeCount)
	c.Run("scale", "--min", "0")
	require.Empty(t, c.GetStatus().NodeFloors)
}
