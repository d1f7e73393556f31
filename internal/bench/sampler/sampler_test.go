package main

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTableMergesRatesAcrossFailedReadings(t *testing.T) {
	var samples, output bytes.Buffer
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
	require.NoError(t, os.WriteFile(filepath.Join(directory, "report.json"), []byte(report), 0o600))

	command := newTableCommand()
	command.SetOut(&output)
	command.SetArgs([]string{directory, `node/calls_total\{operation=(\w+)`})
	require.NoError(t, command.Execute())
	require.Contains(t, strings.Join(strings.Fields(output.String()), " "),
		"0 5 4 inf inf 30 second=20,first=10 put=30 1 7 7 80 - 120 first=100,second=20 put=120")
}
