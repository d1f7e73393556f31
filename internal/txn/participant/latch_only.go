package participant

import (
	"context"

	"spate/internal/base/hlc"
	"spate/internal/base/spinlock"
	"spate/internal/engine/nodestate"
	"spate/internal/kv/keys"
	"spate/internal/kv/tuning"
	"spate/internal/txn/host"
	"spate/internal/txn/locktable"
	"spate/internal/txn/wire"
)

// An operation first runs its steps latch-only. A step that would wait, or involve another transaction, returns a blocker before it
// has done so, and is repeated under the central mutex. Both levels run the same code.

const (
	// maxStartAttempts is the number of latches that a new transaction tries.
	maxStartAttempts = 4
	// An operation spins for a row lock at most maxRowSpinCount times, of which maxIdleSpinCount may see no change in the shard. It does
	// so behind any number of waiters: once it sleeps, its core starts the next request, which joins them too.
	maxRowSpinCount  = 16
	maxIdleSpinCount = 4
)

// findPartition returns the partition that contains route, or nil. It needs no lock, but only under one is the result current.
func (p *participant) findPartition(route []byte) *nodestate.Owned {
	return p.engine.directory.Load().FindNear(&p.cursor, route)
}

// getNextKey returns a key of the partition that the next step of r probably uses, or nil if that step accesses no rows.
func (r *request) getNextKey(result *wire.Result) []byte {
	switch {
	case len(r.preceding) > 0:
		return r.preceding[0].getNextKey(&r.preceding[0].result)
	case !wire.IsAccess(r.Kind):
		return nil
	case int(result.DoneCount) < len(r.Keys):
		return r.Keys[result.DoneCount]
	case len(r.Writes) > 0:
		var write nodestate.Write
		_, _ = nodestate.DecodeWrite(r.Writes, &write) // the step reports the error
		return write.Key
	}
	return r.SpanStart
}

// findLatchOnlyShard returns the shard whose latch the next step of op needs, or nil if it needs the central mutex. It needs no lock.
func (p *participant) findLatchOnlyShard(op *request, result *wire.Result) *shard {
	key := op.getNextKey(result)
	switch {
	case !p.mayRunLatchOnly || op.IsLarge || !p.engine.Switches.IsEnabled(tuning.LatchOnlySteps):
		return nil
	case len(key) >= keys.PrefixLength:
		return p.engine.getShard(p.findPartition(keys.GetRoute(key)))
	case p.isSelfContained(op):
		return p.shard
	}
	return nil
}

// isSelfContained reports whether op concerns the whole transaction, which only this node knows. It needs no lock.
func (p *participant) isSelfContained(op *request) bool {
	return (op.Kind == wire.Operation_COMMIT || op.Kind == wire.Operation_CONFIRM || op.Kind == wire.Operation_VALIDATE || op.Kind == wire.Operation_TRACK_SKIPPING_SCAN) &&
		p.anchorShard != nil && len(p.local.peers) == 0 && len(p.local.copyUses) == 0
}

// latchWholeTransaction adds the latches that a latch-only op needs if isSelfContained. It returns false if one is busy, or if
// another transaction is concerned.
func (p *participant) latchWholeTransaction(op *request) bool {
	e := p.engine
	shards := p.anchorShard.locks.GetShardSet() | p.owner.ListShards()
	if op.Kind == wire.Operation_TRACK_SKIPPING_SCAN {
		shards |= p.listReadShards(p.ensureSkippingScan(op).listReads())
	} else if op.Kind != wire.Operation_CONFIRM {
		shards |= p.listReadShards(p.reads)
	}
	for next := range e.listShards(shards &^ p.shard.locks.GetShardSet()) {
		isAcquired := next.latch.TryLockBriefly()
		if !isAcquired {
			return false
		}
		p.furtherShards |= next.locks.GetShardSet()
	}
	return p.owner.CanEndWithoutTable() && e.catalogUnchangedSince.Load() != hlc.Max && len(p.waiters) == 0 && !p.isChild && !p.hasTableExclusions
}

// lockForStart takes some latch, preferably that of the shard with preferredIndex, or else the central mutex.
func (p *participant) lockForStart(preferredIndex int) {
	e := p.engine
	for offset := range maxStartAttempts {
		next := &e.shards[(preferredIndex+offset)%len(e.shards)]
		isAcquired := next.latch.TryLock()
		if !isAcquired {
			continue
		}
		if e.catalogUnchangedSince.Load() == hlc.Max {
			next.latch.Unlock()
			break
		}
		p.shard = next
		p.isLatchOnly = true
		return
	}
	e.mu.LockCentral()
}

func (p *participant) unlockAfterStart() {
	if p.isLatchOnly {
		p.releaseLatch()
	} else {
		p.engine.mu.Unlock()
	}
}

// allowLatchOnlySteps requires the central mutex, or the lock of lockForStart. Other transactions change a participant that has had a dependency.
func (p *participant) allowLatchOnlySteps() {
	p.mayRunLatchOnly = p.isOpen() && len(p.dependencies) == 0 && p.spill == nil
}

// excludeLatchOnlySteps lets the holder of the central mutex use every field of p, whose operation may be running.
func (p *participant) excludeLatchOnlySteps() {
	if p.mayRunLatchOnly {
		p.engine.mu.latchAllShards()
	}
}

// enterLatchOnly takes the latch that findLatchOnlyShard has returned.
func (p *participant) enterLatchOnly(target *shard, op *request, result *wire.Result) {
	if len(op.Keys)+len(op.Writes)+len(op.preceding) > 0 && target.isContended() &&
		p.engine.Switches.IsEnabled(tuning.UnlatchedReads) {
		p.readEarly(op, result)
	}
	p.acquireLatch(target)
}

func (p *participant) leaveLatchOnly() {
	for next := range p.engine.listShards(p.furtherShards) {
		next.latch.Unlock()
	}
	p.furtherShards = 0
	p.releaseLatch()
}

// assertCentral is for the operation of p itself.
func (p *participant) assertCentral() {
	if p.isLatchOnly {
		panic("txn: a latch-only step needs the central mutex")
	}
	p.engine.mu.assertCentral()
}

func (p *participant) acquireLatch(target *shard) {
	target.lockAndMeasure()
	p.shard = target
	p.isLatchOnly = true
}

func (p *participant) releaseLatch() {
	p.isLatchOnly = false
	p.shard.latch.Unlock()
}

// latchShards is engineMutex.latchShards. A latch-only step must hold the latches already.
func (p *participant) latchShards(shards locktable.ShardSet) {
	if !p.isLatchOnly {
		p.engine.mu.latchShards(shards)
	} else if shards&^(p.furtherShards|p.shard.locks.GetShardSet()) != 0 {
		panic("txn: a latch-only step uses a shard without its latch")
	}
}

// enterShard sets p.shard to the latched shard of owned, which may be nil. It may run latch-only, and then returns false if it
// has exchanged the latch: p may have ended meanwhile, so the step must start again.
func (p *participant) enterShard(owned *nodestate.Owned) bool {
	if !p.isLatchOnly {
		p.shard = p.engine.latchPartition(owned)
		return true
	}
	target := p.engine.getShard(owned)
	if target == p.shard {
		return true
	}
	p.releaseLatch()
	p.acquireLatch(target)
	return false
}

// runLatchOnlySteps follows enterLatchOnly. It returns no blocker, isMiss or needsCentral.
func (p *participant) runLatchOnlySteps(op *request, result *wire.Result) blocker {
	spinCount, idleSpinCount := 0, 0
	for len(p.engine.spilling) == 0 { // The keys of a spill count as locked, and the central mutex guards them.
		next := p.stepPreceding(op, result)
		switch {
		case next.isZero() || next.isMiss:
			return next
		case spinCount < maxRowSpinCount && idleSpinCount < maxIdleSpinCount && p.isLockedBriefly(next.entry):
			spinCount++
			if hasChanged := p.spinUntilChange(); !hasChanged {
				idleSpinCount++
			}
		case !next.hasChangedLatch:
			return blocker{needsCentral: true}
		}
	}
	return blocker{needsCentral: true}
}

// isLockedBriefly reports whether the holder of entry, which may be nil, is probably running on another core and about to commit.
func (p *participant) isLockedBriefly(entry *locktable.Entry) bool {
	owner := entry.GetExclusiveOwner()
	if owner == nil || owner.GetState() != locktable.Open || !p.shard.isContended() || !p.engine.Switches.IsEnabled(tuning.RowLockSpinning) {
		return false
	}
	holder := getParticipant(owner).local
	return holder != nil && holder.isShortLived
}

// spinUntilChange releases the latch until the next change in p.shard, or for about as long as sleeping and waking would take.
func (p *participant) spinUntilChange() (hasChanged bool) {
	changeCount := p.shard.changeCount.Load()
	p.releaseLatch()
	spinlock.SpinWhileEqual(&p.shard.changeCount, changeCount)
	p.acquireLatch(p.shard)
	return p.shard.changeCount.Load() != changeCount
}

// runLocalOperation runs an operation of the coordinator on this node. The caller holds no lock.
func (p *participant) runLocalOperation(ctx context.Context, op *request, result *wire.Result) error {
	defer host.ExitOnPanic()
	e, next := p.engine, blocker{needsCentral: true}
	target := p.findLatchOnlyShard(op, result)
	if target != nil {
		p.enterLatchOnly(target, op, result)
		p.beginOperation(op)
		next = p.runLatchOnlySteps(op, result)
		if next.isZero() {
			p.finishOperation(result)
			p.leaveLatchOnly()
			return nil
		}
		p.leaveLatchOnly()
	}
	e.mu.LockCentral()
	if target == nil {
		p.beginOperation(op)
	}
	err := p.runOperation(ctx, op, result, next)
	p.finishOperation(result)
	p.allowLatchOnlySteps()
	e.mu.Unlock()
	return err
}

// stepAndLock runs what it can of an operation that has begun latch-only, and then takes the central mutex. The caller holds no lock.
func (p *participant) stepAndLock(op *request, result *wire.Result) blocker {
	next := blocker{needsCentral: true}
	if target := p.findLatchOnlyShard(op, result); target != nil {
		p.enterLatchOnly(target, op, result)
		next = p.runLatchOnlySteps(op, result)
		p.leaveLatchOnly()
	}
	p.engine.mu.LockCentral()
	p.mayRunLatchOnly = false
	return next
}

// stepOutsideCentral is stepAndLock for the holder of the central mutex, which it may release meanwhile.
func (p *participant) stepOutsideCentral(op *request, result *wire.Result) blocker {
	if op.getNextKey(result) != nil {
		p.allowLatchOnlySteps()
	}
	if !p.mayRunLatchOnly {
		return blocker{needsCentral: true}
	}
	p.engine.mu.Unlock()
	return p.stepAndLock(op, result)
}
