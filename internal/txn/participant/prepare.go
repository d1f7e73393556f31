package participant

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"spate/internal/base/hlc"
	"spate/internal/engine/nodestate"
	"spate/internal/kv/keys"
	"spate/internal/kv/tuning"
	"spate/internal/txn/locktable"
	"spate/internal/txn/wire"
)

// logWrites validates p and logs its commit or its vote. Once any participant is prepared, none may wait
// for a transaction, or two prepared ones could wait for each other. The coordinator's own participant
// prepares first, so it alone waits; the others refuse. A COMMIT may run latch-only.
func (p *participant) logWrites(op *request, result *wire.Result) blocker {
	if p.isLatchOnly && p.mayHaveReaders() {
		return blocker{needsCentral: true}
	}
	if p.spill.needsFiles() { // Readers that have prepared since the coordinator can end meanwhile.
		return blocker{isSpill: true}
	}
	next := p.validateReads(hlc.Max, result)
	var preparedReaders []*participant
	if next.isZero() && result.Status == wire.Result_OK && !p.isLatchOnly {
		preparedReaders, next = p.findReaders(op)
	}
	switch {
	case result.Status != wire.Result_OK:
		return blocker{}
	case next.other != nil && next.other.isInDoubt:
		return failOperation(result, wire.ErrOutage)
	case next.other != nil && p.local == nil:
		return failOperation(result, wire.ErrPrepareConflict)
	case !next.isZero():
		return next
	case op.Kind == wire.Operation_COMMIT:
	case p.hasReadClosingRoutes():
		return failOperation(result, wire.ErrMoved)
	default:
		if older := p.findPriorityWrite(); older != nil {
			return failOnKey(result, wire.ErrPrepareConflict, older.key, older.write.Columns)
		} else if p.mustYieldToSpill() {
			return failOperation(result, wire.ErrPrepareConflict)
		}
	}
	size := 0
	for write := range p.listLoggedWrites {
		size += write.GetEncodedSize()
	}
	if size > p.engine.Switches.GetThreshold(tuning.LoggedBytes, maxLoggedBytes) && !p.spill.isFinal() {
		return blocker{isSpill: true}
	}
	p.orderCommit(preparedReaders)
	result.Timestamp = p.appendWrites(op, size)
	return blocker{}
}

// appendWrites logs the writes of p, which take size bytes, and returns the record's stamp. It turns a COMMIT that has
// dependencies into a PREPARE.
func (p *participant) appendWrites(op *request, size int) hlc.Timestamp {
	e := p.engine
	writes := p.slab.Allocate(size)
	for write := range p.listLoggedWrites {
		writes = nodestate.AppendWrite(writes, &write)
	}
	// The latches precede the timestamp, so a read at a later snapshot finds the writes applied or prepared.
	p.latchShards(p.listWrittenShards())
	e.addUnflushed(int64(size + min(size, len(p.undo))*memtableOverheadBytes))
	e.supersededBytes.Add(p.history.getSupersededBytes())
	if p.spill != nil {
		cancelUpload(&p.spill.merge) // the record refers to its inputs
	}
	if op.Kind == wire.Operation_COMMIT && p.pendingCount > 0 {
		op.Kind = wire.Operation_PREPARE
		op.Participants = []uint64{e.Node}
	}
	if op.Kind == wire.Operation_COMMIT {
		record := op.commitRecord
		*record = nodestate.Record{Writes: writes, Ingests: p.spill.listIngests(), RequestId: op.RequestRecord.RequestID, Result: op.RequestRecord.Result}
		commit := p.appendCommit(record)
		// Locks are released before the record is durable: whatever depends on it is later in the same log.
		p.endCommitted(commit)
		return commit
	}
	p.allowsEarlyReply = p.mayAllowEarlyReply(op)
	p.markPrepared(e.appendRecord(&nodestate.Record{
		Kind: nodestate.Record_PREPARE, Writes: writes, Ingests: p.spill.listIngests(),
		RequestId: bytes.Clone(op.RequestRecord.RequestID), Result: bytes.Clone(op.RequestRecord.Result),
		Coordinator: p.id.Coordinator, Start: p.id.Start, Participants: op.Participants, Dependencies: p.listDependencies(),
	}))
	op.ChainId = p.chainID
	if !op.KeepsLocks {
		p.passLocks()
	}
	return p.proposal
}

// appendCommit is Engine.appendRecord for a COMMIT. It may run latch-only.
func (p *participant) appendCommit(record *nodestate.Record) hlc.Timestamp {
	e := p.engine
	if !p.isLatchOnly {
		return e.appendRecord(record)
	}
	stamp := e.Log.Append(record)
	e.reportRecord(stamp, record)
	e.applyChanges(&nodestate.Changes{Writes: record.Writes, Commit: stamp, Proposal: stamp, Cursor: p.cursor})
	for changed := range e.listShards(p.listWrittenShards()) {
		changed.changeCount.Add(1)
	}
	return stamp
}

// listWrittenShards returns a superset of the shards that the commit of p changes.
func (p *participant) listWrittenShards() locktable.ShardSet {
	if p.spill != nil {
		return locktable.AllShards
	}
	return p.owner.ListShards()
}

// mayHaveReaders returns false only if findReaders would return nothing. It may run latch-only.
func (p *participant) mayHaveReaders() bool {
	return slices.ContainsFunc(p.owner.ListLocks(), func(lock *locktable.Lock) bool {
		write := lock.GetWrite()
		return write != nil && p.engine.locks.MayHaveReaders(&p.owner, lock.GetEntry(), lock.GetKey(), write, true)
	})
}

// findReaders returns the prepared transactions that have read what p writes, or else a reader that p must wait for.
func (p *participant) findReaders(op *request) (preparedReaders []*participant, next blocker) {
	rankLimit := cmp.Or(p.rank, hlc.Max)
	var blockingReader *participant
	var youngerReaders, abortedReaders []*participant
	canQueue := p.local != nil
	visit := func(owner *locktable.Owner) bool {
		switch reader := getParticipant(owner); {
		case owner.CanPrecede(rankLimit):
			preparedReaders = append(preparedReaders, reader)
		case p.mayBypass(reader):
		case !canQueue && reader.isOpen() && p.owner.IsOlderThan(owner) && reader.hasImplicitLocks():
			youngerReaders = append(youngerReaders, reader)
		case p.local == nil && op.LocksReads && p.canAbortReader(reader):
			abortedReaders = append(abortedReaders, reader)
		default:
			blockingReader = reader
		}
		return blockingReader == nil
	}
	for _, lock := range p.owner.ListLocks() {
		if write := lock.GetWrite(); write != nil {
			p.engine.locks.VisitReaders(&p.owner, lock.GetEntry(), lock.GetKey(), write, true, visit)
			if blockingReader != nil {
				blockingReader.revokeReadLeases(write.Columns)
				p.enqueueWrite(lock.GetKey(), write)
				return nil, blocker{other: blockingReader, awaitsReaders: true}
			}
		}
	}
	canQueue = false // Spilled keys have no queue, so new readers could keep p waiting.
	p.visitSpillReaders(visit)
	if blockingReader != nil {
		return nil, blocker{other: blockingReader}
	}
	// A commit that cannot queue overrides the implicit locks of younger transactions, and the remote prepare of a retry their other
	// locks too, so the oldest one finishes (I14).
	if len(youngerReaders)+len(abortedReaders) > 0 {
		for _, reader := range abortedReaders {
			reader.end(wire.ErrPrepareConflict)
		}
		for _, reader := range youngerReaders {
			reader.releaseImplicitLocks()
		}
		return p.findReaders(op)
	}
	return preparedReaders, blocker{}
}

// canAbortReader reports whether reader is younger than p, and either runs again unnoticed or waits for a transaction itself.
func (p *participant) canAbortReader(reader *participant) bool {
	reader.excludeLatchOnlySteps()
	return reader.isOpen() && p.owner.IsOlderThan(&reader.owner) && !reader.owner.IsInternal && (reader.isRerunnable || reader.blocker.isTransactionWait())
}

// listLoggedWrites yields the writes that go into the log record rather than into files.
func (p *participant) listLoggedWrites(yield func(nodestate.Write) bool) {
	for _, lock := range p.owner.ListLocks() {
		if write := lock.GetWrite(); write != nil && (!p.spill.isFinal() || !write.IsComplete()) {
			if !yield(nodestate.Write{Key: lock.GetKey(), Value: write.Value, Columns: write.Columns, Kind: write.Kind}) {
				return
			}
		}
	}
}

// markPrepared locks the reads of p until its outcome, and makes readers wait for its writes or depend on them.
func (p *participant) markPrepared(proposal hlc.Timestamp) {
	p.assertCentral()
	locks := p.engine.locks
	p.proposal = proposal
	p.preparedAt = time.Now()
	p.rank = cmp.Or(p.rank, proposal)
	p.chainID = cmp.Or(p.chainID, proposal)
	locks.ReleaseRanges(&p.owner, (*locktable.Range).IsImplicit)
	for _, tracked := range p.reads {
		if key := tracked.Span.Start; tracked.Span.End == nil {
			p.enterShard(p.findPartition(keys.GetRoute(key)))
			p.shard.locks.Grant(&p.owner, p.shard.locks.Find(key), key, locktable.Request{Mode: locktable.Shared, Columns: tracked.Columns})
		} else {
			locks.GrantRange(&p.owner, locktable.Range{Read: tracked.Read})
		}
	}
	for _, lock := range p.owner.ListLocks() {
		if columns, _ := lock.GetUndoneInvariants(); columns != 0 {
			p.enterShard(p.findPartition(keys.GetRoute(lock.GetKey())))
			p.shard.locks.Grant(&p.owner, lock.GetEntry(), lock.GetKey(), locktable.Request{Mode: locktable.Shared, Columns: columns})
		}
	}
	preparation := locktable.Preparation{Proposal: proposal, Rank: p.rank}
	if p.spill != nil || p.catalogChanges != nil {
		preparation.Rank = hlc.Max // the lock table lacks some of its writes
	}
	p.recordForeignHolder()
	locks.Prepare(&p.owner, preparation)
}

// passLocks lets others follow prepared p.
func (p *participant) passLocks() {
	if p.isPrepared() {
		p.engine.locks.PassLocks(&p.owner)
		p.wakeWaiters()
	}
}
