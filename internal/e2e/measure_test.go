//go:build faults

package e2e

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/ops/admin"
)

var (
	measureCount       = flag.Int("measure-count", 0, "repetitions of each TestMeasure test; 0 skips them")
	measureRate        = flag.Int("measure-rate", 10000, "on-sale requests per second in TestMeasureOutages and TestMeasureMassHandoff")
	measureMemoryLimit = flag.String("measure-memory-limit", "128MiB", "memory of a compute node in TestMeasureMemory")
)

const (
	measuredNodeCount      = 4
	measuredPartitionCount = 8192
	measuredShowCount      = measuredPartitionCount / 2
	measuredProbeCount     = 128
	// observationTime follows each fault, and exceeds the outage that it may cause.
	observationTime = 4 * time.Second
)

// period is a part of a measurement.
type period struct {
	name       string
	start, end time.Time
}

// TestMeasureOutages prints how long clients wait when a node fails.
// Each repetition has a fresh cluster. It asserts nothing about time.
//
// A gap is the time between two acknowledgements on a connection that writes to one partition without a
// break, so it includes one ordinary commit. Compare it with the line "no fault".
func TestMeasureOutages(t *testing.T) {
	if *measureCount == 0 {
		t.Skip("pass -measure-count")
	}
	for index := range *measureCount {
		t.Run(strconv.Itoa(index+1), measureOutages)
	}
}

func measureOutages(t *testing.T) {
	c := StartCluster(t, "--max-nodes", strconv.Itoa(2*measuredNodeCount), "--node-cores", "2")
	c.Run("scale", strconv.Itoa(measuredNodeCount))
	s := loadSale(t, c, fmt.Sprintf("--rate %d --duration 90s --partitions %d --hot-share 0 --customer-skew 0 --parallelism 192", *measureRate, measuredPartitionCount))
	shows := selectShows(measuredProbeCount, measuredShowCount)
	probes := startProber(c, shows, 0)

	var periods []period
	observe := func(name string, disturb func()) {
		start := time.Now()
		disturb()
		time.Sleep(observationTime)
		periods = append(periods, period{name, start, time.Now()})
	}
	s.runDuring(func() {
		time.Sleep(2 * observationTime) // the caches fill
		observe("no fault", func() {})
		observe("storage replica killed", func() { c.Signal(syscall.SIGKILL, c.ListServing(admin.RoleStorage)[rand.IntN(replicaCount)]) })
		require.NoError(t, c.waitUntilRebuilt())
		observe("active controller killed", func() { c.Signal(syscall.SIGKILL, c.GetStatus().ListNodes(admin.RoleController, "active")...) })
		for index, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGSTOP} {
			owner := prepareLargeOwner(c)
			observe(fmt.Sprintf("owner of %d partitions %s", owner.PartitionCount, []string{"killed", "paused"}[index]), func() { c.Signal(signal, owner) })
			c.Signal(syscall.SIGKILL, owner)
		}
		waitUntilConverged(c, measuredNodeCount)
	})

	probes.stop()

	var report strings.Builder
	for _, p := range periods {
		fmt.Fprintf(&report, "%-45s %s\n", p.name, describeGaps(probes.listLongestGaps(p.start, p.end)))
	}
	t.Logf("at %d requests/s:\n%s%s", *measureRate, &report, probes.formatResults())
	c.Run(s.getArguments("check")...)
	probes.check(t, c.Connect())
}

func describeGaps(gaps []time.Duration) string {
	slices.Sort(gaps)
	return fmt.Sprintf("longest gap per partition: median %v, p99 %v, maximum %v", gaps[len(gaps)/2], gaps[len(gaps)*99/100], gaps[len(gaps)-1])
}

// waitUntilConverged returns the compute nodes once nodeCount serve and no partition changes.
func waitUntilConverged(c *Cluster, nodeCount int) (nodes []admin.Node) {
	WaitUntil(c.t, time.Minute, "the cluster has settled", func() bool {
		status := c.GetStatus()
		nodes = status.ListNodes(admin.RoleCompute, admin.StateServing)
		return len(nodes) == nodeCount && status.BusyPartitionCount == 0 && len(status.ListNodes(admin.RoleController, "standby")) == 1
	})
	return nodes
}

// prepareLargeOwner returns the smallest node that has its share of the partitions, once it has run undisturbed.
func prepareLargeOwner(c *Cluster) admin.Node {
	waitUntilConverged(c, measuredNodeCount)
	time.Sleep(observationTime)
	nodes := slices.DeleteFunc(waitUntilConverged(c, measuredNodeCount), func(node admin.Node) bool {
		return node.PartitionCount < measuredPartitionCount/measuredNodeCount
	})
	return slices.MinFunc(nodes, func(a, b admin.Node) int { return cmp.Compare(a.PartitionCount, b.PartitionCount) })
}
