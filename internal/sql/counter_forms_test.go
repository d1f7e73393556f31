package sql_test

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"spate/internal/kv"
	"spate/internal/sim"
	"spate/internal/sql/sqlerr"
)

const createTiers = `CREATE TABLE tiers (id int PRIMARY KEY, code text UNIQUE, total int, sold int, held int, buyer int, note text, CHECK (sold + held <= total))`

// beginUpdate runs text in a new transaction with a lock timeout, and leaves that open.
func beginUpdate(t *testing.T, c *client, text string, parameters ...string) (kv.Txn, outcome) {
	t.Helper()
	txn := c.begin()
	txn.SetLockTimeout(time.Second)
	return txn, c.runIn(txn, text, parameters...)
}

func TestCounterFormsDoNotWait(t *testing.T) {
	runOnCluster(t, func(t *testing.T, _ *sim.Cluster, c *client) {
		c.mustRun(t, createTiers)
		for _, text := range []string{
			"UPDATE tiers SET buyer = buyer + $1, sold = sold + 2 WHERE id = 1 AND sold + 2 <= total",
			"UPDATE tiers SET buyer = buyer + $1, sold = coalesce(sold, 0) + 2 WHERE id = 1 AND total - sold - held >= 2",
			"UPDATE tiers SET buyer = buyer + $1, sold = least(2 + sold::bigint, 50) WHERE id = 1 AND 2 * sold BETWEEN 0 AND 8",
			"UPDATE tiers SET buyer = buyer + $1, sold = sold + 3 - 1 WHERE id = 1 AND NOT sold >= total AND (total IS NULL OR sold < total) RETURNING code",
			"INSERT INTO tiers (id, sold, buyer) VALUES (1, 2, $1) ON CONFLICT (id) DO UPDATE SET sold = tiers.sold + excluded.sold, buyer = tiers.buyer + excluded.buyer",
			"INSERT INTO tiers (id, code) VALUES (7, 'a') ON CONFLICT (code) DO UPDATE SET sold = tiers.sold + 2, buyer = tiers.buyer + $1 WHERE tiers.sold < 6 RETURNING id",
		} {
			c.mustRun(t, "DELETE FROM tiers")
			c.mustRun(t, "INSERT INTO tiers VALUES (1, 'a', 7, 0, 1, 0)")
			var transactions []kv.Txn
			for buyer := range 3 {
				txn, result := beginUpdate(t, c, text, strconv.Itoa(buyer))
				defer txn.Rollback()
				require.Nil(t, result.err, text)
				transactions = append(transactions, txn)
			}
			for _, buyer := range []int{2, 0, 1} {
				require.NoError(t, transactions[buyer].Commit(t.Context(), kv.RequestRecord{}), text)
			}
			assert.Equal(t, []string{"6|3"}, c.mustRun(t, "SELECT sold, buyer FROM tiers"), text)
		}
	})
}

func TestCounterUpdatesOfDifferentColumnsOfASumDoNotWait(t *testing.T) {
	runOnCluster(t, func(t *testing.T, _ *sim.Cluster, c *client) {
		c.mustRun(t, createTiers)
		c.mustRun(t, "INSERT INTO tiers VALUES (1, 'a', 10, 0, 0, 0)")
		for _, change := range []string{
			"held = held + 1 WHERE total - sold - held >= 1 AND", "sold = sold + 8 WHERE total - sold - held >= 8 AND",
			"total = total + 10 WHERE", "held = held + 1 WHERE sold < total AND",
		} {
			txn, result := beginUpdate(t, c, "UPDATE tiers SET "+change+" id = 1")
			defer txn.Rollback()
			require.Nil(t, result.err, change)
		}
	})
}

func TestCounterUpdateWaitsIfItCouldChangeAnOpenResult(t *testing.T) {
	runOnCluster(t, func(t *testing.T, _ *sim.Cluster, c *client) {
		c.mustRun(t, createTiers)
		c.mustRun(t, "INSERT INTO tiers VALUES (1, 'a', 10, 0, 0, 0)")
		for _, changes := range [][2]string{
			{"sold = sold + 6", "held = held + 5"},
			{"sold = sold + 3, held = held + 3", "sold = sold + 2, held = held + 3"},
			{"sold = sold + 6", "total = total - 5"},
			{"sold = sold + 1, buyer = 5", "sold = sold + 1, buyer = 6"},
			{"sold = sold + 1, buyer = 5", "buyer = buyer + 1"},
			{"buyer = buyer + 1", "sold = sold + 1, buyer = 5"},
		} {
			first, firstResult := beginUpdate(t, c, "UPDATE tiers SET "+changes[0]+" WHERE id = 1")
			second, secondResult := beginUpdate(t, c, "UPDATE tiers SET "+changes[1]+" WHERE id = 1")
			first.Rollback()
			second.Rollback()
			require.Nil(t, firstResult.err, changes)
			require.NotNil(t, secondResult.err, changes)
			assert.Equal(t, sqlerr.LockNotAvailable, secondResult.err.Code, changes)
		}
	})
}

func TestCounterUpdateLocksWhileItsTransactionsReadTheRow(t *testing.T) {
	runOnCluster(t, func(t *testing.T, _ *sim.Cluster, c *client) {
		c.mustRun(t, createTiers)
		c.mustRun(t, "INSERT INTO tiers VALUES (1, 'a', 100, 0, 0, 0)")
		const update = "UPDATE tiers SET sold = sold + 1 WHERE id = 1"
		// runPurchase reports whether update has blocked that of another transaction.
		runPurchase := func(followingText string) (isBlocking bool) {
			first, firstResult := beginUpdate(t, c, update)
			defer first.Rollback()
			second, secondResult := beginUpdate(t, c, update)
			second.Rollback()
			require.Nil(t, firstResult.err)
			require.Nil(t, c.runIn(first, followingText).err)
			require.NoError(t, first.Commit(t.Context(), kv.RequestRecord{}))
			return secondResult.err != nil
		}
		for _, use := range []string{"SELECT * FROM tiers WHERE id = 1", "UPDATE tiers SET buyer = 1 WHERE id = 1"} {
			assert.False(t, runPurchase(use), use)
			assert.True(t, runPurchase(use), use)
			assert.True(t, runPurchase("SELECT total FROM tiers WHERE id = 1"), use)
			assert.True(t, runPurchase("SELECT 1"), use)
		}
		assert.False(t, runPurchase("SELECT 1"))
	})
}
