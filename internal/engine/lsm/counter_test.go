package lsm

import (
	"testing"

	"github.com/stretchr/testify/require"

	"spate/internal/base/hlc"
	"spate/internal/kv/row"
)

func TestFlushStoresACounterWithItsDeltas(t *testing.T) {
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

	addDelta(40, 4)
	requireCounters([]hlc.Timestamp{40, 30}, 107, 103)
	h.flush(0, p)
	requireCounters([]hlc.Timestamp{40, 40, 30}, 107, 107, 103)

	addDelta(50, 8)
	h.flush(45, p)
	requireCounters([]hlc.Timestamp{50, 40}, 115, 107)
	peer := h.newPeer(1 << 20)
	descriptor := p.GetDescriptor().CloneVT()
	descriptor.Files = descriptor.Files[:1]
	require.Equal(t, makeRow(115, 0), peer.get(peer.open(&Image{Layout: descriptor}), &Read{Snapshot: 50}, key), "the newest run suffices")
}
