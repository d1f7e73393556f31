//go:build faults

package e2e

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"spate/internal/admin"
	"spate/internal/datadir"
	"spate/internal/layout"
	"spate/internal/objstore"
)

const movedPartitionCount = 2000

var measureDataDirectory = flag.String("measure-data-dir", "",
	"directory in which TestMeasureMassHandoff keeps its data, so that a later run need not load it (default: a temporary one)")

// TestMeasureMassHandoff prints what clients see when many partitions move at once from four nodes, whose caches
// hold a tenth of the data, to four new ones. It asserts nothing about time.
func TestMeasureMassHandoff(t *testing.T) {
	if *measureCount == 0 {
		t.Skip("pass -measure-count")
	}
	c := NewCluster(t, "--max-nodes", strconv.Itoa(measuredNodeCount), "--node-cores", "3", "--memory-limit", "1GiB")
	if *measureDataDirectory != "" {
		c.Directory = datadir.Directory(*measureDataDirectory)
	}
	s := &sale{t, c, strings.Fields(fmt.Sprintf(
		"bench onsale --quiet --json --rate %d --duration 10m --hot-share 0 --show-skew 0.8 --rows 35000000 --customers 1000000 --partitions %d --parallelism 64",
		*measureRate, measuredPartitionCount))}
	s.arguments = append(s.arguments, "--history", c.Directory.Join("history"))
	if _, err := os.Stat(c.Directory.Join("history")); err != nil {
		require.NoError(t, os.MkdirAll(c.Directory.Join("history"), 0o700))
		c.Start()
		c.Run(s.getArguments("load")...)
		c.Stop()
	}
	c.arguments = []string{"--max-nodes", strconv.Itoa(2 * measuredNodeCount), "--node-cores", "2", "--memory-limit", *measureMemoryLimit}
	for range *measureCount {
		c.Start()
		measureMassHandoff(t, s)
		c.Run("scale", strconv.Itoa(measuredNodeCount))
		c.Stop()
	}
	if *measureDataDirectory == "" {
		c.arguments = nil
		c.Start()
		c.Run(s.getArguments("check")...)
	}
}

func measureMassHandoff(t *testing.T, s *sale) {
	const warmUpTime = 8 * time.Second
	c := s.cluster
	c.Run("scale", strconv.Itoa(measuredNodeCount))
	time.Sleep(observationTime)
	waitUntilSettled(c, measuredNodeCount)
	_, err := c.Connect().Exec(t.Context(), "DROP TABLE IF EXISTS probes")
	require.NoError(t, err)
	client, store, shows := c.NewAdminClient(), c.openStore(), selectShows(measuredProbeCount, measuredShowCount)
	probes := startProber(c, shows, 0)

	var moved []admin.Partition
	var report strings.Builder
	s.runDuring(func() { time.Sleep(warmUpTime) })
	filesBefore, steadyStart := listFiles(t, store), time.Now()
	steady := s.runDuring(func() { time.Sleep(2 * observationTime) })
	filesBetween, before, start := listFiles(t, store), c.GetStatus(), time.Now()
	report.WriteString("without moves, " + describeNewFiles(filesBefore, filesBetween, steadyStart))
	result := s.runDuring(func() {
		time.Sleep(observationTime)
		c.Run("scale", strconv.Itoa(2*measuredNodeCount))
		targets := waitForNewNodes(c, before)
		movesStart := time.Now()
		moved = moveToNodes(t, client, targets, shows)
		fmt.Fprintf(&report, "%d partitions moved to %d new nodes in %v\n", len(moved), len(targets), time.Since(movesStart).Round(time.Millisecond))
		time.Sleep(observationTime)
		report.WriteString("with moves, " + describeNewFiles(filesBetween, listFiles(t, store), start))
		var dataBytes, peakBytes int64
		for _, node := range c.ListServing(admin.RoleCompute) {
			dataBytes, peakBytes = dataBytes+node.SizeBytes, max(peakBytes, readResidentPeak(t, node.PID))
			fmt.Fprintf(&report, "%d ", node.PartitionCount)
		}
		fmt.Fprintf(&report, "partitions per node, the balancer's moves included; %d MiB of data; highest resident memory %d MiB\n", dataBytes>>20, peakBytes>>20)
	})
	probes.stop()
	probes.check(t, c.Connect())

	fmt.Fprintf(&report, "worst 5 s p99 of any class: %s ms without moves, %s ms with them\n", steady.WorstClass.WorstWindowP99, result.WorstClass.WorstWindowP99)
	var gaps []time.Duration
	for index, gap := range probes.listLongestGaps(start, time.Now()) {
		if slices.ContainsFunc(moved, newShowMatcher(shows[index])) {
			gaps = append(gaps, gap)
		}
	}
	require.NotEmpty(t, gaps, "probed partitions that moved")
	fmt.Fprintf(&report, "without moves, %s\n%d probed partitions that moved, %s\n", describeGaps(probes.listLongestGaps(steadyStart, start)), len(gaps), describeGaps(gaps))
	t.Logf("at %d requests/s, of which %d of %d completed:\n%s%s", *measureRate, result.All.CompletedCount, result.All.RequestCount, &report, probes.formatResults())
}

// newShowMatcher recognizes the partition of a show. Those of customers cover more than one key each.
func newShowMatcher(show int) func(admin.Partition) bool {
	start, end := fmt.Sprintf("/%d", show), fmt.Sprintf("/%d", show+1)
	return func(p admin.Partition) bool {
		return strings.HasSuffix(p.Start, start) && strings.HasSuffix(p.End, end)
	}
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
func describeNewFiles(before, after []objstore.Object, start time.Time) string {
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
	return fmt.Sprintf("%d sorted files were written, %.1f MB/s; there were %d with %d MB\n", newCount, float64(newBytes)/1e6/time.Since(start).Seconds(), len(before), oldBytes/1e6)
}
