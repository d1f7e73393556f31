package lsm

import (
	"slices"

	"spate/internal/kv/tuning"
)

// A cold read takes a GET in each run that may hold its keys. Runs are therefore also merged once the GETs that a merge would have saved
// have cost as much as the merge, at limits.pageBytes each. See journal/decisions/aged-reads.md.

// planMissMerges plans nothing unless the full cache has missed since the last call, or while requests queue.
func (p *planner) planMissMerges(views []*View) {
	missCount := p.Counters.CapacityMisses.Load()
	if missCount == p.plannedMissCount || !p.switches.IsEnabled(tuning.MissCompactions) || p.IsOverloaded != nil && p.IsOverloaded() {
		return
	}
	p.plannedMissCount = missCount
	var candidates []mergeCandidate
	for _, view := range views {
		for index := range view.segments {
			current := &view.segments[index]
			runs := current.listRuns()
			runs = runs[:p.running.countUnreadRuns(runs, current.routes)]
			if first, end, savedBytes := p.chooseMissedRuns(runs); first < end {
				costBytes := p.limits.estimateMergeBytes(runs[first:end])
				candidates = append(candidates, mergeCandidate{view.planRuns(current, first, end), costBytes, float64(savedBytes) / float64(costBytes+minTableCostBytes)})
			}
		}
	}
	p.addCandidates(candidates)
}

// chooseMissedRuns returns the range of runs whose merge has the highest net saving. It is empty if none has any.
func (p *planner) chooseMissedRuns(runs []layer) (first, end int, savedBytes int64) {
	missCounts := make([]int64, 0, maxRunCount)
	for index := range runs {
		missCounts = append(missCounts, runs[index].countMisses())
	}
	var bestNetBytes int64
	for start := range runs {
		var total, costBytes int64
		for last := start; last < min(len(runs), start+maxRunCount); last++ {
			total, costBytes = total+missCounts[last], costBytes+p.limits.estimateMergeBytes(runs[last:last+1])
			saved := (total - slices.Max(missCounts[start:last+1])) * int64(p.limits.pageBytes)
			if saved-costBytes > bestNetBytes && p.limits.canMerge(runs[start:last+1], p.retention.Horizon) {
				first, end, savedBytes, bestNetBytes = start, last+1, saved, saved-costBytes
			}
		}
	}
	return first, end, savedBytes
}

// countMisses estimates the misses of a run within its segment.
func (l *layer) countMisses() (total int64) {
	for index := range l.tables {
		total += int64(l.tables[index].missCount.Load())
	}
	if total == 0 {
		return 0
	}
	return scaleBytes(total, l.bytes, l.getWholeBytes())
}
