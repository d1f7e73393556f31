package sql_test

import (
	"context"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"spate/internal/kv"
	"spate/internal/sim"
	"spate/internal/sql"
	"spate/internal/sql/sqlerr"
)

// runOnCluster runs test, in virtual time, with a client on one of three nodes with the real transaction layer.
func runOnCluster(t *testing.T, test func(t *testing.T, cluster *sim.Cluster, c *client)) {
	runOnNodes(t, 3, test)
}

func runOnNodes(t *testing.T, nodeCount int, test func(t *testing.T, cluster *sim.Cluster, c *client)) {
	sim.Run(t, sim.Options{Seed: 1, NodeCount: nodeCount}, func(t *testing.T, cluster *sim.Cluster) {
		split := func(ctx context.Context, routes [][]byte) error { return cluster.Admin.SplitAt(ctx, routes...) }
		test(t, cluster, openClient(t, cluster.PickNode().Engine, sql.Options{Split: split}))
	})
}

// spreadPartitions assigns adjacent partitions to different nodes. listOwners returns the current partitions and their
// owners. A move may fail, because the balancer merges and moves partitions concurrently, so each move uses a new list.
func spreadPartitions[Partition any, Node comparable](
	t *testing.T, nodes []Node, listOwners func() ([]Partition, []Node), move func(Partition, Node) error,
) {
	partitions, owners := listOwners()
	for index := 0; index < len(partitions); index++ {
		if target := nodes[index%len(nodes)]; owners[index] != target {
			if err := move(partitions[index], target); err != nil {
				t.Log(err)
			}
			partitions, owners = listOwners()
		}
	}
	// Tables without a primary key are not split.
	require.True(t, len(owners) == 1 || len(slices.Compact(owners)) > 1, "one node owns every partition")
}

func spreadSimulatedPartitions(t *testing.T, simulated *sim.Cluster) {
	var nodes []uint64
	for _, node := range simulated.ListNodes() {
		nodes = append(nodes, node.ID)
	}
	spreadPartitions(t, nodes, func() (partitions []uint64, owners []uint64) {
		view, err := simulated.State.Refresh(t.Context())
		require.NoError(t, err)
		for _, partition := range view.Ranges {
			partitions, owners = append(partitions, partition.Id), append(owners, partition.Owner)
		}
		return partitions, owners
	}, func(partition uint64, target uint64) error {
		return simulated.Admin.MovePartition(t.Context(), partition, target)
	})
}

func TestSkipLockedLocksOnlyReturnedRows(t *testing.T) { runOnCluster(t, testSkipLocked) }

func testSkipLocked(t *testing.T, _ *sim.Cluster, c *client) {
	for _, statement := range ticketSchema {
		c.mustRun(t, statement)
	}
	for _, claim := range []string{
		"SELECT seat FROM seats WHERE section = 1 AND holder IS NULL ORDER BY seat LIMIT 3 FOR UPDATE SKIP LOCKED",
		"SELECT seat FROM seats WHERE section = 1 AND holder IS NULL ORDER BY seat + 0 LIMIT 3 FOR UPDATE SKIP LOCKED",
		"SELECT seat FROM seats WHERE section = 1 AND seat IN (1, 2, 3, 4, 5, 6, 7, 8, 10) LIMIT 3 FOR UPDATE SKIP LOCKED",
		"UPDATE seats SET holder = 'x' WHERE (section, seat) IN " +
			"(SELECT section, seat FROM seats WHERE section = 1 AND holder IS NULL LIMIT 3 FOR UPDATE SKIP LOCKED) RETURNING seat",
	} {
		var claimants []kv.Txn
		for index, expected := range [][]string{{"1", "2", "3"}, {"4", "5", "6"}, {"7", "8", "10"}, nil} {
			claimants = append(claimants, c.begin())
			result := c.runIn(claimants[index], claim)
			require.Nil(t, result.err)
			assert.Equal(t, expected, result.rows, claim)
		}
		const locked = "SELECT FROM seats WHERE section = 1 AND seat = 1 FOR UPDATE NOWAIT"
		requireCode(t, sqlerr.LockNotAvailable, c.run(locked), locked)
		c.mustRun(t, "SELECT FROM seats WHERE section = 1 AND seat = 9 FOR UPDATE NOWAIT")
		for _, txn := range claimants {
			txn.Rollback()
		}
		time.Sleep(time.Second) // Another node releases its locks after Rollback has returned.
	}
}

func TestConcurrentHoldsSellEachSeatOnce(t *testing.T) { runOnCluster(t, testConcurrentHolds) }

func testConcurrentHolds(t *testing.T, _ *sim.Cluster, c *client) {
	loadOnSale(t, c)
	var workers sync.WaitGroup
	for worker := range 8 {
		session := c.newSession()
		workers.Go(func() {
			for holdID := 1000 * (worker + 1); ; holdID++ {
				result := session.run("SELECT hold_seats(1, 1, $1, 1, $2, 2)", strconv.Itoa(holdID), strconv.Itoa(worker*64))
				if result.err == nil && result.rows[0] == nullText ||
					result.err != nil && !assert.Equal(t, sqlerr.SerializationFailure, result.err.Code, result.err) {
					return
				}
			}
		})
	}
	workers.Wait()
	assert.Equal(t, []string{"512|512|0"}, c.mustRun(t, `SELECT count(*), count(DISTINCT seat_id), (SELECT available FROM sections)
		FROM holds h, unnest(seat_ids) AS u (seat_id) JOIN seats s USING (seat_id) WHERE s.hold_id = h.hold_id`))
}

func TestAdvisoryLockEndsWithTransaction(t *testing.T) { runOnCluster(t, testAdvisoryLock) }

func testAdvisoryLock(t *testing.T, _ *sim.Cluster, c *client) {
	const attempt = "SELECT pg_try_advisory_xact_lock(7), pg_try_advisory_xact_lock(0, 7)"
	txn := c.begin()
	require.Nil(t, c.runIn(txn, "SELECT pg_advisory_xact_lock(7)").err)
	assert.Equal(t, []string{"f|t"}, c.mustRun(t, attempt))
	txn.Rollback()
	time.Sleep(time.Second)
	assert.Equal(t, []string{"t|t"}, c.mustRun(t, attempt))
}
