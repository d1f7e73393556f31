package lsm

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"spate/internal/kv/row"
)

func TestWriteSetReturnsTheLatestWrite(t *testing.T) {
	const keyCount, flushInterval = 2000, 1500
	h, random := newHarness(t, 1<<24), rand.New(rand.NewPCG(1, 2))
	set, written := h.store.NewWriteSet(), map[int][]byte{}
	var bulk *Bulk
	for step := range 4 * flushInterval {
		number := step // The first buffer is sorted.
		if step > flushInterval {
			number = random.IntN(keyCount)
		}
		written[number] = [][]byte{nil, {}, makeRow(int64(step), 10), makeRow(int64(step), retainBytes)}[random.IntN(4)]
		set.Apply(makeKey(1, number), written[number], row.AllColumns, 1)
		switch step % flushInterval {
		case flushInterval - 500:
			var err error
			bulk, err = set.FreezeBuffer()(t.Context())
			require.NoError(t, err)
		case flushInterval - 1:
			set.AddFiles(bulk.Files, 1)
		}

		number = random.IntN(keyCount)
		value, isWritten, ok := set.Get(&Read{Snapshot: 1}, makeKey(1, number))
		expected, expectsWrite := written[number]
		require.True(t, ok)
		require.Equal(t, expectsWrite, isWritten)
		require.Equal(t, expected, value)
	}
}
