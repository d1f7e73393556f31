package participant

import (
	"bytes"
	"slices"
	"time"

	"spate/internal/base/collect"
	"spate/internal/engine/vote"
	"spate/internal/kv/keys"
	"spate/internal/txn/locktable"
)

// This file applies the queue rule (locktable/queue.go) where the lock table sees no conflict: to a prepare that would lock its
// reads against an older writer, and to a retry's lock on a row's existence. It also holds the two exceptions: deltas bypass an
// undecided one for a limited time, and a writer bypasses the implicit locks of a reader that waits for it.

const (
	// writerPriorityDuration covers the time from a write to the arrival of its prepare. It is short, so that an open
	// transaction cannot keep readers from committing.
	writerPriorityDuration = 100 * time.Millisecond
	maxPriorityWrites      = 64
)

// priorityWrite keeps younger readers of a key from preparing. An unbroken series of them would outrank every prepare of writer.
type priorityWrite struct {
	writer    *participant
	key       []byte
	write     locktable.Write
	expiresAt time.Time
}

// findPriorityWrite returns a write of an older transaction against which a prepare of p would lock a read, or nil.
func (p *participant) findPriorityWrite() *priorityWrite {
	e := p.engine
	if len(e.priorityWrites) == 0 {
		return nil
	}
	now := time.Now()
	e.priorityWrites = slices.DeleteFunc(e.priorityWrites, func(w priorityWrite) bool { return !w.writer.isOpen() || now.After(w.expiresAt) })
	for index := range e.priorityWrites {
		w := &e.priorityWrites[index]
		isChanged := func(tracked trackedRead) bool { return tracked.Contains(w.key) && tracked.IsChangedBy(w.key, &w.write) }
		if w.writer.owner.IsOlderThan(&p.owner) && slices.ContainsFunc(p.reads, isChanged) {
			return w
		}
	}
	return nil
}

// findDelayedOlderWaiter returns an older transaction whose wait lockRequest would prolong, if op belongs to a retry that locks its reads,
// or locks a key whose change is starved.
// Locks for existence ignore waiters, so deadlock victims that took theirs again could starve the transaction that they aborted for.
// The results of kv.NoWait and kv.Skip depend only on the locks that are held.
func (p *participant) findDelayedOlderWaiter(op *request, entry *locktable.Entry, lockRequest locktable.Request) blocker {
	mustYield := op.LocksReads || lockRequest.LocksKeys && entry.RefusesKeySharers()
	if !mustYield || lockRequest.Preempts || entry == nil || !lockRequest.IsForExistence() || p.owner.FindLock(entry) != nil {
		return blocker{}
	}
	var excluder *locktable.Owner
	if lockRequest.LocksKeys && op.LocksReads {
		excluder = entry.FindOlderKeyExcluder(&p.owner)
	}
	holder := entry.GetExclusiveOwner()
	hasOlderHolder := holder != nil && holder.GetState() == locktable.Open && holder.IsOlderThan(&p.owner)
	switch {
	case excluder == nil && !hasOlderHolder:
		return blocker{}
	case p.isLatchOnly:
		return blocker{needsCentral: true}
	case excluder != nil:
		return blocker{other: getParticipant(excluder), isUnrequested: true}
	}
	writer := getParticipant(holder)
	isDelayed := writer.blocker.awaitsReaders && bytes.Equal(writer.blockedWrite.key, entry.GetKey()) &&
		writer.blockedWrite.write.Columns&lockRequest.Columns != 0
	if !isDelayed || slices.Contains(writer.listBlockingReaders(), p) { // p can have a range lock around the key
		return blocker{}
	}
	return blocker{other: writer, isUnrequested: true}
}

// enqueueWrite keeps younger transactions from locking a range around key until the current operation ends.
func (p *participant) enqueueWrite(key []byte, write *locktable.Write) {
	p.assertCentral()
	p.blockedWrite = &keyWrite{key, *write}
	written := locktable.Read{Span: keys.Span{Start: key}, Columns: write.Columns}
	p.engine.locks.EnqueueRange(&p.owner, locktable.Range{Read: written, Mode: locktable.WriteRequest})
}

// mustYieldToSpill reports whether a prepare of p would lock a read against an older transaction whose prepare is writing its
// last files. That one cannot follow a reader of higher rank, so a series of them would fail it every time (I14).
func (p *participant) mustYieldToSpill() bool {
	return slices.ContainsFunc(p.engine.spilling, func(other *participant) bool {
		return other.isOpen() && other.rank != 0 && other.owner.IsOlderThan(&p.owner) &&
			slices.ContainsFunc(p.reads, func(tracked trackedRead) bool { return other.spill.mayChange(&tracked.Read) })
	})
}

// maxBypassDuration is how long a waiter lets others bypass it in any case.
const maxBypassDuration = 100 * time.Millisecond

// refuseBypassOnceStarved makes later requests queue behind the exclusive one or the write of p, once the holders that blocked it after
// maxBypassDuration are gone. An idle holder of FOR KEY SHARE thus delays no other such lock.
func (p *participant) refuseBypassOnceStarved(wait *waitState) {
	if time.Since(wait.startedAt) < maxBypassDuration {
		return
	}
	holders := collect.Map(p.listBlockers(), func(holder *participant) vote.TransactionID { return holder.id })
	if wait.holdersListedAt.After(wait.startedAt) {
		wait.firstHolders = slices.DeleteFunc(wait.firstHolders, func(id vote.TransactionID) bool { return !slices.Contains(holders, id) })
	} else {
		wait.firstHolders, wait.holdersListedAt = holders, time.Now()
	}
	if isStarved := len(wait.firstHolders) == 0; p.blocker.awaitsReaders {
		p.engine.locks.SetKeySharersRefused(&p.owner, p.engine.findEntry(p.blockedWrite.key), isStarved)
	} else {
		p.engine.locks.SetBypassRefused(&p.owner, isStarved)
	}
}

// bypassState belongs to the wait of one undecided delta.
type bypassState struct {
	// idleHolder is the transaction until whose end other deltas may bypass, or zero.
	idleHolder vote.TransactionID
	// Until refusedUntil they queue even behind an idle holder. refusalDuration is the length of that period.
	refusedUntil    time.Time
	refusalDuration time.Duration
}

// limitQueueBypass makes later deltas queue behind that of p once it has been undecided for maxBypassDuration, because each adds a
// reservation that can keep it undecided. Once a holder is idle, they continue until it ends, or it would block them all.
// They then queue for a period that doubles each time, so p outlasts a series of holders that pause.
func (p *participant) limitQueueBypass(wait *waitState) {
	state, now := &wait.bypass, time.Now()
	if now.Sub(wait.startedAt) < maxBypassDuration || p.blocker.entry.IsBlocked(&p.owner, p.blocker.request) {
		return
	}
	holders, noHolder := p.listBlockers(), vote.TransactionID{}
	if state.idleHolder != noHolder && !slices.ContainsFunc(holders, func(other *participant) bool { return other.id == state.idleHolder }) {
		duration := max(2*state.refusalDuration, idleTimeout)
		*state = bypassState{refusedUntil: now.Add(duration), refusalDuration: duration}
	}
	if state.idleHolder == noHolder && now.After(state.refusedUntil) {
		state.idleHolder = findLongestIdle(holders)
	}
	p.engine.locks.SetBypassRefused(&p.owner, state.idleHolder == noHolder)
}

// findLongestIdle returns zero if none of candidates is idle.
func findLongestIdle(candidates []*participant) (id vote.TransactionID) {
	var idleSince time.Time
	for _, candidate := range candidates {
		candidate.excludeLatchOnlySteps()
		if candidate.isIdle() && (idleSince.IsZero() || candidate.idleSince.Before(idleSince)) {
			id, idleSince = candidate.id, candidate.idleSince
		}
	}
	return id
}

// canBypass reports whether p, whose abort its client would see, can ignore the locks of reader, because validation covers them all.
func (p *participant) canBypass(reader *participant) bool {
	reader.excludeLatchOnlySteps()
	return !p.isRerunnable && reader.isOpen() && reader.yieldsLocks && reader.spill == nil && !reader.owner.HasExplicitLocks()
}

// mayBypass reports whether the writes of p ignore the locks of reader, which waits for p. That is the order of a queue's workers:
// one has locked the first row, and a retry of another has then locked the range.
func (p *participant) mayBypass(reader *participant) bool {
	entry := reader.blocker.entry
	p.engine.mu.latchShards(entry.GetShardSet())
	return (entry.GetExclusiveOwner() == &p.owner || slices.Contains(p.bypassedReaders, reader.id)) && p.canBypass(reader)
}

// bypassReaders tries to end a deadlock of p without an abort, for a reader that waits on another node. It reports whether it has.
func (p *participant) bypassReaders() (hasBypassed bool) {
	if !p.isBlockedByReaders() {
		return false
	}
	for _, reader := range p.listBlockingReaders() {
		if p.canBypass(reader) {
			p.bypassedReaders = append(p.bypassedReaders, reader.id)
			hasBypassed = true
		}
	}
	if hasBypassed {
		p.waitNumber++ // earlier probes may still arrive
		p.Wake()
	}
	return hasBypassed
}
