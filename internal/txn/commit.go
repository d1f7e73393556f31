package txn

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"spate/internal/base/ctxtime"
	"spate/internal/base/hlc"
	"spate/internal/cluster"
	"spate/internal/engine/wal"
	"spate/internal/kv"
)

// Confirm implements kv.Txn.
func (t *Txn) Confirm(ctx context.Context) error { return t.confirmResults(ctx, t.isRollbackOnly) }

// SetRollbackOnly implements kv.Txn.
func (t *Txn) SetRollbackOnly() { t.isRollbackOnly = true }

// confirmResults waits for the barrier of every participant. isLast releases their locks first (I13).
func (t *Txn) confirmResults(ctx context.Context, isLast bool) error {
	e, mayDefer := t.engine, t.takeDeferralPermission()
	t.speculation.isAllowed = false
	t.lockedRows.entries = nil
	if err := t.flushBufferedOperations(ctx); err != nil {
		return err
	}
	if t.lockEpoch.hasOvertakenLock {
		t.lockEpoch.hasOvertakenLock, t.requiredSnapshot = false, e.Clock.Now()
	}
	isProvisional := t.options.ReadsProvisionally && !isLast
	if isProvisional {
		if err := t.validateProvisionalReads(ctx); err != nil {
			return err
		}
	} else {
		// Without its locks a read can conflict again, which a transaction with LockReads must not risk.
		keepsLocks := t.options.LockReads || t.mayHaveLostLocks || (t.hasConfirmed || t.hasPinnedLocks) && !t.isRollbackOnly
		if err := t.resolveDependencies(ctx, isLast && !keepsLocks); err != nil {
			return err
		}
	}
	op := t.newRequest(Operation_CONFIRM)
	op.ProvesLocks = t.mayHaveLostLocks || (isLast || t.hasPinnedLocks) && !t.isRollbackOnly
	op.ReleasesLocks = isLast
	op.IsProvisional = isProvisional
	t.hasConfirmed = true
	if _, err := t.runAt(ctx, e.Node, op); err != nil {
		return err
	}
	op.ObservedTimestamp = 0 // it was that of this node
	var confirmations chan confirmation
	expected := 0
	for _, r := range t.remotes {
		if r.needsConfirm || (op.ProvesLocks || isLast) && r.hasLocks {
			expected++
			if confirmations == nil {
				confirmations = make(chan confirmation, len(t.remotes))
			}
			result, done, sentAt := &Result{}, confirmations, time.Now()
			r.conn.Go(methodOperate, &t.operation, result, func(err error) { done <- confirmation{r, sentAt, result, err} })
		}
	}
	t.releaseScratch()
	if mayDefer && expected == 0 {
		return t.deferWait(t.local.getBarrier())
	}
	if err := e.Log.Wait(ctx, t.local.getBarrier()); err != nil {
		return cmp.Or(context.Cause(ctx), error(errNodeLost))
	}
	for range expected {
		select {
		case reply := <-confirmations:
			if err := t.checkConfirmation(reply); err != nil {
				t.failure = err
				return err
			}
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	for _, r := range t.remotes {
		r.hasEnded = (r.needsConfirm || r.hasLocks) && isLast
		r.needsConfirm = r.needsConfirm && isProvisional
	}
	t.mayHaveLostLocks = false
	return nil
}

// confirmation is the end of a call with a CONFIRM.
type confirmation struct {
	remote *remote
	sentAt time.Time
	result *Result
	err    error
}

func (t *Txn) checkConfirmation(reply confirmation) error {
	switch {
	case reply.err != nil:
		return t.getLossError(reply.remote, reply.sentAt)
	case reply.result.Status == Result_RETRY:
		return reply.result.getRetryError()
	case reply.result.Status != Result_OK:
		return errNodeLost
	}
	return nil
}

func (t *Txn) endLocal() {
	if t.local.hadEnded {
		return
	}
	t.engine.runLocked(func() {
		t.local.mayRunLatchOnly = false
		t.local.end(nil)
	})
}

// releaseTimeout bounds the wait of a transaction that has ended for a node that does not answer.
const releaseTimeout = 250 * time.Millisecond

// sendOutcome tells the remote participants, of which there must be one, the outcome. It calls done, which must not block, once
// they have released their locks, so that the client's next NOWAIT or SKIP LOCKED does not meet them.
func (t *Txn) sendOutcome(commit hlc.Timestamp, done func()) {
	outcome := &Outcome{Coordinator: t.local.id.Coordinator, Start: t.local.id.Start, CommitTimestamp: commit}
	// Until now deadlock probes had to find the coordinator, even if its local participant had been aborted.
	t.engine.runLocked(t.hideFromProbes)
	remotes := t.remotes
	timer := time.AfterFunc(releaseTimeout, done)
	var pendingCount atomic.Int32
	pendingCount.Store(1)
	countReply := func(error) { // A participant that has lost its coordinator finds the outcome itself.
		if pendingCount.Add(-1) == 0 && timer.Stop() {
			done()
		}
	}
	for _, r := range remotes {
		switch {
		case r.hasEnded:
		case r.hasLocks && !r.conn.IsSilent():
			pendingCount.Add(1)
			r.conn.Go(methodOutcome, outcome, nil, countReply)
		default:
			r.conn.Send(methodOutcome, outcome)
		}
	}
	countReply(nil)
}

// Rollback implements kv.Txn.
func (t *Txn) Rollback() {
	t.endSample()
	if !t.isFinished {
		t.isFinished = true
		t.endLocal()
		if len(t.remotes) > 0 {
			released := make(chan struct{})
			t.sendOutcome(0, func() { close(released) })
			<-released
		}
	}
	t.releaseScratch()
}

// Commit implements kv.Txn.
func (t *Txn) Commit(ctx context.Context, requestRecord kv.RequestRecord) error {
	defer t.Rollback()
	defer exitOnPanic()
	e := t.engine
	t.scoreSiteLocks()
	if err := t.trackOpenSkippingScan(ctx); err != nil {
		return err
	}
	if !t.statistics.HasWrites {
		return t.confirmResults(ctx, true)
	} else if t.hasLostReads {
		return errNodeLost
	}
	if err := t.validateCatalogResults(ctx); err != nil {
		return err
	}
	openGates, err := t.excludeHolders(ctx)
	if err != nil {
		return err
	}
	defer openGates()
	if err := t.announceCatalogChanges(ctx); err != nil {
		return err
	}
	if err := t.replaceRevokedCopies(ctx); err != nil {
		return err
	}
	if err := t.addBufferedRemotes(ctx); err != nil {
		return err
	}
	op := t.newRequest(Operation_COMMIT)
	op.requestRecord = requestRecord
	if len(t.remotes) > 0 {
		op.Kind = Operation_PREPARE
		op.Participants = t.listNodes(func(*remote) bool { return true })
	}
	result, err := t.runAt(ctx, e.Node, op)
	if err != nil {
		return err
	}
	if op.Kind == Operation_PREPARE {
		return t.collectVotes(op, result.Timestamp)
	}
	t.isFinished = true
	e.Statistics.SingleNodeCommits.Add(1)
	barrier := wal.Barrier{Stamp: result.Timestamp}
	t.releaseScratch()
	if t.takeDeferralPermission() {
		return t.deferWait(barrier)
	}
	if e.Log.Wait(context.Background(), barrier) != nil {
		return kv.ErrInDoubt
	}
	return nil
}

// voteCounter counts the votes for a transaction whose local participant is prepared. The central mutex guards it.
type voteCounter struct {
	participant  *participant
	missingCount int
	commit       hlc.Timestamp
}

func (c *voteCounter) addVote(timestamp hlc.Timestamp) {
	c.commit = max(c.commit, timestamp)
	c.missingCount--
	if c.missingCount == 0 {
		c.participant.applyOutcome(c.commit, nil)
	}
}

// addReply never aborts on a timeout: a vote that does not arrive is resolved from the participant or its
// sealed log (I9).
func (c *voteCounter) addReply(result *Result, err error) {
	e, p := c.participant.engine, c.participant
	if err == nil && result.GetHint() != nil {
		e.Cluster.UpdateRouteCache(result.Hint)
	}
	e.mu.LockCentral()
	defer e.mu.Unlock()
	switch {
	case err != nil:
		p.startResolving()
	case result.GetStatus() != Result_OK:
		e.scoreConflict(result)
		p.applyOutcome(0, result.getRetryError())
	default:
		c.addVote(result.GetTimestamp())
	}
}

// collectVotes completes a commit whose local participant is prepared. Without remote participants it only waits
// for its dependencies, and is applied before it is durable, like any commit on one node.
func (t *Txn) collectVotes(op *request, proposal hlc.Timestamp) error {
	e, p, barrier := t.engine, &t.local, wal.Barrier{Stamp: proposal}
	t.isFinished = true
	votes := &voteCounter{participant: p, missingCount: 1}
	if len(t.remotes) > 0 {
		votes.missingCount += len(t.remotes) + 1
		e.Log.Notify(barrier, func(err error) { votes.addReply(nil, err) })
	}
	if p.catalogChanges != nil {
		t.catalog.requestID = string(op.requestRecord.RequestID)
		e.undeliveredRequests.Store(t.catalog.requestID, nil)
	}
	mustPassLocks := t.mustSendPreparesFirst()
	op.Rank = proposal
	op.ChainId = p.chainID
	op.ObservedTimestamp = 0
	for _, r := range t.remotes {
		result := &Result{}
		op.Preceding = t.speculation.takeBuffered(r.node)
		r.hasLocks = r.hasLocks || op.Preceding != nil
		r.send(op, result, func(err error) { votes.addReply(result, err) })
	}
	t.releaseScratch()
	e.runLocked(func() {
		if mustPassLocks {
			t.publishWrites()
			p.passLocks()
		}
		p.notifyVote(votes.addVote)
	})
	t.deferral.needsOutcome = true
	if t.takeDeferralPermission() && t.deferral.canRetry {
		return kv.ErrDeferred
	}
	completed := make(chan error, 1)
	t.NotifyDeferred(func(err error) { completed <- err })
	return <-completed
}

// completeCommit sends the outcome of a transaction that has been decided, and calls done with the result of Commit.
func (t *Txn) completeCommit(done func(error)) {
	e, p := t.engine, &t.local
	var failure error
	if p.commit == 0 {
		failure = p.failure
	}
	if p.catalogChanges != nil {
		done = t.completeSchemaChange(done)
	}
	switch {
	case len(t.remotes) > 0:
		if failure == nil {
			e.Statistics.MultiNodeCommits.Add(1)
		}
		t.sendOutcome(p.commit, func() { done(failure) })
	case failure != nil:
		done(failure)
	default:
		e.Log.Notify(wal.Barrier{Stamp: p.proposal}, func(err error) {
			if err != nil {
				err = kv.ErrInDoubt
			} else {
				e.Statistics.SingleNodeCommits.Add(1)
			}
			done(err)
		})
	}
}

// runOnAllNodes runs op on every node that is live in a current cluster state, and raises the clock above those of the other nodes.
func (t *Txn) runOnAllNodes(ctx context.Context, op *Operation) error {
	if err := cmp.Or(t.failure, t.conflict); err != nil {
		return err
	}
	return t.engine.runWithLiveNodes(ctx, func(nodes []uint64) error {
		t.conflict = nil // it is the errUnavailable of the previous call
		_, err := t.runOnNodes(ctx, nodes, op)
		return err
	})
}

// runWithLiveNodes passes the live nodes of a current cluster state to run. It starts again while run returns errUnavailable, or a
// node has failed and is not yet recovered: such a node's prepared transactions could still commit.
func (e *Engine) runWithLiveNodes(ctx context.Context, run func(nodes []uint64) error) error {
	for deadline := time.Now().Add(unavailableTimeout); ; {
		nodes, err := e.listLiveNodes(ctx)
		if err == nil {
			err = run(nodes)
		}
		if !errors.Is(err, errUnavailable) || time.Now().After(deadline) {
			return err
		}
		if !ctxtime.Sleep(ctx, 5*rerouteDelay) {
			return context.Cause(ctx)
		}
	}
}

func (e *Engine) listLiveNodes(ctx context.Context) (liveNodes []uint64, err error) {
	view, err := e.Cluster.Refresh(ctx)
	if err != nil {
		return nil, err
	} else if view.IsFenced(e.Node) {
		return nil, errNodeLost
	}
	for _, node := range view.Nodes {
		switch {
		case node.State == cluster.NodeState_RECOVERED:
			e.Clock.Observe(node.Checkpoint.GetTimestamp())
		case node.IsLive():
			liveNodes = append(liveNodes, node.Id)
		default:
			return nil, errUnavailable
		}
	}
	return liveNodes, nil
}
