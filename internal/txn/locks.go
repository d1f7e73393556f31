package txn

import (
	"bytes"
	"slices"
	"time"
	"unsafe"

	"spate/internal/hlc"
	"spate/internal/keys"
	"spate/internal/partition"
	"spate/internal/row"
)

// maxFreeListLength bounds the memory kept for reuse after a large transaction.
const maxFreeListLength = 4096

// lockEntry exists for each key that is locked or waited for.
type lockEntry struct {
	key   []byte
	holds []*hold
	// exclusive is the last of a chain of holds, all but the last of which are prepared.
	exclusive *hold
	// waiters is in arrival order, except that those with a hold come first.
	waiters            []*participant
	preparedWriteCount int
	// sharedColumns is a superset of what holds read, and preparedColumns of what prepared ones write. With
	// totals they keep the cost of an operation on a hot row independent of the number of holds.
	sharedColumns, preparedColumns row.Mask
	totals                         []columnTotal
	// priority is set by a writer that had to wait for a prepared reader.
	priority *writerPriority
}

// writerPriority keeps further readers of columns from locking them, because an unbroken series of them would starve
// writer. It lapses soon, so that an open transaction cannot keep them out.
type writerPriority struct {
	writer    *participant
	columns   row.Mask
	expiresAt time.Time
}

// writerPriorityDuration covers the pause between two steps of a waiting writer, and a round trip to its prepare.
const writerPriorityDuration = 100 * time.Millisecond

// hold is what one participant has on one key.
type hold struct {
	owner *participant
	entry *lockEntry
	// index is the position in entry.holds.
	index int
	// shared is the columns that others must not change before owner ends.
	shared row.Mask
	// writes holds deltas, then puts and deletes. Each element is the sum of those before it and itself.
	writes   []pendingWrite
	counters []counter
	// previous passed the exclusive lock to this hold, and next took it over.
	previous, next *hold
}

type pendingWrite struct {
	value    []byte
	columns  row.Mask
	position uint32
	kind     partition.Kind
}

// rangeLock keeps others from committing changes to columns within span.
type rangeLock struct {
	owner   *participant
	span    keys.Span
	columns row.Mask
}

// asString returns a string that aliases key, which must never change.
func asString(key []byte) string { return unsafe.String(unsafe.SliceData(key), len(key)) }

// getVisibleWrite returns the effect of the writes made before savepoint before, or nil. h may be nil.
func (h *hold) getVisibleWrite(before uint32) *pendingWrite {
	if h == nil {
		return nil
	}
	for index := len(h.writes) - 1; index >= 0; index-- {
		if before == 0 || h.writes[index].position < before {
			return &h.writes[index]
		}
	}
	return nil
}

func (h *hold) getWrittenColumns() row.Mask {
	if len(h.writes) == 0 {
		return 0
	}
	return h.writes[len(h.writes)-1].columns
}

func (h *hold) lockShared(columns row.Mask) {
	h.shared |= columns
	h.entry.sharedColumns |= columns
}

// isComplete reports whether w, which may be nil, determines the row without its stored version.
func (w *pendingWrite) isComplete() bool { return w != nil && w.kind != partition.Delta }

// applyTo returns the row after w, which may be nil.
func (w *pendingWrite) applyTo(stored []byte) []byte {
	switch {
	case w == nil:
		return stored
	case w.kind == partition.Put:
		return w.value
	case w.kind == partition.Delete || stored == nil:
		return nil
	}
	return row.AppendSum(nil, stored, w.value)
}

// findHold returns the hold of p on entry, which may be nil.
func (p *participant) findHold(entry *lockEntry) *hold {
	if entry == nil {
		return nil
	}
	candidates := entry.holds
	if len(p.holds) < len(candidates) {
		candidates = p.holds
	}
	for _, candidate := range candidates {
		if candidate.owner == p && candidate.entry == entry {
			return candidate
		}
	}
	return nil
}

func takeFree[T any](list *[]*T) *T {
	if len(*list) == 0 {
		return new(T)
	}
	item := (*list)[len(*list)-1]
	*list = (*list)[:len(*list)-1]
	return item
}

// addHold returns the hold of p on key, whose entry may be nil, creating both as needed. It retains
// key unless mustCopy is set.
func (p *participant) addHold(entry *lockEntry, key []byte, mustCopy bool) *hold {
	e := p.engine
	if existing := p.findHold(entry); existing != nil {
		return existing
	}
	if entry == nil {
		if mustCopy {
			key = p.retain(key)
		}
		entry = takeFree(&e.freeEntries)
		entry.key = key
		e.locks[asString(key)] = entry
	}
	added := takeFree(&e.freeHolds)
	added.owner, added.entry, added.index = p, entry, len(entry.holds)
	entry.holds, p.holds = append(entry.holds, added), append(p.holds, added)
	p.memoryBytes += holdOverheadBytes
	return added
}

func (p *participant) addRangeLock(span keys.Span, columns row.Mask) {
	if count := len(p.rangeLocks); count > 0 {
		last := p.rangeLocks[count-1]
		if last.columns == columns && bytes.Equal(last.span.End, span.Start) {
			last.span.End = p.retain(span.End)
			return
		}
		if last.columns == columns && last.span.Contains(span.Start) && bytes.Compare(span.End, last.span.End) <= 0 {
			return
		}
	}
	lock := &rangeLock{p, keys.Span{Start: p.retain(span.Start), End: p.retain(span.End)}, columns}
	index := keys.GetIndex(span.Start)
	p.rangeLocks, p.engine.rangeLocks[index] = append(p.rangeLocks, lock), append(p.engine.rangeLocks[index], lock)
}

// releaseLocks releases everything that p holds and wakes the waiters.
func (p *participant) releaseLocks() {
	e := p.engine
	for _, released := range p.holds {
		p.releaseHold(released)
	}
	for _, lock := range p.rangeLocks {
		index := keys.GetIndex(lock.span.Start)
		if locks := slices.DeleteFunc(e.rangeLocks[index], func(other *rangeLock) bool { return other.owner == p }); len(locks) > 0 {
			e.rangeLocks[index] = locks
		} else {
			delete(e.rangeLocks, index)
		}
	}
	p.holds, p.rangeLocks, p.undo, p.ordered = nil, nil, nil, nil
}

// releaseHold removes released from its entry. The caller removes it from p.
func (p *participant) releaseHold(released *hold) {
	e, entry := p.engine, released.entry
	last := len(entry.holds) - 1
	entry.holds[released.index], entry.holds[last].index = entry.holds[last], released.index
	entry.holds = entry.holds[:last]
	released.releaseCounters()
	released.releaseExclusive()
	if p.proposal != 0 && len(released.writes) > 0 {
		if entry.preparedWriteCount--; entry.preparedWriteCount == 0 {
			e.preparedKeys.Delete(asString(entry.key))
		}
	}
	e.wakeOrDelete(entry)
	if len(e.freeHolds) < maxFreeListLength && cap(released.writes) <= 8 {
		clear(released.writes[:cap(released.writes)])
		*released = hold{writes: released.writes[:0], counters: released.counters[:0]}
		e.freeHolds = append(e.freeHolds, released)
	}
}

// wakeOrDelete wakes the waiters of entry that may now proceed, or deletes an unused entry.
func (e *Engine) wakeOrDelete(entry *lockEntry) {
	if len(entry.holds) == 0 && len(entry.waiters) == 0 {
		delete(e.locks, asString(entry.key))
		if len(e.freeEntries) < maxFreeListLength {
			*entry = lockEntry{holds: entry.holds, totals: entry.totals[:0]}
			e.freeEntries = append(e.freeEntries, entry)
		}
		return
	}
	if len(entry.waiters) > 0 && entry.waiters[0].blocker.mayTakeOver && entry.canPassLock() {
		entry.waiters[0].signal()
	}
	for index, waiter := range entry.waiters {
		if entry.exclusive != nil || index > 0 && waiter.blocker.isExclusive {
			return
		}
		waiter.signal()
		if waiter.blocker.isExclusive {
			return
		}
	}
}

// excludes reports whether h keeps another transaction from locking the key exclusively. Prepared
// readers and readers of the row's existence conflict only with the write itself.
func (h *hold) excludes() bool {
	return h.entry.exclusive == h || len(h.counters) > 0 || h.shared&^row.Existence != 0 && h.owner.proposal == 0
}

// canLockExclusively reports whether p may lock entry, which may be nil.
func (p *participant) canLockExclusively(entry *lockEntry) bool {
	if entry == nil || entry.exclusive != nil {
		return entry == nil || entry.exclusive.owner == p
	}
	return !slices.ContainsFunc(entry.holds, func(other *hold) bool { return other.owner != p && other.excludes() })
}

// canLockShared reports whether p may lock columns of entry, which may be nil.
func (p *participant) canLockShared(entry *lockEntry, columns row.Mask) bool {
	if entry == nil || columns == row.Existence && entry.exclusive == nil {
		return true
	}
	if columns != row.Existence && p.isBehindExclusive(entry) {
		return false
	}
	return !slices.ContainsFunc(entry.holds, func(other *hold) bool {
		return other.owner != p && other.getWrittenColumns()&columns != 0
	})
}

// isBehindExclusive reports whether another transaction has the exclusive lock, or waits for it ahead of p.
func (p *participant) isBehindExclusive(entry *lockEntry) bool {
	if entry.exclusive != nil {
		return entry.exclusive.owner != p
	}
	for _, waiter := range entry.waiters {
		if waiter == p {
			break
		} else if waiter.blocker.isExclusive {
			return p.findHold(entry) == nil
		}
	}
	return false
}

// findReader returns another transaction whose read lock keeps p from changing columns of key, or nil.
func (p *participant) findReader(entry *lockEntry, key []byte, columns row.Mask) *participant {
	if entry != nil && entry.sharedColumns&columns != 0 {
		var shared row.Mask
		var reader *participant
		for _, other := range entry.holds {
			if shared |= other.shared; other.shared&columns == 0 || other.owner == p {
				continue
			}
			if reader = other.owner; reader.proposal != 0 {
				entry.priority = &writerPriority{p, columns, time.Now().Add(writerPriorityDuration)}
				reader.revokeLoans(columns)
				return reader
			}
		}
		if entry.sharedColumns = shared; reader != nil {
			return reader
		}
	}
	if len(p.engine.rangeLocks) > 0 {
		for _, lock := range p.engine.rangeLocks[keys.GetIndex(key)] {
			if lock.columns&columns != 0 && lock.owner != p && lock.span.Contains(key) {
				return lock.owner
			}
		}
	}
	return nil
}

// findPriorityWriter returns a transaction other than p that has priority for columns of entry, which may be nil.
func (p *participant) findPriorityWriter(entry *lockEntry, columns row.Mask) *participant {
	if entry == nil || entry.priority == nil {
		return nil
	}
	if priority := entry.priority; priority.writer != p && !priority.writer.hasEnded && priority.columns&columns != 0 && time.Now().Before(priority.expiresAt) {
		return priority.writer
	}
	return nil
}

// mustYieldToWriter reports whether a prepare of p would lock a read against a writer with priority.
func (p *participant) mustYieldToWriter() bool {
	return slices.ContainsFunc(p.reads, func(tracked trackedRead) bool {
		return tracked.span.End == nil && p.findPriorityWriter(p.engine.locks[string(tracked.span.Start)], tracked.columns) != nil
	})
}

// findPreparedWriter returns the last transaction that changes columns of entry, which may be nil, and was
// prepared at or below through. The earlier ones usually end before it, so the caller waits once.
func (entry *lockEntry) findPreparedWriter(columns row.Mask, through hlc.Timestamp) (writer *participant) {
	if entry == nil || entry.preparedWriteCount == 0 || entry.preparedColumns&columns == 0 {
		return nil
	}
	var written row.Mask
	for _, other := range entry.holds {
		written |= other.getWrittenColumns()
		proposal := other.owner.proposal
		if proposal != 0 && proposal <= through && other.getWrittenColumns()&columns != 0 && (writer == nil || proposal > writer.proposal) {
			writer = other.owner
		}
	}
	entry.preparedColumns = written
	return writer
}

// findPreparedWriter is lockEntry.findPreparedWriter for a span, or for the key span.Start if span.End is nil.
func (e *Engine) findPreparedWriter(span keys.Span, columns row.Mask, through hlc.Timestamp) (writer *participant) {
	for _, other := range e.spilling {
		if other.proposal != 0 && other.proposal <= through && other.spill.overlaps(span) {
			return other
		}
	}
	if e.preparedKeys.Len() == 0 {
		return nil
	}
	if span.End == nil {
		return e.locks[string(span.Start)].findPreparedWriter(columns, through)
	}
	e.preparedKeys.Ascend(asString(span.Start), func(key string, entry *lockEntry) bool {
		if key >= asString(span.End) {
			return false
		}
		writer = entry.findPreparedWriter(columns, through)
		return writer == nil
	})
	return writer
}
