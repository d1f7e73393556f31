package quota

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestLockHolderPassesItsWaiters(t *testing.T) {
	for hasFreeMemory, expectedDelay := range map[bool]time.Duration{true: throttleDelay, false: stallDelay} {
		synctest.Test(t, func(t *testing.T) {
			const capacity = 1 << 20
			pool := NewThrottle(capacity, func() bool { return hasFreeMemory })
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			for range 40 {
				go func() { _ = pool.Reserve(ctx, new(Account), capacity) }() // It stalls, or is canceled.
			}
			synctest.Wait()
			start := time.Now()
			require.NoError(t, pool.Reserve(ctx, &Account{HoldsLocks: true}, capacity))
			assert.Equal(t, expectedDelay, time.Since(start))
		})
	}
}

func TestStalledLockHoldersAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool, start := NewBoundedThrottle(capacity, func() int64 { return capacity }), time.Now()
		require.NoError(t, pool.Reserve(t.Context(), new(Account), 2*capacity))
		reserveAsHolder := func(transactionTime time.Time) error {
			return pool.Reserve(t.Context(), &Account{HoldsLocks: true, TransactionTime: transactionTime}, capacity)
		}
		for range maxExemptCount {
			require.NoError(t, reserveAsHolder(time.Now()))
		}
		require.ErrorIs(t, reserveAsHolder(time.Now()), ErrExhausted)
		require.NoError(t, reserveAsHolder(start), "the oldest transaction")
	})
}
