package placement

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestEveryShardIsInThreeZonesIfThereAreThree(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		zones := rapid.SliceOfN(rapid.SampledFrom([]string{"a", "b", "c", "d"}), ReplicaCount, 50).Draw(t, "zones")
		shards := SpreadByZone(zones)
		if shards == nil {
			shards = NewRing(len(zones))
		}
		_, criticalIndex := Layout{shards, zones}.FindCriticalZone()
		require.Equal(t, len(slices.Compact(slices.Sorted(slices.Values(zones)))) >= ReplicaCount, criticalIndex < 0)
		for index, replicas := range shards {
			require.Equal(t, index, replicas[0])
		}
	})
}

func TestZonesOfSimilarSizeGiveEachNodeAboutThreeReplicas(t *testing.T) {
	for zones, expectedMaximum := range map[string]int{"aaabbbccc": 3, "aabbccdd": 3, strings.Repeat("abc", 14) + "ab": 4} {
		counts := make([]int, len(zones))
		for _, replicas := range SpreadByZone(strings.Split(zones, "")) {
			for _, nodeIndex := range replicas {
				counts[nodeIndex]++
			}
		}
		require.Equal(t, expectedMaximum, slices.Max(counts), zones)
	}
}
