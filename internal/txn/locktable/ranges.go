package locktable

import (
	"bytes"
	"slices"
	"sort"

	"spate/internal/keys"
	"spate/internal/row"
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

// indexRanges holds the range locks and requests of one index.
type indexRanges struct {
	index          keys.IndexID
	open, prepared []*rangeLock
	// queue ascends by the priority of the owners, so the oldest is first.
	queue []*queuedRange
}

type rangeLock struct {
	Range
	owner  *Owner
	ranges *indexRanges
	// list is ranges.open or ranges.prepared, and index the position in it.
	list  *[]*rangeLock
	index int
}

type queuedRange struct {
	Range
	owner  *Owner
	ranges *indexRanges
}

func (l *rangeLock) attach(list *[]*rangeLock) {
	l.list, l.index = list, len(*list)
	*list = append(*list, l)
}

func (l *rangeLock) detach() {
	locks := *l.list
	last := len(locks) - 1
	locks[last].index = l.index
	locks[l.index] = locks[last]
	locks[last] = nil
	*l.list = locks[:last]
}

func (t *Table) ensureRanges(key []byte) *indexRanges {
	index := keys.GetIndex(key)
	if t.ranges[index] == nil {
		t.ranges[index] = &indexRanges{index: index}
	}
	return t.ranges[index]
}

func (t *Table) deleteIfUnused(ranges *indexRanges) {
	if len(ranges.open) == 0 && len(ranges.prepared) == 0 && len(ranges.queue) == 0 {
		delete(t.ranges, ranges.index)
	}
}

// GrantRange gives open owner a range lock, and retains its span. Writes that are locked already are not waited for:
// their owners meet the lock when they commit.
func (t *Table) GrantRange(owner *Owner, granted Range) {
	owner.assertState(Open, "GrantRange")
	if count := len(owner.rangeLocks); count > 0 && owner.rangeLocks[count-1].absorb(granted) {
		return
	}
	lock := &rangeLock{Range: granted, owner: owner, ranges: t.ensureRanges(granted.Span.Start)}
	lock.attach(&lock.ranges.open)
	owner.rangeLocks = append(owner.rangeLocks, lock)
}

// absorb makes l cover next if that repeats or continues it, and reports whether it did.
func (l *rangeLock) absorb(next Range) bool {
	switch {
	case l.Columns != next.Columns || l.Mode < next.Mode || l.Origin < next.Origin || l.Predicate != next.Predicate:
		return false
	case bytes.Equal(l.Span.End, next.Span.Start):
		l.Span.End = next.Span.End
		return true
	}
	return l.Span.Contains(next.Span.Start) && bytes.Compare(next.Span.End, l.Span.End) <= 0
}

func (t *Table) removeRangeLock(lock *rangeLock) {
	lock.detach()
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

// excludes reports whether the range lock that request asks for must wait for r.
func (r *Range) excludes(request *Range) bool {
	if r.Mode == WriteRequest {
		return r.Columns&request.Columns != 0 && request.Contains(r.Span.Start) && request.Predicate.MatchesKey(r.Span.Start)
	}
	return r.Mode == UpdateRange && request.Mode == UpdateRange && r.Span.Overlaps(request.Span)
}

// FindRangeBlocker returns the owner for which request must wait, or nil. That is the youngest of the older conflicting
// waiters if there is one, so that each release wakes one waiter.
func (t *Table) FindRangeBlocker(owner *Owner, request *Range) *Owner {
	ranges := t.ranges[keys.GetIndex(request.Span.Start)]
	if ranges == nil {
		return nil
	}
	// The waiters may be waiting for a lock that owner has already.
	if !slices.ContainsFunc(ranges.open, func(lock *rangeLock) bool { return lock.owner == owner }) {
		for _, waiter := range slices.Backward(ranges.queue[:ranges.searchQueue(owner)]) {
			if waiter.owner.state == Open && waiter.excludes(request) {
				return waiter.owner
			}
		}
	}
	for _, lock := range ranges.open {
		if lock.owner != owner && lock.excludes(request) {
			return lock.owner
		}
	}
	return nil
}

// searchQueue returns the number of waiters that are older than owner.
func (r *indexRanges) searchQueue(owner *Owner) int {
	return sort.Search(len(r.queue), func(index int) bool { return r.queue[index].owner.Priority >= owner.Priority })
}

// EnqueueRange keeps younger owners from taking range locks that conflict with request, until DequeueRange. It replaces
// an earlier request of owner.
func (t *Table) EnqueueRange(owner *Owner, request Range) {
	t.DequeueRange(owner)
	request.Span = keys.Span{Start: bytes.Clone(request.Span.Start), End: bytes.Clone(request.Span.End)}
	ranges := t.ensureRanges(request.Span.Start)
	owner.rangeRequest = &queuedRange{request, owner, ranges}
	ranges.queue = slices.Insert(ranges.queue, ranges.searchQueue(owner), owner.rangeRequest)
}

// DequeueRange withdraws the request of EnqueueRange, and reports whether there was one.
func (t *Table) DequeueRange(owner *Owner) bool {
	request := owner.rangeRequest
	if request == nil {
		return false
	}
	ranges := request.ranges
	index := ranges.searchQueue(owner)
	index += slices.Index(ranges.queue[index:], request)
	ranges.queue = slices.Delete(ranges.queue, index, index+1)
	owner.rangeRequest = nil
	t.deleteIfUnused(ranges)
	return true
}

// VisitReaders calls visit for the other owners whose read locks write to key conflicts with, until it returns false.
// entry is that of key, or nil. The writer must follow those that are prepared, and wait for the others. Prepared range
// locks, which can be many, are visited only with includesPreparedRanges.
func (t *Table) VisitReaders(owner *Owner, entry *Entry, key []byte, write *Write, includesPreparedRanges bool, visit func(*Owner) bool) {
	if entry != nil && entry.sharedColumns&write.Columns != 0 {
		var sharedColumns row.Mask
		for _, other := range entry.locks {
			if other.sharedColumns&write.Columns != 0 && other.owner != owner && !visit(other.owner) {
				return
			}
			sharedColumns |= other.sharedColumns
		}
		entry.sharedColumns = sharedColumns
	}
	if len(t.ranges) == 0 {
		return
	}
	visitRanges := func(locks []*rangeLock) bool {
		return !slices.ContainsFunc(locks, func(lock *rangeLock) bool {
			return lock.owner != owner && lock.Span.Contains(key) && lock.IsChangedBy(key, write) && !visit(lock.owner)
		})
	}
	if ranges := t.ranges[keys.GetIndex(key)]; ranges != nil && visitRanges(ranges.open) && includesPreparedRanges {
		visitRanges(ranges.prepared)
	}
}
