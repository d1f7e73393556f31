package quota

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

// reserveWithoutWait reports whether pool grants byteCount bytes to account at once.
func reserveWithoutWait(pool *Pool, account *Account, byteCount int64) bool {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	return pool.Reserve(ctx, account, byteCount) == nil
}

func TestStalledMessagesLeaveBoundedHeadroomForSmallerOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := NewBoundedThrottle(64<<20, func() int64 { return 256 << 20 })
		for range 64 {
			require.NoError(t, pool.Reserve(t.Context(), &Account{}, 4<<20+1))
		}
		require.ErrorIs(t, pool.Reserve(t.Context(), &Account{}, 4<<20), ErrExhausted)
		var grantedBytes int64
		for _, byteCount := range []int64{768 << 10, 512 << 10, 128 << 10} {
			for range 1000 {
				account := &Account{}
				require.True(t, reserveWithoutWait(pool, account, byteCount+1))
				pool.Release(account)
			}
			for reserveWithoutWait(pool, &Account{}, byteCount+1) {
				grantedBytes += byteCount
				require.LessOrEqual(t, grantedBytes, int64(maxHeadroomBytes))
			}
		}
	})
}

func TestMessagesReuseOvercommitUntilStallEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool, stalled, account := NewBoundedThrottle(64<<20, func() int64 { return 256 << 20 }), &Account{}, &Account{}
		require.NoError(t, pool.Reserve(t.Context(), stalled, 80<<20))
		require.NoError(t, pool.Reserve(t.Context(), account, 4<<20))
		pool.Release(account)
		require.True(t, reserveWithoutWait(pool, account, 4<<20))
		require.False(t, reserveWithoutWait(pool, &Account{}, 4<<20))
		pool.Release(account)
		pool.Release(stalled)
		require.True(t, reserveWithoutWait(pool, stalled, 80<<20))
		require.False(t, reserveWithoutWait(pool, account, 4<<20))
	})
}
