package lsm

import (
	"cmp"
	"slices"
	"time"
)

const (
	// A file is sparse if this node uses less than 1/sparseRatio of it.
	sparseRatio    = 4
	minSparseBytes = 64 << 10
	// reclaimDelay keeps reclamation out of a spike: after a move, the shared files look sparse to both nodes.
	reclaimDelay    = 5 * time.Minute
	reclaimInterval = 5 * time.Second
)

// reclaimer holds the state of the compactions that no flush calls for.
type reclaimer struct {
	nextPass    time.Time
	sparseSince map[FileID]time.Time
	// dividedSince holds the first route of each group of segments that could be united.
	dividedSince map[string]time.Time
}

// planReclamation returns a compaction, possibly without jobs, that frees storage or shortens reads.
func (s *Store) planReclamation(views []*View, retention Retention, now time.Time) *Compaction {
	r, planned, dividedSince := &s.reclaimer, &Compaction{}, map[string]time.Time{}
	r.nextPass = now.Add(reclaimInterval)
	r.findSparseFiles(views, now)
	for _, view := range views {
		for remaining := view.segments; len(remaining) > 0; {
			group := cutSegmentGroup(&remaining)
			if start := string(group[0].routes.Start); s.limits.canUnite(group, retention.Horizon) {
				dividedSince[start] = cmp.Or(r.dividedSince[start], now)
				if now.Sub(dividedSince[start]) >= reclaimDelay {
					planned.addJob(view.planUnion(group))
					continue
				}
			}
			for index := range group {
				current := &group[index]
				if next := cmp.Or(s.planGarbage(view, current, retention), r.planSparseTables(view, current, now)); next != nil {
					planned.addJob(next)
				}
			}
		}
	}
	r.dividedSince = dividedSince
	return planned
}

func (r *reclaimer) findSparseFiles(views []*View, now time.Time) {
	// deficits holds the bytes that each file lacks to be dense enough.
	deficits := map[FileID]int64{}
	for _, view := range views {
		for _, current := range view.segments {
			for _, l := range current.listRuns() {
				getShare := l.estimateShares(current.routes)
				for index := range l.tables {
					t := &l.tables[index]
					if t.reference.FileBytes < minSparseBytes {
						continue
					}
					deficit, isKnown := deficits[t.tail.file]
					if !isKnown {
						deficit = int64(t.reference.FileBytes) / sparseRatio
					}
					deficits[t.tail.file] = deficit - int64(getShare(t)*float64(t.reference.getStoredBytes()))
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

// planSparseTables returns a job that rewrites consecutive tables of current whose files have long been sparse, and no
// others. It returns nil if there are none.
func (r *reclaimer) planSparseTables(view *View, current *segment, now time.Time) *job {
	// findSparse returns the first range of such tables in run.
	findSparse := func(run *layer) (first, end int) {
		for index := range run.tables {
			since, isSparse := r.sparseSince[run.tables[index].tail.file]
			switch {
			case isSparse && now.Sub(since) >= reclaimDelay:
				end = index + 1
			case first < end:
				return first, end
			default:
				first, end = index+1, index+1
			}
		}
		return first, end
	}
	runs := current.listRuns()
	for depth := range runs {
		first, end := findSparse(&runs[depth])
		if first == end {
			continue
		}
		if end-first < len(runs[depth].tables) {
			planned := view.planRuns(current, depth, depth+1)
			planned.narrowToTables(first, end)
			return planned
		}
		runCount := slices.IndexFunc(runs[depth:], func(run layer) bool {
			first, end := findSparse(&run)
			return end-first < len(run.tables) || run.maxEntryBytes > minSparseBytes
		})
		if runCount < 0 {
			runCount = len(runs) - depth
		}
		return view.planRuns(current, depth, depth+max(runCount, 1))
	}
	return nil
}
