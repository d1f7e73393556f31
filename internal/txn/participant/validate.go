package participant

import (
	"bytes"
	"slices"

	"spate/internal/base/hlc"
	"spate/internal/engine/lsm"
	"spate/internal/kv"
	"spate/internal/kv/keys"
	"spate/internal/kv/row"
	"spate/internal/txn/locktable"
	"spate/internal/txn/wire"
)

// versionFilter implements lsm.Filter for one read.
type versionFilter struct {
	trackedRead
	// changedKey and changedColumns describe the last version that matched.
	changedKey     []byte
	changedColumns row.Mask
}

func (f *versionFilter) MatchesKey(key []byte) bool { return f.Predicate.MatchesKey(key) }

func (f *versionFilter) MatchesVersion(key []byte, version *lsm.Version) bool {
	write := locktable.Write{Value: version.Value, Columns: version.Columns, Kind: version.Kind}
	if version.Proposal <= f.lastRecord || !f.IsChangedBy(key, &write) {
		return false
	}
	f.changedKey = bytes.Clone(key)
	f.changedColumns = version.Columns
	return true
}

// validateReads checks that the tracked reads and the catalog objects in use are the same at through as when they were
// read. With hlc.Max it checks them against everything committed or prepared so far. It may run latch-only.
func (p *participant) validateReads(through hlc.Timestamp, result *wire.Result) blocker {
	e := p.engine
	if next := p.validateCatalog(through, result); !next.isZero() || result.Status != wire.Result_OK {
		return next
	}
	p.validateCopies(through, result)
	p.validateUndoneReservations(result)
	readShards := p.listReadShards(p.reads)
	p.latchShards(readShards)
	isMiss, lastChange := false, e.getLastChange(readShards)
	for index := 0; index < len(p.reads) && result.Status == wire.Result_OK; index++ {
		tracked := &p.reads[index]
		if lastChange > p.snapshot && !p.validateRead(tracked, max(p.snapshot, tracked.lastRecord), through, result) {
			isMiss = true
			// The attempt after a fetch starts from the first read again, so it needs all blocks in memory at once.
			if p.read.CountRequiredBytes() > totalMemoryFactor*e.MaxTransactionBytes {
				failOperation(result, wire.ErrValidationLimit)
			}
		}
		if result.Status != wire.Result_OK {
			break
		}
		if writer := e.findPreparedSpill(&tracked.Read, through); writer != nil {
			return blocker{other: writer}
		}
		writer, lock := p.findPreparedChange(tracked, through)
		if writer != nil && (p.rank != 0 || p.mustNotWaitForOutcomes()) {
			p.failRead(tracked, wire.ErrPrepareConflict, bytes.Clone(lock.GetKey()), lock.GetWrittenColumns(), result)
		} else if writer != nil {
			return blocker{other: getParticipant(writer)}
		}
	}
	return blocker{isMiss: isMiss && result.Status == wire.Result_OK}
}

// validateUndoneReservations keeps the latches of all locks, so that no invariant is violated before a commit has its timestamp.
func (p *participant) validateUndoneReservations(result *wire.Result) {
	if !p.hasUndoneReservations {
		return
	}
	p.latchShards(p.owner.ListShards())
	for _, lock := range p.owner.ListLocks() {
		if columns, isViolated := lock.GetUndoneInvariants(); isViolated {
			failOnKey(result, wire.ErrConflict, bytes.Clone(lock.GetKey()), columns)
		}
	}
}

// findShards returns the shards of a span that p has read, whose partition may have been split or released since.
func (p *participant) findShards(span keys.Span) locktable.ShardSet {
	e, first := p.engine, p.findPartition(keys.GetRoute(span.Start))
	if span.End != nil && (first == nil || bytes.Compare(keys.GetRoute(span.End), first.Range.End) > 0) {
		return locktable.AllShards
	}
	return e.getShard(first).locks.GetShardSet()
}

func (p *participant) listReadShards(reads []trackedRead) (shards locktable.ShardSet) {
	for index := range reads {
		shards |= p.findShards(reads[index].Span)
	}
	return shards
}

// findPreparedChange is locktable.Shard.FindPreparedWriter for all shards of tracked, whose latches it requires.
func (p *participant) findPreparedChange(tracked *trackedRead, through hlc.Timestamp) (*locktable.Owner, *locktable.Lock) {
	for next := range p.engine.listShards(p.findShards(tracked.Span)) {
		if writer, lock := next.locks.FindPreparedWriter(&tracked.Read, tracked.lastRecord, through); writer != nil {
			return writer, lock
		}
	}
	return nil, nil
}

// validateRead fails result if a commit in (after, through] changed tracked. It returns false if blocks are missing.
func (p *participant) validateRead(tracked *trackedRead, after, through hlc.Timestamp, result *wire.Result) bool {
	for span := tracked.Span; ; {
		owned := p.findPartition(keys.GetRoute(span.Start))
		if owned == nil {
			failOperation(result, wire.ErrMoved)
			return true
		}
		filter := &p.engine.getShard(owned).filter
		filter.trackedRead = *tracked
		if owned.OldestSnapshot() > after {
			failOperation(result, wire.ErrSnapshotTooOld)
			return true
		}
		p.observedStamp = max(p.observedStamp, owned.AcquiredAt)
		part := span
		if span.End != nil {
			part = owned.ClipSpan(span)
		}
		read := p.startRead(tracked.Columns)
		read.Filter = filter
		hasChanged, ok := owned.HasChanged(read, part, after, through)
		if hasChanged {
			p.failRead(tracked, wire.ErrConflict, filter.changedKey, filter.changedColumns, result)
		}
		if hasChanged || !ok || bytes.Equal(part.End, span.End) {
			return ok
		}
		span.Start = part.End
	}
}

// failRead reports that another transaction changed columns of key, which tracked has read.
func (p *participant) failRead(tracked *trackedRead, err *kv.RetryError, key []byte, columns row.Mask, result *wire.Result) {
	p.engine.Statistics.Conflicts.Add(1)
	failOnKey(result, err, key, columns&tracked.Columns)
	isUpgrade := slices.ContainsFunc(p.owner.ListLocks(), func(lock *locktable.Lock) bool {
		return (lock.IsExclusive() || lock.GetWrittenColumns()&tracked.Columns != 0) && tracked.Contains(lock.GetKey())
	})
	result.ConflictSite = tracked.site
	if !p.isRerunnable && tracked.site != 0 && !p.hasFixedSnapshot {
		p.engine.failedRows.addRow(key, result.ConflictColumns)
	}
	if isUpgrade {
		result.UpgradedSite = tracked.site
	}
}

// HasNothingToValidate reports whether a VALIDATE would succeed at any timestamp so far.
func (l *Local) HasNothingToValidate() bool {
	return !l.hadReads && !l.hadEnded && len(l.copyUses) == 0 && l.HasLatestCatalog()
}
