package wal

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/base/hlc"
	"spate/internal/objstore/memstore"
	"spate/internal/objstore/objstoretest"
)

// These tests show the boundary of the assumption that the store keeps its contract: what a seal reports after two faults, with
// and without a count of durable slots from the controller. See spec/double_fault.pml.

// requireLossNeedsCount checks that a seal ends the log at end, unless it or an earlier one is told that one more slot was durable.
// The head is that of a writer that has ended before its update.
func (f *forkedLog) requireLossNeedsCount(end uint64) {
	require.Equal(f.t, end+1, f.original.GetDurableSlot())
	time.Sleep(time.Second)
	_, err := overwriteHead(f.t.Context(), f.store, testNode, end)
	require.NoError(f.t, err)
	sealedEnd, err := Seal(f.t.Context(), f.store, testNode, end)
	require.NoError(f.t, err)
	require.Equal(f.t, end, sealedEnd)
	for _, count := range []uint64{end + 1, end} {
		_, err = Seal(f.t.Context(), f.store, testNode, count)
		require.ErrorIs(f.t, err, ErrLostSlot)
	}
}

func TestOnlyACountShowsThatBothCopiesOfTheLastSlotWereUndone(t *testing.T) {
	runForkTest(t, RingSize+2, func(t *testing.T, f *forkedLog) {
		earlier, names := objstoretest.ReadObjects(t, f.store), ListEntryNames(testNode, RingSize+2)
		f.commitRecords(1)
		restoreObjects(t, f.store, earlier, names[:]...)
		f.requireLossNeedsCount(RingSize + 2)
	})
}

func TestOnlyACountShowsThatASealReplacedBothCopies(t *testing.T) {
	runForkTest(t, RingSize+2, func(t *testing.T, f *forkedLog) {
		_, err := f.sealDuringCommit(getEntryName(testNode, RingSize+2))
		require.NoError(t, err)
		f.requireLossNeedsCount(RingSize + 2)
	})
}

func TestSlotThatReplacesTwoSealsIsCountedAboveTheEnd(t *testing.T) {
	store := memstore.New(memstore.Options{})
	end, err := Seal(t.Context(), store, testNode, 0)
	require.NoError(t, err)
	log := NewLog(unconditionalStore{store, getEntryName(testNode, 0)}, testNode, hlc.NewClock(time.Now), DefaultSlotInterval)
	go func() { _ = log.Run(t.Context()) }()
	require.NoError(t, log.Wait(t.Context(), Barrier{Stamp: log.Append(text("late"))}))
	require.Greater(t, log.GetDurableSlot(), end)
}

// runContestTest leaves slot 2 of the clone in the first entry, and that of the original in the others. The original has
// acknowledged slotCount further slots. lose removes a copy of slot 2, and its result puts it back.
func runContestTest(t *testing.T, slotCount int, test func(t *testing.T, f *forkedLog, lose func(remaining []byte) (restore func()))) {
	runForkTest(t, 2, func(t *testing.T, f *forkedLog) {
		refuseReplicas(f.originalStore, 0)
		f.commitRecords(slotCount)
		require.Error(t, f.runReverted(slotCount))
		objects, name := objstoretest.ReadObjects(t, f.store), ListEntryNames(testNode, 2)[1]
		test(t, f, func(remaining []byte) func() {
			restoreObjects(t, f.store, map[string][]byte{name: remaining}, name)
			return func() { restoreObjects(t, f.store, objects, name) }
		})
	})
}

func TestLostCopyBesideCloneIsReportedUntilItIsRestored(t *testing.T) {
	for evidence, c := range map[string]struct {
		slotCount    int
		durableCount uint64
		remaining    []byte
	}{
		"count":         {slotCount: 1, durableCount: 3},
		"later header":  {slotCount: 2},
		"corrupt entry": {slotCount: 1, remaining: []byte{0}},
		"head":          {slotCount: 1},
	} {
		runContestTest(t, c.slotCount, func(t *testing.T, f *forkedLog, lose func([]byte) func()) {
			restore := lose(c.remaining)
			if evidence != "head" {
				restoreObjects(t, f.store, nil, getHeadName(testNode))
			}
			for range 2 {
				_, err := Seal(t.Context(), f.store, testNode, c.durableCount)
				require.ErrorIs(t, err, ErrLostSlot, evidence)
				require.ErrorContains(t, err, getEntryName(testNode, 2), evidence)
			}
			restore()
			f.requireAcknowledgedLog(0)
		})
	}
}

func TestCopyLostBesideCloneAfterTheSealIsReported(t *testing.T) {
	runContestTest(t, 1, func(t *testing.T, f *forkedLog, lose func([]byte) func()) {
		f.requireAcknowledgedLog(0)
		lose(nil)
		_, err := readPayloads(t, f.store, 3)
		require.ErrorIs(t, err, ErrLostSlot)
	})
}

// requireSlotOfClone checks that the sealed log ends with the clone's slot 2.
func (f *forkedLog) requireSlotOfClone(durableCount uint64) {
	end, err := Seal(f.t.Context(), f.store, testNode, durableCount)
	require.NoError(f.t, err)
	payloads, err := readPayloads(f.t, f.store, end)
	require.NoError(f.t, err)
	require.Equal(f.t, []string{"record 0", "record 1", "reverted"}, payloads)
}

// The entries equal those of two writers that have each reached one entry, and have acknowledged nothing.
func TestLostCopyBesideCloneNeedsACountOrALaterHeader(t *testing.T) {
	runContestTest(t, 1, func(_ *testing.T, f *forkedLog, lose func([]byte) func()) {
		lose(nil)
		restoreObjects(f.t, f.store, nil, getHeadName(testNode))
		f.requireSlotOfClone(2)
	})
}

// The entries equal those of a clone that has won the slot.
func TestCloneThatFillsALostCopyIsShownOnlyByALaterHeader(t *testing.T) {
	for _, slotCount := range []int{1, 2} {
		runForkTest(t, 2, func(t *testing.T, f *forkedLog) {
			refuseReplicas(f.originalStore, 2)
			f.commitRecords(slotCount)
			restoreObjects(t, f.store, nil, getEntryName(testNode, 2))
			refuseReplicas(f.revertedStore, 1)
			require.NoError(t, f.runReverted(1))
			if slotCount == 1 {
				f.requireSlotOfClone(3)
			} else {
				_, err := Seal(t.Context(), f.store, testNode, 0)
				require.ErrorIs(t, err, ErrLostSlot)
			}
		})
	}
}
