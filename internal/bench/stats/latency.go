// Package stats computes exact latency percentiles, sliding windows and outages from the requests
// of a run.
package stats

import (
	"math"
	"slices"
	"sort"
	"strconv"
	"time"

	"spate/internal/base/latency"
)

// Latency is a duration in microseconds. In JSON it is a number of milliseconds, or "inf".
type Latency uint32

const (
	// Infinite is the latency of a request that failed or was never sent.
	Infinite Latency = math.MaxUint32
	// GoodputLimit is the highest latency that counts as goodput.
	GoodputLimit Latency = 1_000_000
)

// NewLatency converts the duration of a request that succeeded.
func NewLatency(duration time.Duration) Latency {
	return Latency(min(max(duration.Microseconds(), 0), int64(Infinite)-1))
}

// Milliseconds returns the latency in milliseconds, or +Inf.
func (l Latency) Milliseconds() float64 {
	if l == Infinite {
		return math.Inf(1)
	}
	return float64(l) / 1000
}

func (l Latency) String() string {
	if l == Infinite {
		return "inf"
	}
	return strconv.FormatFloat(l.Milliseconds(), 'f', 1, 64) + " ms"
}

// MarshalJSON implements json.Marshaler.
func (l Latency) MarshalJSON() ([]byte, error) {
	if l == Infinite {
		return []byte(`"inf"`), nil
	}
	return strconv.AppendFloat(nil, l.Milliseconds(), 'f', -1, 64), nil
}

// Samples is a multiset of latencies, stored as sorted slices so that adjacent seconds combine
// into a window without copying.
type Samples [][]Latency

// NewSamples sorts latencies in place and wraps them.
func NewSamples(latencies []Latency) Samples {
	slices.Sort(latencies)
	return Samples{latencies}
}

// CountUpTo returns the number of latencies that do not exceed limit.
func (s Samples) CountUpTo(limit Latency) int {
	count := 0
	for _, sorted := range s {
		count += sort.Search(len(sorted), func(i int) bool { return sorted[i] > limit })
	}
	return count
}

// GetQuantile returns the nearest-rank quantile for a fraction in (0, 1], or 0 if s is empty.
func (s Samples) GetQuantile(fraction float64) Latency {
	rank := latency.GetRank(s.CountUpTo(Infinite), fraction)
	return Latency(sort.Search(int(Infinite), func(limit int) bool { return s.CountUpTo(Latency(limit)) >= rank }))
}
