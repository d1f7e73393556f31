package sql_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"spate/internal/kv"
	"spate/internal/kv/row"
	"spate/internal/sim"
)

func TestNumericCounterUpdatesDoNotWaitForEachOther(t *testing.T) {
	runOnCluster(t, func(t *testing.T, _ *sim.Cluster, c *client) {
		c.mustRun(t, "CREATE TABLE account (id int PRIMARY KEY, balance numeric(12, 2) CHECK (balance >= 0), turnover numeric(30, 4))")
		c.mustRun(t, "INSERT INTO account VALUES (1, 10, 0)")
		var transactions []kv.Txn
		for _, amount := range []string{"2.5", "3", "4.500"} {
			txn := c.begin()
			defer txn.Rollback()
			txn.SetLockTimeout(time.Second)
			result := c.runIn(txn, "UPDATE account SET balance = balance - $1, turnover = turnover + 1 WHERE id = 1 AND balance >= $1", amount)
			require.Nil(t, result.err)
			require.Equal(t, "UPDATE 1", result.tag)
			transactions = append(transactions, txn)
		}
		for _, txn := range transactions {
			require.NoError(t, txn.Commit(t.Context(), kv.RequestRecord{}))
		}
		assert.Equal(t, []string{"0.00|3.0000"}, c.mustRun(t, "SELECT balance, turnover FROM account"))
	})
}

func TestNumericCounterThatIsStoredAsText(t *testing.T) {
	runOnCluster(t, func(t *testing.T, _ *sim.Cluster, c *client) {
		c.mustRun(t, "CREATE TABLE account (id int PRIMARY KEY, balance numeric(12, 2))")
		txn := c.begin()
		require.Nil(t, c.runIn(&replacingTxn{txn, row.AppendBytes(nil, 2, []byte("10.25"))}, "INSERT INTO account VALUES (1, 0)").err)
		require.NoError(t, txn.Commit(t.Context(), kv.RequestRecord{}))
		for _, expected := range []string{"10.25", "11.25", "12.25"} {
			assert.Equal(t, []string{expected}, c.mustRun(t, "SELECT balance FROM account"))
			c.mustRun(t, "UPDATE account SET balance = balance + 1 WHERE id = 1")
		}
	})
}

// replacingTxn writes value in place of the first row of a Write.
type replacingTxn struct {
	kv.Txn
	value []byte
}

func (r *replacingTxn) Write(ctx context.Context, mutations []kv.Mutation) error {
	mutations[0].Value = r.value
	return r.Txn.Write(ctx, mutations)
}
