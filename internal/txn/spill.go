package txn

import (
	"bytes"
	"context"
	"slices"

	"spate/internal/hlc"
	"spate/internal/keys"
	"spate/internal/kv"
	"spate/internal/nodestate"
	"spate/internal/partition"
	"spate/internal/row"
)

const (
	// maxLoggedBytes is the size of a write set above which it commits by reference to files, so that it
	// does not delay the node's other records.
	maxLoggedBytes = 4 << 20
	// One statement's new rows go to files when they exceed MaxTransactionBytes / spillDivisor.
	spillDivisor = 8
)

// spill holds the writes of one participant that are in sorted files. A key in them counts as locked
// exclusively: whoever asks for a lock within bounds looks the key up.
type spill struct {
	bulks []spilledBulk
	// rows serves bulks, each at the timestamp position+1, so that a snapshot selects a savepoint.
	rows *partition.Partition
	// bounds covers the keys, with one span per index.
	bounds []keys.Span
	// final holds every put and delete that was still in memory at commit. Their holds remain.
	final *partition.Bulk
	// retainedBytes is the participant's memory after the latest spill.
	retainedBytes int64
}

type spilledBulk struct {
	*partition.Bulk
	position uint32
}

// The methods of spill that only read accept a nil receiver.

func (s *spill) isFinal() bool { return s != nil && s.final != nil }

// overlaps takes a span, or the key span.Start if span.End is nil.
func (s *spill) overlaps(span keys.Span) bool {
	return s != nil && slices.ContainsFunc(s.bounds, func(bound keys.Span) bool {
		return bound.Contains(span.Start) || span.End != nil && bound.Overlaps(span)
	})
}

func (s *spill) listIngests() (ingests []*nodestate.Ingest) {
	if s != nil {
		for _, bulk := range s.bulks {
			ingests = append(ingests, &nodestate.Ingest{Files: bulk.Files})
		}
		if s.final != nil {
			ingests = append(ingests, &nodestate.Ingest{Files: s.final.Files})
		}
	}
	return ingests
}

// rollBackTo drops the files written since savepoint, and reports whether there were any.
func (s *spill) rollBackTo(files *partition.Store, savepoint uint32) (hasDropped bool) {
	count := len(s.bulks)
	for ; count > 0 && s.bulks[count-1].position >= savepoint; count-- {
		s.bulks[count-1].Finish()
	}
	if hasDropped = count < len(s.bulks); hasDropped || s.rows == nil {
		all, kept := keys.AllRoutes(), s.bulks[:count]
		s.rows, _ = files.Open(&partition.Image{Layout: &partition.Descriptor{Start: all.Start, End: all.End}}) // valid bounds
		s.bulks = nil
		for _, bulk := range kept {
			s.addBulk(bulk)
		}
	}
	return hasDropped
}

func (s *spill) addBulk(bulk spilledBulk) {
	s.bulks = append(s.bulks, bulk)
	s.rows.Ingest(bulk.Files, hlc.Timestamp(bulk.position)+1, hlc.Timestamp(bulk.position)+1)
}

func (s *spill) extendBounds(first, last []byte) {
	added := keys.Span{Start: bytes.Clone(first), End: keys.Next(last)}
	index := slices.IndexFunc(s.bounds, func(bound keys.Span) bool { return keys.GetIndex(bound.Start) == keys.GetIndex(first) })
	if index < 0 {
		s.bounds = append(s.bounds, added)
		return
	}
	bound := &s.bounds[index]
	bound.Start = slices.MinFunc([][]byte{bound.Start, added.Start}, bytes.Compare)
	bound.End = slices.MaxFunc([][]byte{bound.End, added.End}, bytes.Compare)
}

func (p *participant) releaseSpill() {
	if p.spill != nil {
		p.spill.rollBackTo(p.engine.Files, 0)
		if p.spill.final != nil {
			p.spill.final.Finish()
		}
		p.spill = nil
		p.engine.spilling = slices.DeleteFunc(p.engine.spilling, func(other *participant) bool { return other == p })
	}
}

func (p *participant) startSpillRead(before uint32) *partition.Read {
	read := p.startRead(row.AllColumns)
	if before != 0 {
		read.Snapshot = hlc.Timestamp(before)
	}
	return read
}

// findOwnWrite returns the effect of the writes to key made before savepoint before, or nil. ok is false
// if blocks are missing.
func (p *participant) findOwnWrite(entry *lockEntry, key []byte, before uint32) (write *pendingWrite, ok bool) {
	if write = p.findHold(entry).getVisibleWrite(before); write != nil || !p.spill.overlaps(keys.Span{Start: key}) {
		return write, true
	}
	value, ok := p.spill.rows.Get(p.startSpillRead(before), key)
	if value == nil {
		return nil, ok
	}
	return &pendingWrite{value: value}, ok
}

// findSpilledLock returns what p must wait for because another transaction may have spilled key.
func (p *participant) findSpilledLock(key []byte) blocker {
	for _, other := range p.engine.spilling {
		if other != p && other.spill.overlaps(keys.Span{Start: key}) {
			if value, ok := other.spill.rows.Get(p.startSpillRead(0), key); !ok {
				return blocker{isMiss: true}
			} else if value != nil {
				return blocker{other: other}
			}
		}
	}
	return blocker{}
}

// findSpillReader returns a transaction with a read lock within the bounds of p's files, or nil.
func (p *participant) findSpillReader() *participant {
	if p.spill == nil {
		return nil
	}
	for _, other := range p.engine.active {
		if other != p && (slices.ContainsFunc(other.rangeLocks, func(lock *rangeLock) bool { return p.spill.overlaps(lock.span) }) ||
			slices.ContainsFunc(other.holds, func(h *hold) bool { return h.shared != 0 && p.spill.overlaps(keys.Span{Start: h.entry.key}) })) {
			return other
		}
	}
	return nil
}

func (p *participant) isSpillDue() bool {
	grownBytes := p.memoryBytes
	if p.spill != nil {
		grownBytes -= p.spill.retainedBytes
	}
	return grownBytes > p.engine.MaxTransactionBytes/spillDivisor
}

// isSpillable reports whether h holds only a put of the statement at position, which can be undone only
// together with the others of that statement.
func (h *hold) isSpillable(position uint32) bool {
	return len(h.writes) == 1 && h.writes[0].kind == partition.Put && h.writes[0].position == position && len(h.counters) == 0
}

// spillWrites moves writes to files: at commit every put and delete, before that the puts of the current
// statement. It releases Engine.mu meanwhile.
func (p *participant) spillWrites(ctx context.Context, op *request) error {
	e, isFinal := p.engine, op.Kind != Operation_WRITE
	var rows []kv.Entry
	for _, h := range p.holds {
		if write := h.getVisibleWrite(0); isFinal && write.isComplete() || h.isSpillable(op.Position) {
			rows = append(rows, kv.Entry{Key: h.entry.key, Value: write.applyTo(nil)})
		}
	}
	e.mu.Unlock()
	slices.SortFunc(rows, func(a, b kv.Entry) int { return bytes.Compare(a.Key, b.Key) })
	bulk, err := e.Files.WriteBulk(ctx, func(yield func(key, value []byte) bool) {
		for _, entry := range rows {
			if !yield(entry.Key, entry.Value) {
				return
			}
		}
	})
	e.mu.Lock()
	if err != nil {
		return err
	} else if p.hasEnded {
		bulk.Finish()
		return nil
	}
	if p.spill == nil {
		p.spill, e.spilling = &spill{}, append(e.spilling, p)
		p.spill.rollBackTo(e.Files, 0)
	}
	if isFinal {
		p.spill.final = bulk
		return nil
	}
	p.spill.addBulk(spilledBulk{bulk, op.Position})
	for first := 0; first < len(rows); {
		last := first
		for last+1 < len(rows) && keys.GetIndex(rows[last+1].Key) == keys.GetIndex(rows[first].Key) {
			last++
		}
		p.spill.extendBounds(rows[first].Key, rows[last].Key)
		first = last + 1
	}
	isSpilled := func(h *hold) bool { return h.isSpillable(op.Position) }
	p.undo, p.ordered = slices.DeleteFunc(p.undo, isSpilled), nil
	p.holds = slices.DeleteFunc(p.holds, func(h *hold) bool {
		if !isSpilled(h) {
			return false
		}
		p.memoryBytes -= int64(len(h.entry.key)+len(h.writes[0].value)) + holdOverheadBytes + writeOverheadBytes
		p.releaseHold(h)
		return true
	})
	p.spill.retainedBytes = p.memoryBytes
	return nil
}
