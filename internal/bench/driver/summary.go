package driver

import (
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"
	"time"

	"spate/internal/bench/pgclient"
	"spate/internal/bench/stats"
	"spate/internal/check"
)

// Summary holds the figures that every workload reports.
type Summary struct {
	Options         Options `json:"options"`
	DurationSeconds float64 `json:"duration_s"`
	OfferedRate     float64 `json:"offered_rate"`
	// Goodput is the rate of requests that completed within one second.
	Goodput        float64       `json:"goodput"`
	CompletedShare float64       `json:"completed_share"`
	All            stats.Summary `json:"all"`

	AbortedCount           int                    `json:"aborted_count"`
	UnknownCount           int                    `json:"unknown_count"`
	NotSentCount           int                    `json:"not_sent_count"`
	RetryCount             int                    `json:"retry_count"`
	DroppedConnectionCount int                    `json:"dropped_connection_count"`
	Errors                 map[string]*ErrorCount `json:"errors,omitempty"`

	// CPU time per completed request. The server's is 0 if it was not measured.
	ClientMicroseconds float64 `json:"client_cpu_us_per_request"`
	ServerMicroseconds float64 `json:"server_cpu_us_per_transaction"`

	Timeline []stats.Second  `json:"timeline"`
	Cluster  []ClusterStatus `json:"cluster,omitempty"`
}

// Summarize combines the measurements of a run's shards with all their requests.
func Summarize(completions iter.Seq[Completion], shards ...*Measurements) Summary {
	s := Summary{Options: shards[0].Options, Errors: map[string]*ErrorCount{}}
	var series stats.Series
	var outcomeCounts [check.Unknown + 1]int
	for completion := range completions {
		series.Add(s.Options.GetOffset(completion.ScheduledAt), completion.GetLatency())
		outcomeCounts[completion.Outcome]++
		s.RetryCount += completion.RetryCount
	}
	s.All = series.Summarize("all")
	s.Timeline = s.All.Seconds
	s.AbortedCount, s.UnknownCount, s.NotSentCount = outcomeCounts[check.Aborted], outcomeCounts[check.Unknown], outcomeCounts[check.NotSent]

	duration := time.Millisecond
	completedCount := float64(max(s.All.CompletedCount, 1))
	for _, shard := range shards {
		duration = max(duration, shard.Duration)
		s.DroppedConnectionCount += shard.DroppedConnectionCount
		s.ClientMicroseconds += float64(shard.ClientCPU.Microseconds()) / completedCount
		s.ServerMicroseconds += float64(shard.ServerCPU.Microseconds()) / completedCount
		if len(shard.Cluster) > len(s.Cluster) {
			s.Cluster = shard.Cluster
		}
		for code, errorCount := range shard.Errors {
			if s.Errors[code] == nil {
				s.Errors[code] = &ErrorCount{Example: errorCount.Example}
			}
			s.Errors[code].Count += errorCount.Count
		}
	}
	s.DurationSeconds = duration.Seconds()
	s.OfferedRate, s.Goodput = float64(s.All.RequestCount)/s.DurationSeconds, float64(s.All.GoodCount)/s.DurationSeconds
	s.CompletedShare = float64(s.All.CompletedCount) / float64(max(s.All.RequestCount, 1))
	return s
}

// Err returns an error if a request failed in a way that neither a fault nor overload explains, or
// if none completed.
func (s *Summary) Err() error {
	expected := []string{ErrorConnection, pgclient.SerializationFailure, pgclient.DeadlockDetected, pgclient.CompletionUnknown}
	for _, code := range slices.Sorted(maps.Keys(s.Errors)) {
		if !slices.Contains(expected, code) {
			return fmt.Errorf("%d requests failed with an unexpected error: %s", s.Errors[code].Count, s.Errors[code].Example)
		}
	}
	if s.All.CompletedCount == 0 {
		return errors.New("no request completed")
	}
	return nil
}

func (s *Summary) String() string { return s.Format() }

// Format describes the run, with a row for each of classes before the row of all requests.
func (s *Summary) Format(classes ...stats.Summary) string {
	var text strings.Builder
	text.WriteString(stats.FormatTable(append(slices.Clone(classes), s.All)...))
	fmt.Fprintf(&text, "%.0f s: offered %.0f/s, goodput %.0f/s, %.3f%% completed\n", s.DurationSeconds, s.OfferedRate, s.Goodput, 100*s.CompletedShare)
	fmt.Fprintf(&text, "aborted %d, unknown %d, never sent %d, retries %d, dropped connections %d\n",
		s.AbortedCount, s.UnknownCount, s.NotSentCount, s.RetryCount, s.DroppedConnectionCount)
	fmt.Fprintf(&text, "CPU per completed request: client %.1f µs", s.ClientMicroseconds)
	if s.ServerMicroseconds > 0 {
		fmt.Fprintf(&text, ", server %.1f µs (%.0f transactions per CPU-second)", s.ServerMicroseconds, 1e6/s.ServerMicroseconds)
	}
	text.WriteString("\n")
	for _, code := range slices.Sorted(maps.Keys(s.Errors)) {
		fmt.Fprintf(&text, "error %s: %d requests, the first with: %s\n", code, s.Errors[code].Count, s.Errors[code].Example)
	}
	return text.String() + formatClusterChange(s.Cluster) + formatPhases(s.Cluster, s.Options.Profile) + formatTail(s.Cluster, s.Timeline, s.Options.Profile)
}
