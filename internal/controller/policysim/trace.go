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
	// maxNodeRatio, if not 0, limits the nodes to that multiple of those that the peak needs.
	maxNodeRatio int
	// speedDeviation is the standard deviation of the logarithm of a node's speed, which changes within seconds.
	speedDeviation float64
	// machineShare, if not 0, makes all nodes share one machine with that share of the cores of the peak's nodes.
	machineShare float64
	// applicationCount applications with small tables each send applicationRate requests a second. Their tables start
	// on the first node, unless startsScattered is set. With isContended, every request of an application locks one row.
	applicationCount             int
	applicationRate              float64
	startsScattered, isContended bool
	// isUniform gives the same load to all shows that are not hot.
	isUniform bool
	// hasEarlyBursts reports each burst while only a few clients have turned to it.
	hasEarlyBursts bool
	// warmingTime is how long the moves of a large batch wait for their targets.
	warmingTime time.Duration
	// stolenShare is the part of its core that one node loses in the last stealTime of every stealInterval.
	stolenShare float64
	// hasRecordedSteal runs the nodes on the machines of recordedSteal.
	hasRecordedSteal bool
	// hasHandoffCosts charges the source of a move for it, and a new node for its cold start.
	hasHandoffCosts bool
	// hasCongestedMachine slows some nodes without stolen time. See applyCongestion.
	hasCongestedMachine bool
	// poolTime, if not 0, limits the requests in the cluster to those that arrive in that time at the peak.
	poolTime time.Duration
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

func newRampTrace() trace {
	return trace{name: "ramp", duration: 80 * time.Second, getRate: interpolate(point{0, 0.027}, point{20, 0.027}, point{44, 1})}
}

// newDipTrace returns the ramp with a rate that is multiplied by share for length, every interval from start. No backlog follows.
func newDipTrace(name string, start, length, interval time.Duration, share float64) trace {
	dipped := newRampTrace()
	getRampRate := dipped.getRate
	dipped.name, dipped.getRate = name, func(elapsed time.Duration) float64 {
		if elapsed >= start && (elapsed-start)%interval < length {
			return share * getRampRate(elapsed)
		}
		return getRampRate(elapsed)
	}
	return dipped
}

func listDipTraces() []trace {
	return []trace{
		newDipTrace("short-dip", 19500*time.Millisecond, 200*time.Millisecond, time.Hour, 0.5),
		newDipTrace("deep-dip", 19500*time.Millisecond, 500*time.Millisecond, time.Hour, 0),
		newDipTrace("long-dip", 18*time.Second, 2*time.Second, time.Hour, 0.5),
		newDipTrace("periodic-dips", 0, tick, time.Second, 0.3),
	}
}

// newOnSaleTrace returns the ramp with the handoffs and the burst reports of separate machines.
func newOnSaleTrace(name string, isUniform bool) trace {
	return trace{
		name: name, duration: 175 * time.Second, hotShowCount: 1, hotShare: 0.3, shiftInterval: 30 * time.Second,
		getRate:   interpolate(point{0, quietRate}, point{20, quietRate}, point{110, 1}),
		isUniform: isUniform, hasEarlyBursts: true, warmingTime: time.Second,
	}
}

func newStealTrace() trace {
	source := newOnSaleTrace("steal", false)
	source.hasRecordedSteal, source.maxNodeRatio = true, 2
	return source
}

func newColdNodeTrace() trace {
	source := newOnSaleTrace("cold-nodes", false)
	source.hasHandoffCosts, source.maxNodeRatio = true, 2
	return source
}

// newFullPoolTrace returns a step that takes riseSeconds, from clients whose pools suffice for the peak at 120 ms per request.
func newFullPoolTrace(name string, baseRate, riseSeconds float64) trace {
	return trace{
		name: name, duration: time.Minute, poolTime: 120 * time.Millisecond,
		getRate: interpolate(point{0, baseRate}, point{20, baseRate}, point{20 + riseSeconds, 1}),
	}
}

func listTraces() []trace {
	steady := interpolate(point{0, 1})
	idle := interpolate(point{0, 0})
	stall := interpolate(point{0, 1}, point{15, 1}, point{15.1, 0}, point{15.6, 0}, point{16.4, 1}, point{16.5, 2}, point{17.3, 2}, point{17.4, 1})
	tooth := interpolate(point{0, 0.3}, point{59, 1}, point{60, 0.3})
	return append([]trace{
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
		newRampTrace(),
		newOnSaleTrace("on-sale", false),
		newOnSaleTrace("uniform-on-sale", true),
		newStealTrace(),
		newColdNodeTrace(),
		{name: "congested-machine", duration: 2 * time.Minute, getRate: steady, startsAtPeak: true, maxNodeRatio: 1, hasCongestedMachine: true},
		{
			name: "early-bursts", duration: 3 * time.Minute, getRate: steady, startsAtPeak: true,
			hotShowCount: 1, hotShare: 0.3, shiftInterval: 15 * time.Second, hasEarlyBursts: true, warmingTime: time.Second,
		},
		{name: "slow-node", duration: 3 * time.Minute, getRate: steady, startsAtPeak: true, maxNodeRatio: 1, stolenShare: 0.75, warmingTime: time.Second},
		{name: "slow-ramp", duration: 3 * time.Minute, getRate: interpolate(point{0, 0.3}, point{20, 0.3}, point{80, 1})},
		{name: "short-rise", duration: time.Minute, getRate: interpolate(point{0, 0.027}, point{20, 0.027}, point{21, 0.068}, point{22, 0.027})},
		{name: "step", duration: time.Minute, getRate: interpolate(point{0, 0.5}, point{20, 0.5}, point{20.1, 1})},
		{
			name: "stalls", duration: 3 * time.Minute, startsAtPeak: true,
			getRate: func(elapsed time.Duration) float64 { return stall(elapsed % (20 * time.Second)) },
		},
		{name: "overload", duration: 3 * time.Minute, getRate: interpolate(point{0, 9}), startsAtPeak: true, maxNodeRatio: 1, speedDeviation: 0.2},
		{name: "noisy", duration: 3 * time.Minute, getRate: interpolate(point{0, 2}), startsAtPeak: true, maxNodeRatio: 1, speedDeviation: 0.3},
		{name: "shared-machine", duration: 3 * time.Minute, getRate: steady, startsAtPeak: true, machineShare: 0.6},
		{name: "small-tables", duration: time.Minute, getRate: idle, applicationCount: 1, applicationRate: 6000, isContended: true},
		{
			name: "scattered-tables", duration: time.Minute, getRate: idle,
			applicationCount: 1, applicationRate: 3000, isContended: true, startsScattered: true,
		},
		{name: "applications", duration: time.Minute, getRate: idle, applicationCount: 4, applicationRate: 3500, isContended: true},
		newFullPoolTrace("full-pools", 0.03, 1),
		newFullPoolTrace("sudden-full-pools", quietRate, 0.1),
	}, listDipTraces()...)
}
