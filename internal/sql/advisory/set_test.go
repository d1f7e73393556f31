package advisory_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/kv"
	"spate/internal/kv/keys"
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
		fenced, late, waiting := beginWrite("fenced"), beginWrite("late"), beginWrite("waiting")
		defer late.Rollback()
		defer waiting.Rollback()
		var first, second advisory.Set
		defer second.EndDeclaration()
		_, err := first.Acquire(t.Context(), advisory.Request{Target: target, DB: db, Txn: fenced})
		require.NoError(t, err)
		holder := first.CommitChanges(t.Context())[0]
		first.EndDeclaration()
		time.Sleep(time.Second)
		require.NoError(t, first.Fence(t.Context(), fenced))

		// The holder ends without the knowledge of its session.
		holder.Stop()
		granted := make(chan error, 1)
		go func() {
			_, err := second.Acquire(t.Context(), advisory.Request{Target: target, DB: db, Txn: waiting})
			granted <- err
		}()
		time.Sleep(10 * time.Second)
		require.Empty(t, granted)
		require.NoError(t, fenced.Commit(t.Context(), kv.RequestRecord{}))
		require.NoError(t, <-granted)
		require.Equal(t, sqlerr.AdminShutdown, sqlerr.GetCode(first.Fence(t.Context(), late)))
		late.Rollback() // Fence has locked the grants
		require.True(t, advisory.StartHolder(db, holder.Lock).Wait(), "a new holder finds the lock lost")
		second.Revert()
		second.CommitChanges(t.Context())
	})
}
