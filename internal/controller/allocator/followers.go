package allocator

import (
	"bytes"
	"slices"

	"spate/internal/kv/keys"
)

const (
	// An interval of routes belongs to a set of transactions if their uses of it exceed mismatchWeight times those of
	// other transactions by minIntervalScore.
	mismatchWeight   = 3
	minIntervalScore = 12
)

// canDivide reports whether two routes differ in their shard, or in their first key column outside a spread shard. What a
// sample shows of a finer interval, such as the newest orders of a tenant, does not last.
func canDivide(lower, upper []byte) bool {
	depth := 1
	if isInSpreadShard(upper) {
		depth = 0
	}
	return len(upper) >= keys.GroupLength && bytes.Compare(keys.TruncateRoute(upper, depth), lower) > 0
}

// interval holds the uses of a range from index first up to end.
type interval struct{ first, end int }

// findIntervals returns the intervals of uses that belong to the matching transactions. They maximize the sum of their
// scores, less a penalty for each (the Viterbi algorithm with two states).
func findIntervals(uses []*use, matches func(*use) bool, canDivide func(lower, upper []byte) bool) (intervals []interval) {
	// The best solutions up to the present use: that whose last interval has ended, and that whose last one began at first.
	var closed, open []interval
	// Among many uses, some consecutive ones match by chance. Those of one shard must be enough.
	penalty := max(minIntervalScore, len(uses)/keys.ShardCount/4)
	closedScore, openScore, first := 0, -penalty, 0
	for index := 1; index <= len(uses); index++ {
		switch current := uses[index-1]; {
		case index > 1 && uses[index-2].transaction == current.transaction:
		case matches(current):
			openScore++
		default:
			openScore -= mismatchWeight
		}
		switch {
		case index < len(uses) && !canDivide(uses[index-1].route, uses[index].route):
		case openScore > closedScore:
			closed = append(open, interval{first, index}) //nolint:gocritic // closed extends open, and replaces its last extension
			closedScore = openScore
		case closedScore-penalty > openScore:
			open = slices.Grow(closed, 1)
			openScore = closedScore - penalty
			first = index
		}
	}
	return closed
}

// findSegments returns the segments of r that belong to the matching transactions, and can still move.
func (r *Range) findSegments(matches func(*use) bool, canDivide func(lower, upper []byte) bool) (segments []*segment) {
	if r.IsBusy || r.isHeld {
		return nil
	}
	for _, found := range findIntervals(r.uses, matches, canDivide) {
		first, end := r.divideNear(found.first, canDivide), r.divideNear(found.end, canDivide)
		for index := first; index < end; index += len(r.uses[index].segment.uses) {
			if current := r.uses[index].segment; !current.isMoved() && !slices.Contains(segments, current) {
				segments = append(segments, current)
			}
		}
	}
	return segments
}

// divideNear starts a segment at a use near index, and returns the index of that use. Stray transactions blur the end of an
// interval, so it prefers an existing boundary, and then a short one.
func (r *Range) divideNear(index int, canDivide func(lower, upper []byte) bool) int {
	best := index
	var bestRoute []byte
	for step := range minIntervalScore {
		candidate := index + (step+1)/2*(1-step%2*2) // index, index-1, index+1, ...
		if candidate == 0 || candidate == len(r.uses) || r.uses[candidate-1].segment != r.uses[candidate].segment {
			return candidate
		}
		lower, upper := r.uses[candidate-1].route, r.uses[candidate].route
		route, _ := findSeparator(lower, upper)
		if route != nil && canDivide(lower, upper) && (bestRoute == nil || len(route) < len(bestRoute)) {
			best, bestRoute = candidate, route
		}
	}
	divided := r.uses[best].segment
	if bestRoute == nil {
		return countUsesBelow(r.uses, divided.start)
	}
	divided.divideAt(bestRoute, sumRates(divided.uses[countUsesBelow(divided.uses, bestRoute):])/sumRates(divided.uses))
	return best
}

func sumRates(uses []*use) (rate float64) {
	for _, current := range uses {
		rate += current.transaction.rate
	}
	return rate
}

// selectTransactions returns the transactions that use segments, and gives them a new p.mark.
func (p *planner) selectTransactions(segments []*segment) (selected []*transaction) {
	p.mark++
	for _, current := range segments {
		for _, used := range current.uses {
			if used.transaction.mark != p.mark {
				used.transaction.mark = p.mark
				selected = append(selected, used.transaction)
			}
		}
	}
	return selected
}

// addFollowers returns seed and the parts of other ranges that belong to its transactions: the rows of the same tenant in other
// tables, or the same shard of each index.
func (p *planner) addFollowers(seed *segment) []*segment {
	segments := []*segment{seed}
	if len(seed.uses) < minIntervalScore {
		return segments
	}
	useCounts := map[*Range]int{}
	var candidates []*Range
	for _, selected := range p.selectTransactions(segments) {
		for _, current := range selected.uses {
			used := current.segment.parent
			useCounts[used]++
			if useCounts[used] == minIntervalScore && used != seed.parent {
				candidates = append(candidates, used)
			}
		}
	}
	for _, candidate := range candidates {
		segments = append(segments, candidate.findSegments(func(current *use) bool { return current.transaction.mark == p.mark }, canDivide)...)
	}
	return segments
}
