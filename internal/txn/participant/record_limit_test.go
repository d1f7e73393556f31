package participant

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"spate/internal/engine/lsm"
	"spate/internal/txn/host"
)

func TestFileReferencesThatWouldNotFitInALogRecordAreRefused(t *testing.T) {
	key := slices.Repeat([]byte{1}, 4<<10)
	table := &lsm.FileReference{FirstKey: key, RouteSamples: slices.Repeat([][]byte{key}, 34)}
	bulk := newSpilledBulk(&lsm.Bulk{Files: slices.Repeat([]*lsm.FileReference{table}, 500)}, 1, 0)
	p := &participant{engine: &Engine{Host: host.NewHost(t.Context(), host.Config{MaxTransactionBytes: 1 << 20})}, spill: &spill{bulks: []spilledBulk{bulk}}}
	require.Nil(t, p.checkMemory())
	p.spill.bulks = append(p.spill.bulks, bulk)
	require.ErrorContains(t, p.checkMemory(), "the list of the files")
}
