package main

import "time"

// trace is a workload over time.
type trace struct {
	name     string
	duration time.Duration
	// getRate returns the request rate as a share of the peak.
	getRate func(elapsed time.Duration) float64
	// startsAtPeak starts the run with the nodes that the peak needs, instead of the minimum.
	startsAtPeak bool
	// hotShowCount shows share hotShare of the requests, and change every shiftInterval.
	hotShowCount  int
	hotShare      float64
	shiftInterval time.Duration
	// isSingleRow puts all of a hot show's load on one row.
	isSingleRow bool
}

// quietRate is 3,000 requests a second, relative to a peak of 400,000.
const quietRate = 0.0075

// point is a rate at a second of a trace.
type point struct{ second, rate float64 }

// interpolate returns a rate that is linear between points and constant after the last.
func interpolate(points ...point) func(time.Duration) float64 {
	return func(elapsed time.Duration) float64 {
		for index, next := range points[1:] {
			if previous := points[index]; elapsed.Seconds() < next.second {
				return previous.rate + (next.rate-previous.rate)*(elapsed.Seconds()-previous.second)/(next.second-previous.second)
			}
		}
		return points[len(points)-1].rate
	}
}

func listTraces() []trace {
	steady := interpolate(point{0, 1})
	tooth := interpolate(point{0, 0.3}, point{59, 1}, point{60, 0.3})
	return []trace{
		{name: "steady", duration: 10 * time.Minute, getRate: steady, startsAtPeak: true},
		{
			name: "spike", duration: 12 * time.Minute, hotShowCount: 1, hotShare: 0.3, shiftInterval: 30 * time.Second,
			getRate: interpolate(point{0, quietRate}, point{20, quietRate}, point{110, 1}, point{230, 1}, point{235, quietRate}),
		},
		{name: "several-hot", duration: 3 * time.Minute, getRate: steady, startsAtPeak: true, hotShowCount: 5, hotShare: 0.3, shiftInterval: 30 * time.Second},
		{name: "shift-5s", duration: 3 * time.Minute, getRate: steady, startsAtPeak: true, hotShowCount: 1, hotShare: 0.3, shiftInterval: 5 * time.Second},
		{name: "shift-5m", duration: 11 * time.Minute, getRate: steady, startsAtPeak: true, hotShowCount: 1, hotShare: 0.3, shiftInterval: 5 * time.Minute},
		{
			name: "hot-row", duration: 3 * time.Minute, getRate: steady, startsAtPeak: true,
			hotShowCount: 1, hotShare: 0.1, shiftInterval: time.Hour, isSingleRow: true,
		},
		{
			name: "sawtooth", duration: 5 * time.Minute, startsAtPeak: true,
			getRate: func(elapsed time.Duration) float64 { return tooth(elapsed % time.Minute) },
		},
		{
			name: "false-start", duration: 8 * time.Minute,
			getRate: interpolate(point{0, quietRate}, point{20, quietRate}, point{30, 0.11}, point{32, quietRate}),
		},
	}
}
