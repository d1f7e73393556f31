package wal

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/objstore"
	"spate/internal/objstore/memstore"
	"spate/internal/objstore/objstoretest"
)

func requireHeadCount(t *testing.T, store objstore.Store, expected uint64) {
	stored, err := readHead(t.Context(), store, testNode)
	require.NoError(t, err)
	require.Equal(t, expected, stored.SlotCount)
}

func TestHeadShowsThatAllCopiesOfTheLastSlotsWereUndone(t *testing.T) {
	for _, slotCount := range []int{1, 5, RingSize + 1} {
		runForkTest(t, 0, func(t *testing.T, f *forkedLog) {
			f.commitRecords(2*RingSize + 3)
			earlier := objstoretest.ReadObjects(t, f.store)
			f.commitRecords(slotCount)
			time.Sleep(headUpdateInterval + time.Millisecond)
			objects := objstoretest.ReadObjects(t, f.store)
			var names []string
			for index := range uint64(RingSize) {
				names = append(names, listEntryNames(testNode, index)...)
			}
			restoreObjects(t, f.store, earlier, names...)
			_, err := readPayloads(t, f.store, UnknownEnd)
			require.ErrorIs(t, err, ErrLostSlot)
			_, err = Seal(t.Context(), f.store, testNode, 0)
			require.ErrorIs(t, err, ErrLostSlot)
			require.ErrorContains(t, err, getEntryName(testNode, 2*RingSize+3))
			restoreObjects(t, f.store, objects, names...)
			f.requireAcknowledgedLog(0)
		})
	}
}

// The node ends between the commit and the update of its head, and nobody reports the slot. This test passes while its bug shows. See
// journal/decisions/double-faults-of-the-log.md, which shows that detecting it would double the commit latency.
func TestKnownBugLossOfBothCopiesOfAnUncountedSlotIsUnnoticed(t *testing.T) {
	runForkTest(t, 0, func(t *testing.T, f *forkedLog) {
		f.commitRecords(RingSize)
		time.Sleep(time.Second)
		f.commitRecords(1)
		earlier := objstoretest.ReadObjects(t, f.store)
		f.commitRecords(1)
		restoreObjects(t, f.store, earlier, listEntryNames(testNode, RingSize+1)...)
		require.Equal(t, earlier, objstoretest.ReadObjects(t, f.store), "storage must equal that of a crash before the commit")
		end, err := Seal(t.Context(), f.store, testNode, 0)
		require.NoError(t, err)
		require.Len(t, f.acknowledged, int(end)+1)
	})
}

func TestCommitsDoNotWaitForTheHead(t *testing.T) {
	runForkTest(t, 0, func(t *testing.T, f *forkedLog) {
		release := make(chan struct{})
		f.originalStore.SetHook(func(_ context.Context, request memstore.Request) error {
			if request.Name == getHeadName(testNode) {
				<-release
			}
			return nil
		})
		f.commitRecords(2 * RingSize)
		close(release)
		time.Sleep(time.Second)
		requireHeadCount(t, f.store, 2*RingSize)
	})
}

func TestWriterReplacesALostOrCorruptHead(t *testing.T) {
	name := getHeadName(testNode)
	for _, remaining := range [][]byte{nil, {}, head{SlotCount: 1}.encode(testNode)} {
		runForkTest(t, 3, func(t *testing.T, f *forkedLog) {
			restoreObjects(t, f.store, map[string][]byte{name: remaining}, name)
			f.commitRecords(1)
			time.Sleep(time.Second)
			requireHeadCount(t, f.store, 4)
		})
	}
}

func TestSlotsWithoutRecordsDoNotUpdateTheHeadAfterTheFirstLap(t *testing.T) {
	runForkTest(t, 0, func(t *testing.T, f *forkedLog) {
		f.commitRecords(RingSize)
		time.Sleep(time.Second)
		stamp, _ := f.original.StartProof()
		require.NoError(t, f.original.Wait(t.Context(), Barrier{Stamp: stamp}))
		time.Sleep(time.Second)
		requireHeadCount(t, f.store, RingSize)
	})
}
