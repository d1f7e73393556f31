package advisory_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/keys"
	"spate/internal/kv"
	"spate/internal/sim"
	"spate/internal/sql/advisory"
	"spate/internal/sql/sqlerr"
)

func TestFenceOrdersCommitsBeforeTheNextGrant(t *testing.T) {
	sim.Run(t, sim.Options{Seed: 1, NodeCount: 3}, func(t *testing.T, cluster *sim.Cluster) {
		db, target := cluster.PickNode().Engine, advisory.Target{Tuple: "lock"}
		beginWrite := func(row string) kv.Txn {
			txn, err := db.Begin(t.Context(), kv.Options{})
			require.NoError(t, err)
			key := append(keys.AppendPrefix(nil, keys.FirstUserID, keys.FirstUserID), row...)
			require.NoError(t, txn.Write(t.Context(), []kv.Mutation{{Key: key, Value: []byte{}}}))
			return txn
		}
		var first, second advisory.Set
		_, err := first.Acquire(t.Context(), db, target, kv.Block)
		require.NoError(t, err)
		fenced, late := beginWrite("fenced"), beginWrite("late")
		defer late.Rollback()
		require.NoError(t, first.Fence(t.Context(), fenced))

		// The holder ends without the knowledge of its session.
		ended, cancel := context.WithCancel(t.Context())
		cancel()
		require.NoError(t, first.Settle()[0].Hold(ended))
		granted := make(chan error, 1)
		go func() {
			_, err := second.Acquire(t.Context(), db, target, kv.Block)
			granted <- err
		}()
		time.Sleep(time.Second)
		require.Empty(t, granted)
		require.NoError(t, fenced.Commit(t.Context(), kv.Receipt{}))
		require.NoError(t, <-granted)
		require.Equal(t, sqlerr.AdminShutdown, sqlerr.GetCode(first.Fence(t.Context(), late)))
		second.Revert()
		second.Settle()
	})
}
