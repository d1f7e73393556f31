package coordinator

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"spate/internal/base/delay"
	"spate/internal/base/hlc"
	"spate/internal/engine/wal"
	"spate/internal/kv"
	"spate/internal/kv/tuning"
	"spate/internal/txn/host"
	"spate/internal/txn/interceptor"
	"spate/internal/txn/wire"
)

// Confirm implements kv.Txn.
func (t *Txn) Confirm(ctx context.Context) error { return t.confirmResults(ctx, t.isRollbackOnly) }

// SetRollbackOnly implements kv.Txn.
func (t *Txn) SetRollbackOnly() { t.isRollbackOnly = true }

// confirmResults waits for the barrier of every participant. isLast releases their locks first (I13).
func (t *Txn) confirmResults(ctx context.Context, isLast bool) error {
	db, mayDefer := t.db, t.takeDeferralPermission()
	t.interceptors.AllowSpeculation(false)
	t.interceptors.DropLockedRows()
	if err := t.flushBufferedOperations(ctx); err != nil {
		return err
	}
	if !isLast {
		if err := t.replaceCopies(ctx, true); err != nil {
			return err
		}
	}
	if t.lockEpoch.hasBypassedLock {
		t.lockEpoch.hasBypassedLock, t.requiredSnapshot = false, db.Clock.Now()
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
	op := t.newRequest(wire.Operation_CONFIRM)
	op.ProvesLocks = t.mayHaveLostLocks || (isLast || t.hasPinnedLocks && !isProvisional) && !t.isRollbackOnly
	op.ReleasesLocks = isLast
	op.IsProvisional = isProvisional
	op.IsWriter, op.HasReadUnderLock = t.statistics.HasWrites || t.catalog.NeedsLatest, t.hasReadCatalogUnderLock()
	t.hasConfirmed = true
	if _, err := t.runAt(ctx, db.Node, op); err != nil {
		return err
	}
	op.ObservedTimestamp = 0 // it was that of this node
	var confirmations chan confirmation
	expected, isProvisionalHolder := 0, t.options.ReadsProvisionally && t.hasLocks
	for _, r := range t.remotes {
		r.needsConfirm = r.needsConfirm || isLast && isProvisionalHolder && r.hasServed
		if r.needsConfirm || (op.ProvesLocks || isLast) && r.hasLocks {
			expected++
			if confirmations == nil {
				confirmations = make(chan confirmation, len(t.remotes))
			}
			result, done, sentAt := &wire.Result{}, confirmations, time.Now()
			r.Conn.Go(wire.MethodOperate, &t.operation, result, func(err error) { done <- confirmation{r, sentAt, result, err} })
		}
	}
	t.releaseScratch()
	barrier := t.local.GetBarrier()
	barrier.Stamp = max(barrier.Stamp, t.requiredStamp)
	if mayDefer && expected == 0 {
		return t.deferWait(barrier)
	}
	wait := delay.StartSpan(ctx)
	defer wait.End(delay.Log)
	if err := db.Log.Wait(ctx, barrier); err != nil {
		return cmp.Or(context.Cause(ctx), error(wire.ErrNodeLost))
	}
	wait.End(delay.Log)
	for range expected {
		select {
		case reply := <-confirmations:
			reply.result.Node = reply.remote.Node // a lost call has no reply
			wait.EndRemote(reply.result.GetDelays())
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
		r.needsConfirm = r.needsConfirm && isProvisional && !isProvisionalHolder
	}
	t.mayHaveLostLocks = false
	return nil
}

// confirmation is the end of a call with a CONFIRM.
type confirmation struct {
	remote *remote
	sentAt time.Time
	result *wire.Result
	err    error
}

func (t *Txn) checkConfirmation(reply confirmation) error {
	switch {
	case reply.err != nil:
		return t.getLossError(reply.remote, reply.sentAt)
	case reply.result.Status == wire.Result_RETRY:
		return reply.result.GetRetryError()
	case reply.result.Status != wire.Result_OK:
		return wire.ErrNodeLost
	}
	return nil
}

// sendOutcome tells the remote participants, of which there must be one, the outcome. It calls done, which must not block, once
// they have released their locks, so that the client's next NOWAIT or SKIP LOCKED does not meet them.
func (t *Txn) sendOutcome(commit hlc.Timestamp, done func()) {
	outcome := &wire.Outcome{Coordinator: t.local.GetID().Coordinator, Start: t.local.GetID().Start, CommitTimestamp: commit}
	t.local.RemovePeer(nil)
	remotes := t.remotes
	if commit != 0 && t.mayReplyEarly() {
		for _, r := range remotes {
			r.Conn.Send(wire.MethodOutcome, outcome)
		}
		done()
		return
	}
	timer := time.AfterFunc(wire.ReleaseTimeout, done)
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
		case r.hasLocks && !r.Conn.IsUnresponsive():
			pendingCount.Add(1)
			r.Conn.Go(wire.MethodOutcome, outcome, nil, countReply)
		default:
			r.Conn.Send(wire.MethodOutcome, outcome)
		}
	}
	countReply(nil)
}

// mayReplyEarly reports whether each remote participant that holds locks has voted with AllowsEarlyReply.
func (t *Txn) mayReplyEarly() bool {
	holderCount := 0
	for _, r := range t.remotes {
		if r.hasLocks {
			holderCount++
		}
	}
	return holderCount == t.deferral.votes.GetEarlyReplyCount()
}

// Rollback implements kv.Txn.
func (t *Txn) Rollback() {
	t.endSample()
	t.memory.Release(t.db.participants)
	if !t.isFinished {
		t.isFinished = true
		t.local.End()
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
	defer host.ExitOnPanic()
	db := t.db
	t.interceptors.ScoreSiteLocks(interceptor.TransactionEnd{IsContended: t.isContended, HasWrites: t.statistics.HasWrites, LocksAllSites: t.options.LocksAllSites})
	if err := t.trackOpenSkippingScans(ctx); err != nil {
		return err
	}
	if !t.statistics.HasWrites {
		if t.needsLogWrite {
			t.requiredStamp = db.Clock.Now()
		}
		return t.confirmResults(ctx, true)
	} else if t.hasLostReads {
		return wire.ErrNodeLost
	}
	// Its duration is unbounded, so it precedes the gates and the join lock.
	recheckTimeout := t.precheckCatalogResults(ctx)
	openGates, err := t.excludeHolders(ctx)
	if err != nil {
		return err
	}
	defer openGates()
	if err := t.acquireJoinLock(ctx); err != nil {
		return err
	}
	if err := t.validateCatalogResults(ctx, recheckTimeout); err != nil {
		return err
	}
	if err := t.announceCatalogChanges(ctx); err != nil {
		return err
	}
	if err := t.replaceRevokedCopies(ctx); err != nil {
		return err
	}
	if err := t.addBufferedRemotes(ctx); err != nil {
		return err
	}
	op := t.newRequest(wire.Operation_COMMIT)
	op.RequestRecord = requestRecord
	op.ReportsPrepare = t.options.ReadsProvisionally && t.isContended && db.Switches.IsEnabled(tuning.PrepareNotices)
	if len(t.remotes) > 0 {
		op.Kind = wire.Operation_PREPARE
		op.KeepsLocks = t.mustSendPreparesFirst()
		op.Participants = t.listNodes(func(*remote) bool { return true })
	}
	result, err := t.runAt(ctx, db.Node, op)
	if err != nil {
		return err
	}
	if op.Kind == wire.Operation_PREPARE {
		return t.collectVotes(ctx, op, result.Timestamp)
	}
	t.isFinished = true
	db.Statistics.SingleNodeCommits.Add(1)
	barrier := wal.Barrier{Stamp: result.Timestamp}
	t.releaseScratch()
	if t.takeDeferralPermission() {
		return t.deferWait(barrier)
	}
	defer delay.StartSpan(ctx).End(delay.Log)
	if db.Log.Wait(context.Background(), barrier) != nil {
		return kv.ErrInDoubt
	}
	return nil
}

// collectVotes completes a commit whose local participant is prepared. Without remote participants it only waits
// for its dependencies, and is applied before it is durable, like any commit on one node.
func (t *Txn) collectVotes(ctx context.Context, op *wire.Request, proposal hlc.Timestamp) error {
	db, barrier := t.db, wal.Barrier{Stamp: proposal}
	t.isFinished = true
	t.deferral.barrier = barrier
	votes := t.local.NewVoteCounter()
	t.deferral.votes, t.deferral.voteWait = votes, delay.StartSpan(ctx)
	if len(t.remotes) > 0 {
		db.Log.Notify(barrier, func(err error) { votes.AddReply(nil, err) })
	}
	if len(t.catalog.Changes) > 0 {
		t.schemaChanges.requestID = string(op.RequestRecord.RequestID)
		db.undeliveredRequests.Store(t.schemaChanges.requestID, nil)
	}
	mustPassLocks, isConflictVisible := op.KeepsLocks, t.isConflictVisible()
	op.Rank = proposal
	op.ObservedTimestamp = 0
	for _, r := range t.remotes {
		result := &wire.Result{}
		op.Preceding = t.interceptors.TakeBuffered(r.Node)
		r.hasLocks = r.hasLocks || op.Preceding != nil
		r.send(op, result, func(err error) {
			if err == nil {
				db.scoreConflict(result, isConflictVisible)
			}
			if err == nil && result.Status == wire.Result_OK {
				db.votes.recordVote(r.Node, proposal, result)
			}
			votes.AddReply(result, err)
		})
		if t.db.Switches.IsEnabled(tuning.ObjectPools) {
			wire.ReleaseBuffered(op.Preceding)
		}
	}
	t.releaseScratch()
	votes.AddOwnVote(mustPassLocks, t.interceptors.PublishWrites)
	t.deferral.needsOutcome = true
	if t.takeDeferralPermission() && t.deferral.canRetry {
		return kv.ErrDeferred
	}
	defer t.deferral.voteWait.End(delay.Log)
	completed := make(chan error, 1)
	t.NotifyDeferred(func(err error) { completed <- err })
	return <-completed
}

// completeCommit sends the outcome of a transaction that has been decided, and calls done with the result of Commit.
func (t *Txn) completeCommit(done func(error)) {
	db := t.db
	commit, failure := t.local.GetOutcome()
	wait := t.deferral.voteWait
	t.deferral.votes.EndWait(wait)
	if len(t.catalog.Changes) > 0 {
		done = t.completeSchemaChange(done)
	}
	switch {
	case len(t.remotes) > 0:
		if failure == nil {
			db.Statistics.MultiNodeCommits.Add(1)
		}
		t.sendOutcome(commit, func() {
			wait.End(delay.Release)
			done(failure)
		})
	case failure != nil:
		done(failure)
	default:
		db.Log.Notify(t.deferral.barrier, func(err error) {
			if err != nil {
				err = kv.ErrInDoubt
			} else {
				db.Statistics.SingleNodeCommits.Add(1)
			}
			done(err)
		})
	}
}

// runOnAllNodes runs op on every node that is live in a current cluster state, and raises the clock above those of the other nodes.
func (t *Txn) runOnAllNodes(ctx context.Context, op *wire.Operation) error {
	return t.runOnOtherLiveNodes(ctx, op, map[uint64]bool{})
}

// runOnOtherLiveNodes is runOnAllNodes for the nodes that isCovered lacks, and adds them to it.
func (t *Txn) runOnOtherLiveNodes(ctx context.Context, op *wire.Operation, isCovered map[uint64]bool) error {
	if err := cmp.Or(t.failure, t.conflict); err != nil {
		return err
	}
	return t.db.RunWithLiveNodes(ctx, func(nodes []uint64) error {
		t.conflict = nil // it is the ErrUnavailable of the previous call
		nodes = slices.DeleteFunc(nodes, func(node uint64) bool { return isCovered[node] })
		if _, err := t.runOnNodes(ctx, nodes, op); err != nil {
			return err
		}
		for _, node := range nodes {
			isCovered[node] = true
		}
		return nil
	})
}

// mustSendPreparesFirst reports whether a transaction like t uses remote rows that its predecessor writes. If it preceded
// that one's prepare, it would have to run again. One that only adds rows on other nodes can pass its locks sooner.
func (t *Txn) mustSendPreparesFirst() bool {
	return slices.ContainsFunc(t.remotes, func(r *remote) bool { return r.hasServed || t.hasDeletes || t.interceptors.UsesPredictions() })
}
