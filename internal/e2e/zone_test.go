//go:build faults

package e2e

import (
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"spate/internal/ops/admin"
)

// TestSaleSurvivesUnresponsiveZone pauses a storage node, two compute nodes and the active controller together, and resumes them.
func TestSaleSurvivesUnresponsiveZone(t *testing.T) {
	t.Parallel()
	const nodeCount, zoneNodeCount = 6, 2
	c := StartCluster(t, "--zone", "a,b,c", "--min-nodes", "6", "--max-nodes", "6", "--node-cores", "1")
	s := loadSale(t, c, fmt.Sprintf("--rate 500 --duration 2m --shows %d --partitions %d --timeout %v", promiseShowCount, 2*promiseShowCount, probeTimeout))
	shows := selectShows(promiseShowCount, promiseShowCount)
	probes := startProber(c, shows, 100*time.Millisecond)
	probes.addConnections(insertSpanningProbe)
	requireService := func() {
		waitUntilConverged(c, nodeCount)
		conn := c.Connect()
		for _, show := range shows {
			require.NoError(t, sendProbe(conn, insertProbe, show, probes.lastID.Add(1)).err)
		}
	}
	result := s.runDuring(func() {
		time.Sleep(3 * time.Second)
		status := c.GetStatus()
		zone := status.ListNodes(admin.RoleController, "active")[0].Zone
		isInZone := func(node admin.Node) bool { return node.Zone == zone }
		lost := slices.DeleteFunc(status.Nodes, func(node admin.Node) bool { return !isInZone(node) })
		require.Len(t, lost, zoneNodeCount+2)
		c.Signal(syscall.SIGSTOP, lost...)
		defer c.Signal(syscall.SIGCONT, lost...)
		WaitUntil(t, time.Minute, "the other zones serve every partition", func() bool {
			status, err := c.NewAdminClient().GetStatus(t.Context())
			return err == nil && status.Counters["seals"] >= zoneNodeCount && status.CheckServing(nodeCount) == nil
		})
		c.Signal(syscall.SIGCONT, lost...)
		requireService()
		assert.EqualValues(t, zoneNodeCount, c.GetStatus().Counters["seals"])
	})
	checkUninterruptedSale(t, c, s, result, probes)
}
