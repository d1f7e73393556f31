package wal

import (
	"testing"

	"github.com/stretchr/testify/require"

	"spate/internal/objstore"
	"spate/internal/objstore/layout"
	"spate/internal/objstore/memstore"
)

// Only the last slot, under its spare name, has to survive.
func TestGapOfAnyLengthAndPositionIsReported(t *testing.T) {
	t.Run("with head", func(t *testing.T) { testGapsAreReported(t) })
	t.Run("without head", func(t *testing.T) { testGapsAreReported(t, ListHeadNames(testNode)...) })
}

func testGapsAreReported(t *testing.T, absentNames ...string) {
	const last = 4 * probeCount
	for _, gap := range [][2]uint64{{probeCount - 1, probeCount}, {0, probeCount}, {0, last}, {10, last}, {probeCount, probeCount + 1}, {60, last}} {
		runLogTest(t, memstore.Options{}, func(t *testing.T, log *Log, store *memstore.Store, _ <-chan error) {
			for range last + 1 {
				require.NoError(t, log.Wait(t.Context(), Barrier{Stamp: log.Append(text("record"))}))
			}
			names := ListNames(testNode, last)
			data, _, err := store.Get(t.Context(), names[0])
			require.NoError(t, err)
			_, err = store.Put(t.Context(), names[1], data, objstore.Condition{})
			require.NoError(t, err)
			lostNames := append([]string{names[0]}, absentNames...)
			for index := gap[0]; index < gap[1]; index++ {
				lostNames = append(lostNames, ListNames(testNode, index)...)
			}
			require.NoError(t, store.Delete(t.Context(), lostNames))

			expected := ErrLostSlot.Error() + ": " + layout.Slot.Name(testNode, gap[0]) + " is gone"
			_, err = readPayloads(t, store, UnknownEnd)
			require.ErrorContains(t, err, expected)
			_, err = readPayloads(t, store, last+1)
			require.ErrorContains(t, err, expected)
			if end, err := Seal(t.Context(), store, testNode, 0); err == nil {
				require.EqualValues(t, last+1, end)
			} else {
				require.ErrorIs(t, err, ErrLostSlot)
			}
		})
	}
}
