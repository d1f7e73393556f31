//go:build faults

package e2e

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"spate/internal/objstore"
	"spate/internal/objstore/layout"
	"spate/internal/ops/admin"
)

const movedPartitionCount = 2000

// TestMeasureMassHandoff prints what clients see when many partitions move at once from four nodes to four new
// ones. It asserts nothing about time.
func TestMeasureMassHandoff(t *testing.T) {
	flags := fmt.Sprintf("--rate %d --duration 1m --hot-share 0 --show-skew 0.8 --connections 3000", *measureRate)
	repeatOnColdData(t, fmt.Sprintf("--max-nodes %d --node-cores 2", 2*measuredNodeCount), flags, measureMassHandoff)
}

func measureMassHandoff(t *testing.T, s *sale) {
	const warmUpTime = 8 * time.Second
	c := s.cluster
	c.Run("scale", strconv.Itoa(measuredNodeCount))
	time.Sleep(observationTime)
	waitUntilConverged(c, measuredNodeCount)
	_, err := c.Connect().Exec(t.Context(), "DROP TABLE IF EXISTS probes")
	require.NoError(t, err)
	client, store, shows := c.NewAdminClient(), c.openStore(), selectShows(measuredProbeCount, measuredShowCount)
	probes := startProber(c, shows, 0)

	var moved []admin.Partition
	var report strings.Builder
	s.runDuring(func() { time.Sleep(warmUpTime) })
	filesBefore, steadyStart := listObjects(t, store, layout.File), time.Now()
	steady := s.runDuring(func() { time.Sleep(2 * observationTime) })
	filesBetween, before, start := listObjects(t, store, layout.File), c.GetStatus(), time.Now()
	report.WriteString("without moves, " + describeNewFiles(filesBefore, filesBetween, steadyStart))
	result := s.runDuring(func() {
		time.Sleep(observationTime)
		c.Run("scale", strconv.Itoa(2*measuredNodeCount))
		targets := waitForNewNodes(c, before)
		movesStart := time.Now()
		moved = moveToNodes(t, client, targets, shows)
		fmt.Fprintf(&report, "%d partitions moved to %d new nodes in %v\n", len(moved), len(targets), time.Since(movesStart).Round(time.Millisecond))
		time.Sleep(observationTime)
		report.WriteString("with moves, " + describeNewFiles(filesBetween, listObjects(t, store, layout.File), start))
		var err error
		moved, err = client.ListPartitions(t.Context())
		require.NoError(t, err)
		moved = slices.DeleteFunc(moved, func(p admin.Partition) bool { // the balancer's moves count too
			return !slices.ContainsFunc(targets, func(node admin.Node) bool { return node.ID == p.Owner })
		})
		var dataBytes, peakBytes int64
		for _, node := range c.ListServing(admin.RoleCompute) {
			dataBytes, peakBytes = dataBytes+node.SizeBytes, max(peakBytes, readResidentPeak(t, node.PID))
			fmt.Fprintf(&report, "%d ", node.PartitionCount)
		}
		fmt.Fprintf(&report, "partitions per node, the balancer's moves included; %d MiB of data; highest resident memory %d MiB\n", dataBytes>>20, peakBytes>>20)
	})
	probes.stop()
	checkpoints := listObjects(t, store, layout.Checkpoint)
	largest := slices.MaxFunc(checkpoints, func(a, b objstore.Object) int { return cmp.Compare(a.Size, b.Size) })
	fmt.Fprintf(&report, "the largest checkpoint has %d KB\n", largest.Size/1000)
	probes.check(t, c.Connect())
	c.Run("scale", "auto")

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
		node, err := strconv.ParseUint(targets[index%len(targets)].ID, 10, 64)
		require.NoError(t, err)
		group.Go(func() error {
			return client.Run(t.Context(), "move", admin.Command{Partition: partition.ID, Node: node})
		})
	}
	require.NoError(t, group.Wait())
	return partitions[:movedPartitionCount]
}

func listObjects(t *testing.T, store objstore.Store, kind layout.Kind) []objstore.Object {
	objects, err := store.List(t.Context(), "")
	require.NoError(t, err)
	return slices.DeleteFunc(objects, func(object objstore.Object) bool {
		_, _, ok := kind.ParseName(object.Name)
		return !ok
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
