package lsm

import (
	"testing"

	"github.com/stretchr/testify/require"

	"spate/internal/kv/keys"
	"spate/internal/objstore"
)

func TestPreloadOfClippedDescriptorReadsOnlyItsTables(t *testing.T) {
	const tableCount, rowsPerTable = 40, 100
	source := newHarness(t, 0)
	p := source.openEmpty(0, tableCount*rowsPerTable)
	for index := range tableCount {
		putRows(p, index*rowsPerTable, (index+1)*rowsPerTable, 10)
		source.flush(10, p)
	}
	require.Nil(t, p.GetDescriptor().ClipForLoading(keys.Span{Start: makeRoute(5000), End: makeRoute(6000)}))
	clipped := p.GetDescriptor().ClipForLoading(keys.Span{Start: makeRoute(199), End: makeRoute(300)})
	target, previousCount := source.newPeer(16<<20), source.countRequests(objstore.OpGetRange)
	require.NoError(t, target.store.Preload(t.Context(), []*Descriptor{clipped}))
	require.LessOrEqual(t, target.countRequests(objstore.OpGetRange)-previousCount, int64(4), "a tail and a page of two tables")
	require.Equal(t, 101, target.countRows(target.open(p.Export()), makeSpan(1, 199, 300)))
	require.Zero(t, target.storageReads)
}
