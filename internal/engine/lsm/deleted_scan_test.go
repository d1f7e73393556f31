package lsm

import (
	"testing"

	"github.com/stretchr/testify/require"

	"spate/internal/kv/keys"
	"spate/internal/kv/row"
)

// The read-ahead after the miss of a blob is a Scan, which records the deleted keys between the wide rows as empty ranges.
func TestScanOfDeletedKeysIgnoresEmptyRanges(t *testing.T) {
	const keyCount, wideRowInterval, batchSize = 401, 100, 30
	writer := newHarness(t, 1<<24)
	written := writer.store.NewWriteSet()
	var expected []int
	for number := range keyCount {
		var value []byte
		if number%wideRowInterval == 0 {
			value = makeDocumentRow(number)
		}
		written.Apply(makeKey(1, number), value, row.AllColumns, 1)
		expected = append(expected, number)
	}
	bulk, err := written.FreezeBuffer()(t.Context())
	require.NoError(t, err)

	for _, scanner := range []string{"WriteSet", "Partition"} {
		t.Run(scanner, func(t *testing.T) {
			h := writer.newPeer(1 << 24)
			set := h.store.NewWriteSet()
			set.AddFiles(bulk.Files, 1)
			var visited []int
			visit := func(key, _ []byte) bool {
				visited = append(visited, parseRoute(keys.GetRoute(key)))
				return len(visited)%batchSize != 0 // The next call starts within an empty range.
			}
			for read, span := (&Read{Snapshot: 1}), makeSpan(1, 0, keyCount); !span.IsEmpty(); {
				h.retryRead(read, func() (ok bool) {
					if scanner == "WriteSet" {
						span, ok = set.Scan(read, span, false, visit)
					} else {
						span, ok = set.files.ScanWithDeleted(read, span, visit)
					}
					return ok
				})
			}
			require.NotEmpty(t, set.files.state.Load().emptyRanges, "the read-ahead must have passed deleted keys")
			require.Equal(t, expected, visited)
		})
	}
}
