package partition

import (
	"testing"

	"github.com/stretchr/testify/require"

	"spate/internal/hlc"
	"spate/internal/row"
)

func TestCachedSumServesOnlySnapshotsThatIncludeIt(t *testing.T) {
	h := newHarness(t, 1<<20)
	p, key := h.openEmpty(0, 10), makeKey(1, 5)
	addDelta := func(commit hlc.Timestamp, amount int64) {
		p.Apply(key, makeVersion(Delta, commit, row.AppendInteger(nil, 1, amount)))
	}
	requireCounters := func(snapshots []hlc.Timestamp, expected ...int64) {
		for index, snapshot := range snapshots {
			read := &Read{Snapshot: snapshot}
			require.Equal(t, makeRow(expected[index], 0), h.get(p, read, key), "snapshot %d", snapshot)
			require.Equal(t, snapshot, read.NewestCommit)
		}
	}
	p.Apply(key, makeVersion(Put, 10, makeRow(100, 0)))
	h.flush(0, p)
	addDelta(20, 1)
	h.flush(0, p)
	addDelta(30, 2)
	h.flush(0, p)
	requireCounters([]hlc.Timestamp{20, 30, 30, 20, 10}, 101, 103, 103, 101, 100)
	_, found := h.store.sums.find(p.GetView().id, key, hashKey(key), 30)
	require.True(t, found)

	addDelta(40, 4)
	requireCounters([]hlc.Timestamp{40, 30}, 107, 103)
	h.flush(0, p)
	requireCounters([]hlc.Timestamp{40, 40, 30}, 107, 107, 103)
}
