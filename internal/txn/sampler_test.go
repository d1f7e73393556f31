package txn

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// A transaction may wait for its first lock for many reports before it reaches its other ranges.
func TestSampleIsReportedOnlyWithAllItsRoutes(t *testing.T) {
	e := newTestEngine(t)
	e.sampler.takeEnded(4)
	txn := beginTestTxn(t, e)
	txn.recordAnchor([]byte("first"), true)
	for range 100 {
		require.Empty(t, e.sampler.takeEnded(4))
	}
	txn.recordAnchor([]byte("second"), true)
	txn.Rollback()
	samples := e.sampler.takeEnded(4)
	require.Len(t, samples, 1)
	require.Len(t, samples[0].Uses, 2)
}
