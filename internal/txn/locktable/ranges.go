package locktable

import (
	"bytes"
	"slices"
	"sort"
	"sync/atomic"

	"spate/internal/kv/keys"
	"spate/internal/kv/row"
)

// RangeMode is the mode of a request for a range.
type RangeMode uint8

// Range modes.
const (
	// SharedRange keeps others from changing what was read.
	SharedRange RangeMode = iota
	// UpdateRange also excludes other locks of this mode, so that its owner can write in the range without a deadlock.
	UpdateRange
	// WriteRequest is never granted. It queues a writer that waits for a range lock.
	WriteRequest
)

// Range is a lock on a span of one index, or a request for one.
type Range struct {
	Read
	Mode   RangeMode
	Origin Origin
}

// IsImplicit is Origin.IsImplicit.
func (r *Range) IsImplicit() bool { return r.Origin.IsImplicit() }

// indexRanges holds the range locks and requests of one index.
type indexRanges struct {
	index          keys.IndexID
	open, prepared intervalTree[*rangeLock]
	// queue ascends by the priority of the owners, so the oldest is first. queueBySpan has the same elements.
	queue       []*queuedRange
	queueBySpan intervalTree[*queuedRange]
}

type rangeLock struct {
	Range
	owner  *Owner
	ranges *indexRanges
	// tree is ranges.open or ranges.prepared.
	tree *intervalTree[*rangeLock]
	node intervalNode[*rangeLock]
}

// moveTo puts l into tree with its current span.
func (l *rangeLock) moveTo(tree *intervalTree[*rangeLock]) {
	if l.tree != nil {
		l.tree.remove(&l.node)
	}
	l.tree = tree
	tree.insert(&l.node, l.Span, l)
}

type queuedRange struct {
	Range
	owner  *Owner
	ranges *indexRanges
	node   intervalNode[*queuedRange]
}

const rangeCounterCount = 256

// rangeCounter counts the range locks of the indexes whose IDs are equal modulo rangeCounterCount.
type rangeCounter struct{ openCount, totalCount atomic.Int32 }

func (t *Table) getRangeCounter(index keys.IndexID) *rangeCounter {
	return &t.rangeCounts[index%rangeCounterCount]
}

func (t *Table) ensureRanges(key []byte) *indexRanges {
	index := keys.GetIndex(key)
	if t.ranges[index] == nil {
		t.ranges[index] = &indexRanges{index: index}
	}
	return t.ranges[index]
}

func (t *Table) deleteIfUnused(ranges *indexRanges) {
	if ranges.open.isEmpty() && ranges.prepared.isEmpty() && len(ranges.queue) == 0 {
		delete(t.ranges, ranges.index)
	}
}

// GrantRange gives open owner a range lock, and retains its span. Writes that are locked already are not waited for:
// their owners meet the lock when they commit.
func (t *Table) GrantRange(owner *Owner, granted Range) {
	owner.assertState(Open, "GrantRange")
	if count := len(owner.rangeLocks); count > 0 && owner.rangeLocks[count-1].extendToCover(granted) {
		return
	}
	lock := &rangeLock{Range: granted, owner: owner, ranges: t.ensureRanges(granted.Span.Start)}
	lock.moveTo(&lock.ranges.open)
	counter := t.getRangeCounter(lock.ranges.index)
	counter.openCount.Add(1)
	counter.totalCount.Add(1)
	owner.rangeLocks = append(owner.rangeLocks, lock)
}

// extendToCover makes l cover next if that repeats or continues it, and reports whether it did.
func (l *rangeLock) extendToCover(next Range) bool {
	switch {
	case l.Columns != next.Columns || l.Mode < next.Mode || l.Origin < next.Origin || l.Predicate != next.Predicate:
		return false
	case bytes.Equal(l.Span.End, next.Span.Start):
		l.Span.End = next.Span.End
		l.moveTo(l.tree)
		return true
	}
	return l.Span.Contains(next.Span.Start) && bytes.Compare(next.Span.End, l.Span.End) <= 0
}

func (t *Table) removeRangeLock(lock *rangeLock) {
	lock.tree.remove(&lock.node)
	counter := t.getRangeCounter(lock.ranges.index)
	if lock.tree == &lock.ranges.open {
		counter.openCount.Add(-1)
	}
	counter.totalCount.Add(-1)
	t.deleteIfUnused(lock.ranges)
}

// ListRangeSpans yields the spans of the range locks of o.
func (o *Owner) ListRangeSpans(yield func(keys.Span) bool) {
	for _, lock := range o.rangeLocks {
		if !yield(lock.Span) {
			return
		}
	}
}

// HasRangeLock reports whether o has a range lock whose span matches.
func (o *Owner) HasRangeLock(matches func(keys.Span) bool) bool {
	return slices.ContainsFunc(o.rangeLocks, func(lock *rangeLock) bool { return matches(lock.Span) })
}

// HasRangeRead is HasRangeLock for what a lock has read.
func (o *Owner) HasRangeRead(matches func(*Read) bool) bool {
	return slices.ContainsFunc(o.rangeLocks, func(lock *rangeLock) bool { return matches(&lock.Read) })
}

// excludes reports whether the range lock that request asks for must wait for r.
func (r *Range) excludes(request *Range) bool {
	if r.Mode == WriteRequest {
		return r.Columns&request.Columns != 0 && request.Contains(r.Span.Start) && request.Predicate.MatchesKey(r.Span.Start)
	}
	return r.Mode == UpdateRange && request.Mode == UpdateRange && r.Span.Overlaps(request.Span)
}

// FindRangeBlocker returns the owner for which request must wait, or nil. That is the youngest of the older conflicting
// waiters if there is one, so that each release wakes one waiter.
func (t *Table) FindRangeBlocker(owner *Owner, request *Range) (blocker *Owner) {
	ranges := t.ranges[keys.GetIndex(request.Span.Start)]
	if ranges == nil {
		return nil
	}
	blocker = ranges.findOlderWaiter(owner, request)
	if blocker == nil && request.Mode == UpdateRange {
		ranges.open.visitOverlaps(request.Span, func(lock *rangeLock) bool {
			if lock.owner != owner && lock.excludes(request) {
				blocker = lock.owner
			}
			return blocker == nil
		})
	}
	return blocker
}

// isBlockedBy reports whether q, a WriteRequest, may be waiting for a lock of open owner.
func (q *queuedRange) isBlockedBy(owner *Owner) bool {
	isUnrelated := func(lock *rangeLock) bool { return lock.owner != owner || lock.Columns&q.Columns == 0 }
	return !q.ranges.open.visitOverlaps(q.Span, isUnrelated) || slices.ContainsFunc(owner.locks, func(lock *Lock) bool {
		return bytes.Equal(lock.GetKey(), q.Span.Start) && (lock.isExclusive || lock.sharedColumns&q.Columns != 0)
	})
}

// findOlderWaiter returns the youngest waiter that is older than owner and excludes request, or nil. It omits those that may be
// waiting for a lock that owner has already.
func (r *indexRanges) findOlderWaiter(owner *Owner, request *Range) (youngest *Owner) {
	// In a long queue for one range, the tree would visit every waiter, but the result is among the nearest in age.
	const nearestCount = 8
	hasRangeLock := slices.ContainsFunc(owner.rangeLocks, func(lock *rangeLock) bool { return lock.ranges == r })
	isBlocking := func(waiter *queuedRange) bool {
		if waiter.owner.state != Open || !waiter.excludes(request) {
			return false
		} else if waiter.Mode == WriteRequest {
			return !slices.ContainsFunc(waiter.owner.rangeRequests, func(queued *queuedRange) bool { return queued.isBlockedBy(owner) })
		}
		return !hasRangeLock
	}
	olderCount := r.searchQueue(owner)
	for _, waiter := range slices.Backward(r.queue[max(olderCount-nearestCount, 0):olderCount]) {
		if isBlocking(waiter) {
			return waiter.owner
		}
	}
	r.queueBySpan.visitOverlaps(request.Span, func(waiter *queuedRange) bool {
		if waiter.owner.IsOlderThan(owner) && (youngest == nil || youngest.IsOlderThan(waiter.owner)) && isBlocking(waiter) {
			youngest = waiter.owner
		}
		return true
	})
	return youngest
}

// searchQueue returns the number of waiters that are older than owner.
func (r *indexRanges) searchQueue(owner *Owner) int {
	return sort.Search(len(r.queue), func(index int) bool { return !r.queue[index].owner.IsOlderThan(owner) })
}

// maxWriteRequests bounds Owner.rangeRequests.
const maxWriteRequests = 64

// EnqueueRange keeps younger owners from taking range locks that conflict with request, until DequeueRange. It replaces the
// earlier requests of owner, except that a WriteRequest keeps those for other keys: a commit needs all its keys without readers at once.
func (t *Table) EnqueueRange(owner *Owner, request Range) {
	isFull := len(owner.rangeRequests) == maxWriteRequests
	t.removeRangeRequests(owner, func(earlier *queuedRange) bool {
		return isFull || request.Mode != WriteRequest || earlier.Mode != WriteRequest || bytes.Equal(earlier.Span.Start, request.Span.Start)
	})
	request.Span = keys.Span{Start: bytes.Clone(request.Span.Start), End: bytes.Clone(request.Span.End)}
	ranges := t.ensureRanges(request.Span.Start)
	queued := &queuedRange{Range: request, owner: owner, ranges: ranges}
	owner.rangeRequests = append(owner.rangeRequests, queued)
	span := request.Span
	if span.End == nil { // the tree finds a stored span only by its end
		span.End = keys.Next(span.Start)
	}
	ranges.queueBySpan.insert(&queued.node, span, queued)
	ranges.queue = slices.Insert(ranges.queue, ranges.searchQueue(owner), queued)
}

// DequeueRange withdraws the requests of EnqueueRange, and reports whether there were any.
func (t *Table) DequeueRange(owner *Owner) bool {
	if len(owner.rangeRequests) == 0 {
		return false
	}
	t.removeRangeRequests(owner, func(*queuedRange) bool { return true })
	return true
}

func (t *Table) removeRangeRequests(owner *Owner, matches func(*queuedRange) bool) {
	owner.rangeRequests = slices.DeleteFunc(owner.rangeRequests, func(request *queuedRange) bool {
		if !matches(request) {
			return false
		}
		ranges := request.ranges
		index := ranges.searchQueue(owner)
		index += slices.Index(ranges.queue[index:], request)
		ranges.queue = slices.Delete(ranges.queue, index, index+1)
		ranges.queueBySpan.remove(&request.node)
		t.deleteIfUnused(ranges)
		return true
	})
}

// VisitReaders calls visit for the other owners whose read locks write to key conflicts with, until it returns false.
// entry is that of key, or nil. The writer must follow those that are prepared, and wait for the others. Prepared range
// locks, which can be many, are visited only with includesPreparedRanges.
func (t *Table) VisitReaders(owner *Owner, entry *Entry, key []byte, write *Write, includesPreparedRanges bool, visit func(*Owner) bool) {
	t.latchShards(entry.GetShardSet())
	isComplete := entry.visitReaders(owner, write.Columns, visit)
	if !isComplete || len(t.ranges) == 0 {
		return
	}
	visitRanges := func(locks *intervalTree[*rangeLock]) bool {
		return locks.visitOverlaps(keys.Span{Start: key}, func(lock *rangeLock) bool {
			return lock.owner == owner || !lock.IsChangedBy(key, write) || visit(lock.owner)
		})
	}
	if ranges := t.ranges[keys.GetIndex(key)]; ranges != nil && visitRanges(&ranges.open) && includesPreparedRanges {
		visitRanges(&ranges.prepared)
	}
}

// MayHaveReaders returns false only if VisitReaders would visit no owner. It needs only the latch of the shard of key. It may
// miss a range lock that is granted at the same time, which the writer then meets when it commits.
func (t *Table) MayHaveReaders(owner *Owner, entry *Entry, key []byte, write *Write, includesPreparedRanges bool) bool {
	counter := t.getRangeCounter(keys.GetIndex(key))
	return counter.openCount.Load() > 0 || includesPreparedRanges && counter.totalCount.Load() > 0 ||
		!entry.visitReaders(owner, write.Columns, func(*Owner) bool { return false })
}

// visitReaders calls visit for the owners other than writer that have read one of columns. It returns false if visit does.
func (e *Entry) visitReaders(writer *Owner, columns row.Mask, visit func(*Owner) bool) bool {
	if e == nil || e.sharedColumns&columns == 0 {
		return true
	}
	var sharedColumns row.Mask
	for _, other := range e.locks {
		if other.sharedColumns&columns != 0 && other.owner != writer && !visit(other.owner) {
			return false
		}
		sharedColumns |= other.sharedColumns
	}
	e.sharedColumns = sharedColumns
	return true
}
