package wal

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/base/hlc"
	"spate/internal/objstore"
	"spate/internal/objstore/layout"
	"spate/internal/objstore/memstore"
	"spate/internal/objstore/objstoretest"
)

// forkedLog is a writer and its memory snapshot. Their clocks are stopped.
type forkedLog struct {
	t                            *testing.T
	store                        *memstore.Store
	originalStore, revertedStore *memstore.Client
	original, reverted           *Log
	acknowledged                 []string
}

// switchedStore lets a writer reach the state of another in a store of its own.
type switchedStore struct{ objstore.Store }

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
		snapshotStore := &switchedStore{memstore.New(memstore.Options{})}
		f.reverted = startLog(snapshotStore)
		f.revertedStore = f.store.NewClient(func(_ context.Context, request memstore.Request) error {
			if request.Operation == objstore.OpPut && request.Phase == memstore.AfterEffect {
				time.Sleep(500 * time.Millisecond) // It fills its window before any reply.
			}
			return nil
		})
		for range commonCount {
			f.commitRecords(1)
			require.NoError(t, f.reverted.Wait(t.Context(), Barrier{Stamp: f.reverted.Append(text(f.acknowledged[len(f.acknowledged)-1]))}))
			time.Sleep(time.Second) // for its segment
		}
		synctest.Wait()
		snapshotStore.Store = f.revertedStore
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
		synctest.Wait() // for its segment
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

// requireAcknowledgedLog checks every prefix of the sealed log, which may end with up to maxExtraCount unacknowledged slots.
func (f *forkedLog) requireAcknowledgedLog(maxExtraCount int) {
	live, err := readPayloads(f.t, f.store, UnknownEnd)
	require.NoError(f.t, err)
	end, err := Seal(f.t.Context(), f.store, testNode, 0)
	require.NoError(f.t, err)
	require.Len(f.t, live, int(end))
	require.LessOrEqual(f.t, len(live), len(f.acknowledged)+maxExtraCount)
	require.Equal(f.t, f.acknowledged, live[:min(len(live), len(f.acknowledged))])
	for ; end > 0; end-- {
		payloads, err := readPayloads(f.t, f.store, end)
		require.NoError(f.t, err)
		require.Equal(f.t, live[:end], payloads)
	}
}

// refuseReplicas makes store fail the requests for some of each position's entries.
func refuseReplicas(store *memstore.Client, replicas ...int) {
	store.SetHook(func(_ context.Context, request memstore.Request) error {
		_, position, _ := layout.Slot.ParseName(request.Name)
		if names := ListEntryNames(testNode, position); slices.Contains(replicas, slices.Index(names[:], request.Name)) {
			return memstore.ErrInjected
		}
		return nil
	})
}

// collectLog deletes the segments, and with isEnded also retires the entries.
func (f *forkedLog) collectLog(isEnded bool) {
	for name := range objstoretest.ReadObjects(f.t, f.store) {
		if _, _, isEntry := layout.Slot.ParseName(name); !isEntry {
			require.NoError(f.t, f.store.Delete(f.t.Context(), []string{name}))
		} else if isEnded {
			require.NoError(f.t, RetireEntry(f.t.Context(), f.store, name))
		}
	}
}

func TestRevertedWriterAcknowledgesNothing(t *testing.T) {
	for _, commonCount := range []int{0, 3, RingSize + 3} {
		for _, laterCount := range []int{1, 5, RingSize, 2*RingSize + 1} {
			for expected, isEnded := range map[error]bool{ErrReverted: false, ErrFenced: true} {
				runForkTest(t, commonCount, func(t *testing.T, f *forkedLog) {
					f.commitRecords(laterCount)
					if isEnded {
						_, err := Seal(t.Context(), f.store, testNode, 0)
						require.NoError(t, err)
					}
					f.collectLog(isEnded)
					read := Barrier{Arrival: f.reverted.StartRead()}
					require.ErrorIs(t, f.runReverted(3), expected)
					require.ErrorIs(t, f.reverted.Wait(t.Context(), read), expected)
				})
			}
		}
	}
}

func TestSlotsOfRevertedWriterDoNotHideAcknowledgedOnes(t *testing.T) {
	for unusedReplica := range objstore.ReplicaCount {
		for _, laterCount := range []int{1, 3, window, 3 * window} {
			for _, revertedCount := range []int{1, 2, window} {
				runForkTest(t, 2, func(t *testing.T, f *forkedLog) {
					refuseReplicas(f.originalStore, unusedReplica)
					f.commitRecords(laterCount)
					require.Error(t, f.runReverted(revertedCount))
					f.requireAcknowledgedLog(0)
				})
			}
		}
	}
}

func TestClonesThatRunConcurrentlyLoseNothingAcknowledged(t *testing.T) {
	for seed := range uint64(100) {
		runForkTest(t, int(seed%60), func(t *testing.T, f *forkedLog) {
			f.revertedStore.SetHook(nil)
			f.store.SetOptions(memstore.Options{MaxLatency: maxTestLatency + time.Duration(seed), ErrorProbability: 0.2, LostReplyProbability: 0.2})
			acknowledged := make(chan string, 2*RingSize)
			for index := range RingSize {
				for clone, log := range []*Log{f.original, f.reverted} {
					payload := fmt.Sprint(index, clone*min(index/int(1+seed%5), 1)) // The first slots are identical.
					log.Notify(Barrier{Stamp: log.Append(text(payload))}, func(err error) {
						if err == nil {
							acknowledged <- payload
						}
					})
				}
				time.Sleep(DefaultSlotInterval)
			}
			time.Sleep(time.Duration(seed) * time.Millisecond)
			end, err := Seal(t.Context(), objstore.NewReliable(f.store), testNode, 0)
			require.NoError(t, err)
			time.Sleep(10 * time.Second)
			payloads, err := readPayloads(t, f.store, end)
			require.NoError(t, err)
			for len(acknowledged) > 0 {
				require.Contains(t, payloads, <-acknowledged, "seed %d", seed)
			}
		})
	}
}

func TestIdenticalSlotOfCloneProvesNoFreshness(t *testing.T) {
	runForkTest(t, 2, func(t *testing.T, f *forkedLog) {
		f.commitRecords(2)
		require.ErrorIs(t, f.reverted.Wait(t.Context(), Barrier{Stamp: f.reverted.Append(text(f.acknowledged[2]))}), ErrReverted)
		require.EqualValues(t, 3, f.reverted.GetDurableSlot(), "the slot was read back")
	})
}

func TestCheckProvesFreshnessOnlyForTheCurrentWriter(t *testing.T) {
	for expected, fence := range map[error]func(*forkedLog){
		ErrReverted: func(f *forkedLog) { f.commitRecords(1) },
		ErrFenced:   func(f *forkedLog) { f.requireAcknowledgedLog(0) },
	} {
		for _, commonCount := range []int{2, RingSize + 2} {
			for unusedReplica := range objstore.ReplicaCount {
				runForkTest(t, commonCount, func(t *testing.T, f *forkedLog) {
					log := f.reverted
					require.NoError(t, log.Wait(t.Context(), Barrier{Arrival: log.StartRead()}))
					require.EqualValues(t, commonCount, log.GetDurableSlot(), "the read needs no slot")
					refuseReplicas(f.originalStore, unusedReplica)
					fence(f)
					require.ErrorIs(t, log.Wait(t.Context(), Barrier{Arrival: log.StartRead()}), expected)
				})
			}
		}
	}
}

func TestCheckCountsOnlyOnceEarlierSlotsAreStored(t *testing.T) {
	runForkTest(t, 2, func(t *testing.T, f *forkedLog) {
		f.requireAcknowledgedLog(0)
		f.reverted.Append(text("in flight"))
		time.Sleep(time.Millisecond)
		require.ErrorIs(t, f.reverted.Wait(t.Context(), Barrier{Arrival: f.reverted.StartRead()}), ErrFenced)
		require.Positive(t, f.reverted.GetRingCheckCount())
	})
}
