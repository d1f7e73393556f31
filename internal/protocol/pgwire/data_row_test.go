package pgwire

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

func TestDataRowStopsAtTheLimit(t *testing.T) {
	const columnCount = 1000
	row := slices.Repeat([]types.Value{types.NewBytes(make([]byte, types.MaxRowSize/2))}, columnCount)
	buffer, err := AppendDataRow([]byte("earlier"), row, slices.Repeat([]types.Field{{Type: types.Text}}, columnCount), nil, nil)
	assert.Equal(t, sqlerr.ProgramLimitExceeded, sqlerr.GetCode(err))
	assert.Equal(t, "earlier", string(buffer))
}
