package advisory_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/kv"
	"spate/internal/sim"
	"spate/internal/sql/advisory"
)

// interceptedTxn calls beforeGet at the start of each Get.
type interceptedTxn struct {
	kv.Txn
	beforeGet func()
}

func (t *interceptedTxn) Get(ctx context.Context, key []byte, options kv.ReadOptions) ([]byte, error) {
	t.beforeGet()
	return t.Txn.Get(ctx, key, options)
}

func TestTryLockThatLosesRaceWithSessionLockKeepsNoLock(t *testing.T) {
	sim.Run(t, sim.Options{Seed: 1, NodeCount: 3}, func(t *testing.T, cluster *sim.Cluster) {
		db := cluster.PickNode().Engine
		newRequest := func() advisory.Request {
			txn, err := db.Begin(t.Context(), kv.Options{})
			require.NoError(t, err)
			return advisory.Request{Target: advisory.Target{Tuple: "lock"}, DB: db, Txn: txn, Wait: kv.NoWait}
		}
		loser, winner, successor := newRequest(), newRequest(), newRequest()
		defer loser.Txn.Rollback()
		defer winner.Txn.Rollback()
		defer successor.Txn.Rollback()

		var locks advisory.Set
		defer locks.EndDeclaration()
		loser.Txn = &interceptedTxn{Txn: loser.Txn, beforeGet: func() {
			isGranted, err := locks.Acquire(t.Context(), winner)
			require.NoError(t, err)
			require.True(t, isGranted)
		}}
		isGranted, err := loser.LockForTransaction(t.Context())
		require.NoError(t, err)
		require.False(t, isGranted)

		locks.Revert()
		locks.CommitChanges(t.Context())
		time.Sleep(100 * time.Millisecond)
		isGranted, err = successor.LockForTransaction(t.Context())
		require.NoError(t, err)
		require.True(t, isGranted)
	})
}
