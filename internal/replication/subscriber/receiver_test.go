package subscriber

import (
	"net"
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"spate/internal/replication"
)

// PostgreSQL's keepalives have the position of its reader, which starts at the slot's restart_lsn.
func TestKeepaliveBeforeTheSlotCountsAsItsPosition(t *testing.T) {
	subscriber, publisher := net.Pipe()
	go func() {
		_, _ = publisher.Write(replication.AppendKeepalive(nil, 40, false))
		_ = publisher.Close()
	}()
	r := &receiver{conn: subscriber, getBatchBytes: func() int { return minBatchBytes }, slotPosition: 100, filled: make(chan struct{}, 1)}
	require.Error(t, r.readMessages(t.Context(), pgproto3.NewFrontend(subscriber, subscriber), nil))
	require.EqualValues(t, 100, r.queued.position)
	require.Zero(t, r.queued.microseconds)
}

// The limit grows when another subscription of the node ends.
func TestPartOfATransactionJoinsNoWholeOneAfterTheLimitHasGrown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := &receiver{getBatchBytes: func() int { return 100 }, filled: make(chan struct{}, 1), emptied: make(chan struct{}, 1)}
		whole, part := batch{position: 7, byteCount: 1}, batch{byteCount: 50}
		require.NoError(t, r.addBatch(t.Context(), whole))
		go func() { assert.NoError(t, r.addBatch(t.Context(), part)) }()
		synctest.Wait()
		for _, expected := range []batch{whole, part} {
			taken, err := r.takeBatch(t.Context())
			require.NoError(t, err)
			require.Equal(t, expected, taken)
		}
	})
}

func TestFullBatchesLetOtherGoroutinesRun(t *testing.T) {
	const batchCount = 400
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	r := &receiver{getBatchBytes: func() int { return 1 }, filled: make(chan struct{}, 1), emptied: make(chan struct{}, 1)}
	var takenCount atomic.Int64
	go func() {
		for range batchCount {
			assert.NoError(t, r.addBatch(t.Context(), batch{byteCount: 1}))
		}
	}()
	go func() {
		for range batchCount {
			_, err := r.takeBatch(t.Context())
			assert.NoError(t, err)
			takenCount.Add(1)
		}
	}()
	turnCount := 0
	for ; takenCount.Load() < batchCount; turnCount++ {
		runtime.Gosched() // It waits in the global queue, like a goroutine that a socket has woken.
	}
	require.Greater(t, turnCount, batchCount/8)
}
