package row

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAppendSumChangesOnlyDeltaColumns(t *testing.T) {
	base := AppendNull(AppendInteger(AppendBytes(AppendInteger(nil, 1, 10), 2, []byte("text")), 4, -3), 6)
	delta := AppendInteger(AppendInteger(nil, 3, 7), 4, 300)
	expected := AppendNull(AppendInteger(AppendInteger(AppendBytes(AppendInteger(nil, 1, 10), 2, []byte("text")), 3, 7), 4, 297), 6)
	require.Equal(t, expected, AppendSum(nil, base, delta))
}

func TestMatches(t *testing.T) {
	encoded := AppendNull(AppendBytes(AppendInteger(nil, 1, 10), 2, []byte("b")), 3)
	for _, test := range []struct {
		operand  Field
		expected Ordering
	}{
		{Field{Column: 1, Integer: 11}, Less},
		{Field{Column: 1, Integer: 10}, Equal},
		{Field{Column: 2, Bytes: []byte("a")}, Greater},
		{Field{Column: 3}, IsNull},
		{Field{Column: 4}, IsNull},
	} {
		require.True(t, Matches(encoded, []Condition{{Operand: test.operand, Accepted: test.expected}}), test.operand)
		require.False(t, Matches(encoded, []Condition{{Operand: test.operand, Accepted: ^test.expected}}), test.operand)
	}
}
