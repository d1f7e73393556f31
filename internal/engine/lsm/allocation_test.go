//go:build !race

package lsm

import (
	"testing"

	"github.com/stretchr/testify/require"

	"spate/internal/base/hlc"
	"spate/internal/objstore"
)

// Under the race detector, a sync.Pool drops elements at random.
func TestWarmReadsDoNotAllocate(t *testing.T) {
	h, p := newLayeredPartition(t, 2000)
	read, key, span := &Read{Snapshot: hlc.Max}, makeKey(1, 7), makeSpan(1, 7, 12)
	require.Zero(t, testing.AllocsPerRun(100, func() {
		p.Get(read, key)
		p.Scan(read, span, false, func(_, _ []byte) bool { return true })
		p.HasChanged(read, span, 100, 200)
	}))
	require.Zero(t, h.countRequests(objstore.OpGetRange), "flushed blocks are cached")
}
