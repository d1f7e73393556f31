package controller

import (
	"testing"

	"github.com/stretchr/testify/require"

	"spate/internal/cluster"
	"spate/internal/controller/allocator"
	"spate/internal/controller/draft"
)

func TestPlanSummaryCountsOnlySubrangesThatChangeOwner(t *testing.T) {
	inputs := []*cluster.Range{{Owner: 1}}
	summary := summarizePlan([]allocator.Reshape{
		{Inputs: inputs, Subranges: []draft.Subrange{{Owner: 1}, {Owner: 2}, {Owner: 3}}, Shares: []float64{0.25, 0.25, 0.5}, Load: 4},
		{Inputs: inputs, Subranges: []draft.Subrange{{Owner: 2}}, Load: 0.5},
	})
	require.Equal(t, transferTotals{1: {3, 3.5}}, summary.sources)
	require.Equal(t, transferTotals{2: {2, 1.5}, 3: {1, 2}}, summary.targets)
}
