package lsm

import (
	"cmp"
	"slices"
	"time"

	"spate/internal/kv/keys"
)

const (
	// A file is sparse if this node uses less than 1/sparseRatio of it.
	sparseRatio    = 4
	minSparseBytes = 64 << 10
	// reclaimDelay keeps reclamation out of a spike: after a move, the shared files look sparse to both nodes.
	reclaimDelay    = 5 * time.Minute
	reclaimInterval = 5 * time.Second
	// A pass visits every table. After one that finds nothing, reclaimIntervalPerTable bounds their share of the CPU time.
	reclaimIntervalPerTable = 500 * time.Microsecond
)

// reclaimer holds the state of the compactions that no flush calls for.
type reclaimer struct {
	nextPass    time.Time
	sparseSince map[FileID]time.Time
	// sparseFiles holds the files that have been sparse for reclaimDelay. Jobs share it, so each pass replaces it.
	sparseFiles map[FileID]bool
	// sharedSince holds the tails of the tables that may keep blobs outside their segments alive.
	sharedSince map[blockAddress]time.Time
	// dividedSince holds the first route of each group of segments that could be united.
	dividedSince map[string]time.Time
}

// planReclamation adds the jobs that free storage or shorten reads.
func (p *planner) planReclamation(views []*View, now time.Time) {
	r, dividedSince := &p.reclaimer, map[string]time.Time{}
	tableCount := r.findSparseFiles(views, now)
	for _, view := range views {
		for remaining := view.segments; len(remaining) > 0; {
			group := cutSegmentGroup(&remaining)
			if start := string(group[0].routes.Start); p.limits.canUnite(group, p.retention.Horizon) {
				dividedSince[start] = cmp.Or(r.dividedSince[start], now)
				if now.Sub(dividedSince[start]) >= reclaimDelay {
					union := view.planUnion(group)
					p.addJob(union, union.inputBytes)
					continue
				}
			}
			for index := range group {
				current := &group[index]
				if next := cmp.Or(p.planGarbage(view, current, p.retention), r.planSparseTables(view, current, now)); next != nil {
					next.sparseFiles = r.sparseFiles
					p.addJob(next, next.inputBytes)
				}
			}
		}
	}
	r.dividedSince = dividedSince
	switch {
	case p.getResult() == nil && p.running == nil:
		r.nextPass = now.Add(max(reclaimInterval, time.Duration(tableCount)*reclaimIntervalPerTable))
	case len(p.large.jobs) == 0 || len(p.small.jobs) == 0: // Otherwise the next call plans the small jobs again.
		r.nextPass = now.Add(reclaimInterval)
	}
}

func (r *reclaimer) findSparseFiles(views []*View, now time.Time) (tableCount int) {
	// deficits holds the bytes that each file lacks to be dense enough.
	deficits, sharedSince := map[FileID]int64{}, map[blockAddress]time.Time{}
	addUse := func(file FileID, fileBytes, usedBytes int64) {
		if fileBytes < minSparseBytes {
			return
		}
		deficit, isKnown := deficits[file]
		if !isKnown {
			deficit = fileBytes / sparseRatio
		}
		deficits[file] = deficit - usedBytes
	}
	for _, view := range views {
		for _, current := range view.segments {
			for _, l := range current.listRuns() {
				tableCount += len(l.tables)
				getShare := l.estimateShares(current.routes)
				for index := range l.tables {
					t := &l.tables[index]
					addUse(t.tail.file, int64(t.reference.FileBytes), int64(getShare(t)*float64(t.reference.getStoredBytes())))
					for extent := range t.reference.listBlobExtents() {
						addUse(extent.file, extent.fileBytes, extent.liveBytes) // exact once the table lies within its segment
					}
					if t.reference.mayRetainBlobs(current.routes) {
						sharedSince[t.tail] = cmp.Or(r.sharedSince[t.tail], now)
					}
				}
			}
		}
	}
	sparseSince, sparseFiles := map[FileID]time.Time{}, map[FileID]bool{}
	for file, deficit := range deficits {
		if deficit > 0 {
			sparseSince[file] = cmp.Or(r.sparseSince[file], now)
			sparseFiles[file] = now.Sub(sparseSince[file]) >= reclaimDelay
		}
	}
	r.sparseSince, r.sparseFiles, r.sharedSince = sparseSince, sparseFiles, sharedSince
	return tableCount
}

// mayRetainBlobs reports whether the table may refer to enough blobs outside routes to pay for its rewrite, which drops them.
func (r *FileReference) mayRetainBlobs(routes keys.Span) bool {
	return isWorthRewriting(int64(r.BlobBytes), int64(r.TableBytes)) && !r.isWithin(routes)
}

// hasExcessGarbage reports whether t, in a segment with routes, keeps much more storage alive than it needs.
func (r *reclaimer) hasExcessGarbage(t *table, routes keys.Span, now time.Time) bool {
	for extent := range t.reference.listBlobExtents() {
		if extent.hasGarbage() || r.sparseFiles[extent.file] {
			return true
		}
	}
	return r.sparseFiles[t.tail.file] || t.reference.mayRetainBlobs(routes) && now.Sub(r.sharedSince[t.tail]) >= reclaimDelay
}

// planSparseTables returns a job that rewrites consecutive tables of current with excess garbage, and no others.
// It returns nil if there are none.
func (r *reclaimer) planSparseTables(view *View, current *segment, now time.Time) *job {
	// findSparse returns the first range of such tables in run.
	findSparse := func(run *layer) (first, end int) {
		for index := range run.tables {
			switch {
			case r.hasExcessGarbage(&run.tables[index], current.routes, now):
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
