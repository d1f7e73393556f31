package driver

import (
	"fmt"
	"strings"
	"time"

	"spate/internal/base/delay"
	"spate/internal/bench/stats"
)

const (
	// reportingLag is the usual bound on the time from the end of a request to the sample that includes it.
	reportingLag = 2 * time.Second
	// maxExplainedLatency replaces the latency of failed requests, which is infinite.
	maxExplainedLatency = 5 * time.Second
)

// FormatSlowRequests tells what the slow requests of all classes waited for around the worst window of class. It returns "" without any.
func (s *Summary) FormatSlowRequests(class stats.Summary) string {
	latency := time.Duration(min(class.WorstWindowP99.Milliseconds(), float64(maxExplainedLatency.Milliseconds()))) * time.Millisecond
	start := time.Duration(class.WorstWindowStart) * time.Second
	end := start + stats.WindowSeconds*time.Second + latency + reportingLag
	var report delay.Report
	for _, sample := range s.Cluster {
		if sample.Offset > start && sample.Offset <= end {
			report.Add(sample.SlowRequests)
		}
	}
	if report.RequestCount == 0 {
		return ""
	}
	var text strings.Builder
	fmt.Fprintf(&text, "from %.0f to %.0f s, the proxies reported %d requests of %v or more:\n", start.Seconds(), end.Seconds(), report.RequestCount, delay.SlowThreshold)
	for _, row := range report.ListRows() {
		fmt.Fprintf(&text, "  %-9s %9.1f s %3.0f%%  %s\n", row.Name, row.Seconds, 100*row.Share, row.Causes)
	}
	return text.String()
}
