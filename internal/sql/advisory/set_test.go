package advisory_test

import (
	"context"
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

func TestStorageStallDoesNotExpireGrant(t *testing.T) {
	sim.Run(t, sim.Options{Seed: 1, NodeCount: 3, IsPlacementManual: true}, func(t *testing.T, cluster *sim.Cluster) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		acquire := func(db kv.DB, isShared bool) []*advisory.Holder {
			var set advisory.Set
			defer set.EndDeclaration()
			txn, err := db.Begin(ctx, kv.Options{})
			require.NoError(t, err)
			defer txn.Rollback()
			_, _ = set.Acquire(ctx, advisory.Request{Target: advisory.Target{Tuple: "lock", IsShared: isShared}, DB: db, Txn: txn})
			return set.CommitChanges(ctx)
		}
		nodes, processes := cluster.ListNodes(), cluster.ListControllers()
		holder := acquire(nodes[0].Engine, false)[0]
		ended := make(chan []*advisory.Holder, 2*len(nodes))
		for _, node := range nodes {
			processes = append(processes, node.Process)
			for range 2 {
				if node.ID != cluster.State.Locate(keys.AppendGroup(nil, keys.SystemGroup)).Owner {
					go func() { ended <- acquire(node.Engine, true) }()
				}
			}
		}
		time.Sleep(time.Second)

		// One waiter marks the grant during the stall. The others share the liveness key, for which the next holder waits.
		for _, process := range processes {
			process.SetCutFromStorage(true)
		}
		holder.Stop()
		time.Sleep(100 * time.Millisecond)
		defer advisory.StartHolder(nodes[0].Engine, holder.Lock).Stop()
		time.Sleep(7 * time.Second)
		for _, process := range processes {
			process.SetCutFromStorage(false)
		}
		time.Sleep(10 * time.Second)
		require.Empty(t, ended)
	})
}
