package wal

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/objstore"
	"spate/internal/objstore/layout"
	"spate/internal/objstore/memstore"
)

// legacyWriter writes a log of format version 5. A copy of it is a memory snapshot.
type legacyWriter struct {
	t        *testing.T
	store    objstore.Store
	last     head
	payloads []string
}

func newLegacyWriter(t *testing.T, slotCount int) *legacyWriter {
	w := &legacyWriter{t: t, store: memstore.New(memstore.Options{})}
	w.writeSlots(slotCount, 0, "record")
	w.writeHead()
	return w
}

// writeSlots creates slots under the name at nameIndex, where that is free.
func (w *legacyWriter) writeSlots(slotCount, nameIndex int, label string) {
	for range slotCount {
		payload, names := fmt.Sprint(label, w.last.SlotCount), ListObjectNames(testNode, w.last.SlotCount)
		body := []byte{chainedBody}
		for _, field := range []any{[2]uint64{}, w.last.SlotCount, w.last.LastChecksum, uint64(0), uint32(len(payload)), []byte(payload)} {
			body, _ = binary.Append(body, binary.LittleEndian, field)
		}
		object := layout.Wrap(names[0], body)
		_, err := objstore.Create(w.t.Context(), w.store, names[nameIndex], object)
		require.NoError(w.t, err)
		w.last = head{SlotCount: w.last.SlotCount + 1, LastChecksum: layout.GetChecksum(object)}
		w.payloads = append(slices.Clip(w.payloads), payload)
	}
}

func (w *legacyWriter) writeHead() {
	current, err := readHead(w.t.Context(), w.store, testNode)
	require.NoError(w.t, err)
	_, err = replaceHead(w.t.Context(), w.store, testNode, current, w.last)
	require.NoError(w.t, err)
}

func (w *legacyWriter) readPayloads(end uint64) ([]string, error) {
	return readPayloadsWithOptions(w.t, w.store, end, ReadOptions{IsLegacy: true})
}

func (w *legacyWriter) requireWholeLog() {
	end, err := SealLegacy(w.t.Context(), w.store, testNode, 0)
	require.NoError(w.t, err)
	require.EqualValues(w.t, len(w.payloads), end)
	for _, end := range []uint64{UnknownEnd, end, end - 1, end / 2} {
		payloads, err := w.readPayloads(end)
		require.NoError(w.t, err)
		require.Equal(w.t, w.payloads[:min(end, uint64(len(w.payloads)))], payloads)
	}
}

func TestLegacySealOccupiesTheNextSlotAndTheHead(t *testing.T) {
	w := newLegacyWriter(t, 40*probeCount)
	w.requireWholeLog()
	for _, name := range ListObjectNames(testNode, w.last.SlotCount) {
		object, err := w.store.Head(t.Context(), name)
		require.True(t, IsSeal(object), err)
	}
	current, err := readHead(t.Context(), w.store, testNode)
	require.True(t, current.IsSealed, err)
}

func TestLegacySlotsOfRevertedWriterDoNotHideThoseUnderTheOtherName(t *testing.T) {
	for _, spareCount := range []int{1, 3, legacyWindow, 3 * legacyWindow} {
		for _, laterCount := range []int{0, 1, 2 * legacyWindow} {
			for _, revertedCount := range []int{1, 2, legacyWindow} {
				w := newLegacyWriter(t, 2)
				reverted := *w
				w.writeSlots(spareCount, 1, "spare")
				w.writeSlots(laterCount, 0, "later")
				w.writeHead()
				reverted.writeSlots(revertedCount, 0, "reverted")
				w.requireWholeLog()
			}
		}
	}
}

func TestLostLegacyHeadLosesNoSlot(t *testing.T) {
	for _, lostNames := range [][]string{nil, {getHeadName(testNode)}} {
		for _, laterCount := range []int{1, 3 * probeCount} {
			w := newLegacyWriter(t, 2)
			w.writeSlots(laterCount, 0, "later")
			require.NoError(t, w.store.Delete(t.Context(), lostNames))
			w.requireWholeLog()
		}
	}
}

// Only the head, or the last slot under its spare name, has to survive.
func TestLegacyGapOfAnyLengthAndPositionIsReported(t *testing.T) {
	const last = 4 * probeCount
	for _, gap := range [][2]uint64{{probeCount - 1, probeCount}, {0, probeCount}, {0, last}, {10, last}, {probeCount, probeCount + 1}, {60, last}, {last, last + 1}} {
		for _, lostNames := range [][]string{nil, {getHeadName(testNode)}} {
			if gap[1] > last && lostNames != nil {
				continue
			}
			w := newLegacyWriter(t, last)
			w.writeSlots(1, 1, "last")
			w.writeHead()
			for index := gap[0]; index < gap[1]; index++ {
				lostNames = append(lostNames, ListObjectNames(testNode, index)...)
			}
			require.NoError(t, w.store.Delete(t.Context(), lostNames))

			expected := ErrLostSlot.Error() + ": " + layout.Segment.Name(testNode, gap[0]) + " is gone"
			for _, end := range []uint64{UnknownEnd, last + 1} {
				_, err := w.readPayloads(end)
				require.ErrorContains(t, err, expected)
			}
			if end, err := SealLegacy(t.Context(), w.store, testNode, 0); err == nil {
				require.EqualValues(t, last+1, end)
			} else {
				require.ErrorIs(t, err, ErrLostSlot)
			}
		}
	}
}

// runBusyLegacyWriter starts a slot every 5 ms, with up to legacyWindow in flight, and returns how many were stored before a seal.
func runBusyLegacyWriter(ctx context.Context, store objstore.Store) (storedCount uint64) {
	var results []chan bool
	for index := uint64(0); ; index++ {
		for ; len(results) == legacyWindow || len(results) > 0 && len(results[0]) > 0; results = results[1:] {
			if !<-results[0] {
				return storedCount
			}
			storedCount++
		}
		body, _ := binary.Append([]byte{countedBody}, binary.LittleEndian, []uint64{0, 0, storedCount})
		name, isStored := layout.Segment.Name(testNode, index), make(chan bool, 1)
		results = append(results, isStored)
		go func() {
			existing, err := objstore.Create(ctx, store, name, layout.Wrap(name, body))
			isStored <- existing == nil && err == nil
		}()
		time.Sleep(DefaultSlotInterval)
	}
}

func TestLegacySealFencesBusyWriterInFewRounds(t *testing.T) {
	for _, latency := range [][2]time.Duration{{10, 30}, {50, 150}, {100, 200}} {
		for lag, maxRoundCount := range map[time.Duration]time.Duration{100 * time.Millisecond: 3, 4 * time.Second: 3, 20 * time.Second: 5} {
			for seed := range uint64(3) {
				synctest.Test(t, func(t *testing.T) {
					defer time.Sleep(time.Minute)
					options := memstore.Options{Seed: seed, MinLatency: latency[0] * time.Millisecond, MaxLatency: latency[1] * time.Millisecond}
					store, storedCount := memstore.New(options), make(chan uint64, 1)
					go func() { storedCount <- runBusyLegacyWriter(t.Context(), store) }()
					time.Sleep(lag)
					start := time.Now()
					end, err := SealLegacy(t.Context(), store, testNode, 0)
					require.NoError(t, err)
					require.LessOrEqual(t, time.Since(start), (maxRoundCount+2)*2*options.MaxLatency, "a round is a PUT and a GET")
					require.Equal(t, <-storedCount, end)
				})
			}
		}
	}
}
