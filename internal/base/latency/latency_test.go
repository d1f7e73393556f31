package latency

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestQuantilesOfUniformDurations(t *testing.T) {
	var h Histogram
	require.Zero(t, EstimateQuantile(h.GetCounts(), 0.99))
	for milliseconds := range 1000 {
		h.Record(time.Duration(milliseconds) * time.Millisecond)
	}
	require.InEpsilon(t, 0.5, EstimateQuantile(h.GetCounts(), 0.5).Seconds(), 0.05)
	require.InEpsilon(t, 0.99, EstimateQuantile(h.GetCounts(), 0.99).Seconds(), 0.1)
}

func TestDurationsOutsideTheBucketsAreClamped(t *testing.T) {
	var h Histogram
	h.Record(-time.Second)
	h.Record(time.Hour)
	require.EqualValues(t, 1, h.GetCounts()[0])
	require.EqualValues(t, 1, h.GetCounts()[BucketCount-1])
}
