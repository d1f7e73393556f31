package driver

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"spate/internal/bench/pgclient"
	"spate/internal/bench/stats"
)

// getRate returns count per second of the schedule.
func (m *Measurements) getRate(count int) float64 {
	return float64(count) / max(m.Duration, time.Millisecond).Seconds()
}

// Totals are the figures that every workload reports.
type Totals struct {
	DurationSeconds float64 `json:"duration_s"`
	OfferedRate     float64 `json:"offered_rate"`
	// Goodput is the rate of requests that completed within one second.
	Goodput                float64                `json:"goodput"`
	CompletedShare         float64                `json:"completed_share"`
	DroppedConnectionCount int                    `json:"dropped_connection_count"`
	Errors                 map[string]*ErrorCount `json:"errors,omitempty"`
	// CPU time per completed request. The server's is 0 if it was not measured.
	ClientMicroseconds float64 `json:"client_cpu_us_per_request"`
	ServerMicroseconds float64 `json:"server_cpu_us_per_transaction"`
}

// ComputeTotals combines the measurements of all shards with the summary of all their requests.
func ComputeTotals(all stats.Summary, shards ...*Measurements) Totals {
	totals := Totals{Errors: map[string]*ErrorCount{}, CompletedShare: float64(all.CompletedCount) / float64(max(all.RequestCount, 1))}
	longest := shards[0]
	for _, shard := range shards {
		if shard.Duration > longest.Duration {
			longest = shard
		}
		totals.DroppedConnectionCount += shard.DroppedConnectionCount
		totals.ClientMicroseconds += float64(shard.ClientCPU.Microseconds()) / float64(max(all.CompletedCount, 1))
		totals.ServerMicroseconds += float64(shard.ServerCPU.Microseconds()) / float64(max(all.CompletedCount, 1))
		for code, errorCount := range shard.Errors {
			if totals.Errors[code] == nil {
				totals.Errors[code] = &ErrorCount{Example: errorCount.Example}
			}
			totals.Errors[code].Count += errorCount.Count
		}
	}
	totals.DurationSeconds = longest.Duration.Seconds()
	totals.OfferedRate, totals.Goodput = longest.getRate(all.RequestCount), longest.getRate(all.GoodCount)
	return totals
}

// Err returns an error if a request failed in a way that neither a fault nor overload explains, or
// if none completed.
func (t Totals) Err() error {
	expected := []string{ErrorConnection, pgclient.SerializationFailure, pgclient.DeadlockDetected, pgclient.CompletionUnknown}
	for _, code := range slices.Sorted(maps.Keys(t.Errors)) {
		if !slices.Contains(expected, code) {
			return fmt.Errorf("%d requests failed with an unexpected error: %s", t.Errors[code].Count, t.Errors[code].Example)
		}
	}
	if t.CompletedShare == 0 {
		return errors.New("no request completed")
	}
	return nil
}

func (t Totals) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "%.0f s: offered %.0f/s, goodput %.0f/s, %.3f%% completed, %d dropped connections\n",
		t.DurationSeconds, t.OfferedRate, t.Goodput, 100*t.CompletedShare, t.DroppedConnectionCount)
	fmt.Fprintf(&text, "CPU per completed request: client %.1f µs", t.ClientMicroseconds)
	if t.ServerMicroseconds > 0 {
		fmt.Fprintf(&text, ", server %.1f µs (%.0f transactions per CPU-second)", t.ServerMicroseconds, 1e6/t.ServerMicroseconds)
	}
	text.WriteString("\n")
	for _, code := range slices.Sorted(maps.Keys(t.Errors)) {
		fmt.Fprintf(&text, "error %s: %d requests, the first with: %s\n", code, t.Errors[code].Count, t.Errors[code].Example)
	}
	return text.String()
}

// FormatClusterChange describes how the cluster changed over samples. It returns "" if there are none.
func FormatClusterChange(samples []ClusterStatus) string {
	if len(samples) == 0 {
		return ""
	}
	first, last := samples[0], samples[len(samples)-1]
	peakNodeCount, nodeSeconds := first.ComputeNodeCount, 0.0
	for i, sample := range samples[1:] {
		peakNodeCount = max(peakNodeCount, sample.ComputeNodeCount)
		nodeSeconds += float64(sample.ComputeNodeCount) * (sample.Offset - samples[i].Offset).Seconds()
	}
	text := fmt.Sprintf("cluster: nodes %d -> %d -> %d (%.0f node-seconds), partitions %d -> %d",
		first.ComputeNodeCount, peakNodeCount, last.ComputeNodeCount, nodeSeconds, first.PartitionCount, last.PartitionCount)
	for _, name := range slices.Sorted(maps.Keys(last.Counters)) {
		text += fmt.Sprintf(", %s %+d", name, last.Counters[name]-first.Counters[name])
	}
	return text + "\n"
}
