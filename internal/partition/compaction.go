package partition

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"
)

const (
	// compactionBytes bounds the input of one compaction, unless a single job exceeds it.
	compactionBytes = 64 << 20
	// A run up to smallRunBytes costs less to rewrite than to keep apart.
	smallRunBytes = 4 << 10
	// Neighbouring segments up to uniteBytes in all are rewritten as one.
	uniteBytes = 16 << 20

	// A file is sparse if this node uses less than 1/sparseRatio of it.
	sparseRatio    = 4
	minSparseBytes = 64 << 10
	// reclaimDelay keeps reclamation out of a spike: after a move, the shared files look sparse to both nodes.
	reclaimDelay    = 5 * time.Minute
	reclaimInterval = 30 * time.Second
)

// Compaction is a plan to merge runs of many partitions.
type Compaction struct {
	jobs       []*job
	inputBytes int64
}

// reclaimer finds the files that a few live tables keep from being deleted.
type reclaimer struct {
	nextPass    time.Time
	sparseSince map[FileID]time.Time
}

// addJob reports whether c had room for added.
func (c *Compaction) addJob(added *job) bool {
	if len(c.jobs) > 0 && c.inputBytes+added.inputBytes > compactionBytes {
		return false
	}
	c.jobs, c.inputBytes = append(c.jobs, added), c.inputBytes+added.inputBytes
	return true
}

// PlanCompaction returns the most useful compaction of partitions, or nil if none is worth doing.
// partitions must be all those of the node. The caller must hold its mutex.
func (s *Store) PlanCompaction(partitions []*Partition) *Compaction {
	if now := time.Now(); !now.Before(s.reclaimer.nextPass) {
		if planned := s.reclaimer.plan(partitions, now); planned != nil {
			return planned
		}
	}
	type candidate struct {
		job      *job
		runCount int
	}
	var candidates []candidate
	for _, p := range partitions {
		for remaining := p.view.segments; len(remaining) > 0; {
			group := cutSegmentGroup(&remaining)
			runCount := 0
			for index := range group {
				runCount = max(runCount, len(group[index].listRuns()))
			}
			if runCount > s.limits.runCount {
				count := chooseRunCount(group[0].listRuns(), s.limits.runCount)
				candidates = append(candidates, candidate{p.planJob(group, count), runCount})
			}
		}
	}
	if len(candidates) == 0 {
		return nil
	}
	slices.SortStableFunc(candidates, func(a, b candidate) int { return cmp.Compare(b.runCount, a.runCount) })
	planned := &Compaction{}
	for _, next := range candidates {
		planned.addJob(next.job)
	}
	return planned
}

// Compact writes the files that c plans, in bounded memory.
func (s *Store) Compact(ctx context.Context, c *Compaction, retention Retention) (*Rewrite, error) {
	// Route order keeps the tails of neighbours, which tend to move together, close in the file.
	slices.SortFunc(c.jobs, func(a, b *job) int { return slices.Compare(a.pieces[0].routes.Start, b.pieces[0].routes.Start) })
	return s.runJobs(ctx, c.jobs, retention, s.limits.fileBytes, true)
}

// listRuns returns the layers below the oldest memtable.
func (s *segment) listRuns() []layer {
	first := len(s.layers)
	for first > 0 && s.layers[first-1].memory == nil {
		first--
	}
	return s.layers[first:]
}

// cutSegmentGroup removes and returns the first of segments with the neighbours it should be united with.
func cutSegmentGroup(segments *[]segment) []segment {
	all, count := *segments, 1
	if len(all) > 1 {
		for total := sumBytes(all[0].layers); count < len(all); count++ {
			if total += sumBytes(all[count].layers); total > uniteBytes {
				break
			}
		}
	}
	*segments = all[count:]
	return all[:count]
}

// planJob returns the job that merges the newest runCount runs of a single segment, or all runs of several.
func (p *Partition) planJob(group []segment, runCount int) *job {
	planned := &job{oldestSnapshot: p.view.oldestSnapshot}
	for index := range group {
		runs := group[index].listRuns()
		if len(group) > 1 {
			runCount = len(runs)
		}
		planned.addPiece(group[index].routes, runs[:runCount], runCount == len(runs))
	}
	return planned
}

// chooseRunCount returns how many of the newest runs to merge so that at most limit remain. It
// includes an older run while that is not much larger than the newer ones together. The factor
// spreads the sizes from the newest run to the total over limit tiers.
func chooseRunCount(runs []layer, limit int) int {
	if len(runs) <= limit {
		return len(runs)
	}
	count := len(runs) - limit + 1
	merged := sumBytes(runs[:count])
	factor := max(1, math.Pow(float64(sumBytes(runs))/float64(max(runs[0].bytes, smallRunBytes)), 1/float64(limit))/1.5)
	for ; count < len(runs) && float64(runs[count].bytes) <= max(factor*float64(merged), smallRunBytes); count++ {
		merged += runs[count].bytes
	}
	return count
}

// plan returns a compaction that releases files which have long been sparse and unites the segments
// of partitions that were merged long ago, or nil.
func (r *reclaimer) plan(partitions []*Partition, now time.Time) *Compaction {
	r.nextPass = now.Add(reclaimInterval)
	r.findSparseFiles(partitions, now)
	planned := &Compaction{}
	for _, p := range partitions {
		for remaining := p.view.segments; len(remaining) > 0; {
			group := cutSegmentGroup(&remaining)
			runCount := r.countRunsToReclaim(group[0].listRuns(), now)
			if len(group) > 1 && now.Sub(p.createdAt) < reclaimDelay || len(group) == 1 && runCount == 0 {
				continue
			}
			if !planned.addJob(p.planJob(group, runCount)) {
				r.nextPass = now.Add(reclaimInterval / 6)
				return planned
			}
		}
	}
	if len(planned.jobs) == 0 {
		return nil
	}
	return planned
}

func (r *reclaimer) findSparseFiles(partitions []*Partition, now time.Time) {
	// deficits holds the bytes that each file lacks to be dense enough.
	deficits := map[FileID]int64{}
	for _, p := range partitions {
		for _, current := range p.view.segments {
			for _, l := range current.layers {
				wholeBytes := l.getWholeBytes()
				for index := range l.tables {
					t := &l.tables[index]
					if t.reference.FileBytes < minSparseBytes {
						continue
					}
					deficit, isKnown := deficits[t.tail.file]
					if !isKnown {
						deficit = int64(t.reference.FileBytes) / sparseRatio
					}
					deficits[t.tail.file] = deficit - scaleBytes(int64(t.reference.TableBytes), l.bytes, wholeBytes)
				}
			}
		}
	}
	sparseSince := map[FileID]time.Time{}
	for file, deficit := range deficits {
		if deficit > 0 {
			sparseSince[file] = cmp.Or(r.sparseSince[file], now)
		}
	}
	r.sparseSince = sparseSince
}

// countRunsToReclaim returns the number of runs down to the oldest in a file that has long been sparse.
func (r *reclaimer) countRunsToReclaim(runs []layer, now time.Time) int {
	for depth, run := range slices.Backward(runs) {
		for index := range run.tables {
			if since, isSparse := r.sparseSince[run.tables[index].tail.file]; isSparse && now.Sub(since) >= reclaimDelay {
				return depth + 1
			}
		}
	}
	return 0
}
