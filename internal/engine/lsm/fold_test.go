package lsm

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"spate/internal/base/hlc"
	"spate/internal/kv/row"
)

// A copy of the row for each delta would take minutes.
func TestSummariesOfWideRowNeedNoCopyPerDelta(t *testing.T) {
	const deltaCount = 500_000
	encodeRow := func(counter int64) []byte {
		value := row.AppendInteger(nil, 1, counter)
		for column := range row.ColumnID(1599) {
			value = row.AppendBytes(value, column+2, bytes.Repeat([]byte{'x'}, 500))
		}
		return value
	}
	versions, delta := make([]Version, deltaCount+1), row.AppendInteger(nil, 1, 1)
	for index := range versions {
		versions[index] = Version{Kind: Delta, Value: delta, Commit: hlc.Timestamp(len(versions) - index)}
	}
	versions[deltaCount].Kind, versions[deltaCount].Value = Put, encodeRow(0)
	combiner := versionCombiner{summaryBytes: 512}
	combiner.summarize(versions)
	require.Greater(t, len(combiner.summaries), 1)
	for _, summary := range combiner.summaries {
		expected := Version{Kind: Put, Value: encodeRow(int64(deltaCount - summary.index)), Commit: versions[summary.index].Commit}
		require.True(t, bytes.Equal(appendRecord(nil, &expected, flagSummary), combiner.encoded[summary.start:summary.end]), summary.index)
	}
}
