package lsm

import (
	"testing"

	"github.com/stretchr/testify/require"

	"spate/internal/base/hlc"
)

func TestFlushDividesTheVersionsOfOneRowAmongFiles(t *testing.T) {
	const limitBytes, versionCount, rowBytes = 64 << 10, 100, 10 << 10
	h := newHarness(t, 1<<24)
	h.store.limits.flushRunBytes, h.store.limits.flushFileBytes = limitBytes, limitBytes
	p := h.openEmpty(0, 10)
	for commit := 1; commit <= versionCount; commit++ {
		p.Apply(makeKey(1, 1), makeVersion(Put, hlc.Timestamp(commit), makeRandomRow(commit, rowBytes)))
		if commit > versionCount/2 && commit%2 == 0 {
			p.Freeze() // as a failed flush does
		}
	}
	p.Apply(makeKey(1, 1), makeVersion(Delete, versionCount+1, nil))
	h.flush(0, p)
	require.Zero(t, p.MemoryBytes())
	files, err := h.objects.List(t.Context(), "")
	require.NoError(t, err)
	for _, file := range files {
		require.Less(t, file.Size, int64(3*limitBytes))
	}

	peer := h.newPeer(1 << 24)
	opened := peer.open(&Image{Layout: p.GetDescriptor()})
	for commit := 1; commit <= versionCount; commit++ {
		require.Equal(t, makeRandomRow(commit, rowBytes), peer.get(opened, &Read{Snapshot: hlc.Timestamp(commit)}, makeKey(1, 1)))
	}
	require.Nil(t, peer.get(opened, &Read{Snapshot: hlc.Max}, makeKey(1, 1)))
}
