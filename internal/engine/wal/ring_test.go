package wal

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/objstore"
	"spate/internal/objstore/layout"
	"spate/internal/objstore/memstore"
	"spate/internal/objstore/objstoretest"
)

// refuseFirstObject makes store fail the requests for both names of the first segment or body.
func refuseFirstObject(store *memstore.Client, kind layout.Kind) {
	store.SetHook(func(_ context.Context, request memstore.Request) error {
		if _, sequence, isOfKind := kind.ParseName(request.Name); isOfKind && sequence == 0 {
			return memstore.ErrInjected
		}
		return nil
	})
}

func requireBlocked(t *testing.T, log *Log, barrier Barrier) {
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	require.ErrorIs(t, log.Wait(ctx, barrier), context.DeadlineExceeded)
}

func TestPositionIsNotReusedBeforeItsSegmentIsStored(t *testing.T) {
	runForkTest(t, 0, func(t *testing.T, f *forkedLog) {
		refuseFirstObject(f.originalStore, layout.Segment)
		f.commitRecords(RingSize)
		requireBlocked(t, f.original, Barrier{Stamp: f.original.Append(text("second lap"))})
		f.requireAcknowledgedLog(0)
	})
}

func TestEntriesAreNotWrittenBeforeTheirBody(t *testing.T) {
	runForkTest(t, 0, func(t *testing.T, f *forkedLog) {
		refuseFirstObject(f.originalStore, layout.Body)
		payload := make([]byte, 2*maxInlineBodyBytes)
		_, _ = rand.Read(payload)
		requireBlocked(t, f.original, Barrier{Stamp: f.original.Append(text(payload))})
		require.Empty(t, objstoretest.ReadObjects(t, f.store))
	})
}

func TestOneEntryProvesNeitherFreshnessNorDurability(t *testing.T) {
	for replica := range objstore.ReplicaCount {
		runForkTest(t, 2, func(t *testing.T, f *forkedLog) {
			refuseReplicas(f.originalStore, slices.Delete([]int{0, 1, 2}, replica, replica+1)...)
			requireBlocked(t, f.original, Barrier{Arrival: f.original.StartRead()})
			requireBlocked(t, f.original, Barrier{Stamp: f.original.Append(text("single copy"))})
		})
	}
}

// The sealer chooses the single copy, so the clone must not complete another version in the other two entries.
func TestSealOfSingleCopyFencesTheClone(t *testing.T) {
	runForkTest(t, 2, func(t *testing.T, f *forkedLog) {
		refuseReplicas(f.originalStore, 1, 2)
		requireBlocked(t, f.original, Barrier{Stamp: f.original.Append(text("single copy"))})
		f.acknowledged = append(f.acknowledged, "single copy")
		f.requireAcknowledgedLog(0)
		refuseReplicas(f.revertedStore, 0)
		require.ErrorIs(t, f.runReverted(1), ErrFenced)
	})
}

func TestSecondSealerCompletesPartialSeal(t *testing.T) {
	for replica, name := range ListEntryNames(testNode, 2) {
		runForkTest(t, 2, func(t *testing.T, f *forkedLog) {
			_, err := objstore.Create(t.Context(), f.store, name, entry{state: emptySeal}.encode(testNode, 2))
			require.NoError(t, err)
			f.requireAcknowledgedLog(0)
			refuseReplicas(f.originalStore, replica)
			require.ErrorIs(t, f.original.Wait(t.Context(), Barrier{Stamp: f.original.Append(text("late"))}), ErrFenced)
		})
	}
}

// One entry has lost its seal, and the writer cannot tell the seal in another from its own unacknowledged PUT.
func TestEntryWithUnacknowledgedPutGivesNoVoteInCheck(t *testing.T) {
	runForkTest(t, 0, func(t *testing.T, f *forkedLog) {
		refuseReplicas(f.originalStore, 0)
		f.commitRecords(1)
		f.originalStore.SetHook(nil)
		f.commitRecords(RingSize - 1)
		objects := objstoretest.ReadObjects(t, f.store)
		f.requireAcknowledgedLog(0)
		restoreObjects(t, f.store, objects, ListEntryNames(testNode, 0)[1])
		refuseReplicas(f.originalStore, 2)
		require.ErrorIs(t, f.original.Wait(t.Context(), Barrier{Arrival: f.original.StartRead()}), ErrFenced)
	})
}

func TestLostLastLegacySlotsStopTheSeal(t *testing.T) {
	const slotCount = 3 * probeCount
	for _, firstLost := range []uint64{0, 1, probeCount, slotCount - 10, slotCount - 1} {
		w := newLegacyWriter(t, slotCount)
		for index := firstLost; index < slotCount; index++ {
			require.NoError(t, w.store.Delete(t.Context(), ListObjectNames(testNode, index)))
		}
		for range 2 {
			_, err := SealLegacy(t.Context(), w.store, testNode, 0)
			require.ErrorContains(t, err, fmt.Sprint(ErrLostSlot, ": ", layout.Segment.Name(testNode, firstLost), " is gone"))
		}
	}
}
