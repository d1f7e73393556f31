package coordinator

import (
	"cmp"
	"context"
	"errors"
	fmt "fmt"
	"slices"
	"time"

	"spate/internal/admission"
	"spate/internal/admission/credit"
	"spate/internal/base/delay"
	"spate/internal/base/hlc"
	"spate/internal/kv"
	"spate/internal/txn/participant"
	"spate/internal/txn/wire"
)

// remote is the coordinator's record of a participant on another node.
type remote struct {
	participant.Peer
	// credit is set if the transaction had to pass a gate.
	credit *admission.Waiter
	// proofStart is wire.Operation.ProofStart.
	proofStart hlc.Timestamp
	// runTime is admission.GetRunTime at the first contact.
	runTime time.Duration
	// isContacted is set once a request has been sent, which creates the participant.
	isContacted bool
	// lockEpoch and skippingScan are the highest that a request has carried.
	lockEpoch, skippingScan uint32
	// hasServed is set once an operation there has had an effect.
	hasServed    bool
	hasReads     bool
	hasLocks     bool
	needsConfirm bool
	// isForPinnedLocks is set while every operation there has had IsPinned, so the participant is needed only for its locks.
	isForPinnedLocks bool
	// hasEnded is set if the participant needs no outcome.
	hasEnded bool
}

func (r *remote) send(op *wire.Request, result *wire.Result, done func(error)) (callID uint64) {
	r.markContacted(op)
	return r.Conn.Go(wire.MethodOperate, op.Operation, result.AsReplyTo(op), done)
}

// listNodes returns this node, then the remote participants that match.
func (t *Txn) listNodes(matches func(*remote) bool) []uint64 {
	nodes := append(make([]uint64, 0, 1+len(t.remotes)), t.db.Node)
	for _, r := range t.remotes {
		if matches(r) {
			nodes = append(nodes, r.Node)
		}
	}
	return nodes
}

func (t *Txn) fillHeader(op *wire.Request) {
	t.local.RecordOperation(true)
	op.LocksReads, op.KeepsReadLocks = t.options.LockReads, t.options.KeepsReadLocks
	op.YieldsLocks = (!t.options.LockReads || t.options.YieldsToRowHolders) && !t.statistics.HasWrites && !t.hasConfirmed
	op.HasLocks = t.hasLocks
	op.IsInternal, op.SessionId = t.options.IsInternal, t.options.SessionID
	op.LockEpoch, op.LockClock = t.lockEpoch.number, t.lockEpoch.clock
	if scans := &t.skippingScans; scans.running != 0 {
		op.SkippingScan, op.SkippingScanSlot = scans.findRunning().number, uint32(scans.running)
		op.LocksSkippingScan = t.options.LockReads || scans.conflictCount >= lockingConflictCount
	}
	op.ReadsLatest = t.readsLatest()
	op.IsInteractive = t.options.ReadsProvisionally
	op.IsLarge = t.isLarge
	op.IsRerunnable = t.options.IsRerunnable
	op.MoveProtectionNanos = int64(t.options.MoveProtection)
	t.interceptors.FillHeader(op, t.hasDependencies)
	op.ConfirmsResult = t.hasConfirmed && t.isFixedReader()
	op.Coordinator = t.local.GetID().Coordinator
	op.Start = t.local.GetID().Start
	op.Priority = t.local.GetPriority()
	op.Snapshot = t.snapshot
	op.Position = t.position
	op.LockTimeoutNanos = int64(t.lockTimeout)
	op.IsDeferrable = t.isSnapshotGlobal
	op.MayTakeOver = t.options.MayTakeOverLocks && (t.lockTimeout == 0 || t.options.ReadsProvisionally)
}

// callParticipant runs op at the participant on node. An unreachable node that is not a participant yet responds with NOT_OWNER.
func (t *Txn) callParticipant(ctx context.Context, node uint64, op *wire.Request, result *wire.Result) error {
	if t.isFinished {
		return errFinished
	} else if err := cmp.Or(t.failure, t.conflict); err != nil {
		return err
	}
	t.fillHeader(op)
	t.recordReadNode(node, op)
	op.ObservedTimestamp = t.round.GetObservedTimestamp(node)
	var err error
	if node == t.db.Node {
		t.acquireScratch()
		err = t.local.RunOperation(ctx, op, result, &t.participantScratch)
		if result.HasWaited() {
			recordLocalDelays(ctx, result)
		}
	} else {
		err = t.callRemote(ctx, node, op, result)
	}
	t.recordResult(result)
	if err != nil && result.AdvanceTo > t.snapshot {
		t.conflict = wire.ErrConflict // the operation was cut short after it locked a version above the snapshot
	}
	return err
}

func recordLocalDelays(ctx context.Context, result *wire.Result) {
	recorder := delay.FindRecorder(ctx)
	for cause, duration := range result.GetDelays().Durations {
		recorder.Add(delay.Cause(cause), duration)
	}
}

// recordResult must follow every operation, local or remote.
func (t *Txn) recordResult(result *wire.Result) {
	t.hasDependencies = t.hasDependencies || result.HasDependencies
	t.hasPartialDependency = t.hasPartialDependency || result.HasPartialDependency
	t.mayHaveLostLocks = t.mayHaveLostLocks || result.HasMovedPartition
	t.hasLocks = t.hasLocks || result.HasLocks
	t.isContended = t.isContended || result.IsContended
	if result.HasSkippedRow && t.skippingScans.running != 0 {
		t.skippingScans.findRunning().hasSkippedRow = true
	}
	t.db.scoreConflict(result, t.isConflictVisible())
	t.hasAbandonedLock = t.hasAbandonedLock || result.HasAbandonedLock
	if result.LockedSite != 0 {
		t.hasRequestedRowLock = true
		t.interceptors.RecordOwnerLock(kv.ReadSite(result.LockedSite))
	}
	t.statistics.StorageReads += int(result.StorageReads)
	t.statistics.PartitionCount += int(result.PartitionCount)
}

// findRemote returns the participant on node, adding it if needed, or nil if node is unreachable.
func (t *Txn) findRemote(ctx context.Context, node uint64) *remote {
	db := t.db
	if index := slices.IndexFunc(t.remotes, func(r *remote) bool { return r.Node == node }); index >= 0 {
		return t.remotes[index]
	}
	if !t.options.OwnerDeadline.IsZero() {
		defer t.chargeOwnerWait(time.Now())
	}
	dial := delay.StartSpan(ctx)
	conn, err := db.ConnectToNode(ctx, node)
	dial.EndRemote(delay.Breakdown{RemoteNode: node})
	if err != nil || conn.Context().Err() != nil {
		return nil
	}
	added := &remote{Peer: participant.Peer{Node: node, Conn: conn}, proofStart: t.findProofStart(node)}
	db.WatchConnection(node, conn)
	t.local.AddPeer(&added.Peer)
	t.remotes = append(t.remotes, added)
	return added
}

func (t *Txn) callRemote(ctx context.Context, node uint64, op *wire.Request, result *wire.Result) error {
	t.dropLostReaders()
	r := t.findRemote(ctx, node)
	if r == nil {
		result.Status = wire.Result_NOT_OWNER
		return context.Cause(ctx)
	}
	if err := t.acquireCredit(ctx, r); err != nil {
		return err
	}
	// Only the callers of accesses act on the AdvanceTo of a buffered operation.
	op.Preceding = nil
	if wire.IsAccess(op.Kind) {
		op.Preceding = t.interceptors.TakeBuffered(node)
	}
	op.Encode()
	sentAt := time.Now()
	if err := t.callOrCancel(ctx, r, op, result); err != nil {
		r.needsConfirm = r.needsConfirm || op.Preceding != nil
		if err := t.handleLostCall(ctx, r, sentAt); err != nil {
			return err
		}
		*result = wire.Result{Status: wire.Result_NOT_OWNER}
		return nil
	}
	result.RestoreAbsentRows()
	t.interceptors.RecordReply(node, op, result)
	isForPinnedLocks := (op.IsFirst || r.isForPinnedLocks) && op.IsPinned && op.Preceding == nil
	if op.IsFirst && op.Preceding == nil && result.Status == wire.Result_NOT_OWNER && result.DoneCount == 0 ||
		isForPinnedLocks && result.Status == wire.Result_OK && !result.HasLocks {
		t.removeRemote(slices.Index(t.remotes, r))
	} else {
		t.recordReply(r, wire.IsAccess(op.Kind), result)
		r.isForPinnedLocks = isForPinnedLocks
	}
	if ctx.Err() != nil { // the operation may have completed nevertheless
		t.requireRollback(op.Preceding)
		return context.Cause(ctx)
	}
	return nil
}

func (t *Txn) recordReply(r *remote, isAccess bool, result *wire.Result) {
	t.db.Clock.Observe(result.Timestamp)
	r.IsCalled.Store(false)
	r.hasServed = r.hasServed || isAccess
	r.isForPinnedLocks = false
	r.hasLocks = result.HasLocks
	r.hasReads = result.HasReads
	r.needsConfirm = r.hasServed && !result.IsConfirmed
	if result.Status == wire.Result_RETRY && result.Hint != nil { // a buffered operation found its partition gone
		t.db.Cluster.UpdateRouteCache(result.Hint)
		t.located = nil
	}
}

func (t *Txn) removeRemote(index int) {
	db := t.db
	t.remotes[index].Conn.Send(wire.MethodOutcome, &wire.Outcome{Coordinator: db.Node, Start: t.local.GetID().Start})
	t.local.RemovePeer(&t.remotes[index].Peer)
	t.remotes = slices.Delete(t.remotes, index, index+1)
}

// convertStatus returns the error that result reports, and records it if it dooms the transaction.
func (t *Txn) convertStatus(result *wire.Result) error {
	switch result.Status {
	case wire.Result_OK:
		return nil
	case wire.Result_KEY_EXISTS:
		t.hasUnvalidatedReads = true
		return &kv.KeyExistsError{Index: int(result.DoneCount)}
	case wire.Result_LOCK_UNAVAILABLE:
		return kv.ErrLockUnavailable
	case wire.Result_STORE_FULL:
		return kv.ErrStoreFull
	case wire.Result_TOO_LARGE:
		return &kv.LimitError{Name: result.Detail, Limit: result.Count}
	case wire.Result_RETRY:
		t.conflict = result.GetRetryError()
		if kv.Reason(result.Reason) == kv.FailedSpeculation {
			t.interceptors.RecordOutcome(false)
		}
		return t.conflict
	case wire.Result_NOT_OWNER, wire.Result_SNAPSHOT_TOO_OLD:
		t.conflict = wire.ErrUnavailable
		return t.conflict
	case wire.Result_FAILED, wire.Result_CANCELLED:
	}
	t.failure = fmt.Errorf("participant failed: %s", result.Detail)
	return t.failure
}

func (t *Txn) newResult() *wire.Result {
	t.result = wire.Result{Keys: t.result.Keys[:0], Values: t.result.Values[:0]}
	return &t.result
}

// runAt runs an operation that concerns no particular key.
func (t *Txn) runAt(ctx context.Context, node uint64, op *wire.Request) (*wire.Result, error) {
	result := t.newResult()
	if err := t.callParticipant(ctx, node, op, result); err != nil {
		return nil, err
	}
	return result, t.convertStatus(result)
}

// acquireCredit waits until the node of r accepts a new participant (I12). It must precede the coordinator's own prepare,
// or an overloaded node would keep transactions prepared on all others.
func (t *Txn) acquireCredit(ctx context.Context, r *remote) error {
	if r.isContacted || r.credit != nil {
		return nil
	}
	r.runTime = admission.GetRunTime(ctx)
	sender := t.db.senders.GetSender(r.Conn)
	if !sender.NeedsCredit(0) {
		return nil
	}
	result := make(chan error, 1)
	r.credit = &admission.Waiter{Key: admission.RemoteKey, IsRetry: t.options.Priority != 0, Done: func(err error) { result <- err }}
	defer func(start time.Time) {
		held := time.Since(start)
		delay.FindRecorder(ctx).AddRemote(&delay.Breakdown{RemoteNode: r.Node, Durations: delay.Durations{delay.Admission: held}}, held)
	}(time.Now())
	sender.Admit(r.credit)
	waiter := r.credit
	defer context.AfterFunc(ctx, func() { sender.Cancel(waiter, ctx.Err()) })()
	switch err := <-result; {
	case err == nil, t.isReader() && r.Conn.Context().Err() != nil: // the call then fails at once, in handleLostCall
		return nil
	case errors.Is(err, credit.ErrOverloaded):
		t.failure = wire.ErrOverloaded
	default:
		t.failure = wire.ErrNodeLost
	}
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return t.failure
}

// markContacted fills in the fields of op that depend on whether it is the first operation at r.
func (r *remote) markContacted(op *wire.Request) {
	op.IsFirst, op.ProofStart = !r.isContacted, r.proofStart
	r.isContacted = true
	r.lockEpoch, r.skippingScan = op.LockEpoch, max(r.skippingScan, op.SkippingScan)
	r.IsCalled.Store(true)
	op.RunNanos = int64(r.runTime)
	op.HasCredit = r.credit != nil && r.credit.Credit != admission.NoCredit
	if op.HasCredit {
		op.HeldNanos = int64(r.credit.HeldDelay)
		op.IsReported = r.credit.IsReported
	}
}
