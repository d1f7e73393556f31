package txn

import (
	"spate/internal/hlc"
	"spate/internal/keys"
	"spate/internal/kv"
	"spate/internal/nodestate"
	"spate/internal/partition"
	"spate/internal/row"
)

func getReadColumns(op *request) row.Mask {
	if op.Columns == 0 || kv.ReadMode(op.Mode) == kv.Exclusive {
		return row.AllColumns
	}
	columns := op.Columns | row.Existence
	for index := range op.conditions {
		columns |= row.GetMask(op.conditions[index].Operand.Column)
	}
	return columns
}

// startRead prepares p.read for the latest versions of owned. It keeps the pinned blocks.
func (p *participant) startRead(columns row.Mask) *partition.Read {
	read := &p.read
	read.Snapshot, read.Reading, read.Columns = hlc.Max, 0, columns
	read.Uncertain, read.NewestCommit, read.NewestProposal = 0, 0, 0
	return read
}

// startSnapshotRead is startRead for the transaction's snapshot. The reading covers a partition that
// arrived after first contact, whose commits may have been acknowledged by its previous owner (I10).
func (p *participant) startSnapshotRead(op *request, owned *nodestate.Owned, columns row.Mask) {
	read := p.startRead(columns)
	read.Snapshot = p.snapshot
	if !op.IsDeferrable {
		read.Reading = max(p.reading, owned.AcquiredAt)
	}
}

// acceptSnapshotRead reports whether p.read is valid at the snapshot; otherwise it asks for a later one.
func (p *participant) acceptSnapshotRead(owned *nodestate.Owned, result *Result) bool {
	if required := max(p.read.Uncertain, owned.OldestSnapshot(), p.dependencyCommit); required > p.snapshot {
		result.Status, result.AdvanceTo = Result_SNAPSHOT_TOO_OLD, max(result.AdvanceTo, required)
		return false
	}
	p.observedStamp = max(p.observedStamp, p.read.NewestProposal)
	return true
}

// acceptLatestRead makes the snapshot reach the versions in p.read, which a lock now keeps the latest.
func (p *participant) acceptLatestRead(owned *nodestate.Owned, result *Result) {
	p.observedStamp = max(p.observedStamp, p.read.NewestProposal)
	result.AdvanceTo = max(result.AdvanceTo, p.read.NewestCommit, owned.OldestSnapshot())
}

func (p *participant) trackRead(op *request, span keys.Span, columns row.Mask) {
	span.Start = p.retain(span.Start)
	if span.End != nil {
		span.End = p.retain(span.End)
	}
	if p.reads == nil {
		p.reads = make([]trackedRead, 0, 4)
	}
	p.reads = append(p.reads, trackedRead{span, columns, op.Position})
	p.memoryBytes += readOverheadBytes
}

func (p *participant) get(op *request, result *Result) blocker {
	for int(result.DoneCount) < len(op.Keys) {
		value, next := p.getKey(op, op.Keys[result.DoneCount], result)
		if next.isMiss {
			for _, key := range op.Keys[result.DoneCount+1:] {
				p.collectMisses(key)
			}
		}
		if next != (blocker{}) || result.Status != Result_OK {
			return next
		}
		result.Values = append(result.Values, value)
		result.DoneCount++
	}
	return blocker{}
}

// collectMisses adds the blocks that key lacks to p.read, so that one fetch loads those of a whole batch.
func (p *participant) collectMisses(key []byte) {
	if owned := p.engine.state.Find(keys.GetRoute(key)); owned != nil {
		owned.Get(&p.read, key)
	}
}

func (p *participant) getKey(op *request, key []byte, result *Result) ([]byte, blocker) {
	owned := p.findOwned(key, result)
	if owned == nil {
		return nil, blocker{}
	} else if op.IsTrackingOnly {
		p.trackCopyRead(op, key)
		return nil, blocker{}
	}
	entry, columns, mode := p.engine.locks[string(key)], getReadColumns(op), kv.ReadMode(op.Mode)
	own, ok := p.findOwnWrite(entry, key, op.Before)
	if !ok {
		return nil, blocker{isMiss: true}
	} else if own.isComplete() {
		return own.applyTo(nil), blocker{}
	} else if inherited := p.findHold(entry).getInheritedWrite(); inherited != nil {
		return inherited.applyTo(nil), blocker{}
	}
	if mode != kv.Snapshot {
		if next := p.findSpilledLock(key); next.other != nil && (mode == kv.Unlocked || kv.WaitPolicy(op.Wait) == kv.Skip) {
			return nil, blocker{}
		} else if next.other != nil && kv.WaitPolicy(op.Wait) == kv.NoWait {
			result.Status = Result_LOCK_UNAVAILABLE
			return nil, blocker{}
		} else if next != (blocker{}) {
			return nil, next
		}
	}
	if mode == kv.Shared && kv.WaitPolicy(op.Wait) == kv.Block && p.findHold(entry) == nil {
		if writer := p.findPriorityWriter(entry, columns); writer != nil {
			return nil, blocker{other: writer}
		}
	}
	read := p.startRead(columns)
	switch {
	case mode == kv.Snapshot:
		p.startSnapshotRead(op, owned, columns)
		if writer := p.engine.findPreparedWriter(keys.Span{Start: key}, columns, max(read.Snapshot, read.Reading)); writer != nil {
			return nil, blocker{other: writer}
		}
	case mode == kv.Unlocked:
		if p.isLockedByOther(entry) {
			return nil, blocker{}
		}
	case p.mustYieldToRelease(key):
		return nil, blocker{isStall: true}
	case mode == kv.Exclusive && p.canLockExclusively(entry), mode == kv.Shared && p.canLockShared(entry, columns):
	case kv.WaitPolicy(op.Wait) == kv.Skip:
		return nil, blocker{}
	case kv.WaitPolicy(op.Wait) == kv.NoWait:
		result.Status = Result_LOCK_UNAVAILABLE
		return nil, blocker{}
	case mode != kv.Exclusive:
		return nil, blocker{entry: entry}
	case p.takeOverLock(op, entry):
		return p.getKey(op, key, result)
	default:
		return nil, blocker{entry: entry, isExclusive: true, mayTakeOver: op.MayTakeOver}
	}
	stored, ok := owned.Get(read, key)
	if !ok {
		return nil, blocker{isMiss: true}
	}
	switch mode {
	case kv.Snapshot:
		if p.acceptSnapshotRead(owned, result) {
			p.trackRead(op, keys.Span{Start: key}, columns)
		}
	case kv.Unlocked:
		p.observedStamp = max(p.observedStamp, read.NewestProposal)
	case kv.Shared:
		p.addHold(entry, key, true).lockShared(columns)
		p.acceptLatestRead(owned, result)
	case kv.Exclusive:
		locked := p.addHold(entry, key, true)
		locked.entry.exclusive = locked
		p.acceptLatestRead(owned, result)
	}
	if op.IsPinned {
		p.pinnedKeys = append(p.pinnedKeys, p.retain(key))
	}
	return own.applyTo(stored), blocker{}
}

func (p *participant) isLockedByOther(entry *lockEntry) bool {
	return entry != nil && entry.exclusive != nil && entry.exclusive.owner != p
}
