package participant

import (
	"context"
	"maps"
	"slices"
	"time"

	"spate/internal/base/ctxtime"
	"spate/internal/base/hlc"
	"spate/internal/engine/nodestate"
	"spate/internal/engine/vote"
	"spate/internal/engine/wal"
	"spate/internal/kv"
	"spate/internal/rpc"
	"spate/internal/txn/host"
	"spate/internal/txn/wire"
)

const (
	// resolveDelay is how long a prepared participant waits for the outcome before it collects the votes.
	resolveDelay = 400 * time.Millisecond
	// VoteTimeout is how long Commit waits for the votes before it returns kv.ErrVoteTimeout.
	VoteTimeout = 30 * time.Second
)

type loggedOutcome struct{ stamp, proposal hlc.Timestamp }

// endCommitted requires the latches of listWrittenShards. It may run latch-only.
func (p *participant) endCommitted(commit hlc.Timestamp) {
	p.commit = commit
	for changed := range p.engine.listShards(p.listWrittenShards()) {
		changed.lastChange = max(changed.lastChange, commit)
	}
	if p.catalogChanges != nil {
		p.engine.catalog.ApplyChanges(p.catalogChanges, commit)
	}
	p.release(nil)
}

// applyOutcome ends p, with a commit if it is prepared and commit is not 0. It does nothing if p has ended.
func (p *participant) applyOutcome(commit hlc.Timestamp, failure *kv.RetryError) {
	p.engine.mu.assertCentral()
	e := p.engine
	if !p.isPrepared() {
		p.end(failure)
		return
	}
	if commit == 0 {
		p.abortDependents()
	} else if p.pendingCount > 0 {
		p.postponedCommit = commit // its versions must follow those of its dependencies
		return
	}
	e.Clock.Observe(commit)
	e.mu.latchShards(p.listWrittenShards())
	e.outcomeRecord = nodestate.Record{Kind: nodestate.Record_OUTCOME, Coordinator: p.id.Coordinator, Start: p.id.Start, CommitTimestamp: commit}
	stamp := e.appendRecord(&e.outcomeRecord)
	e.undurableOutcomes = append(e.undurableOutcomes, loggedOutcome{stamp, p.proposal})
	if p.local != nil {
		p.local.coordinator.RecordOutcome(commit != 0)
	}
	p.queueCompletion()
	if commit == 0 {
		p.end(failure)
		p.releaseDependentsAfterAbort(stamp)
	} else {
		p.endCommitted(commit)
		p.releaseDependents()
	}
	p.runVoteCallbacks()
	for _, callback := range p.outcomeCallbacks {
		callback()
	}
}

// startResolving determines the outcome of prepared p from the votes, without its coordinator.
func (p *participant) startResolving() {
	e := p.engine
	if p.isResolving || p.hasEnded() {
		return
	}
	p.isResolving = true
	e.Statistics.Resolutions.Add(1)
	participants := e.state.Prepared[p.id].Record.Participants
	ctx, cancel := context.WithCancel(e.Context)
	p.outcomeCallbacks = append(p.outcomeCallbacks, cancel)
	go func() {
		if e.Log.Wait(ctx, wal.Barrier{Stamp: p.proposal}) != nil {
			return
		}
		commit, err := e.resolver.Resolve(ctx, p.id, participants, e.Node, p.proposal)
		if err == nil && commit == 0 {
			// If this node has been sealed, the others may have committed and then forgotten.
			proof, _ := e.Log.StartProof()
			err = e.Log.Wait(e.Context, wal.Barrier{Stamp: proof})
		}
		if err != nil {
			return
		}
		e.mu.Lock()
		defer e.mu.Unlock()
		if commit == 0 {
			p.applyOutcome(0, wire.ErrNodeLost)
		} else {
			p.notifyVote(func(ownVote hlc.Timestamp) { p.applyOutcome(max(commit, ownVote), nil) })
		}
	}()
}

// isOrphan reports whether p has lost its coordinator, so that the next sweep ends or resolves it. It needs no lock.
func (p *participant) isOrphan() bool {
	if p.conn == nil {
		return false
	}
	view := p.engine.Cluster.GetView()
	coordinator := view.GetNode(p.id.Coordinator)
	return p.conn.Context().Err() != nil || p.id.Coordinator < view.NextNodeId && (coordinator == nil || !coordinator.IsLive())
}

// RunSweeper ends the transactions of lost coordinators and unresponsive participants until ctx ends.
func (e *Engine) RunSweeper(ctx context.Context) {
	for ctxtime.Sleep(ctx, wire.SweepInterval) {
		view := e.Cluster.GetView()
		var overdue []func(error)
		e.mu.Lock()
		for _, p := range e.listActive() {
			if done := p.takeOverdueCompletion(); done != nil {
				overdue = append(overdue, done)
			}
			isOrphan := p.isOrphan()
			if p.isPrepared() && (isOrphan || time.Since(p.preparedAt) > resolveDelay) {
				p.startResolving()
			} else if isOrphan {
				p.end(wire.ErrNodeLost)
			}
			p.countIdleTime()
			p.reportIdleTime()
			p.countLockedTime()
			p.detectStall()
		}
		e.markInDoubt()
		e.deadlocks.DropExpiredHistory()
		maps.DeleteFunc(e.aborted, func(_ vote.TransactionID, p abortedParticipant) bool { return p.conn.Context().Err() != nil })
		e.retainFixedSnapshots(view)
		e.state.PruneReleases(view)
		e.mu.Unlock()
		for _, done := range overdue {
			done(kv.ErrVoteTimeout)
		}
		e.CloseUnresponsiveConnections()
	}
}

// handleVoteQuery responds for this node. A refusal is binding: a participant that is not prepared yet ends, and
// refusedThrough keeps a prepare that is still on its way from creating one.
func (e *Engine) handleVoteQuery(call rpc.Request, query *vote.Query) {
	e.mu.LockCentral()
	defer e.mu.Unlock()
	e.replyToVoteQuery(call, vote.TransactionID{Coordinator: query.Coordinator, Start: query.Start})
}

// replyToPendingQueries must follow each operation of a remote coordinator.
func (p *participant) replyToPendingQueries() {
	for _, call := range p.pendingQueries {
		p.engine.replyToVoteQuery(call, p.id)
	}
	p.pendingQueries = nil
}

// replyToVoteQuery requires the central mutex.
func (e *Engine) replyToVoteQuery(call rpc.Request, id vote.TransactionID) {
	if p := e.distributed[id]; p != nil && p.isPrepared() {
		p.notifyVote(func(hlc.Timestamp) { e.replyWithVote(call, id) })
		return
	} else if p != nil && p.isRunning && p.local == nil {
		// A prepare waits only for admission or storage. Refusing it would waste that wait, and its retry would cost more.
		p.pendingQueries = append(p.pendingQueries, call)
		return
	} else if p != nil {
		p.end(wire.ErrNodeLost)
	}
	e.replyWithVote(call, id)
}

func (e *Engine) replyWithVote(call rpc.Request, id vote.TransactionID) {
	response := e.state.GetVote(id)
	if response.Status == vote.Vote_PREPARED {
		e.replyWhenDurable(call, wal.Barrier{Stamp: e.state.Prepared[id].Proposal}, response)
		return
	}
	if response.Status == vote.Vote_REFUSED {
		e.Clock.Observe(id.Start)
		e.refusedThrough = max(e.refusedThrough, id.Start)
	}
	call.Reply(response)
}

func (e *Engine) replyWhenDurable(call rpc.Request, barrier wal.Barrier, response rpc.Message) {
	e.Log.Notify(barrier, func(err error) { replyOrFail(call, response, err) })
}

func replyOrFail(call rpc.Request, response rpc.Message, err error) {
	if err != nil {
		call.Fail(err)
	} else {
		call.Reply(response)
	}
}

// GetResolvedBefore returns a timestamp below which every proposal of this node has a durable outcome. It
// starts a slot if an outcome has been waiting for one since the previous call.
func (e *Engine) GetResolvedBefore() hlc.Timestamp {
	e.mu.LockCentral()
	defer e.mu.Unlock()
	e.undurableOutcomes = slices.DeleteFunc(e.undurableOutcomes, func(outcome loggedOutcome) bool {
		return e.Log.IsSatisfied(wal.Barrier{Stamp: outcome.stamp})
	})
	if len(e.undurableOutcomes) > 0 && e.undurableOutcomes[0].stamp < e.resolvedAt {
		e.Log.StartProof()
	}
	resolvedBefore := e.Clock.Now()
	e.resolvedAt = resolvedBefore
	resolvedBefore = min(resolvedBefore, e.getReadLeaseWatermark())
	for _, outcome := range e.undurableOutcomes {
		resolvedBefore = min(resolvedBefore, outcome.proposal)
	}
	for _, prepared := range e.state.Prepared {
		resolvedBefore = min(resolvedBefore, prepared.Proposal)
	}
	return resolvedBefore
}

// PruneDecisions drops the votes that nobody can ask for, given every node's GetResolvedBefore.
func (e *Engine) PruneDecisions(watermark nodestate.Watermark) {
	e.mu.LockCentral()
	defer e.mu.Unlock()
	e.state.PruneDecisions(watermark)
}

// querySealedVote asks the controller, which caches checkpoints. But all transactions wait for the schema change of a recovered
// coordinator, so that vote must not depend on a controller.
func (e *Engine) querySealedVote(ctx context.Context, query *vote.Query) (*vote.Vote, error) {
	view, isSchemaChange := e.Cluster.GetView(), false
	if query.Node == query.Coordinator && host.IsRecovered(view, query.Node) {
		id := vote.TransactionID{Coordinator: query.Coordinator, Start: query.Start}
		e.runLocked(func() { isSchemaChange = e.catalogWriter != nil && e.catalogWriter.id == id })
	}
	if !isSchemaChange {
		response := &vote.Vote{}
		return response, e.Cluster.CallController(ctx, vote.MethodQuery, query, response)
	}
	// A node is removed only after every other has resolved each transaction that it committed.
	if node := view.GetNode(query.Node); node != nil {
		checkpoint, err := nodestate.ReadCheckpoint(ctx, e.Store, node.Id, node.Checkpoint.GetSequence())
		if err != nil {
			return nil, err
		}
		for _, decision := range checkpoint.Decisions {
			if decision.Coordinator == query.Coordinator && decision.Start == query.Start && decision.CommitTimestamp != 0 {
				return &vote.Vote{Status: vote.Vote_COMMITTED, Timestamp: decision.CommitTimestamp}, nil
			}
		}
	}
	return &vote.Vote{Status: vote.Vote_REFUSED}, nil
}
