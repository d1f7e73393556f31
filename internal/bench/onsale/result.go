package onsale

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"
	"sync"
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
	Schema  Schema  `json:"schema"`
	Traffic Traffic `json:"traffic"`
	// MergedShardCount of the run's Options.ShardCount shards are included.
	MergedShardCount int   `json:"merged_shard_count"`
	LoadedRowCount   int64 `json:"loaded_row_count"`
	driver.Summary

	Classes []stats.Summary `json:"classes"`
	HotShow stats.Summary   `json:"hot_show"`
	// HotShifts describes each change of the hot show.
	HotShifts []HotShift `json:"hot_shifts"`
	// WorstClass is the element of Classes with the highest p99 in any window. The report, of which
	// a window has five, does not compete.
	WorstClass stats.Summary `json:"worst_class"`
	// WindowP99s has, for the window that starts at each second, the highest p99 of any class.
	WindowP99s []stats.Latency `json:"window_p99_ms"`
	// LongestOutages has the shows with the longest outages, longest first.
	LongestOutages []Outage `json:"longest_outages"`

	SoldOutCount int `json:"sold_out_count"`

	// StateChangeShare is the lowest share, in any window, of requests that changed state.
	// SpanningShare is the lowest share of those that wrote rows of both a show and a customer.
	StateChangeShare float64 `json:"lowest_state_change_share"`
	SpanningShare    float64 `json:"lowest_spanning_share"`
	// VoidReason is set if the run fell below a floor or a partition count, so that its figures do not count.
	VoidReason string `json:"void_reason,omitempty"`
}

// Outage is the longest time in which requests for a show were outstanding and none completed.
type Outage struct {
	Show         int32         `json:"show_id"`
	Duration     stats.Latency `json:"duration_ms"`
	StartSeconds float64       `json:"start_s"`
}

// Err returns an error if the run is void or a request failed unexpectedly.
func (r *Result) Err() error {
	if err := r.Summary.Err(); err != nil || r.VoidReason == "" {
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
	first := shards[0]
	byShard := splitByRun(shards, requests)
	if first.Dataset.isORM() { // An expiry is part of a sweep there, and not a request.
		for i := range byShard {
			byShard[i] = slices.DeleteFunc(byShard[i], func(r sales.Request) bool { return r.Kind == sales.Expire })
		}
		requests = slices.Concat(byShard...)
	}
	result := &Result{Schema: cmp.Or(first.Dataset.Schema, SchemaKeyed), Traffic: first.Traffic, MergedShardCount: len(shards), LoadedRowCount: first.Dataset.CountRows()}
	var measurements []*driver.Measurements
	for _, shard := range shards {
		measurements = append(measurements, shard.Measurements)
	}
	result.Summary = driver.Summarize(func(yield func(driver.Completion) bool) {
		for i := range requests {
			if !yield(getCompletion(&requests[i])) {
				return
			}
		}
	}, measurements...)
	var parts sync.WaitGroup
	parts.Go(func() { result.addClasses(requests) })
	parts.Go(func() { result.addOutages(mergeByCompletion(byShard)) })
	parts.Go(func() { result.addHotShifts(requests) })
	parts.Go(func() { result.addFloors(requests) })
	parts.Wait()
	return result, nil
}

// mergeByCompletion yields the requests of all shards in the order of completion.
func mergeByCompletion(byShard [][]sales.Request) iter.Seq[*sales.Request] {
	return func(yield func(*sales.Request) bool) {
		queues := slices.DeleteFunc(slices.Clone(byShard), func(queue []sales.Request) bool { return len(queue) == 0 })
		for len(queues) > 0 {
			first := 0
			for i, queue := range queues {
				if queue[0].DoneAt < queues[first][0].DoneAt {
					first = i
				}
			}
			if !yield(&queues[first][0]) {
				return
			}
			if queues[first] = queues[first][1:]; len(queues[first]) == 0 {
				queues = slices.Delete(queues, first, first+1)
			}
		}
	}
}

func getCompletion(r *sales.Request) driver.Completion {
	return driver.Completion{Outcome: r.Outcome, ScheduledAt: r.ScheduledAt, SentAt: r.SentAt, DoneAt: r.DoneAt, RetryCount: int(r.RetryCount)}
}

// addClasses computes the figures by kind.
func (r *Result) addClasses(requests []sales.Request) {
	var hotShow stats.Series
	var byKind [sales.KindCount]stats.Series
	for i := range requests {
		request := &requests[i]
		offset := r.Options.GetOffset(request.ScheduledAt)
		latency := getCompletion(request).GetLatency()
		byKind[request.Kind].Add(offset, latency)
		if request.IsHot {
			hotShow.Add(offset, latency)
		}
		if request.Reply == sales.SoldOut {
			r.SoldOutCount++
		}
	}

	r.HotShow = hotShow.Summarize("hot_show")
	absentKinds := []sales.Kind{sales.Sweep, sales.Report}
	if r.Schema == SchemaORM {
		absentKinds = []sales.Kind{sales.Expire, sales.Report}
	}
	for kind := range sales.KindCount {
		if !slices.Contains(absentKinds, kind) {
			r.Classes = append(r.Classes, byKind[kind].Summarize(kind.String()))
		}
	}
	r.WorstClass = slices.MaxFunc(r.Classes, func(a, b stats.Summary) int { return cmp.Compare(a.WorstWindowP99, b.WorstWindowP99) })
	r.WindowP99s = make([]stats.Latency, stats.CountWindows(len(r.Timeline)))
	for _, class := range r.Classes {
		for start, p99 := range class.WindowP99s {
			r.WindowP99s[start] = max(r.WindowP99s[start], p99)
		}
	}
	if r.Schema == SchemaORM {
		r.Classes = append(r.Classes, byKind[sales.Report].Summarize(sales.Report.String()))
	}
}

// addOutages needs the requests in the order of completion.
func (r *Result) addOutages(requests iter.Seq[*sales.Request]) {
	outages := map[int32]*stats.OutageTracker{}
	for request := range requests {
		if request.Kind.HasSection() {
			if outages[request.Show] == nil {
				outages[request.Show] = &stats.OutageTracker{}
			}
			outages[request.Show].Add(r.Options.GetOffset(request.ScheduledAt), r.Options.GetOffset(request.DoneAt), request.Outcome == check.Committed)
		}
	}
	for show, outage := range outages {
		r.LongestOutages = append(r.LongestOutages, Outage{show, stats.NewLatency(outage.Longest), outage.LongestStart.Seconds()})
	}
	slices.SortFunc(r.LongestOutages, func(a, b Outage) int { return cmp.Compare(b.Duration, a.Duration) })
	const reportedOutageCount = 5
	r.LongestOutages = r.LongestOutages[:min(len(r.LongestOutages), reportedOutageCount)]
}

func (r *Result) addFloors(requests []sales.Request) {
	type counts struct{ completed, changed, spanning float64 }
	windows := make([]counts, stats.CountWindows(len(r.Timeline)))
	for i := range requests {
		request := &requests[i]
		if request.Outcome != check.Committed {
			continue
		}
		second := int(r.Options.GetOffset(request.ScheduledAt) / time.Second)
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

// formatPeakWindows describes the windows that lie within the peak of a profile with a ramp.
func (r *Result) formatPeakWindows() string {
	profile := r.Options.Profile
	first := int((profile.Lead + profile.Ramp + time.Second - 1) / time.Second)
	end := min(int((profile.Lead+profile.Ramp+profile.Hold)/time.Second)-stats.WindowSeconds+1, len(r.WindowP99s))
	if profile.Ramp == 0 || first >= end {
		return ""
	}
	windows := stats.NewSamples(slices.Clone(r.WindowP99s[first:end]))
	return fmt.Sprintf("at the peak, the worst class's p99 by window: median %v, 90th percentile %v, highest %v\n",
		windows.GetQuantile(0.5), windows.GetQuantile(0.9), windows.GetQuantile(1))
}

func (r *Result) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "on-sale: schema=%s mix=%s style=%s hot_share=%g seed=%d rows=%d connections=%d\n",
		r.Schema, r.Traffic.Mix, r.Traffic.Style, r.Traffic.HotShare, r.Options.Seed, r.LoadedRowCount, r.Options.ConnectionCount*r.MergedShardCount)
	text.WriteString(r.Format(append(slices.Clone(r.Classes), r.HotShow)...))
	fmt.Fprintf(&text, "%d holds found their section sold out; in every window at least %.1f%% changed state and %.1f%% of those spanned partitions\n",
		r.SoldOutCount, 100*r.StateChangeShare, 100*r.SpanningShare)
	if len(r.LongestOutages) > 0 {
		outage := r.LongestOutages[0]
		fmt.Fprintf(&text, "longest outage: %v, show %d, from %.1f s\n", outage.Duration, outage.Show, outage.StartSeconds)
	}
	text.WriteString(formatHotShifts(r.HotShifts))
	fmt.Fprintf(&text, "worst 5 s window: p99 %v, class %s, from %d s\n", r.WorstClass.WorstWindowP99, r.WorstClass.Name, r.WorstClass.WorstWindowStart)
	text.WriteString(r.FormatSlowRequests(r.WorstClass))
	text.WriteString(r.formatPeakWindows())
	if r.VoidReason != "" {
		text.WriteString("VOID: " + r.VoidReason + "\n")
	}
	return text.String()
}
