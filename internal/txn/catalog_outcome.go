package txn

import (
	"context"
	"errors"
	"sync"
	"time"

	"spate/internal/base/ctxtime"
	"spate/internal/cluster"
	"spate/internal/engine/nodestate"
	"spate/internal/engine/vote"
	"spate/internal/kv"
	"spate/internal/objstore"
)

// A live coordinator acknowledges a schema change only after every other node has applied it or is fenced, or it has stored the outcome.
// Until then a live node on which the change is undecided may go on starting transactions with the previous catalog (I10). See
// spec/catalog_outcome.pml.

// storedOutcomeName is the object with the Outcome of the latest schema change that a node was slow to apply.
const storedOutcomeName = "cluster/schema-outcome"

// undecidedChangeTimeout is how long a prepared schema change delays new transactions.
const undecidedChangeTimeout = time.Second

// mayUsePreviousCatalog reports whether t should stop waiting for the outcome of the prepared schema change writer.
func (t *Txn) mayUsePreviousCatalog(writer *participant) bool {
	isOverdue := writer.isInDoubt || time.Since(writer.preparedAt) >= undecidedChangeTimeout
	return isOverdue && !t.catalog.isLocking && !t.catalog.needsOutcome && !t.options.Deferrable
}

// verifyUnacknowledged follows a readCatalog that has left out an undecided schema change of coordinator. Unless later
// reads of storage prove that change unacknowledged, it reads the catalog again.
func (t *Txn) verifyUnacknowledged(ctx context.Context, coordinator uint64) error {
	e := t.engine
	view, err := e.Cluster.Refresh(ctx)
	if err == nil {
		err = e.storedOutcomeRead.Run(ctx, func() error { return e.applyStoredOutcome(ctx) })
	}
	if err == nil && !isRecovered(view, coordinator) && !view.IsFenced(e.Node) && e.storedCommit.Load() <= t.catalog.stamp {
		return nil
	}
	t.catalog.needsOutcome = true
	return t.refreshCatalog(ctx)
}

// applyStoredOutcome sets e.storedCommit, and commits the stored schema change if it is undecided on this node.
func (e *Engine) applyStoredOutcome(ctx context.Context) error {
	outcome := &Outcome{}
	if err := cluster.ReadObject(ctx, e.Store, storedOutcomeName, outcome); errors.Is(err, objstore.ErrNotFound) {
		return nil
	} else if err != nil {
		return err
	}
	e.storedCommit.Store(outcome.CommitTimestamp)
	e.runLocked(func() {
		if writer := e.catalog.writer; writer != nil && writer.id == (vote.TransactionID{Coordinator: outcome.Coordinator, Start: outcome.Start}) {
			writer.applyOutcome(outcome.CommitTimestamp, errEnded)
		}
	})
	return nil
}

// storeOutcome never lowers the stored commit timestamp, so a late write cannot hide a later change.
func (e *Engine) storeOutcome(ctx context.Context, outcome *Outcome) error {
	stored := &Outcome{}
	return cluster.UpdateObject(ctx, e.Store, storedOutcomeName, stored, outcome, func() bool { return stored.CommitTimestamp >= outcome.CommitTimestamp })
}

// isRecovered reports whether the controller may have answered a lookup for node.
func isRecovered(view *cluster.View, node uint64) bool {
	return view.IsFenced(node) && (view.GetNode(node) == nil || view.GetNode(node).State == cluster.NodeState_RECOVERED)
}

// querySealedVote asks the controller, which caches checkpoints. But all transactions wait for the schema change of a recovered
// coordinator, so that vote must not depend on a controller.
func (e *Engine) querySealedVote(ctx context.Context, query *vote.Query) (*vote.Vote, error) {
	view, isSchemaChange := e.Cluster.GetView(), false
	if query.Node == query.Coordinator && isRecovered(view, query.Node) {
		id := vote.TransactionID{Coordinator: query.Coordinator, Start: query.Start}
		e.runLocked(func() { isSchemaChange = e.catalog.writer != nil && e.catalog.writer.id == id })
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

// IsDeliveringOutcome reports whether the request with requestID has a schema change that must not be acknowledged yet.
func (e *Engine) IsDeliveringOutcome(requestID []byte) bool {
	_, exists := e.undeliveredRequests.Load(string(requestID))
	return exists
}

// completeSchemaChange returns a function that calls done with the result of the commit of t, once that may be acknowledged.
func (t *Txn) completeSchemaChange(done func(error)) func(error) {
	e, requestID, remotes := t.engine, t.catalog.requestID, t.remotes
	outcome := &Outcome{Coordinator: e.Node, Start: t.local.id.Start, CommitTimestamp: t.local.commit}
	return func(failure error) {
		if failure != nil {
			e.undeliveredRequests.Delete(requestID)
			done(failure)
			return
		}
		timer := time.AfterFunc(voteTimeout, func() { done(kv.ErrVoteTimeout) })
		go func() {
			e.publishOutcome(remotes, outcome)
			if e.ctx.Err() != nil {
				failure = kv.ErrInDoubt
			} else {
				e.undeliveredRequests.Delete(requestID)
			}
			if timer.Stop() {
				done(failure)
			}
		}()
	}
}

// publishOutcome returns once outcome is in storage or deliverOutcome has returned for each of remotes.
func (e *Engine) publishOutcome(remotes []*remote, outcome *Outcome) {
	ctx, finish := context.WithCancel(e.ctx)
	defer finish()
	var deliveries sync.WaitGroup
	for _, r := range remotes {
		deliveries.Go(func() { e.deliverOutcome(r.node, outcome) })
	}
	go func() {
		deliveries.Wait()
		finish()
	}()
	for ctxtime.Sleep(ctx, releaseTimeout) {
		if e.storeOutcome(ctx, outcome) == nil {
			return
		}
	}
}

// deliverOutcome returns once node has applied outcome or is fenced, or the engine has stopped.
func (e *Engine) deliverOutcome(node uint64, outcome *Outcome) {
	for !e.Cluster.GetView().IsFenced(node) {
		ctx, cancel := context.WithTimeout(e.ctx, unavailableTimeout)
		conn, err := e.connectToNode(ctx, node)
		if err == nil {
			err = conn.Call(ctx, methodOutcome, outcome, nil)
		}
		cancel()
		if err == nil || !ctxtime.Sleep(e.ctx, sweepInterval) {
			return
		}
	}
}
