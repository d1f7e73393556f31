package participant

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"spate/internal/base/hlc"
	"spate/internal/engine/lsm"
	"spate/internal/kv/keys"
	"spate/internal/kv/row"
	"spate/internal/txn/locktable"
)

// spillBound covers the spilled keys of one index and shard. It may also cover partitions of other nodes.
type spillBound struct {
	keys.Span
	// prefix holds the index and the shard.
	prefix uint64
	// columns is a superset of what the writes change. hasLocks is set if some keys are locked without a write.
	columns  row.Mask
	hasLocks bool
	// excludesKeys is set if some key may have an lsm.KeyExclusion.
	excludesKeys bool
	// These are the values of spill.position at the first and the latest key.
	firstPosition, lastPosition uint32
}

func (s *spill) searchBounds(key []byte) (index int, isFound bool) {
	return slices.BinarySearchFunc(s.bounds, binary.BigEndian.Uint64(key), func(bound *spillBound, prefix uint64) int { return cmp.Compare(bound.prefix, prefix) })
}

// findBound returns the bound that contains key, or nil.
func (s *spill) findBound(key []byte) *spillBound {
	if s == nil {
		return nil
	} else if index, isFound := s.searchBounds(key); isFound && s.bounds[index].Contains(key) {
		return s.bounds[index]
	}
	return nil
}

// extendBounds returns a bound that contains key.
func (s *spill) extendBounds(key []byte) *spillBound {
	s.keyFilter.Add(key)
	index, isFound := s.searchBounds(key)
	if !isFound {
		span := keys.Span{Start: bytes.Clone(key), End: keys.Next(key)}
		s.bounds = slices.Insert(s.bounds, index, &spillBound{Span: span, prefix: binary.BigEndian.Uint64(key), firstPosition: s.position})
	}
	bound := s.bounds[index]
	bound.lastPosition = s.position
	if bytes.Compare(key, bound.End) >= 0 {
		bound.End = append(append(bound.End[:0], key...), 0)
	} else if bytes.Compare(key, bound.Start) < 0 {
		bound.Start = append(bound.Start[:0], key...)
	}
	return bound
}

// mayWriteSpan reports whether s may change one of columns within span.
func (s *spill) mayWriteSpan(span keys.Span, columns row.Mask) bool {
	return s != nil && slices.ContainsFunc(s.bounds, func(bound *spillBound) bool { return bound.columns&columns != 0 && bound.Overlaps(span) })
}

// mayWriteKey is mayWriteSpan for one key.
func (s *spill) mayWriteKey(key []byte, columns row.Mask) bool {
	bound := s.findBound(key)
	return bound != nil && bound.columns&columns != 0
}

// mayChange returns false only if no write of s changes read. It waits for no block.
func (s *spill) mayChange(read *locktable.Read) bool {
	if read.Span.End != nil {
		return s.mayWriteSpan(read.Span, read.Columns)
	} else if !s.mayWriteKey(read.Span.Start, read.Columns) {
		return false
	}
	_, isWritten, ok := s.rows.Get(&lsm.Read{Snapshot: hlc.Max}, read.Span.Start)
	return isWritten || !ok
}

// findSpilledLock returns what p must wait for because another transaction may have spilled key.
func (p *participant) findSpilledLock(key []byte) blocker {
	for _, other := range p.engine.spilling {
		if other == p {
			continue
		}
		bound, isLocked, ok := other.spill.findBound(key), false, true
		if bound != nil && bound.columns != 0 {
			_, isLocked, ok = other.spill.rows.Get(p.startSpillRead(0), key)
		}
		isUnwritten := !isLocked
		if bound != nil && bound.hasLocks && ok && !isLocked {
			isLocked, ok = other.spill.rows.HasLock(p.startSpillRead(0), key, lsm.UnwrittenLock)
		}
		if !ok {
			return blocker{isMiss: true}
		} else if isLocked {
			return blocker{other: other, isUnwritten: isUnwritten}
		}
	}
	return blocker{}
}

// findSpilledConflict is findSpilledLock for lockRequest. As in the lock table, a lock on the existence or the keys
// of a row does not conflict with updates of other columns.
func (p *participant) findSpilledConflict(key []byte, lockRequest locktable.Request) blocker {
	if !lockRequest.IsForExistence() {
		return p.findSpilledLock(key)
	}
	for _, other := range p.engine.spilling {
		bound := other.spill.findBound(key)
		if other == p || bound == nil {
			continue
		}
		if bound.excludesKeys && lockRequest.LocksKeys {
			if isExcluded, ok := other.spill.rows.HasLock(p.startSpillRead(0), key, lsm.KeyExclusion); !ok {
				return blocker{isMiss: true}
			} else if isExcluded {
				return blocker{other: other}
			}
		}
		if bound.columns&lockRequest.Columns != 0 {
			if hasChanged, ok := other.spill.rows.HasChanged(p.startRead(lockRequest.Columns), key); hasChanged {
				return blocker{other: other}
			} else if !ok {
				return blocker{isMiss: true}
			}
		}
	}
	return blocker{}
}

// findPreparedSpill returns a transaction that was prepared at or below through and may have spilled a change of read, or nil.
func (e *Engine) findPreparedSpill(read *locktable.Read, through hlc.Timestamp) *participant {
	for _, other := range e.spilling {
		if other.isPrepared() && other.proposal <= through && other.spill.mayChange(read) {
			return other
		}
	}
	return nil
}

// visitSpillReaders is locktable.Table.VisitReaders for the spilled writes of p. Only markPrepared locks a key without
// findSpilledConflict, and each write has waited for the earlier readers that were not prepared, so other locks on keys cannot conflict.
func (p *participant) visitSpillReaders(visit func(*locktable.Owner) bool) {
	if p.spill == nil {
		return
	}
	isChanged := func(lock *locktable.Lock) bool {
		return p.spill.mayChange(&locktable.Read{Span: keys.Span{Start: lock.GetKey()}, Columns: lock.GetSharedColumns()})
	}
	for _, other := range p.engine.listActive() {
		isReader := other != p && (other.owner.HasRangeRead(p.spill.mayChange) || other.isPrepared() && slices.ContainsFunc(other.owner.ListLocks(), isChanged))
		if isReader && !visit(&other.owner) {
			return
		}
	}
}

// listPinnedSpans returns what a move must not take from a participant with a spill, apart from its locks.
func (p *participant) listPinnedSpans() []keys.Span {
	spans := make([]keys.Span, 0, len(p.spill.bounds)+len(p.reads))
	for _, bound := range p.spill.bounds {
		spans = append(spans, bound.Span)
	}
	for _, tracked := range p.reads {
		spans = append(spans, tracked.Span)
	}
	return spans
}

// rollBackSpill drops the keys that were spilled since savepoint. They also stood for locks, so validation must protect
// what was read under them. Their partitions were pinned, so the node still owns each. With keepsLocks, implicit range locks replace them.
func (p *participant) rollBackSpill(savepoint uint32, keepsLocks bool) {
	e := p.engine
	if p.spill == nil {
		return
	}
	e.mu.latchAllShards()
	if p.spill.position < savepoint {
		return
	}
	for _, bound := range p.spill.bounds {
		if bound.lastPosition < savepoint {
			continue
		}
		for _, owned := range e.directory.Load().ListFrom(keys.GetRoute(bound.Start)) {
			if bytes.Compare(owned.Range.Start, keys.GetRoute(bound.End)) >= 0 {
				break
			}
			read := locktable.Read{Span: owned.ClipSpan(bound.Span), Columns: row.AllColumns, Predicate: locktable.NewKeyPredicate(p.spill.keyFilter)}
			p.trackRead(owned, trackedRead{Read: read, lastRecord: e.Clock.GetLatest(), position: savepoint})
			if keepsLocks {
				read.Span = p.retainSpan(read.Span)
				e.locks.GrantRange(&p.owner, locktable.Range{Read: read})
			}
		}
	}
	p.spill.rollBackTo(e.Files, savepoint)
}
