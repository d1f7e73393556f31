package replication

import (
	"testing"

	"github.com/stretchr/testify/require"

	"spate/internal/sql/catalog"
	"spate/internal/sql/types"
)

func TestPlanOfALargeUpdateCountsABoundedNumberOfKeys(t *testing.T) {
	const maxKeyCount = 10
	columns := []*catalog.Column{{ID: 1, Typed: catalog.Typed{Type: types.Int8}}}
	changes := &tableChanges{isCached: true, relation: &relation{
		operations: catalog.AllOperations,
		uniqueKeys: []uniqueKey{{&catalog.Index{}, columns, columns}},
	}}
	for value := range int64(maxKeyCount + 10) {
		changes.cached = append(changes.cached, rowChange{oldRow: []types.Value{types.NewInt(value)}, newRow: []types.Value{types.NewInt(value + 1)}})
	}
	plan, err := newTablePlan(t.Context(), changes, maxKeyCount)
	require.NoError(t, err)
	require.LessOrEqual(t, len(plan.releasedKeys), maxKeyCount)
	require.Equal(t, replacement, plan.getOperations(changes.cached[maxKeyCount+5]))
}
