package onsale

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"spate/internal/bench/driver"
	"spate/internal/bench/stats"
	"spate/internal/check"
	"spate/internal/check/sales"
)

// The floors of the stress mix. They hold in every window, among the requests that completed.
const (
	minStateChangeShare = 0.35
	minSpanningShare    = 0.20
	// Windows with fewer completed requests are too small a sample to judge.
	minWindowRequestCount = deckSize
)

// Result holds the figures of a run.
type Result struct {
	Traffic Traffic        `json:"traffic"`
	Options driver.Options `json:"options"`
	// MergedShardCount of the run's Options.ShardCount shards are included.
	MergedShardCount int   `json:"merged_shard_count"`
	LoadedRowCount   int64 `json:"loaded_row_count"`
	driver.Totals

	All     stats.Summary   `json:"all"`
	Classes []stats.Summary `json:"classes"`
	HotShow stats.Summary   `json:"hot_show"`
	// WorstClass is the element of Classes with the highest p99 in any window.
	WorstClass stats.Summary `json:"worst_class"`
	// LongestOutages has the shows with the longest outages, longest first.
	LongestOutages []Outage `json:"longest_outages"`

	OutcomeCounts map[string]int `json:"outcome_counts"`
	RetryCount    int            `json:"retry_count"`
	SoldOutCount  int            `json:"sold_out_count"`

	// StateChangeShare is the lowest share, in any window, of requests that changed state.
	// SpanningShare is the lowest share of those that wrote rows of both a show and a customer.
	StateChangeShare float64 `json:"lowest_state_change_share"`
	SpanningShare    float64 `json:"lowest_spanning_share"`
	// VoidReason is set if the run fell below a floor, so that its figures do not count.
	VoidReason string `json:"void_reason,omitempty"`

	Timeline []stats.Second         `json:"timeline"`
	Cluster  []driver.ClusterStatus `json:"cluster,omitempty"`
}

// Outage is the longest time in which requests for a show were outstanding and none completed.
type Outage struct {
	Show         int32         `json:"show_id"`
	Duration     stats.Latency `json:"duration_ms"`
	StartSeconds float64       `json:"start_s"`
}

// Err returns an error if the run is void or a request failed unexpectedly.
func (r *Result) Err() error {
	if err := r.Totals.Err(); err != nil || r.VoidReason == "" {
		return err
	}
	return errors.New("the run is void: " + r.VoidReason)
}

// ReadResult returns the figures of the last run in a history, merged over its shards.
func ReadResult(historyDirectory string) (*Result, error) {
	manifests, err := readManifests(historyDirectory)
	if err != nil {
		return nil, err
	}
	manifests = slices.DeleteFunc(manifests, func(m *runManifest) bool { return m.Measurements == nil })
	if len(manifests) == 0 {
		return nil, fmt.Errorf("no run in %s sent a request", historyDirectory)
	}
	last := manifests[len(manifests)-1].Measurements.Options
	shards := slices.DeleteFunc(manifests, func(m *runManifest) bool {
		return m.Measurements.Options.Seed != last.Seed || !m.Measurements.Options.StartAt.Equal(last.StartAt)
	})
	if len(shards) != last.ShardCount {
		return nil, fmt.Errorf("%s has %d of the last run's %d shards: copy the files of every shard into it", historyDirectory, len(shards), last.ShardCount)
	}
	return computeResult(historyDirectory, shards)
}

func computeResult(directory string, shards []*runManifest) (*Result, error) {
	requests, err := readRequests(directory, shards)
	if err != nil {
		return nil, err
	}
	if len(shards) > 1 {
		slices.SortFunc(requests, func(a, b sales.Request) int { return cmp.Compare(a.DoneAt, b.DoneAt) })
	}
	first := shards[0]
	result := &Result{
		Traffic: first.Traffic, Options: first.Measurements.Options,
		MergedShardCount: len(shards), LoadedRowCount: first.Dataset.CountRows(),
	}
	result.addLatencies(requests)
	result.addFloors(requests)
	var measurements []*driver.Measurements
	for _, shard := range shards {
		measurements = append(measurements, shard.Measurements)
		if len(shard.Measurements.Cluster) > len(result.Cluster) {
			result.Cluster = shard.Measurements.Cluster
		}
	}
	result.Totals = driver.ComputeTotals(result.All, measurements...)
	return result, nil
}

func (r *Result) getOffset(unixNanos int64) time.Duration {
	return time.Duration(unixNanos - r.Options.StartAt.UnixNano())
}

// addLatencies computes the figures that depend on timing. requests are in the order of completion.
func (r *Result) addLatencies(requests []sales.Request) {
	var all, hotShow stats.Series
	var byKind [sales.KindCount]stats.Series
	var outcomeCounts [check.Unknown + 1]int
	outages := map[int32]*stats.OutageTracker{}
	for i := range requests {
		request := &requests[i]
		offset := r.getOffset(request.ScheduledAt)
		latency := driver.Completion{Outcome: request.Outcome, ScheduledAt: request.ScheduledAt, DoneAt: request.DoneAt}.GetLatency()
		all.Add(offset, latency)
		byKind[request.Kind].Add(offset, latency)
		if request.IsHot {
			hotShow.Add(offset, latency)
		}
		if request.Kind.HasSection() {
			if outages[request.Show] == nil {
				outages[request.Show] = &stats.OutageTracker{}
			}
			outages[request.Show].Add(offset, r.getOffset(request.DoneAt), latency != stats.Infinite)
		}
		outcomeCounts[request.Outcome]++
		r.RetryCount += int(request.RetryCount)
		if request.Reply == sales.SoldOut {
			r.SoldOutCount++
		}
	}

	r.All, r.HotShow = all.Summarize("all"), hotShow.Summarize("hot_show")
	r.Timeline = r.All.Seconds
	for kind := range byKind {
		r.Classes = append(r.Classes, byKind[kind].Summarize(sales.Kind(kind).String()))
	}
	r.WorstClass = slices.MaxFunc(r.Classes, func(a, b stats.Summary) int { return cmp.Compare(a.WorstWindowP99, b.WorstWindowP99) })
	r.OutcomeCounts = map[string]int{}
	for outcome, count := range outcomeCounts {
		r.OutcomeCounts[check.Outcome(outcome).String()] = count
	}
	for show, outage := range outages {
		r.LongestOutages = append(r.LongestOutages, Outage{show, stats.NewLatency(outage.Longest), outage.LongestStart.Seconds()})
	}
	slices.SortFunc(r.LongestOutages, func(a, b Outage) int { return cmp.Compare(b.Duration, a.Duration) })
	const reportedOutageCount = 5
	r.LongestOutages = r.LongestOutages[:min(len(r.LongestOutages), reportedOutageCount)]
}

// addFloors must follow addLatencies.
func (r *Result) addFloors(requests []sales.Request) {
	type counts struct{ completed, changed, spanning float64 }
	windows := make([]counts, stats.CountWindows(len(r.Timeline)))
	for i := range requests {
		request := &requests[i]
		if request.Outcome != check.Committed {
			continue
		}
		second := int(r.getOffset(request.ScheduledAt) / time.Second)
		for start := max(0, second-stats.WindowSeconds+1); start <= min(second, len(windows)-1); start++ {
			windows[start].completed++
			if request.Kind.IsWrite() && request.IsAcknowledged() {
				windows[start].changed++
				if request.Kind == sales.Pay {
					windows[start].spanning++
				}
			}
		}
	}
	isFirst := true
	for start, window := range windows {
		if window.completed < minWindowRequestCount {
			continue
		}
		stateChangeShare, spanningShare := window.changed/window.completed, window.spanning/max(window.changed, 1)
		if isFirst {
			r.StateChangeShare, r.SpanningShare, isFirst = stateChangeShare, spanningShare, false
		}
		r.StateChangeShare, r.SpanningShare = min(r.StateChangeShare, stateChangeShare), min(r.SpanningShare, spanningShare)
		if r.Traffic.Mix == MixStress && r.VoidReason == "" && (stateChangeShare < minStateChangeShare || spanningShare < minSpanningShare) {
			r.VoidReason = fmt.Sprintf("in the window from %d s, %.1f%% of requests changed state (floor %.0f%%) and %.1f%% of those spanned partitions (floor %.0f%%)",
				start, 100*stateChangeShare, 100*minStateChangeShare, 100*spanningShare, 100*minSpanningShare)
		}
	}
}

func (r *Result) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "on-sale: mix=%s style=%s hot_share=%g seed=%d rows=%d connections=%d\n",
		r.Traffic.Mix, r.Traffic.Style, r.Traffic.HotShare, r.Options.Seed, r.LoadedRowCount, r.Options.ConnectionCount*r.MergedShardCount)
	text.WriteString(stats.FormatTable(append(slices.Clone(r.Classes), r.HotShow, r.All)...))
	text.WriteString(r.Totals.String())
	fmt.Fprintf(&text, "aborted %d, unknown %d, never sent %d, retries %d, sold out %d\n", r.OutcomeCounts[check.Aborted.String()],
		r.OutcomeCounts[check.Unknown.String()], r.OutcomeCounts[check.NotSent.String()], r.RetryCount, r.SoldOutCount)
	fmt.Fprintf(&text, "lowest shares in a window: %.1f%% changed state, %.1f%% of those spanned partitions\n", 100*r.StateChangeShare, 100*r.SpanningShare)
	if len(r.LongestOutages) > 0 {
		outage := r.LongestOutages[0]
		fmt.Fprintf(&text, "longest outage: %v, show %d, from %.1f s\n", outage.Duration, outage.Show, outage.StartSeconds)
	}
	text.WriteString(driver.FormatClusterChange(r.Cluster))
	fmt.Fprintf(&text, "worst 5 s window: p99 %v, class %s, from %d s\n", r.WorstClass.WorstWindowP99, r.WorstClass.Name, r.WorstClass.WorstWindowStart)
	if r.VoidReason != "" {
		text.WriteString("VOID: " + r.VoidReason + "\n")
	}
	return text.String()
}
