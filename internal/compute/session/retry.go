package session

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"spate/internal/base/delay"
	"spate/internal/kv"
	"spate/internal/protocol"
	"spate/internal/protocol/settings"
)

const (
	// maxAttempts bounds how often one request runs. A retry keeps its priority and locks what it reads,
	// so few are needed.
	maxAttempts = 100
	// lockReadsAfter is the number of conflicts after which a transaction locks what it reads.
	lockReadsAfter = 2
	// keepReadLocksAfter is the number of conflicts after which the lock timeouts of younger writers no longer remove those locks.
	keepReadLocksAfter = 6
	// maxYieldingConflicts is the number of conflicts from which those locks no longer yield to the holder of a row.
	maxYieldingConflicts = 32
	// yieldingAttemptCount is the number of attempts that may end in order to read from another node without their locks.
	yieldingAttemptCount = 3
	// waitForOutcomesAfter is the number of attempts after which a transaction no longer risks a cascading abort.
	waitForOutcomesAfter = 16
	// No pause follows an attempt of longAttemptDuration. It would only let the younger waiters for a row go first.
	longAttemptDuration = 500 * time.Millisecond
	// maxDeadlockPause bounds waitForDeadlockWinner, because the connection's next transaction may not need that row.
	maxDeadlockPause = time.Second
	// moveRetryWindow is how long a request is retried for a moving partition. The last attempt may itself
	// wait for the rest of MaxPartitionWait.
	moveRetryWindow = protocol.MaxPartitionWait / 5
	// maxMoveWindows bounds how often that window starts again. Completed handoffs restart it for all of maxDrainDuration, in
	// which a node that has received SIGTERM releases its partitions batch by batch.
	maxMoveWindows   = 8
	maxDrainDuration = 25 * time.Second
	// A transaction that has lost minProtectedLoss to moves is protected from them for moveProtectionRatio times its loss. Each
	// further abort multiplies the protection, so a transaction of any length commits.
	minProtectedLoss    = time.Second
	moveProtectionRatio = 4
	// replyMargin is the part of MaxPartitionWait that is left for the last attempt and the reply.
	replyMargin = 100 * time.Millisecond
)

// runWithRetries returns the last reply of the request.
func (w *worker) runWithRetries() *protocol.Reply {
	options := kv.Options{
		Deferrable:    w.settings.IsDeferrable && w.settings.IsReadOnly,
		KeepsSnapshot: keepsSnapshot(w.settings),
		Redirect:      w.request.Placement == protocol.Placement_BY_FIRST_KEY,
		// The replies of an interactive transaction would wait for the previous holder's outcome anyway.
		MayTakeOverLocks: w.request.IsFirst && w.request.IsLast,
		MayYieldLocks:    true,
		IsInteractive:    !w.request.IsLast,
		SessionID:        w.request.LockOwner,
		LocksAllSites:    w.settings.LocksReads,
		// The input of COPY, which runs on any node, cannot be read again.
		IsRerunnable: w.request.IsFirst && w.request.IsLast && w.request.Placement != protocol.Placement_ANY_NODE,
	}
	if options.Redirect {
		options.RedirectDeadline = w.arrival.Add(moveRetryWindow)
	}
	if w.settings.ReadsProvisionally && !w.request.IsLast {
		options.ReadsProvisionally, options.MayTakeOverLocks = true, true
	}
	if inherited := w.request.RetryState; inherited != nil && w.request.IsFirst {
		options.Priority = inherited.Priority
		w.conflicts = conflictHistory{
			count: inherited.ConflictCount, updatedIndexes: kv.IndexSet(inherited.UpdatedIndexes), isWriter: inherited.NeedsLocks,
			lostToMoves: time.Duration(inherited.LostToMovesNanos), deadlockKey: bytes.Clone(inherited.DeadlockKey),
		}
	}
	if w.request.IsFirst {
		w.conflicts.runningSince = w.arrival
	}
	w.applyConflictHistory(&options)
	if waited := time.Duration(w.request.WaitedNanos); waited > 0 {
		options.OwnerDeadline = w.arrival.Add(max(protocol.MaxPartitionWait-waited-replyMargin, replyMargin))
	}
	w.startStatement(0)
	var err error
	switch {
	case w.deferred.retry != nil:
		err, w.deferred.retry = w.deferred.retry, nil
	case w.request.IsFirst:
		err = w.beginTransaction(options)
	default:
		w.txn.DisableRedirect()
		w.txn.SetOwnerDeadline(options.OwnerDeadline)
		w.txn.SetLockTimeout(w.settings.LockTimeout)
		w.txn.CompleteStatements(false)
		err = w.updateSavepoints()
	}
	moveWaitStart, hasSeenHandoff, windowCount := w.arrival.Add(-time.Duration(w.request.WaitedNanos)), false, 0
	for attemptCount := 1; ; attemptCount++ {
		var reply *protocol.Reply
		attemptStart := time.Now()
		if err == nil {
			if reply, err = w.runAttempt(); err == nil {
				return reply
			}
		}
		if redirect, ok := errors.AsType[*kv.RedirectError](err); ok && w.canRedirect() {
			located, _ := w.server.config.Node.Locate(redirect.Route)
			return newRedirect(redirect.Route, located)
		} else if ok && w.restart.isValid {
			options.Redirect = false
			w.txn.DisableRedirect()
			w.timeout.reset()
			w.rewindRequest()
			err = nil
			continue
		}
		retry, ok := errors.AsType[*kv.RetryError](err)
		if !ok {
			return w.newFailureReply(err)
		}
		w.recordConflict(retry)
		if !retry.WaitStart.IsZero() {
			options.LimitOwnerWait(retry.WaitStart.Add(protocol.MaxPartitionWait - 2*replyMargin))
		}
		// The time before a handoff or the loss of a participant may have been spent on locks or work, so the window starts
		// again. A recent request may also have spent it on the lost node, and so keeps its deadline for an owner.
		isLate := retry.Cause == kv.Move && retry.Reason != kv.OwnerTimeout && time.Since(moveWaitStart) >= moveRetryWindow
		mayBeDrain := retry.Reason == kv.NewOwner && time.Since(w.arrival) < maxDrainDuration
		if retry.Reason == kv.NewOwner && !hasSeenHandoff || isLate && (windowCount < maxMoveWindows || mayBeDrain) {
			hasSeenHandoff = hasSeenHandoff || retry.Reason == kv.NewOwner
			windowCount++
			if deadline := moveWaitStart.Add(protocol.MaxPartitionWait); retry.Reason != kv.NewOwner && time.Now().Before(deadline) {
				options.LimitOwnerWait(time.Now().Add(max(time.Until(deadline)-2*replyMargin, replyMargin)))
			}
			moveWaitStart = time.Now().Add(-time.Duration(w.request.WaitedNanos))
		}
		if !w.isRetryAllowed(retry, attemptCount, moveWaitStart) {
			return w.newRetryableReply(err, retry)
		}
		if retry.Cause == kv.Move {
			if reply := w.redirectIfMoved(); reply != nil {
				return reply
			}
		}
		w.server.Counters.Retries.Add(1)
		w.delays.DiscardAttempt()
		if time.Since(attemptStart) < longAttemptDuration {
			w.pauseBeforeRetry(attemptCount)
		}
		if w.canRerun() {
			w.applyConflictHistory(&options)
			// A rerun that waits for its remote writes holds its locks for a round trip each.
			options.MaySpeculate = (retry.Cause == kv.Cascade || retry.Reason == kv.NewOwner && attemptCount == 1) && w.conflicts.count < lockReadsAfter
			options.MayYieldLocks = attemptCount < yieldingAttemptCount
			options.MayTakeOverLocks = options.MayTakeOverLocks && attemptCount < waitForOutcomesAfter
			w.restart = restartPoint{isValid: true, state: settings.State{Current: w.settings, Session: w.settings}, locks: decodeLocks(w.request.Locks)}
			w.rewindRequest()
			err = w.beginTransaction(options)
			continue
		}
		if w.txn.RestartFrom(w.ctx, w.restart.savepoint) != nil {
			return w.newRetryableReply(err, retry)
		}
		w.rewindRequest()
		err = nil
	}
}

// conflictHistory describes the attempts of a transaction that had a conflict, those that the client repeated included.
type conflictHistory struct {
	count          uint32
	updatedIndexes kv.IndexSet
	// isWriter is also set by a shared row lock, which needs the latest version and so rules out a fixed snapshot.
	isWriter bool
	// lostToMoves is the time up to the last abort by a handoff, and runningSince the start of the time that it does not include.
	lostToMoves  time.Duration
	runningSince time.Time
	// deadlockKey is the row for which the previous attempt waited when a deadlock ended it, or nil.
	deadlockKey []byte
}

func (h *conflictHistory) getMoveProtection() time.Duration {
	if h.lostToMoves < minProtectedLoss {
		return 0
	}
	return moveProtectionRatio * h.lostToMoves
}

func isConflict(retry *kv.RetryError) bool {
	return retry.Cause == kv.Conflict || retry.Cause == kv.Deadlock
}

// recordConflict does not count a handoff as a conflict, because locking reads do not help against it.
func (w *worker) recordConflict(retry *kv.RetryError) {
	if retry.Reason == kv.NewOwner {
		w.conflicts.lostToMoves += time.Since(w.conflicts.runningSince)
		w.conflicts.runningSince = time.Now()
	} else if isConflict(retry) && w.txn != nil {
		w.conflicts.count++
		if w.conflicts.deadlockKey = nil; retry.Cause == kv.Deadlock {
			w.conflicts.deadlockKey = retry.Key
		}
		statistics := w.txn.GetStatistics()
		w.conflicts.updatedIndexes |= statistics.UpdatedIndexes
		w.conflicts.isWriter = w.conflicts.isWriter || statistics.HoldsLocks() || statistics.NeedsLatestVersions
	}
}

// applyConflictHistory makes a transaction that keeps losing avoid further conflicts (I14): a writer by locking what it
// reads, and a reader by fixing its snapshot. A READ ONLY transaction that cannot run again does so from the start.
func (w *worker) applyConflictHistory(options *kv.Options) {
	keepsLosing, isWriter := w.conflicts.count >= lockReadsAfter, w.conflicts.isWriter
	options.MoveProtection = w.conflicts.getMoveProtection()
	options.UpdateIndexes = w.conflicts.updatedIndexes
	options.LockReads = keepsLosing && isWriter
	options.YieldsToRowHolders = options.LockReads && w.conflicts.count < maxYieldingConflicts
	options.KeepsReadLocks = options.LockReads && w.conflicts.count >= keepReadLocksAfter
	options.FixesSnapshot = keepsLosing && !isWriter || w.settings.IsReadOnly && !w.request.IsLast
}

// newRetryableReply reports err, which wraps retry, to a client that may repeat the transaction.
func (w *worker) newRetryableReply(err error, retry *kv.RetryError) *protocol.Reply {
	reply := w.newFailureReply(err)
	reply.IsRerunnable = w.ctx.Err() == nil && retry.Cause != kv.Overload && retry.Reason != kv.Outage && retry.Reason != kv.OwnerTimeout
	if (isConflict(retry) || retry.Reason == kv.NewOwner && w.conflicts.getMoveProtection() > 0) && w.txn != nil {
		reply.RetryState = &protocol.RetryState{
			Priority: w.txn.GetPriority(), ConflictCount: w.conflicts.count, UpdatedIndexes: uint64(w.conflicts.updatedIndexes), NeedsLocks: w.conflicts.isWriter,
			LostToMovesNanos: int64(w.conflicts.lostToMoves), DeadlockKey: w.conflicts.deadlockKey,
		}
	}
	return reply
}

// confirmPartialOutput must precede a reply with state PARTIAL or NEEDS_INPUT. A statement cannot run again once its first
// rows have been sent, so the rest must not have a conflict (I14).
func (w *worker) confirmPartialOutput(state protocol.Reply_State) error {
	if state == protocol.Reply_PARTIAL && w.canRerun() {
		if err := w.txn.FixSnapshot(w.ctx); err != nil {
			return err
		}
	}
	return w.txn.Confirm(w.ctx)
}

// canRerun reports whether nobody has seen anything of the transaction.
func (w *worker) canRerun() bool {
	return w.request.IsFirst && !w.output.hasSent && !w.output.hasIrreversibleEffect
}

// canRedirect reports whether the request may still go to another node. The proxy counts the time that it has
// run here as a wait for a partition.
func (w *worker) canRedirect() bool { return w.canRerun() && time.Since(w.arrival) < moveRetryWindow }

func (w *worker) isRetryAllowed(retry *kv.RetryError, attemptCount int, moveWaitStart time.Time) bool {
	switch {
	case attemptCount >= maxAttempts || w.ctx.Err() != nil || retry.Cause == kv.Overload || retry.Reason == kv.Outage:
		return false
	case retry.Cause == kv.Deadlock && w.session.Locks.HasGrants() && attemptCount > lockReadsAfter:
		return false // a retry keeps the session-level locks, so a deadlock through them recurs
	case retry.Reason == kv.ChildDeadlock && !w.canRerun() && attemptCount > lockReadsAfter:
		return false // a restart keeps the locks of the earlier statements too
	case w.request.Snapshot != nil && retry.Cause != kv.Move && attemptCount > lockReadsAfter:
		return false // each attempt has the same snapshot
	case !w.canRerun() && !w.restart.isValid:
		return false
	}
	return retry.Cause != kv.Move || time.Since(moveWaitStart) < moveRetryWindow
}

// redirectIfMoved returns a reply if the transaction's route now belongs to another node.
func (w *worker) redirectIfMoved() *protocol.Reply {
	route := w.request.Route
	if len(route) == 0 && w.txn != nil {
		route = w.txn.GetAnchorRoute()
	}
	if !w.canRedirect() || len(route) == 0 {
		return nil
	}
	if located, isLocal := w.server.config.Node.Locate(route); !isLocal {
		return newRedirect(route, located)
	}
	return nil
}

// pauseBeforeRetry waits for a random time that grows with attemptCount, without the locks of a
// transaction that starts again.
func (w *worker) pauseBeforeRetry(attemptCount int) {
	if attemptCount > lockReadsAfter+1 {
		if w.canRerun() && w.txn != nil {
			w.txn.Rollback()
		}
		defer w.delays.StartSpan().End(delay.Retry)
		time.Sleep(rand.N(time.Duration(min(attemptCount, 20)) * time.Millisecond))
	}
}

// waitForDeadlockWinner precedes an attempt, which must hold no lock yet. A victim that keeps losing waits for the row at which it was
// blocked. Otherwise it would retake its earlier locks, and lose another deadlock at each further write of that row's holder.
func (w *worker) waitForDeadlockWinner(priority uint64) {
	key := w.conflicts.deadlockKey
	if w.conflicts.deadlockKey = nil; len(key) == 0 || w.conflicts.count <= lockReadsAfter {
		return
	}
	pause := maxDeadlockPause
	for _, timeout := range [...]time.Duration{w.settings.LockTimeout, w.settings.StatementTimeout} {
		pause = min(pause, cmp.Or(timeout/2, pause))
	}
	ctx, cancel := context.WithTimeout(w.ctx, pause)
	defer cancel()
	if waiter, err := w.server.config.DB.Begin(ctx, kv.Options{IsInternal: true, IsRerunnable: true, Priority: priority}); err == nil {
		_, _ = waiter.Get(ctx, key, kv.ReadOptions{Mode: kv.Shared, Scope: kv.ExistingRow}) // the attempt meets any lasting error itself
		waiter.Rollback()
	}
}

func (w *worker) rewindRequest() {
	w.nextStep, w.state, w.session.Locks.Held = w.restart.step, w.restart.state, w.restart.locks
	w.session.RollBackTo(w.restart.savepoint)
	loadSequences(&w.session.Sequences, cmp.Or(w.restart.sequences, w.request.Sequences))
	w.session.Sequences.IsChanged = w.restart.sequences != nil
	w.output.truncate(w.restart.resultCount)
	w.startStatement(w.nextStep)
}
