//go:build faults

package e2e

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"spate/internal/bench/driver"
	"spate/internal/bench/pgclient"
	"spate/internal/ops/admin"
	"spate/internal/ops/datadir"
	"spate/internal/ops/dev"
)

var (
	faultDuration  = flag.Duration("fault-duration", 75*time.Second, "time during which TestRandomFaults injects faults")
	faultSeed      = flag.Uint64("fault-seed", 1, "seed of the order and the gaps of the faults")
	faultDirectory = flag.String("fault-directory", "", "empty directory in which to keep the data, logs and histories (default: a temporary one)")
)

// recoveryDuration is the time that the workloads continue after the last fault.
const recoveryDuration = 20 * time.Second

// workloadResult is the part of the JSON result of a run that TestRandomFaults reads.
type workloadResult struct {
	saleResult
	AbortedCount int                           `json:"aborted_count"`
	UnknownCount int                           `json:"unknown_count"`
	NotSentCount int                           `json:"not_sent_count"`
	RetryCount   int                           `json:"retry_count"`
	Errors       map[string]*driver.ErrorCount `json:"errors"`
	Timeline     []struct{ Goodput int }       `json:"timeline"`
}

// TestRandomFaults injects overlapping faults on every role under the on-sale, in both styles, and the
// list-append workload. It then checks every recorded request against the database.
func TestRandomFaults(t *testing.T) {
	const showCount, probeCount, usageSampleCount = 256, 8, 30
	c := NewCluster(t, "--min-nodes", strconv.Itoa(minFaultNodes), "--max-nodes", strconv.Itoa(maxFaultNodes),
		"--node-cores", "1", "--memory-limit", "512MiB", "--scale-in-delay", "10s",
		"--storage-flag=--tail-probability=0.01", "--storage-flag=--tail-latency=500ms", "--storage-flag=--slow-down-probability=0.01",
		"--storage-flag=--conflict-probability=0.01", "--storage-flag=--lost-reply-probability=0.005")
	if *faultDirectory != "" {
		directory, err := filepath.Abs(*faultDirectory)
		require.NoError(t, err)
		c.Directory = datadir.Directory(directory)
	}
	c.Start()

	duration := *faultDuration + recoveryDuration
	saleHistory, appendHistory := c.Directory.Join("onsale-history"), c.Directory.Join("append-history.json")
	newArguments := func(flags, history string) []string {
		return append(strings.Fields("bench "+flags), "--quiet", "--json", "--duration", duration.String(), "--timeout", probeTimeout.String(), "--history", history)
	}
	c.Run(newArguments(fmt.Sprintf("onsale --steps load --rate 1500 --partitions 32 --shows %d --hot-interval %v", showCount, max(30*time.Second, duration/120)), saleHistory)...)
	probes := startProber(c, selectShows(probeCount, showCount), 200*time.Millisecond)

	var workloads sync.WaitGroup
	defer workloads.Wait()
	for name, arguments := range map[string][]string{
		"on-sale with functions": newArguments("onsale --steps run --rate 1200 --connections 256", saleHistory),
		"interactive on-sale":    newArguments("onsale --steps run --rate 300 --connections 96 --style interactive", saleHistory),
		"list append":            newArguments("append --no-check --rate 150 --connections 48 --threads 2", appendHistory),
	} {
		workloads.Go(func() {
			output, err := c.TryRun(arguments...) // an outage makes a run void, so the error alone says nothing
			checkWorkloadResult(t, name, output, err)
		})
	}
	conn := c.Connect()
	WaitUntil(t, time.Minute, "the workloads have started", func() (hasStarted bool) {
		const query = "SELECT EXISTS (SELECT FROM append_lists) AND (SELECT count(DISTINCT hold_id >> 40) FROM holds) = 2"
		return conn.QueryRow(t.Context(), query).Scan(&hasStarted) == nil && hasStarted
	})

	ctx, cancel := context.WithTimeout(t.Context(), *faultDuration)
	defer cancel()
	faults, store := newInjector(c), c.openStore()
	workloads.Go(func() { c.logUsage(ctx, store, faults.admin, max(*faultDuration/usageSampleCount, 15*time.Second)) })
	faults.run(ctx, *faultSeed)
	workloads.Wait()
	probes.stop()
	t.Logf("faults with seed %d:\n%s%s", *faultSeed, faults.formatCounts(), probes.formatResults())
	t.Logf("cluster counters: %v", c.GetStatus().Counters)
	t.Logf("outcome lookups that failed, each of which is a 40003: %d", c.countLogLines("outcome of a request is unknown"))

	require.NoError(t, c.signalPIDs(syscall.SIGKILL, faults.listPIDs(admin.RoleCompute)...))
	c.Stop()
	c.Start()
	for _, history := range []string{saleHistory, appendHistory} {
		output, err := c.TryRun("check", history)
		assert.NoError(t, err)
		t.Logf("%s: %s", filepath.Base(history), output)
	}
	probes.check(t, c.Connect())
	assert.Zero(t, c.countLogLines("panic: ")+c.countLogLines("fatal error: "), "a process crashed; see the logs")
}

// checkWorkloadResult requires that a workload met only documented errors, and was served again at its end.
func checkWorkloadResult(t *testing.T, name string, output []byte, runErr error) {
	const finalSeconds = 5
	var document struct{ Run workloadResult }
	if !assert.NoError(t, json.Unmarshal(output, &document), "%s: %v", name, runErr) ||
		!assert.Greater(t, len(document.Run.Timeline), finalSeconds, "%s: %v", name, runErr) {
		return
	}
	result := document.Run
	t.Logf("%s: %d requests, %d committed, %d aborted, %d unknown, %d never sent, %d retries, %d dropped connections", name, result.All.RequestCount,
		result.All.CompletedCount, result.AbortedCount, result.UnknownCount, result.NotSentCount, result.RetryCount, *result.DroppedConnectionCount)
	for code, errorCount := range result.Errors {
		t.Logf("%s: %d requests ended with %s, the first with: %s", name, errorCount.Count, code, errorCount.Example)
		assert.Contains(t, []string{driver.ErrorConnection, pgclient.SerializationFailure, pgclient.CompletionUnknown}, code, name)
	}
	finalGoodput := 0
	for _, second := range result.Timeline[len(result.Timeline)-finalSeconds:] {
		finalGoodput += second.Goodput
	}
	assert.Positive(t, finalGoodput, "%s: requests that completed in time in the last %d s", name, finalSeconds)
}

// countLogLines returns the number of occurrences of text in the logs of all processes.
func (c *Cluster) countLogLines(text string) (count int) {
	require.NoError(c.t, visitFiles(c.Directory.Join(dev.LogDirectory), func(path string, _ int64) error {
		log, err := os.ReadFile(path)
		count += strings.Count(string(log), text)
		return err
	}))
	return count
}
