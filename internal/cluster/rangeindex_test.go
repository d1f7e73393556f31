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
		view := &View{State: &State{}}
		for range 4 {
			// The next view keeps, moves or drops each range, and adds others.
			var ranges []*Range
			for _, r := range view.Ranges {
				if action := rapid.IntRange(0, 7).Draw(t, "action"); action == 6 {
					ranges = append(ranges, &Range{Start: r.Start})
				} else if action < 6 {
					ranges = append(ranges, r)
				}
			}
			for _, start := range rapid.SliceOfN(routes, max(0, 1-len(ranges)), 40).Draw(t, "starts") {
				ranges = append(ranges, &Range{Start: start})
			}
			slices.SortStableFunc(ranges, func(a, b *Range) int { return bytes.Compare(a.Start, b.Start) })
			previous := view
			view = view.newSuccessor(&State{Ranges: slices.CompactFunc(ranges, func(a, b *Range) bool { return bytes.Equal(a.Start, b.Start) })})
			for _, route := range rapid.SliceOfN(routes, 20, 40).Draw(t, "routes") {
				require.Same(t, view.State.FindRange(route), view.FindRange(route))
				if len(previous.Ranges) > 0 {
					require.Same(t, previous.State.FindRange(route), previous.FindRange(route))
				}
			}
			require.NotNil(t, view.index.built.Load())
		}
	})
}
