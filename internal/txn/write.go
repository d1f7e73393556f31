package txn

import (
	"slices"

	"spate/internal/keys"
	"spate/internal/nodestate"
	"spate/internal/partition"
	"spate/internal/row"
)

// write consumes op.Writes, which it retains.
func (p *participant) write(op *request, result *Result) blocker {
	if p.engine.unflushedBytes > p.engine.MaxUnflushedBytes && len(p.undo) == 0 && p.spill == nil {
		return blocker{isStall: true}
	}
	var write nodestate.Write
	for len(op.Writes) > 0 {
		if !p.prepareSpill(op.Position) {
			return blocker{isSpill: true}
		}
		rest, err := nodestate.DecodeWrite(op.Writes, &write)
		if err != nil || write.Kind == partition.Delta {
			result.Status, result.Detail = Result_FAILED, "operation holds an invalid write"
			return blocker{}
		}
		next := p.writeKey(op, &write, result)
		for next.isMiss && len(rest) > 0 {
			if rest, err = nodestate.DecodeWrite(rest, &write); err == nil && write.MustNotExist {
				p.collectMisses(write.Key)
			}
		}
		if next != (blocker{}) || result.Status != Result_OK {
			return next
		}
		op.Writes = rest
		result.DoneCount++
	}
	return blocker{}
}

func (p *participant) writeKey(op *request, write *nodestate.Write, result *Result) blocker {
	owned := p.findOwned(write.Key, result)
	if owned == nil {
		return blocker{}
	}
	entry := p.engine.locks[string(write.Key)]
	if p.mustYieldToRelease(write.Key) {
		return blocker{isStall: true}
	}
	if !p.canLockExclusively(entry) {
		return blocker{entry: entry, isExclusive: true}
	}
	if next := p.findSpilledLock(write.Key); next != (blocker{}) {
		return next
	}
	var existing []byte
	if write.MustNotExist {
		own, ok := p.findOwnWrite(entry, write.Key, 0)
		if own == nil {
			own = p.findHold(entry).getInheritedWrite()
		}
		if !ok {
			return blocker{isMiss: true}
		} else if !own.isComplete() {
			if existing, ok = owned.Get(p.startRead(row.AllColumns), write.Key); !ok {
				return blocker{isMiss: true}
			}
			p.acceptLatestRead(owned, result)
		}
		existing = own.applyTo(existing)
	}
	if p.isBulkInsert(op.Position) && isNewRow(write.Kind, write.Columns) && entry == nil && existing == nil && p.findReader(nil, write.Key, write.Columns) == nil {
		p.spill.add(write.Key, write.Value)
		return blocker{}
	}
	locked := p.addHold(entry, write.Key, false)
	locked.entry.exclusive = locked
	if existing != nil {
		result.Status = Result_KEY_EXISTS
		return blocker{}
	}
	if reader := p.findReader(entry, write.Key, write.Columns); reader != nil {
		return blocker{other: reader}
	}
	p.pushWrite(locked, pendingWrite{value: write.Value, columns: write.Columns, position: op.Position, kind: write.Kind})
	if entry == nil {
		p.memoryBytes += int64(len(write.Key))
	}
	return blocker{}
}

func (p *participant) pushWrite(target *hold, write pendingWrite) {
	write.columns |= target.getWrittenColumns()
	target.writes = append(target.writes, write)
	if p.undo == nil {
		p.undo = make([]*hold, 0, 16)
	}
	p.undo = append(p.undo, target)
	p.writtenIndexes |= 1 << (keys.GetIndex(target.entry.key) % 64)
	p.memoryBytes += int64(len(write.value)) + writeOverheadBytes
}

// rollBackTo undoes the writes made since savepoint. Locks and escrow guards stay.
func (p *participant) rollBackTo(savepoint uint32, forgetsReads bool) {
	for len(p.undo) > 0 {
		target := p.undo[len(p.undo)-1]
		last := len(target.writes) - 1
		if target.writes[last].position < savepoint {
			break
		}
		p.memoryBytes -= int64(len(target.writes[last].value)) + writeOverheadBytes
		target.writes, p.undo = target.writes[:last], p.undo[:len(p.undo)-1]
	}
	p.orderedCount = min(p.orderedCount, len(p.undo))
	if p.spill != nil && p.spill.rollBackTo(p.engine.Files, savepoint) {
		// The dropped files also stood for locks, so validation must now protect what was read under them.
		for _, bound := range p.spill.bounds {
			p.reads = slices.Insert(p.reads, 0, trackedRead{span: keys.Span{Start: p.retain(bound.Start), End: p.retain(bound.End)}, columns: row.AllColumns})
		}
	}
	for forgetsReads && len(p.reads) > 0 && p.reads[len(p.reads)-1].position >= savepoint {
		p.reads = p.reads[:len(p.reads)-1]
	}
}
