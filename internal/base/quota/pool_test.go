package quota

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const capacity = 16 * chunkBytes

func TestGrowingAccountsAllFinishWithinTwiceTheCapacity(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := NewPool(capacity, func() bool { return true })
		var group sync.WaitGroup
		for range 50 {
			group.Go(func() {
				var account Account
				defer pool.Release(&account)
				for byteCount := int64(0); byteCount <= capacity; byteCount += chunkBytes / 2 {
					if !account.Covers(byteCount) {
						assert.NoError(t, pool.Reserve(t.Context(), &account, byteCount))
					}
					assert.True(t, account.Covers(byteCount))
					pool.mu.Lock()
					assert.LessOrEqual(t, pool.usedBytes, int64(2*capacity))
					pool.mu.Unlock()
					time.Sleep(100 * time.Millisecond) // the last waits for longer than stallTimeout
				}
			})
		}
		group.Wait()
		require.Zero(t, pool.usedBytes)
		require.Zero(t, pool.overcommitCount)
	})
}

func TestIdleHoldersDoNotBlockWaitersForever(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var hasFreeMemory atomic.Bool
		pool := NewPool(capacity, hasFreeMemory.Load)
		var idle, waiting Account
		require.NoError(t, pool.Reserve(t.Context(), &idle, 2*capacity))

		start := time.Now()
		require.ErrorIs(t, pool.Reserve(t.Context(), &waiting, capacity), ErrExhausted)
		require.Equal(t, stallTimeout, time.Since(start))

		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		require.ErrorIs(t, pool.Reserve(ctx, &waiting, capacity), context.DeadlineExceeded)
		require.Empty(t, pool.waiters)

		hasFreeMemory.Store(true)
		start = time.Now()
		require.NoError(t, pool.Reserve(t.Context(), &waiting, capacity))
		require.Equal(t, stallDelay, time.Since(start))
		pool.Release(&idle)
		pool.Release(&waiting)
		require.Zero(t, pool.usedBytes)
		require.Zero(t, pool.overcommitCount)
	})
}

func TestOversizedReservationsRunOneAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := NewPool(capacity, func() bool { return false })
		release, err := pool.ReserveTemporarily(t.Context(), 3*capacity, false)
		require.NoError(t, err)
		defer release()
		_, err = pool.ReserveTemporarily(t.Context(), 3*capacity, false)
		require.ErrorIs(t, err, ErrExhausted)
	})
}
