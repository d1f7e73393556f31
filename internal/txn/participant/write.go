package participant

import (
	"bytes"
	"slices"

	"spate/internal/engine/lsm"
	"spate/internal/engine/nodestate"
	"spate/internal/kv/keys"
	"spate/internal/kv/row"
	"spate/internal/txn/locktable"
	"spate/internal/txn/wire"
)

// maxAliasedPayloadBytes is the size up to which the writes of a small transaction share the memory of their request.
const maxAliasedPayloadBytes = 4 << 10

// mustWaitForFlush reports whether the first write of p would add to unflushed data that exceeds its limit.
func (p *participant) mustWaitForFlush() bool {
	return p.engine.isFlushOverdue.Load() && len(p.undo) == 0 && p.spill == nil
}

// applyWrites consumes op.Writes, which it may retain.
func (p *participant) applyWrites(op *request, result *wire.Result) blocker {
	if len(op.Writes) == 0 { // It only announces its position.
		return blocker{isSpill: !p.prepareSpill(op.Position)}
	} else if p.mustWaitForFlush() {
		return blocker{isStall: true}
	}
	op.payloadBytes = max(op.payloadBytes, len(op.Writes)) // A local operation has no other payload.
	var write nodestate.Write
	for len(op.Writes) > 0 {
		if !p.prepareSpill(op.Position) {
			return blocker{isSpill: true}
		}
		rest, err := nodestate.DecodeWrite(op.Writes, &write)
		if err != nil || write.Kind == lsm.Delta {
			result.Status = wire.Result_FAILED
			result.Detail = "operation holds an invalid write"
			return blocker{}
		}
		next := p.writeKey(op, &write, result)
		for next.isMiss && len(rest) > 0 {
			rest, err = nodestate.DecodeWrite(rest, &write)
			if err == nil {
				var readColumns row.Mask
				if write.MustNotExist {
					readColumns = row.Existence
				}
				p.collectMisses(write.Key, readColumns, true)
			}
		}
		if next.entry != nil || next.other != nil {
			return applyWaitPolicy(op, next, result)
		} else if !next.isZero() || result.Status != wire.Result_OK {
			return next
		}
		op.Writes = rest
		result.DoneCount++
	}
	return blocker{}
}

func (p *participant) writeKey(op *request, write *nodestate.Write, result *wire.Result) blocker {
	owned, next := p.findOwned(write.Key, result)
	if owned == nil {
		return next
	}
	entry := p.shard.locks.Find(write.Key)
	if p.mustYieldToRelease(write.Key) {
		return blocker{isStall: true}
	}
	lockRequest := locktable.Request{Mode: locktable.Exclusive, RankLimit: p.rankLimit, Origin: locktable.Explicit, Preempts: op.preempts}
	if entry.IsBlocked(&p.owner, lockRequest) {
		return blocker{entry: entry, request: lockRequest}
	}
	if p.needsCentralToLock(entry, lockRequest) {
		return blocker{needsCentral: true}
	}
	if next := p.findSpilledLock(write.Key); !next.isZero() {
		next.isUnrequested = next.isUnwritten && write.MustNotExist
		return next
	}
	var existing []byte
	if write.MustNotExist {
		own, ok := p.findOwnWrite(entry, write.Key, 0)
		if !ok {
			return blocker{isMiss: true}
		} else if !own.IsComplete() {
			existing, ok = owned.Get(p.startRead(row.Existence), write.Key)
			if !ok {
				return blocker{isMiss: true}
			}
			existing = entry.ApplyBase(existing)
			p.acceptLatestRead(owned, result)
			op.followsPreparedDeletion = op.followsPreparedDeletion || entry.HasPreparedWrite(row.Existence)
		}
		existing = own.ApplyTo(existing)
	}
	pending := locktable.Write{Value: write.Value, Columns: write.Columns, Position: op.Position, Kind: write.Kind}
	bypassesLockTable := p.isBulkInsert(op.Position) && isNewRow(&pending) && entry == nil && existing == nil
	if bypassesLockTable && !p.hasReader(write.Key, &pending) {
		p.spill.add(write.Key, &pending)
		return blocker{}
	}
	if existing != nil {
		entry.VisitConflicts(&p.owner, lockRequest, p.dependOn)
		p.protectExistence(op, owned, entry, write.Key, op.LocksReads)
		result.Status = wire.Result_KEY_EXISTS
		return blocker{}
	}
	key := write.Key
	if entry == nil {
		key = p.detachFromPayload(op, key)
	}
	lock := p.grantRetainedLock(entry, key, lockRequest)
	if next := p.findBlockingReader(entry, write.Key, &pending); !next.isZero() {
		return next
	}
	if op.payloadBytes <= maxAliasedPayloadBytes || len(write.Value) < op.payloadBytes-op.payloadBytes/8 { // Otherwise it accounts for the payload, and a copy would double the peak.
		pending.Value = p.detachFromPayload(op, write.Value)
	}
	p.pushWrite(lock, pending)
	if entry == nil {
		p.memoryBytes += int64(len(write.Key))
	}
	return blocker{}
}

// detachFromPayload returns data, a part of op.Writes, or a copy. memoryBytes counts only data, which would keep the whole payload
// reachable after a rollback or a spill of the rest. Without a copy, that is at most about 120 payloads of maxAliasedPayloadBytes.
func (p *participant) detachFromPayload(op *request, data []byte) []byte {
	if op.payloadBytes <= maxAliasedPayloadBytes && p.memoryBytes < memoryUnitBytes {
		return data
	}
	return slices.Clip(bytes.Clone(data))
}

// hasReader reports whether a range lock conflicts with write to key, which has no entry.
func (p *participant) hasReader(key []byte, write *locktable.Write) (hasReader bool) {
	p.engine.locks.VisitReaders(&p.owner, nil, key, write, true, func(*locktable.Owner) bool {
		hasReader = true
		return false
	})
	return hasReader
}

func (p *participant) pushWrite(target *locktable.Lock, write locktable.Write) {
	target.PushWrite(write)
	p.history.addWrite(target.GetKey(), &write)
	p.undo = append(p.undo, target)
	p.writtenIndexes.Add(keys.GetIndex(target.GetKey()))
	p.memoryBytes += int64(len(write.Value)) + writeOverheadBytes
}

// rollBackTo undoes the writes made since op.Before. Locks and escrow invariants stay.
func (p *participant) rollBackTo(op *request) {
	savepoint := op.Before
	for len(p.undo) > 0 {
		target := p.undo[len(p.undo)-1]
		if target.GetWrite().Position < savepoint {
			break
		}
		p.memoryBytes -= int64(len(target.GetWrite().Value)) + writeOverheadBytes
		p.engine.mu.latchShards(target.GetEntry().GetShardSet())
		target.PopWrite()
		if p.ordered != nil && target.GetWrite() == nil { // the lock may now be released
			p.ordered.Delete(string(target.GetKey()))
		}
		p.undo = p.undo[:len(p.undo)-1]
	}
	p.orderedCount = min(p.orderedCount, len(p.undo))
	p.rollBackSpill(savepoint, op.LocksReads && !op.DiscardsReads)
	if op.DiscardsReads {
		p.dropReadsSince(savepoint)
	}
}
