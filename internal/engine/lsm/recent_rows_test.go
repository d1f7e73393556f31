package lsm

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRecentRowsEndWithTheNextVersion(t *testing.T) {
	h := newHarness(t, 1<<20)
	p, w, key := h.openEmpty(0, 10), &workspace{}, makeKey(1, 3)
	requireRow := func(snapshot uint64, expected []byte) {
		t.Helper()
		for range 2 {
			value, ok := w.get(p, &Read{Snapshot: snapshot}, key)
			require.True(t, ok)
			require.Equal(t, expected, value)
		}
	}
	requireRow(100, nil)
	p.Apply(key, Version{Commit: 10, Proposal: 10, Value: makeRow(1, 8)})
	requireRow(100, makeRow(1, 8))
	require.Equal(t, 1, w.recent.addedCount, "the second read must find the row of the first")
	p.Apply(key, Version{Commit: 20, Proposal: 20, Value: makeRow(2, 8)})
	requireRow(15, makeRow(1, 8))
	requireRow(100, makeRow(2, 8))
	requireRow(15, makeRow(1, 8))

	// The next memtable reaches the same count of versions.
	p.Freeze()
	p.Apply(key, Version{Commit: 30, Proposal: 30, Value: makeRow(3, 8)})
	p.Apply(key, Version{Commit: 40, Proposal: 40, Kind: Delete})
	requireRow(100, nil)
}
