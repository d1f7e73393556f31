package compute

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGCPercentBoundsTheGarbageOfALargeHeap(t *testing.T) {
	require.Equal(t, MaxGCPercent, computeGCPercent(0, targetGarbageBytes))
	require.Equal(t, MaxGCPercent, computeGCPercent(targetGarbageBytes/4, targetGarbageBytes))
	require.Equal(t, 51, computeGCPercent(2*targetGarbageBytes, targetGarbageBytes))
	require.Equal(t, 1, computeGCPercent(1000*targetGarbageBytes, targetGarbageBytes))
}
