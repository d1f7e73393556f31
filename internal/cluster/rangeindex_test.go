package cluster

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestIndexedSearchMatchesThePlainOne(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		// Runs of zeros make routes that differ only past the abbreviation, or only in their length.
		routes := rapid.Custom(func(t *rapid.T) []byte {
			return append(make([]byte, rapid.IntRange(0, 24).Draw(t, "zeroCount")), rapid.SliceOfN(rapid.ByteRange(0, 2), 0, 3).Draw(t, "suffix")...)
		})
		starts := rapid.SliceOfN(routes, 1, 60).Draw(t, "starts")
		slices.SortFunc(starts, bytes.Compare)
		view := &View{State: &State{}}
		for _, start := range slices.CompactFunc(starts, bytes.Equal) {
			view.Ranges = append(view.Ranges, &Range{Start: start})
		}
		for _, route := range rapid.SliceOfN(routes, 20, 40).Draw(t, "routes") {
			require.Same(t, view.State.FindRange(route), view.FindRange(route))
		}
		require.NotNil(t, view.index.starts.Load())
	})
}
