package stats

import (
	"slices"
	"time"
)

// WindowSeconds is the length of a sliding window. Windows advance by one second.
const WindowSeconds = 5

// Series collects latencies by the second in which their requests were scheduled.
type Series struct {
	seconds Samples
}

// Add records a request scheduled at offset from the start of the run.
func (s *Series) Add(offset time.Duration, latency Latency) {
	second := int(max(offset, 0) / time.Second)
	for len(s.seconds) <= second {
		s.seconds = append(s.seconds, nil)
	}
	s.seconds[second] = append(s.seconds[second], latency)
}

// Summary describes the latencies of one class of requests.
type Summary struct {
	Name         string `json:"name"`
	RequestCount int    `json:"request_count"`
	// CompletedCount excludes requests that failed or were never sent.
	CompletedCount int `json:"completed_count"`
	// GoodCount counts requests that completed within GoodputLimit.
	GoodCount int     `json:"good_count"`
	P50       Latency `json:"p50_ms"`
	P99       Latency `json:"p99_ms"`
	P999      Latency `json:"p999_ms"`
	Max       Latency `json:"max_ms"`
	// WorstWindowP99 is the p99 of the worst window, which starts at second WorstWindowStart.
	WorstWindowP99   Latency `json:"worst_window_p99_ms"`
	WorstWindowStart int     `json:"worst_window_start_s"`
	// WindowP99s is indexed by the second at which a window starts.
	WindowP99s []Latency `json:"-"`
	// Seconds describes each second of the run.
	Seconds []Second `json:"-"`
}

// Second describes the requests scheduled in one second.
type Second struct {
	Offered int     `json:"offered"`
	Goodput int     `json:"goodput"`
	P99     Latency `json:"p99_ms"`
	Max     Latency `json:"max_ms"`
}

// Summarize computes the summary of the requests added so far.
func (s *Series) Summarize(name string) Summary {
	for _, latencies := range s.seconds {
		slices.Sort(latencies)
	}
	all := s.seconds
	summary := Summary{
		Name:           name,
		RequestCount:   all.CountUpTo(Infinite),
		CompletedCount: all.CountUpTo(Infinite - 1),
		GoodCount:      all.CountUpTo(GoodputLimit),
		P50:            all.GetQuantile(0.5),
		P99:            all.GetQuantile(0.99),
		P999:           all.GetQuantile(0.999),
		Max:            all.GetQuantile(1),
	}
	for start := range all {
		second := all[start : start+1]
		summary.Seconds = append(summary.Seconds, Second{len(all[start]), second.CountUpTo(GoodputLimit), second.GetQuantile(0.99), second.GetQuantile(1)})
	}
	for start := range CountWindows(len(all)) {
		p99 := all[start:min(start+WindowSeconds, len(all))].GetQuantile(0.99)
		if summary.WindowP99s = append(summary.WindowP99s, p99); p99 > summary.WorstWindowP99 {
			summary.WorstWindowP99, summary.WorstWindowStart = p99, start
		}
	}
	return summary
}

// CountWindows returns the number of windows in a run. A short run is one window.
func CountWindows(secondCount int) int { return max(secondCount-WindowSeconds+1, 1) }

// OutageTracker finds the longest time during which requests for one key were outstanding and none
// succeeded. The zero value is ready. Times are offsets from the start of the run.
type OutageTracker struct {
	// Longest is the longest outage so far, and LongestStart its start.
	Longest, LongestStart time.Duration

	lastSuccess time.Duration
	// failuresStart and failuresEnd span the overlapping failed requests since lastSuccess.
	failuresStart, failuresEnd time.Duration
}

// Add records a request. Requests must be added in the order of done.
func (t *OutageTracker) Add(scheduled, done time.Duration, succeeded bool) {
	start := scheduled
	if scheduled < t.failuresEnd {
		start = min(start, t.failuresStart)
	}
	start = max(start, t.lastSuccess)
	if done-start > t.Longest {
		t.Longest, t.LongestStart = done-start, start
	}
	if succeeded {
		t.lastSuccess, t.failuresStart, t.failuresEnd = done, 0, 0
	} else {
		t.failuresStart, t.failuresEnd = start, done
	}
}
