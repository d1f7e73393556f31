//go:build faults

package e2e

import (
	"flag"
	"fmt"
	"slices"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/ops/admin"
)

var (
	scaleNodeCount  = flag.Int("scale-nodes", 0, "peak node count of TestMeasureScaleOutAndIn; 0 skips it")
	scaleStartDelay = flag.Duration("scale-start-delay", 10*time.Second, "node start delay in TestMeasureScaleOutAndIn")
	scaleRate       = flag.Int("scale-rate", 300, "on-sale requests per second in TestMeasureScaleOutAndIn")
	scaleKillCount  = flag.Int("scale-kill-count", 0, "nodes that TestMeasureScaleOutAndIn kills at once at the peak")
	scalesInAtOnce  = flag.Bool("scale-in-at-once", false, "make TestMeasureScaleOutAndIn pin the minimum again without a pause")
)

// TestMeasureScaleOutAndIn pins the cluster to many nodes under a light on-sale, and then lets the autoscaler
// shrink it with default settings. It prints how long each step takes.
func TestMeasureScaleOutAndIn(t *testing.T) {
	if *scaleNodeCount == 0 {
		t.Skip("pass -scale-nodes")
	}
	c := StartCluster(t, "--max-nodes", strconv.Itoa(*scaleNodeCount), "--node-cores", "1", "--node-start-delay", scaleStartDelay.String())
	c.Run("scale", strconv.Itoa(measuredNodeCount))
	s := loadSale(t, c, fmt.Sprintf("--rate %d --duration 25m --partitions %d --parallelism 192 --connections 256", *scaleRate, measuredPartitionCount))
	result := s.runDuring(func() {
		time.Sleep(observationTime)
		before, start := c.GetStatus(), time.Now()
		waitForStep := func(timeout time.Duration, description string, isDone func(*admin.Status) bool) {
			var status *admin.Status
			WaitUntil(t, timeout, description, func() bool { time.Sleep(time.Second / 2); status = c.GetStatus(); return isDone(status) })
			t.Logf("%s after %v, with %d moves and %d seals so far", description, time.Since(start).Round(100*time.Millisecond),
				status.Counters["moves"]-before.Counters["moves"], status.Counters["seals"]-before.Counters["seals"])
		}
		c.Run("scale", strconv.Itoa(*scaleNodeCount))
		waitForStep(2*time.Minute, "all nodes serve", func(status *admin.Status) bool {
			return len(status.ListNodes(admin.RoleCompute, admin.StateServing)) == *scaleNodeCount
		})
		waitForStep(2*time.Minute, "each node has a third of the mean partition count", func(status *admin.Status) bool {
			return !slices.ContainsFunc(status.ListNodes(admin.RoleCompute, admin.StateServing), func(node admin.Node) bool {
				return 3*node.PartitionCount**scaleNodeCount < status.PartitionCount
			})
		})
		if *scaleKillCount > 0 {
			victims := c.ListServing(admin.RoleCompute)[measuredNodeCount:][:*scaleKillCount]
			start = time.Now()
			c.Signal(syscall.SIGKILL, victims...)
			waitForStep(time.Minute, "the killed nodes have no partition", func(status *admin.Status) bool {
				return !slices.ContainsFunc(status.Nodes, func(node admin.Node) bool {
					return node.PartitionCount > 0 && slices.ContainsFunc(victims, func(victim admin.Node) bool { return victim.ID == node.ID })
				})
			})
		}
		if *scalesInAtOnce {
			c.Run("scale", strconv.Itoa(measuredNodeCount))
		} else {
			time.Sleep(5 * observationTime)
			c.Run("scale", "auto")
		}
		start = time.Now()
		waitForStep(20*time.Minute, "the minimum of processes is left", func(*admin.Status) bool {
			processes, err := c.ListProcesses()
			require.NoError(t, err)
			return len(slices.DeleteFunc(processes, func(process Process) bool { return process.Role != admin.RoleCompute })) == measuredNodeCount
		})
	})
	t.Logf("%d requests, worst 5 s window p99 %s ms, class %s", result.All.RequestCount, result.WorstClass.WorstWindowP99, result.WorstClass.Name)
	require.Zero(t, *result.DroppedConnectionCount)
	require.Empty(t, result.Errors)
	s.check()
}
