package compute

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBatchLengthFollowsWarmingRate(t *testing.T) {
	for rangeTime, expectedLength := range map[time.Duration]int{time.Millisecond: 300, 30 * time.Millisecond: 10, time.Second: minBatchLength} {
		length := firstBatchLength
		for range 6 {
			length = getNextBatchLength(length, time.Duration(length)*rangeTime)
		}
		require.Equal(t, expectedLength, length, "at %v per range", rangeTime)
	}
}
