package wal

import (
	"context"
	"crypto/rand"
	"errors"
	"maps"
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
	"spate/internal/objstore/objstoretest"
)

// restoreObjects gives names the contents that they have in objects.
func restoreObjects(t *testing.T, store objstore.Store, objects map[string][]byte, names ...string) {
	require.NoError(t, store.Delete(t.Context(), names))
	for _, name := range names {
		if objects[name] != nil {
			_, err := store.Put(t.Context(), name, objects[name], objstore.Condition{})
			require.NoError(t, err)
		}
	}
}

func deleteEntries(t *testing.T, store objstore.Store, index uint64) []string {
	names := ListEntryNames(testNode, index)
	require.NoError(t, store.Delete(t.Context(), names[:]))
	return names[:]
}

func TestLossOfAnyOneObjectOrUpdateIsRepairedOrReported(t *testing.T) {
	for _, slotCount := range []int{1, SlotsPerSegment, RingSize + 5} {
		runForkTest(t, 0, func(t *testing.T, f *forkedLog) {
			f.commitRecords(max(slotCount-SlotsPerSegment, 0))
			earlier := objstoretest.ReadObjects(t, f.store)
			f.commitRecords(slotCount - len(f.acknowledged))
			objects := objstoretest.ReadObjects(t, f.store)
			for name := range objects {
				for _, remaining := range []map[string][]byte{nil, earlier, {name: objects[name][1:]}} {
					store := memstore.New(memstore.Options{})
					restoreObjects(t, store, objects, slices.Collect(maps.Keys(objects))...)
					restoreObjects(t, store, remaining, name)
					end, err := Seal(t.Context(), store, testNode, 0)
					require.NoError(t, err, name)
					payloads, err := readPayloads(t, store, end)
					if _, _, isSegment := layout.Segment.ParseName(name); isSegment && err != nil {
						require.True(t, errors.Is(err, ErrLostSlot) || errors.Is(err, layout.ErrCorrupt), err)
						require.ErrorContains(t, err, name)
					} else {
						require.NoError(t, err, name)
						require.Equal(t, f.acknowledged, payloads, name)
					}
				}
			}
		})
	}
}

func TestWriterStaysFencedWithoutAnyOneSeal(t *testing.T) {
	for _, name := range ListEntryNames(testNode, 2) {
		runForkTest(t, 2, func(t *testing.T, f *forkedLog) {
			f.requireAcknowledgedLog(0)
			restoreObjects(t, f.store, nil, name)
			require.ErrorIs(t, f.original.Wait(t.Context(), Barrier{Arrival: f.original.StartRead()}), ErrFenced)
		})
	}
}

// unconditionalStore skips the conditions of the PUTs to every name that ends with name.
type unconditionalStore struct {
	objstore.Store
	name string
}

func (s unconditionalStore) Put(ctx context.Context, name string, data []byte, condition objstore.Condition) (string, error) {
	if strings.HasSuffix(name, s.name) {
		condition = objstore.Condition{}
	}
	return s.Store.Put(ctx, name, data, condition)
}

// sealDuringCommit lets the original store its next slot between the reads and the PUTs of a sealer whose store skips the conditions of name.
func (f *forkedLog) sealDuringCommit(name string) (end uint64, err error) {
	sealer := f.store.NewClient(func(_ context.Context, request memstore.Request) error {
		if request.Operation == objstore.OpPut && request.Phase == memstore.BeforeEffect {
			time.Sleep(time.Second)
		}
		return nil
	})
	time.AfterFunc(time.Second/2, func() { f.original.Append(text("concurrent")) })
	return Seal(f.t.Context(), unconditionalStore{sealer, name}, testNode, 0)
}

func TestSealThatReplacesOneCopyLosesNoSlot(t *testing.T) {
	runForkTest(t, 2, func(t *testing.T, f *forkedLog) {
		end, err := f.sealDuringCommit(ListEntryNames(testNode, 2)[1])
		require.NoError(t, err)
		require.EqualValues(t, 3, f.original.GetDurableSlot())
		require.EqualValues(t, 3, end)
	})
}

func TestSlotThatReplacesOneSealIsNotAcknowledged(t *testing.T) {
	store := memstore.New(memstore.Options{})
	_, err := Seal(t.Context(), store, testNode, 0)
	require.NoError(t, err)
	log := NewLog(unconditionalStore{store, ListEntryNames(testNode, 0)[1]}, testNode, hlc.NewClock(time.Now), DefaultSlotInterval)
	go func() { _ = log.Run(t.Context()) }()
	require.ErrorIs(t, log.Wait(t.Context(), Barrier{Stamp: log.Append(text("late"))}), ErrFenced)
}

func TestWriterExitsAtLostEntry(t *testing.T) {
	runForkTest(t, 0, func(t *testing.T, f *forkedLog) {
		f.commitRecords(RingSize)
		restoreObjects(t, f.store, nil, getEntryName(testNode, 0))
		require.ErrorContains(t, f.original.Wait(t.Context(), Barrier{Stamp: f.original.Append(text("in doubt"))}), "has lost an update")
		synctest.Wait()
		f.requireAcknowledgedLog(1)
	})
}

func TestSlotsWithoutAnyCopyAreReportedUntilTheyAreRestored(t *testing.T) {
	for _, c := range []struct{ slotCount, firstLost, lostCount uint64 }{
		{10, 0, 1}, {10, 3, 3}, {10, 8, 1}, {RingSize + 10, RingSize + 9, 1}, {RingSize + 10, RingSize, 10},
	} {
		runForkTest(t, 0, func(t *testing.T, f *forkedLog) {
			f.commitRecords(int(c.slotCount))
			objects := objstoretest.ReadObjects(t, f.store)
			var lostNames []string
			for offset := range c.lostCount {
				lostNames = append(lostNames, deleteEntries(t, f.store, c.firstLost+offset)...)
			}
			expected := ErrLostSlot.Error() + ": " + getEntryName(testNode, c.firstLost) + " is gone"
			_, err := readPayloads(t, f.store, UnknownEnd)
			require.ErrorContains(t, err, expected, c)
			for range 2 {
				_, err = Seal(t.Context(), f.store, testNode, 0)
				require.ErrorContains(t, err, expected, c)
			}
			restoreObjects(t, f.store, objects, lostNames...)
			f.requireAcknowledgedLog(0)
		})
	}
}

func TestLostLastSlotsAreReported(t *testing.T) {
	for _, slotCount := range []int{1, 14, RingSize - 1, RingSize + 1, 3*RingSize + 12} {
		for _, lostCount := range []int{1, 10, slotCount} {
			runForkTest(t, 0, func(t *testing.T, f *forkedLog) {
				f.commitRecords(slotCount)
				time.Sleep(100 * time.Millisecond)
				for index := max(slotCount-lostCount, 0); index < slotCount; index++ {
					deleteEntries(t, f.store, uint64(index))
				}
				for range 2 {
					_, err := Seal(t.Context(), f.store, testNode, 0)
					require.ErrorIs(t, err, ErrLostSlot, "%d of %d slots", lostCount, slotCount)
				}
			})
		}
	}
}

func TestTwoCorruptCopiesOfLastSlotAreReported(t *testing.T) {
	runForkTest(t, 2, func(t *testing.T, f *forkedLog) {
		names := ListEntryNames(testNode, 1)
		restoreObjects(t, f.store, map[string][]byte{names[0]: {0}, names[1]: {0}}, names[0], names[1], getHeadName(testNode))
		for range 2 {
			_, err := Seal(t.Context(), f.store, testNode, 0)
			require.ErrorIs(t, err, layout.ErrCorrupt)
		}
	})
}

func TestLargeSlotIsUploadedOnceAndItsLossIsReported(t *testing.T) {
	runForkTest(t, 0, func(t *testing.T, f *forkedLog) {
		payload := make([]byte, 2*maxInlineBodyBytes)
		_, _ = rand.Read(payload)
		require.NoError(t, f.original.Wait(t.Context(), Barrier{Stamp: f.original.Append(text(payload))}))
		f.acknowledged = append(f.acknowledged, string(payload))
		f.commitRecords(SlotsPerSegment)
		require.Less(t, f.store.GetStats().ByteCount, int64(len(payload)*11/10))
		f.requireAcknowledgedLog(0)

		name := layout.Body.Name(testNode, 0)
		for _, remaining := range []map[string][]byte{nil, {name: layout.Wrap(name, make([]byte, bodyHeaderLength))}} {
			restoreObjects(t, f.store, remaining, name)
			_, err := readPayloads(t, f.store, 1)
			require.ErrorContains(t, err, name+" is gone")
		}
	})
}

func TestReadOfRetiredRingFails(t *testing.T) {
	runForkTest(t, 2, func(t *testing.T, f *forkedLog) {
		require.NoError(t, RetireEntry(t.Context(), f.store, getEntryName(testNode, 1)))
		_, err := readPayloads(t, f.store, 2)
		require.ErrorIs(t, err, ErrMissingSlot)
		_, err = Seal(t.Context(), f.store, testNode, 0)
		require.ErrorIs(t, err, ErrMissingSlot)
	})
}

func TestSealCopiesASlotThatOnlyOneEntryHolds(t *testing.T) {
	names := ListEntryNames(testNode, 1)
	for _, lostName := range names {
		runForkTest(t, 2, func(t *testing.T, f *forkedLog) {
			restoreObjects(t, f.store, nil, names[1])
			f.requireAcknowledgedLog(0)
			restoreObjects(t, f.store, nil, lostName)
			f.requireAcknowledgedLog(0)
		})
	}
}

// The head is lost too, so only later headers show the loss. With slots in flight, the next ones do not count the lost slot.
func TestUndoneSlotAtAnyDistanceFromTheKnownCountIsRepairedOrReported(t *testing.T) {
	const knownCount = RingSize + 2
	for _, inFlightCount := range []int{1, 5} {
		for distance := range RingSize - SlotsPerSegment {
			runForkTest(t, 0, func(t *testing.T, f *forkedLog) {
				f.commitRecords(knownCount + distance)
				earlier, names := objstoretest.ReadObjects(t, f.store), listEntryNames(testNode, uint64(knownCount+distance))
				f.originalStore.SetHook(func(_ context.Context, request memstore.Request) error {
					if slices.Contains(names, request.Name) && request.Phase == memstore.AfterEffect {
						time.Sleep(time.Duration(2*inFlightCount) * DefaultSlotInterval)
					}
					return nil
				})
				for range inFlightCount {
					f.original.Append(text("in flight"))
					f.acknowledged = append(f.acknowledged, "in flight")
					time.Sleep(2 * DefaultSlotInterval)
				}
				time.Sleep(time.Second)
				f.commitRecords(1)
				time.Sleep(time.Second)
				restoreObjects(t, f.store, earlier, names...)
				restoreObjects(t, f.store, nil, getHeadName(testNode))
				var readEnd uint64
				readErr := Read(t.Context(), f.store, testNode, knownCount, UnknownEnd, ReadOptions{}, func(slot *Slot) error {
					readEnd = slot.Index + 1
					return nil
				})
				sealedEnd, sealErr := Seal(t.Context(), f.store, testNode, knownCount)
				for end, err := range map[*uint64]error{&readEnd: readErr, &sealedEnd: sealErr} {
					if err == nil {
						require.Len(t, f.acknowledged, int(*end), "distance %d", distance)
					} else {
						require.ErrorContains(t, err, names[0]+" is gone")
					}
				}
			})
		}
	}
}

func TestFindSlotTakesATruncatedEntryForLost(t *testing.T) {
	for _, damaged := range [][]byte{{}, {0, 1, 2}, make([]byte, layout.TrailerLength)} {
		for _, name := range listEntryNames(testNode, 2) {
			runForkTest(t, 3, func(t *testing.T, f *forkedLog) {
				restoreObjects(t, f.store, map[string][]byte{name: damaged}, name)
				require.NoError(t, FindSlot(t.Context(), f.store, testNode, 2))
				require.ErrorIs(t, FindSlot(t.Context(), f.store, testNode, 2+RingSize), objstore.ErrNotFound)
			})
		}
	}
}

func TestSlotWithOneCopyIsDecidedOnceASuccessorCountsIt(t *testing.T) {
	runForkTest(t, 4, func(t *testing.T, f *forkedLog) {
		restoreObjects(t, f.store, nil, getEntryName(testNode, 1), getEntryName(testNode, 3))
		var isUndecided []bool
		require.NoError(t, Read(t.Context(), f.store, testNode, 0, UnknownEnd, ReadOptions{}, func(slot *Slot) error {
			isUndecided = append(isUndecided, slot.IsUndecided)
			return nil
		}))
		require.Equal(t, []bool{false, false, false, true}, isUndecided)
	})
}

func TestErrorOfLostObjectHasEveryNameThatItMayHaveHad(t *testing.T) {
	const slotCount = RingSize + SlotsPerSegment + 2
	body := layout.Body.Name(testNode, 0)
	for _, names := range [][]string{ListObjectNames(testNode, 0), {body, objstore.GetSpareName(body)}, listEntryNames(testNode, slotCount-2)} {
		runForkTest(t, 0, func(t *testing.T, f *forkedLog) {
			payload := make([]byte, 2*maxInlineBodyBytes)
			_, _ = rand.Read(payload)
			require.NoError(t, f.original.Wait(t.Context(), Barrier{Stamp: f.original.Append(text(payload))}))
			f.commitRecords(slotCount - 1)
			restoreObjects(t, f.store, nil, names...)
			_, err := readPayloads(t, f.store, UnknownEnd)
			for _, name := range names {
				require.ErrorContains(t, err, " "+name)
			}
		})
	}
}
