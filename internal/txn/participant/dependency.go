package participant

import (
	"spate/internal/base/hlc"
	"spate/internal/engine/nodestate"
	"spate/internal/engine/wal"
	"spate/internal/kv"
	"spate/internal/txn/locktable"
	"spate/internal/txn/wire"
)

// A transaction that conflicts with a prepared one follows it instead of waiting for it (I13). This node withholds
// the dependent's vote until the dependency is decided, and raises the vote above its commit (I9). A dependent that may
// have seen the dependency's writes aborts with it, and nothing that it read reaches a client earlier (I1). A dependency
// always has the lower rank, so there is no cycle. See spec/ordering.pml, spec/dependency.pml and journal/decisions/passing-locks.md.

// chainSearchLength is how many of the latest dependencies are searched for one that implies a new one.
const chainSearchLength = 4

var errDependencyAborted = &kv.RetryError{Cause: kv.Cascade, Detail: "a transaction whose write this one read did not commit"}

// commitOrder is a participant's position among the transactions that follow each other on this node.
type commitOrder struct {
	// dependencies has a nil element for each that has been decided, and pendingCount others.
	dependencies []*participant
	pendingCount int
	// dependents may have ended.
	dependents []dependent
	// dependencyCommit is the highest commit timestamp of a former dependency.
	dependencyCommit hlc.Timestamp
	voteCallbacks    []func(hlc.Timestamp)
	// postponedCommit is an outcome that arrived before those of the dependencies.
	postponedCommit hlc.Timestamp
	// isInDoubt is set while the outcome waits, directly or through a dependency, for a node that has an outage.
	isInDoubt bool

	// rank is the proposal of the coordinator, or 0 before the prepare.
	rank hlc.Timestamp
	// A member of a chain commits only after every member that was prepared before it has committed. chainID is the
	// proposal of the first member on this node, and coordinatorChainID that of the coordinator's participant.
	chainID, coordinatorChainID hlc.Timestamp
	hasChainSuccessor           bool
}

// dependent names the element of participant.dependencies that refers, or referred, to a dependency.
type dependent struct {
	participant *participant
	index       int
	// isOrderOnly is set if the dependent only overwrites what the dependency read, and so survives its abort.
	isOrderOnly bool
}

// dependOn makes open p commit after owner, and abort with it. It returns true, for use as a visitor.
func (p *participant) dependOn(owner *locktable.Owner) bool {
	p.addDependency(getParticipant(owner), false)
	return true
}

// addDependency records that p follows other. Those with isOrderOnly must be added last.
func (p *participant) addDependency(other *participant, isOrderOnly bool) {
	p.assertCentral()
	if !other.isPrepared() {
		panic("txn: dependency on a transaction in state " + other.owner.GetState().String())
	}
	if count := len(other.dependents); count > 0 && other.dependents[count-1].participant == p {
		return
	}
	p.isContended = true
	index := len(p.dependencies)
	if !isOrderOnly {
		p.observedStamp = max(p.observedStamp, other.proposal)
		index = p.findChainDependency(other.chainID)
	}
	switch {
	case index == len(p.dependencies):
		p.dependencies = append(p.dependencies, other)
		p.pendingCount++
		p.engine.Statistics.LockTakeovers.Add(1)
	case p.dependencies[index].proposal < other.proposal:
		p.dependencies[index] = other
	default:
		return
	}
	other.dependents = append(other.dependents, dependent{p, index, isOrderOnly})
}

// findChainDependency returns the index of a recent dependency in the chain with chainID, or else len(p.dependencies).
func (p *participant) findChainDependency(chainID hlc.Timestamp) int {
	for index := max(len(p.dependencies)-chainSearchLength, 0); index < len(p.dependencies); index++ {
		if other := p.dependencies[index]; other != nil && other.chainID == chainID {
			return index
		}
	}
	return len(p.dependencies)
}

// orderCommit appends p, which is about to prepare, to the chain of a dependency if it can, and makes it follow readers.
func (p *participant) orderCommit(readers []*participant) {
	var last *participant
	for _, other := range p.dependencies {
		if other != nil && !other.hasChainSuccessor && (last == nil || other.proposal > last.proposal) {
			last = other
		}
	}
	if last != nil {
		last.hasChainSuccessor = true
		p.chainID = last.chainID
	}
	for _, reader := range readers {
		if reader.chainID != p.chainID {
			p.addDependency(reader, true)
		}
	}
}

func (p *participant) listDependencies() (listed []*nodestate.Dependency) {
	for _, other := range p.dependencies {
		if other != nil {
			listed = append(listed, &nodestate.Dependency{Coordinator: other.id.Coordinator, Start: other.id.Start})
		}
	}
	return listed
}

// notifyVote calls callback with the vote of prepared p once its dependencies have committed, or with 0 once
// p has aborted. The vote may not be durable yet. callback runs under the central mutex, possibly before notifyVote returns.
func (p *participant) notifyVote(callback func(hlc.Timestamp)) {
	switch {
	case p.hasEnded():
		callback(p.commit)
	case p.pendingCount == 0:
		callback(p.getVote())
	default:
		p.voteCallbacks = append(p.voteCallbacks, callback)
	}
}

func (p *participant) getVote() hlc.Timestamp { return max(p.proposal, p.dependencyCommit+1) }

// notifyCoordinator is notifyVote for the reply to a prepare. It does not wait if the coordinator's own vote follows
// every dependency, because each link of a chain would then cost a round trip.
func (p *participant) notifyCoordinator(callback func(hlc.Timestamp)) {
	for _, other := range p.dependencies {
		if other != nil && !p.followsAtCoordinator(other) {
			p.notifyVote(callback)
			return
		}
	}
	callback(p.getVote())
}

func (p *participant) followsAtCoordinator(other *participant) bool {
	return other.id.Coordinator == p.id.Coordinator && p.coordinatorChainID != 0 &&
		other.coordinatorChainID == p.coordinatorChainID && other.rank < p.rank
}

func (p *participant) runVoteCallbacks() {
	callbacks := p.voteCallbacks
	p.voteCallbacks = nil
	for _, callback := range callbacks {
		p.notifyVote(callback)
	}
}

// abortDependents must precede the abort record of p: in a log, a prepared transaction is not affected by a dependency
// that has an outcome.
func (p *participant) abortDependents() {
	for _, edge := range p.dependents {
		if !edge.isOrderOnly && !edge.participant.hasEnded() {
			p.engine.Statistics.CascadingAborts.Add(1)
			edge.participant.applyOutcome(0, errDependencyAborted)
		}
	}
}

// releaseDependentsAfterAbort waits until the abort record at stamp is durable. Without that record, a recovery would
// abort the remaining dependents too, so they must not have voted.
func (p *participant) releaseDependentsAfterAbort(stamp hlc.Timestamp) {
	e := p.engine
	for _, edge := range p.dependents {
		if !edge.participant.hasEnded() {
			go func() {
				if e.Log.Wait(e.Context, wal.Barrier{Stamp: stamp}) == nil {
					e.runLocked(p.releaseDependents)
				}
			}()
			return
		}
	}
	p.dependents = nil
}

// releaseDependents follows the outcome of p.
func (p *participant) releaseDependents() {
	for _, edge := range p.dependents {
		other := edge.participant
		if other.hasEnded() || other.dependencies[edge.index] != p {
			continue
		}
		other.dependencies[edge.index] = nil
		other.dependencyCommit = max(other.dependencyCommit, p.commit)
		other.pendingCount--
		other.sendDueNotice()
		switch {
		case other.pendingCount > 0:
		case other.postponedCommit != 0:
			other.applyOutcome(other.postponedCommit, nil)
		default:
			other.runVoteCallbacks()
		}
	}
	p.dependents = nil
}

func (p *participant) waitForDependencies(op *request, result *wire.Result) blocker {
	if op.IsProvisional {
		return blocker{other: p.findPartialDependency()}
	} else if op.ReleasesLocks {
		p.startLockProof()
		p.replaceLocksByReads()
	}
	for index := len(p.dependencies) - 1; index >= 0; index-- {
		if other := p.dependencies[index]; other != nil {
			return blocker{other: other}
		}
	}
	result.AdvanceTo = p.dependencyCommit
	return blocker{}
}
