package exec

import (
	"context"
	"testing"

	"github.com/stretchr/testify/assert"

	"spate/internal/sql/pgcatalog"
	"spate/internal/sql/plan"
	"spate/internal/sql/types"
)

func TestRepeatedReadOfSystemTableStopsAtEndOfContext(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	scan, frame, rows := &plan.SystemScan{Table: &pgcatalog.Table{}}, &Frame{Execution: &Execution{Context: ctx}}, make([][]types.Value, 3)
	assert.Len(t, formatUsedValues(scan, frame, rows), len(rows))
	cancel()
	assert.Empty(t, formatUsedValues(scan, frame, rows))
}
