package onsale

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"spate/internal/bench/stats"
	"spate/internal/check/sales"
)

const (
	// The hot show has recovered once the p99 of its requests in the following recoveryWindow is below
	// recoveredLatency. recoveryStep is the precision of that time.
	recoveredLatency stats.Latency = 100_000
	recoveryWindow                 = time.Second
	recoveryStep                   = 10 * time.Millisecond
)

// HotShift describes the requests for a show from the time at which it became hot.
type HotShift struct {
	StartSeconds float64 `json:"start_s"`
	// FirstSecondP99 is the p99 of the requests scheduled in the first recoveryWindow.
	FirstSecondP99 stats.Latency `json:"first_second_p99_ms"`
	// Recovery is infinite if the show did not recover while it was hot.
	Recovery stats.Latency `json:"recovery_ms"`
}

// timedLatency is the latency of a request that was scheduled at offset from the start of the run.
type timedLatency struct {
	offset  time.Duration
	latency stats.Latency
}

func (r *Result) addHotShifts(requests []sales.Request) {
	var hot []timedLatency
	for i := range requests {
		if request := &requests[i]; request.IsHot {
			hot = append(hot, timedLatency{r.Options.GetOffset(request.ScheduledAt), getCompletion(request).GetLatency()})
		}
	}
	r.HotShifts = measureHotShifts(hot, r.Traffic.HotInterval)
}

// measureHotShifts describes each shift that at least recoveryWindow of requests follow. It sorts requests.
func measureHotShifts(requests []timedLatency, interval time.Duration) (shifts []HotShift) {
	slices.SortFunc(requests, func(a, b timedLatency) int { return cmp.Compare(a.offset, b.offset) })
	search := func(offset time.Duration) int {
		index, _ := slices.BinarySearchFunc(requests, offset, func(r timedLatency, offset time.Duration) int { return cmp.Compare(r.offset, offset) })
		return index
	}
	getP99 := func(start time.Duration) stats.Latency {
		var latencies []stats.Latency
		for _, request := range requests[search(start):search(start+recoveryWindow)] {
			latencies = append(latencies, request.latency)
		}
		return stats.NewSamples(latencies).GetQuantile(0.99)
	}
	slowCounts := make([]int32, len(requests)+1) // of the requests before each index
	for index, request := range requests {
		if slowCounts[index+1] = slowCounts[index]; request.latency >= recoveredLatency {
			slowCounts[index+1]++
		}
	}
	isRecovered := func(start time.Duration) bool {
		first, end := search(start), search(start+recoveryWindow)
		return int(slowCounts[end]-slowCounts[first]) <= (end-first)/100
	}
	for start := interval; search(start+recoveryWindow) < len(requests); start += interval {
		shift := HotShift{StartSeconds: start.Seconds(), FirstSecondP99: getP99(start), Recovery: stats.Infinite}
		for elapsed := time.Duration(0); elapsed < interval && search(start+elapsed+recoveryWindow) < len(requests); elapsed += recoveryStep {
			if isRecovered(start + elapsed) {
				shift.Recovery = stats.NewLatency(elapsed)
				break
			}
		}
		shifts = append(shifts, shift)
	}
	return shifts
}

func formatHotShifts(shifts []HotShift) string {
	if len(shifts) == 0 {
		return ""
	}
	var parts []string
	for _, shift := range shifts {
		parts = append(parts, fmt.Sprintf("%.0f (%.0f)", shift.Recovery.Milliseconds(), shift.FirstSecondP99.Milliseconds()))
	}
	return fmt.Sprintf("hot shifts, ms until p99 is below %v (p99 of the first second): %s\n", recoveredLatency, strings.Join(parts, ", "))
}
