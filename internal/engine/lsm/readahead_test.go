package lsm

import (
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReadAheadLoadsManyPartitionsInFewRounds(t *testing.T) {
	const partitionCount, rowsPerPartition = 40, 1000
	source := newHarness(t, 0)
	cold := source.newPeer(256 << 20)
	var partitions []*Partition
	for index := range partitionCount {
		p := source.openEmpty(index*rowsPerPartition, (index+1)*rowsPerPartition)
		putRows(p, index*rowsPerPartition, (index+1)*rowsPerPartition, 10)
		source.flush(10, p)
		partitions = append(partitions, cold.open(&Image{Layout: p.GetDescriptor()}))
	}
	rest, rowCount, roundCount := makeSpan(1, 0, partitionCount*rowsPerPartition), 0, 0
	for index, p := range partitions {
		for span := makeSpan(1, index*rowsPerPartition, (index+1)*rowsPerPartition); !span.IsEmpty(); {
			read, ok := &Read{Snapshot: 10}, false
			if span, ok = p.Scan(read, span, false, func(_, _ []byte) bool { rowCount++; return true }); !ok {
				rest.Start = span.Start
				cold.store.ReadAhead(read, rest, slices.Values(partitions[index:]))
				_, err := cold.store.Fetch(context.Background(), read)
				require.NoError(t, err)
				roundCount++
			}
		}
	}
	require.Equal(t, partitionCount*rowsPerPartition, rowCount)
	require.Equal(t, 2, roundCount, "one round for the tails and one for the data")
}
