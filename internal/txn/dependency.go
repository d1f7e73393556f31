package txn

import (
	"context"
	"slices"

	"spate/internal/hlc"
	"spate/internal/kv"
	"spate/internal/nodestate"
)

// A transaction may take over the exclusive lock of a prepared one, and read what that one wrote. It then
// depends on it: this node withholds the dependent's vote until the dependency has committed, raises the vote
// above that commit, and aborts the dependent with it (I9). Nothing that the dependent read reaches a client
// earlier (I1). Locks are taken over only before a transaction's first prepare, so dependencies form no cycle.
// See spec/dependency.pml and journal/passing-locks.md.

var errDependencyAborted = &kv.RetryError{Cause: kv.Cascade, Detail: "a transaction whose write this one read did not commit"}

// commitOrder is a participant's position among the transactions that passed locks to each other on this node.
type commitOrder struct {
	// dependencies are prepared and undecided. dependents may have ended.
	dependencies, dependents []*participant
	// dependencyCommit is the highest commit timestamp of a former dependency.
	dependencyCommit hlc.Timestamp
	voteCallbacks    []func(hlc.Timestamp)
}

// canPassLock reports whether the exclusive holder of entry is prepared and its write determines the row.
func (entry *lockEntry) canPassLock() bool {
	holder := entry.exclusive
	return holder != nil && holder.owner.proposal != 0 && holder.getVisibleWrite(0).isComplete() &&
		holder.owner.spill == nil && holder.owner.catalogChanges == nil
}

// takeOverLock locks entry, which may be nil, in place of a prepared transaction, or returns false. It yields
// to a waiter that needs the outcomes, which an endless chain of dependents would starve.
func (p *participant) takeOverLock(op *request, entry *lockEntry) bool {
	if !op.MayTakeOver || entry == nil || !entry.canPassLock() || len(entry.waiters) > 0 && !entry.waiters[0].blocker.mayTakeOver {
		return false
	}
	previous, taken := entry.exclusive, p.addHold(entry, entry.key, false)
	// Every later writer of the key commits after previous, so its read needs no lock.
	previous.next, previous.shared = taken, 0
	taken.previous, entry.exclusive = previous, taken
	if dependency := previous.owner; !slices.Contains(p.dependencies, dependency) {
		p.dependencies, dependency.dependents = append(p.dependencies, dependency), append(dependency.dependents, p)
		p.observedStamp = max(p.observedStamp, dependency.proposal)
	}
	p.engine.Statistics.LockTakeovers.Add(1)
	return true
}

// getInheritedWrite returns the undecided write whose lock h took over, or nil. h may be nil.
func (h *hold) getInheritedWrite() *pendingWrite {
	if h == nil {
		return nil
	}
	return h.previous.getVisibleWrite(0)
}

// releaseExclusive removes h from the chain of exclusive holders. If h was the last, the lock returns to its predecessor.
func (h *hold) releaseExclusive() {
	if h.previous != nil {
		h.previous.next = h.next
	}
	if h.next != nil {
		h.next.previous = h.previous
	}
	if h.entry.exclusive == h {
		h.entry.exclusive = h.previous
	}
}

func (p *participant) listDependencies() (listed []*nodestate.Dependency) {
	for _, dependency := range p.dependencies {
		listed = append(listed, &nodestate.Dependency{Coordinator: dependency.id.Coordinator, Start: dependency.id.Start})
	}
	return listed
}

// notifyVote calls callback with the vote of prepared p once its dependencies have committed, or with 0 once
// p has aborted. The vote may not be durable yet. callback runs under Engine.mu, possibly before notifyVote returns.
func (p *participant) notifyVote(callback func(hlc.Timestamp)) {
	switch {
	case p.hasEnded:
		callback(p.commit)
	case len(p.dependencies) == 0:
		callback(max(p.proposal, p.dependencyCommit+1))
	default:
		p.voteCallbacks = append(p.voteCallbacks, callback)
	}
}

func (p *participant) runVoteCallbacks() {
	callbacks := p.voteCallbacks
	p.voteCallbacks = nil
	for _, callback := range callbacks {
		p.notifyVote(callback)
	}
}

// abortDependents must precede the abort record of p: in a log, a decided dependency of a prepared transaction has committed.
func (p *participant) abortDependents() {
	for _, dependent := range p.dependents {
		if !dependent.hasEnded {
			p.engine.Statistics.CascadingAborts.Add(1)
			dependent.decide(0, errDependencyAborted)
		}
	}
	p.dependents = nil
}

// releaseDependents follows the commit of p.
func (p *participant) releaseDependents() {
	for _, dependent := range p.dependents {
		dependent.dependencies = slices.DeleteFunc(dependent.dependencies, func(other *participant) bool { return other == p })
		dependent.dependencyCommit = max(dependent.dependencyCommit, p.commit)
		if dependent.runVoteCallbacks(); dependent.proposal == 0 {
			dependent.signal()
		}
	}
	p.dependents = nil
}

func (p *participant) waitForDependencies(result *Result) blocker {
	if len(p.dependencies) > 0 {
		return blocker{other: p.dependencies[0]}
	}
	result.AdvanceTo = p.dependencyCommit
	return blocker{}
}

// resolveDependencies waits until every write that the transaction inherited has committed, and moves the snapshot above them.
func (t *Txn) resolveDependencies(ctx context.Context) error {
	if t.options.MayTakeOverLocks = false; !t.hasDependencies {
		return nil
	}
	target := t.snapshot
	for _, node := range t.listNodes(func(r *remote) bool { return r.hasServed }) {
		result, err := t.runAt(ctx, node, t.newRequest(Operation_WAIT_FOR_DEPENDENCIES))
		if err != nil {
			return err
		}
		target = max(target, result.AdvanceTo)
	}
	err := t.advance(ctx, target)
	t.hasDependencies = err != nil
	return err
}
