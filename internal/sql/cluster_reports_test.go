package sql_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"spate/internal/kv"
	"spate/internal/sim"
)

func TestReportScriptOnSeveralNodes(t *testing.T) {
	script, err := os.ReadFile("testdata/reports.sql")
	require.NoError(t, err)
	load, reports, _ := strings.Cut(string(script), "\nSELECT")
	runOnCluster(t, func(t *testing.T, cluster *sim.Cluster, c *client) {
		runScript(t, c, load, true)
		c.mustRun(t, "SELECT spate_split('sales', r::text, i::text) FROM generate_series(0, 3) r, generate_series(500, 2500, 2000) i")
		spreadSimulatedPartitions(t, cluster)
		runScript(t, c, "SELECT"+reports, true)
	})
}

// createAccounts spreads 6,000 rows, whose balances sum to 0, over 6 partitions.
func createAccounts(t *testing.T, cluster *sim.Cluster, c *client) {
	c.mustRun(t, "CREATE TABLE accounts (id int PRIMARY KEY, balance int, writer text)")
	c.mustRun(t, "INSERT INTO accounts SELECT generate_series(0, 5999), 0")
	c.mustRun(t, "SELECT spate_split('accounts', id::text) FROM generate_series(1000, 5000, 1000) id")
	spreadSimulatedPartitions(t, cluster)
}

// startTransfers keeps changing rows in every partition, until the returned function is called.
func startTransfers(t *testing.T, c *client) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	for writer := range 12 {
		session := c.newSession()
		writers.Go(func() {
			for random := rand.New(rand.NewPCG(1, uint64(writer))); ctx.Err() == nil; time.Sleep(time.Millisecond) {
				// A transfer that fails changes nothing.
				session.run(fmt.Sprintf("UPDATE accounts SET balance = balance + CASE id WHEN %d THEN 1 ELSE -1 END, writer = 'x' WHERE id IN (%[1]d, %d)",
					random.IntN(3000), 3000+random.IntN(3000)))
			}
		})
	}
	return func() { cancel(); writers.Wait() }
}

func TestReportOverBusyTableNeedsNoRetry(t *testing.T) {
	runOnCluster(t, func(t *testing.T, cluster *sim.Cluster, c *client) {
		createAccounts(t, cluster, c)
		defer startTransfers(t, c)()
		for range 10 {
			for _, report := range []string{
				"SELECT sum(balance), count(*) FROM accounts",
				"SELECT sum(balance::float8), count(*) FROM accounts", // not reduced
			} {
				txn := c.begin()
				result := c.runIn(txn, report)
				txn.Rollback()
				require.Nil(t, result.err, report)
				assert.Equal(t, []string{"0|6000"}, result.rows, report)
			}
		}
	})
}

func TestMovesDoNotAbortLargeTransaction(t *testing.T) {
	runOnCluster(t, func(t *testing.T, cluster *sim.Cluster, c *client) {
		createAccounts(t, cluster, c)
		c.mustRun(t, "CREATE TABLE entries (entry int PRIMARY KEY, id int REFERENCES accounts)")
		txn := c.begin()
		defer txn.Rollback()
		// One partition has only a lock, others only the reads of the foreign key.
		require.Nil(t, c.runIn(txn, "UPDATE accounts SET writer = 'x' WHERE id = 5999").err)
		require.Nil(t, c.runIn(txn, "INSERT INTO entries SELECT n, n % 5000 FROM generate_series(1, 20000) n").err)
		view, err := cluster.State.Refresh(t.Context())
		require.NoError(t, err)
		for _, partition := range view.Ranges {
			nodes := cluster.ListNodes()
			target := nodes[slices.IndexFunc(nodes, func(node *sim.Node) bool { return node.ID != partition.Owner })]
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			_ = cluster.Admin.MovePartition(ctx, partition.Id, target.ID) // declined if the transaction uses the partition
			cancel()
		}
		require.NoError(t, txn.Commit(t.Context(), kv.RequestRecord{}))
		assert.Equal(t, []string{"20000"}, c.mustRun(t, "SELECT count(*) FROM entries"))
	})
}
