//go:build faults

package e2e

import (
	"fmt"
	"slices"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"spate/internal/bench/pgclient"
	"spate/internal/ops/admin"
)

const (
	promiseShowCount = 32
	// maxPartitionWait is the documented limit, and schedulingSlack what a busy test machine may add to it.
	maxPartitionWait, schedulingSlack = 2 * time.Second, time.Second
	// longOutage exceeds the limit and its slack several times.
	longOutage = 8 * time.Second
)

// startProbedSale returns a cluster with a loaded on-sale, and a prober with a connection for each show.
func startProbedSale(t *testing.T) (*sale, *prober) {
	c := StartCluster(t, "--max-nodes", "8", "--node-cores", "1")
	s := loadSale(t, c, fmt.Sprintf("--rate 500 --duration 2m --shows %d --partitions %d --timeout %v", promiseShowCount, 2*promiseShowCount, probeTimeout))
	return s, startProber(c, selectShows(promiseShowCount, promiseShowCount), 100*time.Millisecond)
}

// findShowOwner returns the owner of show 1.
func findShowOwner(t *testing.T, c *Cluster) admin.Node {
	partitions, nodes := listPartitions(t, c), c.ListServing(admin.RoleCompute)
	partition := partitions[slices.IndexFunc(partitions, newShowMatcher(1))]
	return nodes[slices.IndexFunc(nodes, func(node admin.Node) bool { return node.ID == partition.Owner })]
}

// TestUnavailablePartitionIsRefusedInTime fails an owner while no controller can replace it. Only a request
// that may have reached the owner may wait longer than the limit, because its outcome is open.
func TestUnavailablePartitionIsRefusedInTime(t *testing.T) {
	t.Parallel()
	for name, signal := range map[string]syscall.Signal{"killed": syscall.SIGKILL, "paused": syscall.SIGSTOP} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, probes := startProbedSale(t)
			c := s.cluster
			var failedAt, resumedAt time.Time
			result := s.runDuring(func() {
				time.Sleep(3 * time.Second)
				owner, status := findShowOwner(t, c), c.GetStatus()
				controllers := slices.Concat(status.ListNodes(admin.RoleController, "active"), status.ListNodes(admin.RoleController, "standby"))
				require.Len(t, controllers, 2)
				c.Signal(syscall.SIGSTOP, controllers...)
				c.Signal(signal, owner)
				failedAt = time.Now()
				time.Sleep(maxPartitionWait)
				for _, statement := range []string{insertProbe, insertSpanningProbe, insertDependentProbe} {
					probes.addConnections(statement)
				}
				time.Sleep(longOutage)
				resumedAt = time.Now()
				c.Signal(syscall.SIGCONT, controllers...)
				waitUntilConverged(c, 4)
				c.Signal(syscall.SIGCONT, owner)
			})
			probes.stop()
			t.Logf("\n%s", probes.formatResults())

			refusedCount, committedCount := 0, 0
			for _, attempt := range probes.listProbes() {
				assert.True(t, attempt.err == nil || pgclient.IsRetryable(attempt.err), "probe %d: %v", attempt.id, attempt.err)
				if attempt.start.Before(failedAt.Add(maxPartitionWait)) || attempt.start.After(resumedAt.Add(-maxPartitionWait-schedulingSlack)) {
					continue
				}
				assert.Less(t, attempt.end.Sub(attempt.start), maxPartitionWait+schedulingSlack, "probe %d, with error %v", attempt.id, attempt.err)
				if attempt.err == nil {
					committedCount++
				} else {
					refusedCount++
				}
			}
			assert.Positive(t, refusedCount, "probes refused during the outage")
			assert.Positive(t, committedCount, "probes committed on other nodes while no controller ran")
			assert.Zero(t, *result.DroppedConnectionCount)
			s.check()
			probes.check(t, c.Connect())
		})
	}
}

// TestScalingAndNodeFailuresKeepConnections requires that clients of single statements see only commits and 40001.
func TestScalingAndNodeFailuresKeepConnections(t *testing.T) {
	t.Parallel()
	s, probes := startProbedSale(t)
	c := s.cluster
	probes.addConnections(insertSpanningProbe)
	result := s.runDuring(func() {
		time.Sleep(3 * time.Second)
		for _, count := range []int{8, 1, 4} {
			c.Run("scale", strconv.Itoa(count))
			waitUntilConverged(c, count)
		}
		for _, signal := range []syscall.Signal{syscall.SIGTERM, syscall.SIGKILL, syscall.SIGSTOP} {
			owner := findShowOwner(t, c)
			c.Signal(signal, owner)
			WaitUntil(t, time.Minute, "the partitions have left the node", func() bool {
				return !slices.ContainsFunc(listPartitions(t, c), func(p admin.Partition) bool { return p.Owner == owner.ID })
			})
			c.Signal(syscall.SIGCONT, owner)
			waitUntilConverged(c, 4)
		}
	})
	checkUninterruptedSale(t, c, s, result, probes)
}

// checkUninterruptedSale stops probes. It requires that no connection was dropped, that every request completed, that probes
// got only retryable errors, and that the database matches both histories.
func checkUninterruptedSale(t *testing.T, c *Cluster, s *sale, result saleResult, probes *prober) {
	probes.stop()
	t.Logf("\n%s", probes.formatResults())
	assert.Zero(t, *result.DroppedConnectionCount)
	assert.Equal(t, result.All.RequestCount, result.All.CompletedCount)
	for _, attempt := range probes.listProbes() {
		assert.True(t, attempt.err == nil || pgclient.IsRetryable(attempt.err), "probe %d: %v", attempt.id, attempt.err)
	}
	s.check()
	probes.check(t, c.Connect())
}

// TestNothingIsAcknowledgedWithoutStorage pauses two of the three replicas, so that no write can become durable
// and no node can prove that it is not fenced.
func TestNothingIsAcknowledgedWithoutStorage(t *testing.T) {
	t.Parallel()
	s, probes := startProbedSale(t)
	c := s.cluster
	var pausedAt, resumedAt, readAt time.Time
	s.runDuring(func() {
		reader := c.Connect()
		read := func() error {
			return reader.QueryRow(t.Context(), "SELECT name FROM shows WHERE show_id = 1").Scan(new(string))
		}
		require.NoError(t, read())
		time.Sleep(3 * time.Second)
		replicas := c.ListServing(admin.RoleStorage)[:2]
		c.Signal(syscall.SIGSTOP, replicas...)
		time.Sleep(schedulingSlack) // a signal takes effect asynchronously
		pausedAt = time.Now()
		probes.addConnections(insertProbe)
		readDone := make(chan struct{})
		go func() {
			defer close(readDone)
			if read() == nil {
				readAt = time.Now()
			}
		}()
		time.Sleep(longOutage)
		resumedAt = time.Now()
		c.Signal(syscall.SIGCONT, replicas...)
		<-readDone
		waitUntilConverged(c, 4)
		probes.stop()
	})
	t.Logf("\n%s", probes.formatResults())
	assert.True(t, readAt.IsZero() || readAt.After(resumedAt), "a read was served without storage")
	for _, attempt := range probes.listProbes() {
		assert.False(t, attempt.err == nil && attempt.start.After(pausedAt) && attempt.end.Before(resumedAt), "probe %d was acknowledged without storage", attempt.id)
	}
	s.check()
	probes.check(t, c.Connect())
}
