package appendload

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"spate/internal/bench/pgtest"
	"spate/internal/check/listappend"
)

func TestOnPostgreSQL(t *testing.T) {
	config := NewConfig(pgtest.NewEndpoints(t), filepath.Join(t.TempDir(), "append.json"))
	config.Driver.Profile.Hold, config.Driver.ConnectionCount, config.KeyCount = pgtest.RunDuration, 4, 16
	summary, err := Run(t.Context(), config)
	require.NoError(t, err)
	require.NoError(t, summary.Err())
	report, err := Check(t.Context(), config.Endpoints, config.HistoryPath, 2, listappend.Strict)
	require.NoError(t, err)
	require.True(t, report.Passed(), report.String())

	require.NoError(t, config.Endpoints.RunScript(t.Context(), "DELETE FROM append_lists"))
	report, err = Check(t.Context(), config.Endpoints, config.HistoryPath, 2, listappend.Strict)
	require.NoError(t, err)
	require.False(t, report.Passed())
}

func TestParseListKeepsGarbageVisible(t *testing.T) {
	require.Equal(t, []int64{4, unparsableElement, 15}, parseList("4 x 15 "))
	require.Empty(t, parseList(""))
}

func TestHistoryFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "new", "append.json")
	expected := &history{Format: historyFormat, RunID: 1 << 60, KeyCount: 1, Transactions: []listappend.Transaction{
		{Start: 1, End: 2, Operations: []listappend.Operation{listappend.Append(getKey(3, 4), 5), listappend.Read(6, 7, 8)}},
	}}
	file, err := createHistoryFile(path)
	require.NoError(t, err)
	require.NoError(t, expected.write(file))
	require.NoError(t, file.Close())
	actual, err := readHistory(path)
	require.NoError(t, err)
	require.Equal(t, expected, actual)

	require.NoError(t, os.WriteFile(path, []byte("{}"), 0o600))
	_, err = readHistory(path)
	require.ErrorContains(t, err, "expected a history of format")
}
