package wal

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/base/hlc"
	"spate/internal/objstore"
	"spate/internal/objstore/layout"
	"spate/internal/objstore/memstore"
)

// forkedLog is a writer and its memory snapshot. Their clocks are stopped.
type forkedLog struct {
	t                  *testing.T
	store              *memstore.Store
	originalStore      *memstore.Client
	original, reverted *Log
	acknowledged       []string
}

// runForkTest takes the snapshot after commonCount slots, which both writers encode alike.
func runForkTest(t *testing.T, commonCount int, test func(*testing.T, *forkedLog)) {
	synctest.Test(t, func(t *testing.T) {
		now := time.Now()
		startLog := func(store objstore.Store) *Log {
			log := NewLog(store, testNode, hlc.NewClock(func() time.Time { return now }), DefaultSlotInterval)
			go func() { _ = log.Run(t.Context()) }()
			return log
		}
		f := &forkedLog{t: t, store: memstore.New(memstore.Options{})}
		f.originalStore = f.store.NewClient(nil)
		f.original = startLog(f.originalStore)
		f.reverted = startLog(f.store.NewClient(func(_ context.Context, request memstore.Request) error {
			if request.Operation == objstore.OpPut && request.Phase == memstore.AfterEffect {
				time.Sleep(500 * time.Millisecond) // It fills its window before any reply.
			}
			return nil
		}))
		for range commonCount {
			f.commitRecords(1)
			require.NoError(t, f.reverted.Wait(t.Context(), Barrier{Stamp: f.reverted.Append(text(f.acknowledged[len(f.acknowledged)-1]))}))
		}
		test(t, f)
		time.Sleep(time.Minute)
	})
}

// commitRecords makes the original acknowledge slotCount slots.
func (f *forkedLog) commitRecords(slotCount int) {
	for range slotCount {
		payload := fmt.Sprint("record ", len(f.acknowledged))
		require.NoError(f.t, f.original.Wait(f.t.Context(), Barrier{Stamp: f.original.Append(text(payload))}))
		f.acknowledged = append(f.acknowledged, payload)
	}
}

// runReverted makes the snapshot start slotCount slots, and returns the result of the first.
func (f *forkedLog) runReverted(slotCount int) error {
	var stamps []hlc.Timestamp
	for range slotCount {
		stamps = append(stamps, f.reverted.Append(text("reverted")))
		time.Sleep(2 * DefaultSlotInterval)
	}
	return f.reverted.Wait(f.t.Context(), Barrier{Stamp: stamps[0]})
}

func (f *forkedLog) requireAcknowledgedLog() {
	payloads, err := readPayloads(f.t, f.store, UnknownEnd)
	require.NoError(f.t, err)
	require.Equal(f.t, f.acknowledged, payloads)
	end, err := Seal(f.t.Context(), f.store, testNode, 0)
	require.NoError(f.t, err)
	require.EqualValues(f.t, len(f.acknowledged), end)
	for ; end > 0; end-- {
		payloads, err = readPayloads(f.t, f.store, end)
		require.NoError(f.t, err)
		require.Equal(f.t, f.acknowledged[:end], payloads)
	}
}

// saveHeads returns a function that undoes the later updates of the existing replicas of the head.
func (f *forkedLog) saveHeads() (restoreHeads func()) {
	objects := map[string][]byte{}
	for _, name := range ListHeadNames(testNode) {
		if object, _, err := f.store.Get(f.t.Context(), name); err == nil {
			objects[name] = object
		}
	}
	return func() {
		for name, object := range objects {
			_, err := f.store.Put(f.t.Context(), name, object, objstore.Condition{})
			require.NoError(f.t, err)
		}
	}
}

func deleteSlots(t *testing.T, store objstore.Store, first, end int) {
	for index := first; index < end; index++ {
		require.NoError(t, store.Delete(t.Context(), ListNames(testNode, uint64(index))))
	}
}

func TestRevertedWriterAcknowledgesNothingInCollectedSlots(t *testing.T) {
	for _, commonCount := range []int{0, 3} {
		for _, expected := range []error{ErrReverted, ErrFenced} {
			runForkTest(t, commonCount, func(t *testing.T, f *forkedLog) {
				f.commitRecords(5)
				if expected == ErrFenced { //nolint:errorlint // It selects the case.
					_, err := Seal(t.Context(), f.store, testNode, 0)
					require.NoError(t, err)
				}
				deleteSlots(t, f.store, 0, len(f.acknowledged))
				read := Barrier{Arrival: f.reverted.StartRead()}
				require.ErrorIs(t, f.runReverted(3), expected)
				require.ErrorIs(t, f.reverted.Wait(t.Context(), read), expected)
			})
		}
	}
}

func TestSlotsOfRevertedWriterDoNotHideThoseUnderTheOtherName(t *testing.T) {
	for _, spareCount := range []int{0, 1, 3, window, 3 * window} {
		for _, laterCount := range []int{0, 1, 2 * window} {
			for _, revertedCount := range []int{1, 2, window} {
				if spareCount+laterCount == 0 {
					continue
				}
				runForkTest(t, 2, func(t *testing.T, f *forkedLog) {
					f.originalStore.SetHook(func(_ context.Context, request memstore.Request) error {
						if strings.HasPrefix(request.Name[2:], "/log/") {
							return memstore.ErrInjected
						}
						return nil
					})
					f.commitRecords(spareCount)
					f.originalStore.SetHook(nil)
					f.commitRecords(laterCount)
					require.Error(t, f.runReverted(revertedCount))
					f.requireAcknowledgedLog()
				})
			}
		}
	}
}

func TestRecreatedSlotIsNotTakenForCollectedOne(t *testing.T) {
	runForkTest(t, 2, func(t *testing.T, f *forkedLog) {
		f.commitRecords(5)
		deleteSlots(t, f.store, 2, 4)
		require.ErrorIs(t, f.runReverted(2), ErrReverted)
		_, err := readPayloads(t, f.store, 7)
		require.ErrorIs(t, err, ErrMissingSlot)
	})
}

func TestLostLastSlotsAreReported(t *testing.T) {
	const slotCount = 3 * probeCount
	for _, firstLost := range []int{0, 1, probeCount, slotCount - 10, slotCount - 1} {
		runForkTest(t, 0, func(t *testing.T, f *forkedLog) {
			f.commitRecords(slotCount)
			deleteSlots(t, f.store, firstLost, slotCount)
			expected := ErrLostSlot.Error() + ": " + layout.Slot.Name(testNode, uint64(firstLost)) + " is gone"
			_, err := readPayloads(t, f.store, UnknownEnd)
			require.ErrorContains(t, err, expected)
			for range 2 {
				_, err = Seal(t.Context(), f.store, testNode, 0)
				require.ErrorContains(t, err, expected)
			}
		})
	}
}

func TestLostHeadLosesNoSlot(t *testing.T) {
	for _, isDeleted := range []bool{false, true} {
		for _, laterCount := range []int{1, 3 * probeCount} {
			runForkTest(t, 2, func(t *testing.T, f *forkedLog) {
				restoreHeads := f.saveHeads()
				f.commitRecords(laterCount)
				restoreHeads()
				if isDeleted {
					require.NoError(t, f.store.Delete(t.Context(), ListHeadNames(testNode)))
				}
				require.ErrorContains(t, f.original.Wait(t.Context(), Barrier{Stamp: f.original.Append(text("in doubt"))}), "has lost an update of log head")
				end, err := Seal(t.Context(), f.store, testNode, 0)
				require.NoError(t, err)
				payloads, err := readPayloads(t, f.store, end)
				require.NoError(t, err)
				require.Equal(t, slices.Concat(f.acknowledged, []string{"in doubt"}), payloads)
			})
		}
	}
}

func TestSealedHeadRejectsDelayedUpdate(t *testing.T) {
	runForkTest(t, 2, func(t *testing.T, f *forkedLog) {
		release := make(chan struct{})
		f.originalStore.SetHook(func(_ context.Context, request memstore.Request) error {
			if slices.Contains(ListHeadNames(testNode), request.Name) {
				<-release
			}
			return nil
		})
		stamp := f.original.Append(text("in doubt"))
		time.Sleep(time.Second)
		for range 2 { // The second sealer was deposed, and finds the log collected.
			end, err := Seal(t.Context(), f.store, testNode, 0)
			require.NoError(t, err)
			require.EqualValues(t, 3, end)
			deleteSlots(t, f.store, 0, 3)
		}
		close(release)
		require.ErrorIs(t, f.original.Wait(t.Context(), Barrier{Stamp: stamp}), ErrFenced)
		require.Zero(t, f.store.GetStats().Requests[objstore.OpList])
	})
}

// unconditionalSlots is a store that skips the conditions of slots and seals.
type unconditionalSlots struct{ objstore.Store }

func (s unconditionalSlots) Put(ctx context.Context, name string, data []byte, condition objstore.Condition) (string, error) {
	if _, _, isSlot := layout.Slot.ParseName(name); isSlot {
		condition = objstore.Condition{}
	}
	return s.Store.Put(ctx, name, data, condition)
}

func TestSealThatReplacesSlotIsReported(t *testing.T) {
	runForkTest(t, 2, func(t *testing.T, f *forkedLog) {
		_, err := Seal(t.Context(), unconditionalSlots{f.store}, testNode, 0)
		require.ErrorIs(t, err, ErrLostSlot)
	})
}

func TestSlotThatReplacesSealIsNotAcknowledged(t *testing.T) {
	store := memstore.New(memstore.Options{})
	_, err := Seal(t.Context(), store, testNode, 0)
	require.NoError(t, err)
	log := NewLog(unconditionalSlots{store}, testNode, hlc.NewClock(time.Now), DefaultSlotInterval)
	go func() { _ = log.Run(t.Context()) }()
	require.ErrorIs(t, log.Wait(t.Context(), Barrier{Stamp: log.Append(text("late"))}), ErrFenced)
}

// This test is expected to fail: it passes while its bug shows. See journal/bug-store-faults-that-no-client-sees.md.
func TestKnownBugLossOfLastSlotsWithTheirHeadUpdateIsSilent(t *testing.T) {
	runForkTest(t, 2, func(t *testing.T, f *forkedLog) {
		restoreHeads := f.saveHeads()
		f.commitRecords(1)
		deleteSlots(t, f.store, 2, 3)
		restoreHeads()
		end, err := Seal(t.Context(), f.store, testNode, 0)
		require.NoError(t, err)
		require.EqualValues(t, 2, end, "3 slots were acknowledged")
	})
}

func TestReadOfHeadProvesFreshnessOnlyForItsUnfencedWriter(t *testing.T) {
	for expected, fence := range map[error]func(*forkedLog){
		ErrReverted: func(f *forkedLog) {
			f.commitRecords(3)
			deleteSlots(f.t, f.store, 0, 5)
		},
		ErrFenced: func(f *forkedLog) {
			_, err := Seal(f.t.Context(), f.store, testNode, 0)
			require.NoError(f.t, err)
		},
	} {
		runForkTest(t, 2, func(t *testing.T, f *forkedLog) {
			log := f.reverted
			go log.RunWitnessChecks(t.Context(), &HeadWitness{Log: log})
			log.witness.hasReaders.Store(true)
			time.Sleep(time.Second)
			require.NoError(t, log.Wait(t.Context(), Barrier{Arrival: log.StartRead()}))
			require.EqualValues(t, 2, log.GetDurableSlot(), "the read needs no slot")
			fence(f)
			require.ErrorIs(t, log.Wait(t.Context(), Barrier{Arrival: log.StartRead()}), expected)
		})
	}
}
