package participant

import (
	"testing"

	"github.com/stretchr/testify/require"

	"spate/internal/txn/wire"
)

// Four statements of 25 ms fill the interval of a report. Without a sample, the controller cannot split their partition.
func TestKnownBugPartitionOfFewLongStatementsHasNoSamples(t *testing.T) {
	e := newTestEngine(t)
	owned := e.state.Partitions[0]
	for range 10 {
		for range 4 {
			p := &participant{engine: e}
			for range 10000 {
				p.countUse(owned, owned.Range.Start, &wire.Result{})
			}
		}
		loads := e.TakeLoad(false)
		require.Greater(t, loads[0].OperationCount, uint64(40000))
		require.Empty(t, loads[0].Samples)
	}
}
