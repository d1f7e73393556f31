package lsm

import (
	"math/rand/v2"
	"runtime"
	"testing"
	"weak"

	"github.com/stretchr/testify/require"

	"spate/internal/base/hlc"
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

func TestCachedTailsRetainNoReplacedRun(t *testing.T) {
	h := newHarness(t, 1<<24)
	set := h.store.NewWriteSet()
	var bulks []*Bulk
	var runs []weak.Pointer[table]
	readAllKeys := func() {
		for number := range bulks {
			value, _, ok := set.Get(&Read{Snapshot: 1}, makeKey(1, number))
			require.True(t, ok)
			require.Equal(t, makeRow(int64(number), 10), value)
		}
		runs = append(runs, weak.Make(&set.files.GetView().segments[0].layers[0].tables[0]))
	}
	for number := range 8 {
		set.Apply(makeKey(1, number), makeRow(int64(number), 10), row.AllColumns, 1)
		bulk, err := set.FreezeBuffer()(t.Context())
		require.NoError(t, err)
		bulks = append(bulks, bulk)
		set.AddFiles(bulk.Files, 1)
		readAllKeys()
	}
	set.ReplaceFiles(func(yield func(*Bulk, hlc.Timestamp) bool) {
		for _, bulk := range bulks {
			yield(bulk, 1)
		}
	})
	readAllKeys()
	runtime.GC()
	runtime.GC() // A pooled workspace, which can point into a run, survives one collection.
	for index, run := range runs {
		require.Equal(t, index == len(runs)-1, run.Value() != nil, "run %d", index)
	}
	runtime.KeepAlive(set)
}
