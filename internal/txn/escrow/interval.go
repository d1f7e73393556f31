package escrow

import "spate/internal/kv"

func newUnboundedInterval() kv.Interval { return kv.Interval{Min: -unbounded, Max: unbounded} }

func addIntervals(a, b kv.Interval) kv.Interval {
	return kv.Interval{Min: a.Min + b.Min, Max: a.Max + b.Max}
}

// subtractIntervals is the inverse of addIntervals.
func subtractIntervals(a, b kv.Interval) kv.Interval {
	return kv.Interval{Min: a.Min - b.Min, Max: a.Max - b.Max}
}

func intersectIntervals(a, b kv.Interval) kv.Interval {
	return kv.Interval{Min: max(a.Min, b.Min), Max: min(a.Max, b.Max)}
}

func spanIntervals(a, b kv.Interval) kv.Interval {
	return kv.Interval{Min: min(a.Min, b.Min), Max: max(a.Max, b.Max)}
}

func isEmpty(interval kv.Interval) bool { return interval.Min > interval.Max }

func containsInterval(outer, inner kv.Interval) bool {
	return outer.Min <= inner.Min && inner.Max <= outer.Max
}

// shiftInterval returns interval, clamped to the unbounded magnitude, plus amount.
func shiftInterval(interval kv.Interval, amount int64) kv.Interval {
	clamp := func(value int64) int64 { return min(max(value, -unbounded), unbounded) }
	return kv.Interval{Min: clamp(interval.Min) + amount, Max: clamp(interval.Max) + amount}
}
