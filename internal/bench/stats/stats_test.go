package stats

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestQuantilesAreExact(t *testing.T) {
	var series Series
	for i := range 1000 {
		series.Add(time.Duration(i%7)*time.Second, Latency(1000-i))
	}
	summary := series.Summarize("all")
	require.Equal(t, []Latency{500, 990, 999, 1000}, []Latency{summary.P50, summary.P99, summary.P999, summary.Max})
	require.Zero(t, new(Series).Summarize("empty").Max)
}

func TestWorstWindowFindsFailuresThatTheTotalHides(t *testing.T) {
	var series Series
	for second := range 60 {
		for i := range 100 {
			latency := Latency(1000)
			// Neither second has enough failures alone; only the window from second 22 has both.
			if (second == 22 || second == 26) && i < 3 {
				latency = Infinite
			} else if second == 40 && i == 0 {
				latency = GoodputLimit + 1
			}
			series.Add(time.Duration(second)*time.Second, latency)
		}
	}
	summary := series.Summarize("all")
	require.Equal(t, Latency(1000), summary.P99)
	require.Equal(t, Infinite, summary.WorstWindowP99)
	require.Equal(t, 22, summary.WorstWindowStart)
	require.Equal(t, []int{6000, 5994, 5993}, []int{summary.RequestCount, summary.CompletedCount, summary.GoodCount})
	encoded, err := json.Marshal(summary.Seconds[21:23])
	require.NoError(t, err)
	require.JSONEq(t, `[{"offered":100,"goodput":100,"p99_ms":1,"max_ms":1},{"offered":100,"goodput":97,"p99_ms":"inf","max_ms":"inf"}]`, string(encoded))
}

func TestOutage(t *testing.T) {
	type request struct {
		scheduled, done time.Duration
		succeeded       bool
	}
	tests := []struct {
		name     string
		expected time.Duration
		requests []request
	}{
		{"idle time is no outage", 5, []request{{0, 5, true}, {100, 103, true}}},
		{"a slow request among successes is no outage", 10, []request{{0, 10, true}, {10, 20, true}, {0, 25, true}}},
		{"overlapping failures join", 90, []request{{0, 10, true}, {5, 50, false}, {40, 90, false}, {80, 100, true}}},
		{"idle time ends a failure", 20, []request{{0, 20, false}, {500, 510, true}}},
	}
	for _, test := range tests {
		var tracker OutageTracker
		for _, r := range test.requests {
			tracker.Add(r.scheduled, r.done, r.succeeded)
		}
		require.Equal(t, test.expected, tracker.Longest, test.name)
	}
}
