package participant

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// Without that report, the controller keeps the size that the previous owner reported.
func TestEmptyIdlePartitionReportsItsSizeOnce(t *testing.T) {
	e := newTestEngine(t)
	for range 2 {
		loads := e.TakeLoad(true)
		require.Len(t, loads, 1)
		require.Zero(t, loads[0].SizeBytes)
		require.Empty(t, e.TakeLoad(true))
		e.ResetReportedSizes()
	}
}
