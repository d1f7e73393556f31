package main

import (
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/ops/admin"
)

func TestTableMergesRatesAcrossFailedReadings(t *testing.T) {
	var samples bytes.Buffer
	writer := newSampleWriter(&samples)
	addReading := func(name string, unixSecond int64, count int) {
		text := fmt.Sprintf("# TYPE spate_calls_total counter\nspate_calls_total{operation=\"put\"} %d\n", count)
		require.NoError(t, writer.addReading("node", name, reading{time.Unix(unixSecond, 0), parseMetrics(text)}))
	}
	addReading("first", 60, 1000)
	addReading("first", 61, 1010)
	addReading("first", 62, 1110)
	addReading("second", 60, 500)
	addReading("second", 62, 540)
	const report = `{"run": {"options": {"start_at": "1970-01-01T00:01:00Z"}, "window_p99_ms": ["inf"],
		"timeline": [{"offered": 5, "goodput": 4, "p99_ms": "inf"}, {"offered": 7, "goodput": 7, "p99_ms": 80.2}]}}`
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "samples.gz"), samples.Bytes(), 0o600))
	var compressed bytes.Buffer
	compressor := gzip.NewWriter(&compressed)
	_, err := compressor.Write([]byte(report))
	require.NoError(t, errors.Join(err, compressor.Close(), os.WriteFile(filepath.Join(directory, "report.json.gz"), compressed.Bytes(), 0o600)))

	formatTable := func() string {
		var output bytes.Buffer
		command := newTableCommand()
		command.SetOut(&output)
		command.SetArgs([]string{directory, `node/calls_total\{operation=(\w+)`})
		require.NoError(t, command.Execute())
		return strings.Join(strings.Fields(output.String()), " ")
	}
	require.Contains(t, formatTable(), "0 5 4 inf inf 30 second=20,first=10 put=30 1 7 7 80 - 120 first=100,second=20 put=120")

	decoded, err := readSamples(&samples)
	require.NoError(t, err)
	means, err := encodeSamples(averageSamples(decoded, 2))
	require.NoError(t, errors.Join(err, os.WriteFile(filepath.Join(directory, "samples.gz"), means, 0o600)))
	require.Contains(t, formatTable(), "0 5 4 inf inf 75 first=55,second=20 put=75 1 7 7 80 - 75 first=55,second=20 put=75")
}

func TestEachPlannedMoveChangesTheOwner(t *testing.T) {
	var partitions []admin.Partition
	for id := range uint64(100) {
		partitions = append(partitions, admin.Partition{ID: id, Owner: fmt.Sprint(id % 2), IsBusy: id >= 50})
	}
	moves, err := planMoves(partitions, []admin.Node{{ID: "0"}, {ID: "1"}}, 50)
	require.NoError(t, err)
	require.Len(t, moves, 2)
	for _, move := range moves {
		require.Len(t, move.Partitions, 25)
		for _, id := range move.Partitions {
			require.NotEqual(t, id%2, move.Node)
			require.Less(t, id, uint64(50))
		}
	}
}
