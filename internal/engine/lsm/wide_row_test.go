package lsm

import (
	"context"
	"reflect"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"spate/internal/base/hlc"
	"spate/internal/objstore/memstore"
)

// The runs interleave and overwrite each other's rows, of which some are narrow, some deleted and some above the horizon.
func TestCompactionOfWideRowsLoadsOneAtATime(t *testing.T) {
	const runCount, keyCount, wideBytes, horizon = 8, 12, maxRangeBytes + 100, 6
	source := newHarness(t, 0)
	p := source.openEmpty(0, keyCount)
	for run := range runCount {
		apply := func(number int, kind Kind, value []byte) {
			p.Apply(makeKey(1, number%keyCount), makeVersion(kind, hlc.Timestamp(1+run), value))
		}
		apply(run, Put, makeRow(int64(run), wideBytes))
		apply(run+1, Put, makeRow(int64(100+run), wideBytes))
		apply(run+4, Put, makeRow(int64(200+run), 10))
		apply(run+9, Delete, nil)
		source.flush(0, p)
	}
	h := source.newPeer(16 << 20)
	compacted := h.open(p.Export())
	h.loadTails(compacted)
	h.store.limits.preloadBytes = 0

	var excessiveBytes atomic.Int64
	h.objects.SetHook(func(context.Context, memstore.Request) error {
		if fetchingBytes := h.store.GetFetchingBytes(); fetchingBytes > 2*wideBytes {
			excessiveBytes.Store(fetchingBytes)
		}
		return nil
	})
	h.compactFully(Retention{Horizon: horizon}, compacted)
	require.Zero(t, excessiveBytes.Load())
	require.Less(t, h.store.GetCacheBytes(), int64(wideBytes))

	for snapshot := hlc.Timestamp(horizon); snapshot <= runCount; snapshot++ {
		expected := source.scan(p, &Read{Snapshot: snapshot}, makeSpan(1, 0, keyCount), false, keyCount)
		require.NotEmpty(t, expected)
		require.True(t, reflect.DeepEqual(expected, h.scan(compacted, &Read{Snapshot: snapshot}, makeSpan(1, 0, keyCount), false, keyCount)), "snapshot %d", snapshot)
	}
}
