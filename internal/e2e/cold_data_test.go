//go:build faults

package e2e

import (
	"flag"
	"fmt"
	"os"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/ops/datadir"
)

// The data set has 35 million rows and 4 GiB. With coldMemoryLimit, that is ten times the cache of four nodes.
const (
	coldDataFlags   = "--rate 100000 --duration 6m --rows 35000000 --customers 1000000 --ticket-bytes 3100 --partitions 8192 --parallelism 64"
	coldMemoryLimit = "352MiB"
)

var (
	measureDataDirectory = flag.String("measure-data-dir", "",
		"directory that keeps the 13 GB of TestMeasureMassHandoff and TestMeasureHotShift for later runs (default: a temporary one)")
	measureShiftRate  = flag.Int("measure-shift-rate", 60_000, "on-sale requests per second in TestMeasureHotShift")
	measureShiftNodes = flag.Int("measure-shift-nodes", 14, "one-core nodes in TestMeasureHotShift")
)

// repeatOnColdData calls measure measureCount times, each on new data and with empty caches, and checks the history.
// A data directory that is kept is loaded once and is not checked.
func repeatOnColdData(t *testing.T, clusterFlags, saleFlags string, measure func(*testing.T, *sale)) {
	if *measureCount == 0 {
		t.Skip("pass -measure-count")
	}
	for index := range *measureCount {
		t.Run(strconv.Itoa(index+1), func(t *testing.T) { runOnColdData(t, clusterFlags, saleFlags, measure) })
	}
}

func runOnColdData(t *testing.T, clusterFlags, saleFlags string, measure func(*testing.T, *sale)) {
	loadArguments := strings.Fields("--max-nodes 4 --node-cores 4 --memory-limit 2GiB")
	c := NewCluster(t, loadArguments...)
	if *measureDataDirectory != "" {
		c.Directory = datadir.Directory(*measureDataDirectory)
	}
	history, marker := c.Directory.Join("history"), c.Directory.Join("is-loaded")
	newSale := func(flags string) *sale {
		return &sale{t, c, append(strings.Fields("bench onsale --quiet --json "+flags), "--history", history)}
	}
	if _, err := os.Stat(marker); err != nil {
		require.NoError(t, os.MkdirAll(history, 0o700))
		c.Start()
		c.Run(newSale(coldDataFlags).getArguments("load")...)
		c.Stop()
		require.NoError(t, os.WriteFile(marker, nil, 0o600))
	}
	c.arguments = append(strings.Fields(clusterFlags), "--memory-limit", coldMemoryLimit)
	c.Start()
	measure(t, newSale(saleFlags))
	c.Stop()
	if *measureDataDirectory == "" {
		c.arguments = loadArguments
		c.Start()
		c.Run(newSale(saleFlags).getArguments("check")...)
	}
}

// TestMeasureHotShift prints how long a cold show takes to recover after it has become hot. Shows are sized for
// 30 s, but change every 5 s. It asserts nothing about time.
func TestMeasureHotShift(t *testing.T) {
	const rampTime = 14 * time.Second
	clusterFlags := fmt.Sprintf("--min-nodes %d --max-nodes %[1]d --node-cores 1", *measureShiftNodes)
	saleFlags := fmt.Sprintf("--profile spike --rate %d --lead 0s --ramp %v --duration 24s --tail 0s --hot-interval 5s --connections %d",
		*measureShiftRate, rampTime, *measureShiftRate/7)
	repeatOnColdData(t, clusterFlags, saleFlags, func(t *testing.T, s *sale) {
		time.Sleep(observationTime)
		waitUntilConverged(s.cluster, *measureShiftNodes)
		result, err := s.run(func() {})
		var recoveries []string
		for _, shift := range result.HotShifts {
			if shift.StartSeconds > rampTime.Seconds() {
				recoveries = append(recoveries, fmt.Sprintf("%s (%s)", shift.Recovery, shift.FirstSecondP99))
			}
		}
		t.Logf("at %d requests/s, ms until p99 is below 100 ms (p99 of the first second): %s; worst 5 s p99, ramp included: %s ms; error: %v",
			*measureShiftRate, strings.Join(recoveries, ", "), result.WorstClass.WorstWindowP99, err)
	})
}
