package wal

import (
	"context"
	"crypto/rand"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/objstore/layout"
	"spate/internal/objstore/memstore"
)

func TestReadAheadEndsByBytes(t *testing.T) {
	const slotCount, payloadBytes = 40, 1 << 20
	for _, isCompressible := range []bool{false, true} {
		runLogTest(t, memstore.Options{}, func(t *testing.T, log *Log, store *memstore.Store, _ <-chan error) {
			payload := make([]byte, payloadBytes)
			if !isCompressible {
				_, _ = rand.Read(payload)
			}
			for range slotCount {
				require.NoError(t, log.Wait(t.Context(), Barrier{Stamp: log.Append(text(payload))}))
			}
			for _, maxBytes := range []int64{1, 12 << 20} {
				var heldBytes, peakBytes, visitedCount atomic.Int64
				options := ReadOptions{MaxReadAheadBytes: maxBytes, ReducePayload: func(payload []byte) []byte {
					heldBytes.Add(int64(len(payload)))
					return nil
				}}
				require.NoError(t, Read(t.Context(), store, testNode, 0, slotCount, options, func(slot *Slot) error {
					time.Sleep(time.Second) // Every fetch that may start ends.
					require.EqualValues(t, visitedCount.Add(1)-1, slot.Index)
					peakBytes.Store(max(peakBytes.Load(), heldBytes.Add(-payloadBytes)+payloadBytes))
					return nil
				}))
				require.EqualValues(t, slotCount, visitedCount.Load())
				require.LessOrEqual(t, peakBytes.Load(), max(maxBytes, payloadBytes))
				require.Greater(t, peakBytes.Load(), maxBytes/4)

				// synctest fails if a fetch keeps waiting.
				require.ErrorIs(t, Read(context.Background(), store, testNode, 0, slotCount, options, func(*Slot) error { return ErrLostSlot }), ErrLostSlot)
			}
		})
	}
}

func TestSmallBodiesAreReadAheadTogether(t *testing.T) {
	const slotCount = 96
	runLogTest(t, memstore.Options{}, func(t *testing.T, log *Log, store *memstore.Store, _ <-chan error) {
		payload := make([]byte, maxInlineBodyBytes+1)
		_, _ = rand.Read(payload)
		for range slotCount {
			require.NoError(t, log.Wait(t.Context(), Barrier{Stamp: log.Append(text(payload))}))
		}
		slowStore := store.NewClient(func(_ context.Context, request memstore.Request) error {
			if _, _, isBody := layout.Body.ParseName(request.Name); isBody && request.Phase == memstore.BeforeEffect {
				time.Sleep(time.Minute)
			}
			return nil
		})
		start := time.Now()
		require.NoError(t, Read(t.Context(), slowStore, testNode, 0, slotCount, ReadOptions{MaxReadAheadBytes: 32 << 20}, func(*Slot) error { return nil }))
		require.Less(t, time.Since(start), 6*time.Minute, "four at a time would take 24 round trips")
	})
}
