package wal

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/base/ctxtime"
	"spate/internal/objstore/memstore"
)

func TestSlowReplicaOfHeadDoesNotDelayTheLog(t *testing.T) {
	for _, name := range ListHeadNames(testNode) {
		runLogTest(t, memstore.Options{}, func(t *testing.T, log *Log, store *memstore.Store, _ <-chan error) {
			usual := measureP99(log, 5*time.Second)
			store.SetHook(func(ctx context.Context, request memstore.Request) error {
				if request.Name == name && request.Phase == memstore.BeforeEffect {
					ctxtime.Sleep(ctx, 400*time.Millisecond)
				}
				return ctx.Err()
			})
			require.Less(t, measureP99(log, 20*time.Second), usual+maxTestLatency)
		})
	}
}

func TestRevertedWriterInOneReplicaOfHeadChangesNothing(t *testing.T) {
	for _, unusedName := range ListHeadNames(testNode) {
		for _, slotCount := range []int{1, 2, 5} {
			runForkTest(t, 0, func(t *testing.T, f *forkedLog) {
				f.originalStore.SetHook(func(_ context.Context, request memstore.Request) error {
					if request.Name == unusedName || strings.HasPrefix(request.Name[2:], "/log/") {
						return memstore.ErrInjected
					}
					return nil
				})
				f.commitRecords(slotCount)
				require.ErrorIs(t, f.runReverted(3), ErrReverted)
				replica, err := readHeadReplica(t.Context(), f.store, unusedName)
				require.NoError(t, err)
				require.NotZero(t, replica.SlotCount, "the reverted writer has updated %s", unusedName)
				require.False(t, (&HeadWitness{Log: f.reverted}).Confirm(t.Context()))
				f.requireAcknowledgedLog()
			})
		}
	}
}

func TestLossOfOneReplicaOfHeadLosesNoSlot(t *testing.T) {
	for _, name := range ListHeadNames(testNode) {
		for _, slotCount := range []int{1, 2, 3 * probeCount} {
			runForkTest(t, 0, func(t *testing.T, f *forkedLog) {
				f.commitRecords(slotCount)
				require.NoError(t, f.store.Delete(t.Context(), []string{name}))
				end, err := Seal(t.Context(), f.store, testNode, 0)
				require.NoError(t, err)
				payloads, err := readPayloads(t, f.store, end)
				require.NoError(t, err)
				require.Equal(t, f.acknowledged, payloads)
			})
		}
	}
}
