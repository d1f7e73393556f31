package fifo

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestMapAgreesWithBuiltinMap(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var actual Map[int]
		expected := map[uint64]int{}
		stride := rapid.SampledFrom([]uint64{1, 4, 64}).Draw(t, "stride")
		for index, number := range rapid.SliceOfN(rapid.Uint64Range(0, 60), 50, 300).Draw(t, "keys") {
			key := number * stride
			expectedValue, isExpected := expected[key]
			value, isPresent := actual.Take(key)
			require.Equal(t, isExpected, isPresent)
			require.Equal(t, expectedValue, value)
			delete(expected, key)
			if !isPresent && key != 0 {
				actual.Add(key, index)
				expected[key] = index
			}
			require.Equal(t, len(expected), actual.Len())
		}
		require.Equal(t, slices.Sorted(maps.Values(expected)), slices.Sorted(actual.Values))
	})
}
