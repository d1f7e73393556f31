package wire

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRowsOfAScanReplyShareOneAllocationWithoutOverlap(t *testing.T) {
	const rowCount = 1000
	expected := &Result{Resume: []byte("resume"), Further: []*Result{{Keys: [][]byte{{1}, {2}}}}}
	for index := range rowCount {
		expected.Keys = append(expected.Keys, []byte{byte(index)})
		expected.Values = append(expected.Values, []byte{0, byte(index)})
	}
	encoded, err := expected.MarshalVT()
	require.NoError(t, err)
	var result *Result
	allocationCount := testing.AllocsPerRun(5, func() {
		result = &Result{}
		err = result.AsReplyTo(&Request{Operation: &Operation{Kind: Operation_SCAN}}).UnmarshalVT(encoded)
	})
	require.NoError(t, err)
	require.Less(t, allocationCount, rowCount/10.0)
	clear(encoded)
	for _, field := range [][]byte{result.Keys[0], result.Values[0], result.Resume, result.Further[0].Keys[0]} {
		_ = append(field, "suffix"...)
	}
	require.Equal(t, expected.String(), result.String())
}
