package onsale

import (
	"fmt"
	"math"
	"sync"
	"time"

	"spate/internal/bench/refclock"
	"spate/internal/check/sales"
)

// clockSummary describes the measured clocks. Times are nanoseconds.
type clockSummary struct {
	processCount, requestCount, driftingCount int
	// An offset is the reference time minus the local time.
	minOffset, maxOffset int64
	// A widening is what the conversion added to a request's duration.
	maxWidening, totalWidening int64
}

var emptyClockSummary = clockSummary{minOffset: math.MaxInt64, maxOffset: math.MinInt64}

func (s *clockSummary) add(other clockSummary) {
	s.processCount += other.processCount
	s.requestCount += other.requestCount
	s.driftingCount += other.driftingCount
	s.totalWidening += other.totalWidening
	s.minOffset, s.maxOffset, s.maxWidening = min(s.minOffset, other.minOffset), max(s.maxOffset, other.maxOffset), max(s.maxWidening, other.maxWidening)
}

func (s clockSummary) String() string {
	round := func(nanoseconds int64) time.Duration { return time.Duration(nanoseconds).Round(10 * time.Microsecond) }
	text := fmt.Sprintf("clocks: %d processes measured offsets of %v to %v from the reference; the error bounds widen a request by %v on average and %v at most, "+
		"assuming that rates differ by at most %g%%", s.processCount, round(s.minOffset), round(s.maxOffset),
		round(s.totalWidening/int64(s.requestCount)), round(s.maxWidening), 100*refclock.MaxDrift)
	if s.driftingCount > 0 {
		text += fmt.Sprintf("; %d clocks exceeded that, and are bounded by the order of their probes alone", s.driftingCount)
	}
	return text
}

// convertToReferenceClock converts the requests of each process that probed a reference clock. It returns what the
// order of the requests then rests on, or nothing if no run was sharded or measured and clockSkew is 0.
func convertToReferenceClock(manifests []*runManifest, requests []sales.Request, clockSkew time.Duration) (notes []string, err error) {
	var conversions sync.WaitGroup
	defer conversions.Wait()
	summaries := make(chan clockSummary, len(manifests))
	clockURL, unmeasuredCount, hasShards := "", 0, false
	for i, shard := range splitByRun(manifests, requests) {
		measurements := manifests[i].Measurements
		if len(shard) == 0 || measurements == nil {
			continue
		}
		options := measurements.Options
		hasShards = hasShards || options.ShardCount > 1
		if options.ClockURL == "" {
			unmeasuredCount++
			continue
		}
		if clockURL != "" && options.ClockURL != clockURL {
			return nil, fmt.Errorf("the history has clock_url=%s and clock_url=%s: expected one reference clock", clockURL, options.ClockURL)
		}
		clockURL = options.ClockURL
		bounds, err := refclock.NewBounds(measurements.ClockProbes)
		if err != nil {
			return nil, fmt.Errorf("run_id=%d: %w", manifests[i].ID, err)
		}
		conversions.Go(func() { summaries <- convertRequests(shard, bounds) })
	}
	conversions.Wait()
	total := emptyClockSummary
	for range len(summaries) {
		total.add(<-summaries)
	}
	if clockURL != "" {
		notes = append(notes, total.String())
	}
	if unmeasuredCount > 0 && (hasShards || clockURL != "") {
		notes = append(notes, fmt.Sprintf("clocks: %d processes ran without --clock-url; the check assumes that their clocks are within --clock-skew=%v of all others",
			unmeasuredCount, clockSkew))
	} else if clockSkew > 0 {
		notes = append(notes, fmt.Sprintf("clocks: --clock-skew widens each request by %v", clockSkew))
	}
	return notes, nil
}

// convertRequests sets SentAt to the earliest possible reference time, and DoneAt to the latest.
func convertRequests(requests []sales.Request, bounds *refclock.Bounds) clockSummary {
	summary := emptyClockSummary
	summary.processCount = 1
	if bounds.ExceedsMaxDrift {
		summary.driftingCount = 1
	}
	for i := range requests {
		r := &requests[i]
		sentOffset, doneOffset := bounds.GetEarliest(r.SentAt)-r.SentAt, bounds.GetLatest(r.DoneAt)-r.DoneAt
		r.SentAt, r.DoneAt = r.SentAt+sentOffset, r.DoneAt+doneOffset
		offset, widening := (sentOffset+doneOffset)/2, doneOffset-sentOffset
		summary.add(clockSummary{requestCount: 1, minOffset: offset, maxOffset: offset, maxWidening: widening, totalWidening: widening})
	}
	return summary
}
