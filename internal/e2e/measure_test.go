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
	"golang.org/x/sync/errgroup"

	"spate/internal/admin"
	"spate/internal/layout"
	"spate/internal/objstore"
)

var (
	measureCount = flag.Int("measure-count", 0, "repetitions of TestMeasureOutagesAndMoves; 0 skips it")
	measureRate  = flag.Int("measure-rate", 10000, "on-sale requests per second in TestMeasureOutagesAndMoves")
)

const (
	measuredNodeCount      = 4
	measuredPartitionCount = 8192
	measuredShowCount      = measuredPartitionCount / 2
	movedPartitionCount    = 2000
	measuredProbeCount     = 128
	// observationTime follows each fault, and exceeds the outage that it may cause.
	observationTime = 4 * time.Second
)

// period is a part of a measurement.
type period struct {
	name       string
	start, end time.Time
}

// TestMeasureOutagesAndMoves prints how long clients wait when a node fails and when many partitions move at
// once. Each repetition has a fresh cluster. It asserts nothing about time.
//
// A gap is the time between two acknowledgements on a connection that writes to one partition without a
// break, so it includes one ordinary commit. Compare it with the line "no fault".
func TestMeasureOutagesAndMoves(t *testing.T) {
	if *measureCount == 0 {
		t.Skip("pass -measure-count")
	}
	for index := range *measureCount {
		t.Run(strconv.Itoa(index+1), measureOutagesAndMoves)
	}
}

func measureOutagesAndMoves(t *testing.T) {
	c := StartCluster(t, "--max-nodes", strconv.Itoa(2*measuredNodeCount), "--node-cores", "2")
	c.Run("scale", strconv.Itoa(measuredNodeCount))
	s := loadSale(t, c, fmt.Sprintf("--rate %d --duration 90s --partitions %d --hot-share 0 --customer-skew 0 --parallelism 192", *measureRate, measuredPartitionCount))
	client, store := c.NewAdminClient(), c.openStore()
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
		waitUntilSettled(c, measuredNodeCount)
	})

	var moved []admin.Partition
	var report strings.Builder
	result := s.runDuring(func() {
		time.Sleep(observationTime)
		filesBefore, before := listFiles(t, store), c.GetStatus()
		observe("moves", func() {
			c.Run("scale", strconv.Itoa(2*measuredNodeCount))
			targets := waitForNewNodes(c, before)
			start := time.Now()
			moved = moveToNodes(t, client, targets, shows)
			fmt.Fprintf(&report, "%d partitions moved to %d new nodes in %v\n", len(moved), len(targets), time.Since(start).Round(time.Millisecond))
		})
		ownedCount := 0
		for _, node := range waitForNewNodes(c, before) {
			ownedCount += node.PartitionCount
		}
		fmt.Fprintf(&report, "the balancer moves partitions too: %v later the new nodes own %d\n", observationTime, ownedCount)
		report.WriteString(describeNewFiles(filesBefore, listFiles(t, store)))
	})
	probes.stop()

	fmt.Fprintf(&report, "worst 5 s window during the moves: p99 %s ms, class %s\n", result.WorstClass.WorstWindowP99, result.WorstClass.Name)
	moves := periods[len(periods)-1]
	var gaps []time.Duration
	for index, gap := range probes.listLongestGaps(moves.start, moves.end) {
		if slices.ContainsFunc(moved, newShowMatcher(shows[index])) {
			gaps = append(gaps, gap)
		}
	}
	require.NotEmpty(t, gaps, "probed partitions that moved")
	fmt.Fprintf(&report, "%-45s %s\n", fmt.Sprintf("moves, only the %d probed that moved", len(gaps)), describeGaps(gaps))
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

// newShowMatcher recognizes the partition of a show. Those of customers cover more than one key each.
func newShowMatcher(show int) func(admin.Partition) bool {
	start, end := fmt.Sprintf("/%d", show), fmt.Sprintf("/%d", show+1)
	return func(p admin.Partition) bool {
		return strings.HasSuffix(p.Start, start) && strings.HasSuffix(p.End, end)
	}
}

// waitUntilSettled returns the compute nodes once nodeCount serve and no partition changes.
func waitUntilSettled(c *Cluster, nodeCount int) (nodes []admin.Node) {
	WaitUntil(c.t, time.Minute, "the cluster has settled", func() bool {
		status := c.GetStatus()
		nodes = status.ListNodes(admin.RoleCompute, admin.StateServing)
		return len(nodes) == nodeCount && status.BusyPartitionCount == 0 && len(status.ListNodes(admin.RoleController, "standby")) == 1
	})
	return nodes
}

// prepareLargeOwner returns the smallest node that has its share of the partitions, once it has run undisturbed.
func prepareLargeOwner(c *Cluster) admin.Node {
	waitUntilSettled(c, measuredNodeCount)
	time.Sleep(observationTime)
	nodes := slices.DeleteFunc(waitUntilSettled(c, measuredNodeCount), func(node admin.Node) bool {
		return node.PartitionCount < measuredPartitionCount/measuredNodeCount
	})
	return slices.MinFunc(nodes, func(a, b admin.Node) int { return cmp.Compare(a.PartitionCount, b.PartitionCount) })
}

// waitForNewNodes returns measuredNodeCount serving nodes that before does not have.
func waitForNewNodes(c *Cluster, before *admin.Status) (nodes []admin.Node) {
	WaitUntil(c.t, time.Minute, "the new nodes serve", func() bool {
		nodes = slices.DeleteFunc(c.ListServing(admin.RoleCompute), func(node admin.Node) bool {
			return slices.ContainsFunc(before.Nodes, func(old admin.Node) bool { return old.ID == node.ID })
		})
		return len(nodes) == measuredNodeCount
	})
	return nodes
}

// moveToNodes moves movedPartitionCount partitions of other nodes to targets, all at once: those of shows,
// and random others.
func moveToNodes(t *testing.T, client *admin.Client, targets []admin.Node, shows []int) []admin.Partition {
	partitions, err := client.ListPartitions(t.Context())
	require.NoError(t, err)
	partitions = slices.DeleteFunc(partitions, func(p admin.Partition) bool {
		return p.IsBusy || slices.ContainsFunc(targets, func(node admin.Node) bool { return node.ID == p.Owner })
	})
	require.GreaterOrEqual(t, len(partitions), movedPartitionCount)
	rand.Shuffle(len(partitions), func(i, j int) { partitions[i], partitions[j] = partitions[j], partitions[i] })
	for front, show := range shows {
		if index := slices.IndexFunc(partitions, newShowMatcher(show)); index >= 0 {
			partitions[front], partitions[index] = partitions[index], partitions[front]
		}
	}
	var group errgroup.Group
	for index, partition := range partitions[:movedPartitionCount] {
		group.Go(func() error { return moveToNode(t.Context(), client, partition, targets[index%len(targets)]) })
	}
	require.NoError(t, group.Wait())
	return partitions[:movedPartitionCount]
}

func listFiles(t *testing.T, store objstore.Store) []objstore.Object {
	objects, err := store.List(t.Context(), "")
	require.NoError(t, err)
	return slices.DeleteFunc(objects, func(object objstore.Object) bool {
		_, _, isFile := layout.File.ParseName(object.Name)
		return !isFile
	})
}

// describeNewFiles counts flushes of new rows too. A rewrite would add the moved partitions' share of all bytes.
func describeNewFiles(before, after []objstore.Object) string {
	isOld := map[string]bool{}
	var oldBytes, newBytes, newCount int64
	for _, file := range before {
		isOld[file.Name] = true
		oldBytes += file.Size
	}
	for _, file := range after {
		if !isOld[file.Name] {
			newBytes, newCount = newBytes+file.Size, newCount+1
		}
	}
	return fmt.Sprintf("sorted files written meanwhile: %d with %d bytes; before there were %d with %d bytes\n", newCount, newBytes, len(before), oldBytes)
}
