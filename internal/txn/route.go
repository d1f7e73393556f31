package txn

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"spate/internal/admission"
	"spate/internal/kv"
	"spate/internal/kv/keys"
	"spate/internal/kv/tuning"
	"spate/internal/rpc"
)

const (
	// unavailableTimeout bounds one operation's wait for a partition's owner. With the proxy's own
	// handling, a request waits at most 2 s (I12).
	unavailableTimeout = 1500 * time.Millisecond
	rerouteDelay       = 4 * time.Millisecond
)

// remote is the coordinator's record of a participant on another node.
type remote struct {
	node uint64
	conn *rpc.Conn
	// credit is set if the transaction had to pass a gate.
	credit *admission.Waiter
	// runTime is admission.GetRunTime at the first contact.
	runTime time.Duration
	// isContacted is set once a request has been sent, which creates the participant.
	isContacted bool
	// isCalled is set from a request until recordReply. Deadlock probes follow it.
	isCalled atomic.Bool
	// reportedIdleDuration, which the sweeper keeps, is at least the participant's idleDuration.
	reportedIdleDuration time.Duration
	// lockEpoch and skippingScan are the latest that a request has carried.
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

func (r *remote) send(op *request, result *Result, done func(error)) (callID uint64) {
	r.markContacted(op)
	return r.conn.Go(methodOperate, op.Operation, result.asReplyTo(op), done)
}

// listNodes returns this node, then the remote participants that match.
func (t *Txn) listNodes(matches func(*remote) bool) []uint64 {
	nodes := append(make([]uint64, 0, 1+len(t.remotes)), t.engine.Node)
	for _, r := range t.remotes {
		if matches(r) {
			nodes = append(nodes, r.node)
		}
	}
	return nodes
}

func (t *Txn) fillHeader(op *request) {
	t.recordOperation()
	t.local.hasOperatedElsewhere.Store(true)
	op.LocksReads = t.options.LockReads
	op.YieldsLocks = (!t.options.LockReads || t.options.YieldsToRowHolders) && !t.statistics.HasWrites && !t.hasConfirmed
	op.HasLocks = t.hasLocks
	op.IsInternal = t.options.IsInternal
	op.LockEpoch = t.lockEpoch.number
	if scans := &t.skippingScans; scans.openCount > 0 {
		op.SkippingScan, op.LocksSkippingScan = scans.number, t.options.LockReads || scans.conflictCount >= lockingConflictCount
	}
	op.ReadsLatest = t.readsLatest()
	op.IsInteractive = t.options.ReadsProvisionally
	op.IsLarge = t.isLarge
	op.BufferedSince = t.speculation.bufferedSince
	op.IsRerunnable = t.options.IsRerunnable
	op.IsOrdered = !t.predictions.isEmpty() || t.hasDependencies && t.engine.predictions.activeIndexes.Load() != 0
	op.ConfirmsResult = t.hasConfirmed && t.isFixedReader()
	op.Coordinator = t.local.id.Coordinator
	op.Start = t.local.id.Start
	op.Priority = t.local.owner.Priority
	op.Snapshot = t.snapshot
	op.Position = t.position
	op.LockTimeoutNanos = int64(t.lockTimeout)
	op.IsDeferrable = t.isSnapshotGlobal
	op.MayTakeOver = t.options.MayTakeOverLocks && t.lockTimeout == 0
}

// callParticipant runs op at the participant on node. An unreachable node that is not a participant yet answers NOT_OWNER.
func (t *Txn) callParticipant(ctx context.Context, node uint64, op *request, result *Result) error {
	if t.isFinished {
		return errFinished
	} else if err := cmp.Or(t.failure, t.conflict); err != nil {
		return err
	}
	t.fillHeader(op)
	t.recordReadNode(node, op)
	op.ObservedTimestamp = t.round.getObservedTimestamp(node)
	var err error
	if node == t.engine.Node {
		err = t.local.runLocalOperation(ctx, op, result)
	} else {
		err = t.callRemote(ctx, node, op, result)
	}
	t.recordResult(result)
	if err != nil && result.AdvanceTo > t.snapshot {
		t.conflict = errConflict // the operation was cut short after it locked a version above the snapshot
	}
	return err
}

// recordResult must follow every operation, local or remote.
func (t *Txn) recordResult(result *Result) {
	t.hasDependencies = t.hasDependencies || result.HasDependencies
	t.mayHaveLostLocks = t.mayHaveLostLocks || result.HasMovedPartition
	t.hasLocks = t.hasLocks || result.HasLocks
	t.isContended = t.isContended || result.IsContended
	t.skippingScans.hasSkippedRow = t.skippingScans.hasSkippedRow || result.HasSkippedRow
	t.engine.scoreConflict(result)
	t.statistics.StorageReads += int(result.StorageReads)
	t.statistics.PartitionCount += int(result.PartitionCount)
}

// findRemote returns the participant on node, adding it if needed, or nil if node is unreachable.
func (t *Txn) findRemote(ctx context.Context, node uint64) *remote {
	e := t.engine
	if index := slices.IndexFunc(t.remotes, func(r *remote) bool { return r.node == node }); index >= 0 {
		return t.remotes[index]
	}
	if !t.options.OwnerDeadline.IsZero() {
		defer t.chargeOwnerWait(time.Now())
	}
	conn, err := e.connectToNode(ctx, node)
	if err != nil || conn.Context().Err() != nil {
		return nil
	}
	e.runLocked(func() {
		e.distributed[t.local.id] = &t.local
		t.local.mayBeReferenced = true
		e.participantConns[node] = conn
		t.remotes = append(t.remotes, &remote{node: node, conn: conn})
	})
	return t.remotes[len(t.remotes)-1]
}

func (t *Txn) callRemote(ctx context.Context, node uint64, op *request, result *Result) error {
	t.dropLostReaders()
	r := t.findRemote(ctx, node)
	if r == nil {
		result.Status = Result_NOT_OWNER
		return context.Cause(ctx)
	}
	if err := t.acquireCredit(ctx, r); err != nil {
		return err
	}
	// Only the callers of accesses act on the AdvanceTo of a buffered operation.
	op.Preceding = nil
	if isAccess(op.Kind) {
		op.Preceding = t.speculation.takeBuffered(node)
	}
	op.encode()
	sentAt := time.Now()
	if err := t.callOrCancel(ctx, r, op, result); err != nil {
		r.needsConfirm = r.needsConfirm || op.Preceding != nil
		if err := t.handleLostCall(ctx, r, sentAt); err != nil {
			return err
		}
		*result = Result{Status: Result_NOT_OWNER}
		return nil
	}
	result.restoreAbsentRows()
	t.keepLockedRows(op, result)
	isForPinnedLocks := (op.IsFirst || r.isForPinnedLocks) && op.IsPinned && op.Preceding == nil
	if op.IsFirst && op.Preceding == nil && result.Status == Result_NOT_OWNER && result.DoneCount == 0 ||
		isForPinnedLocks && result.Status == Result_OK && !result.HasLocks {
		t.removeRemote(slices.Index(t.remotes, r))
	} else {
		t.recordReply(r, isAccess(op.Kind), result)
		r.isForPinnedLocks = isForPinnedLocks
	}
	if ctx.Err() != nil { // the operation may have completed nevertheless
		t.requireRollback(op.Preceding)
		return context.Cause(ctx)
	}
	return nil
}

// restoreAbsentRows makes exactly the absent rows of a decoded result nil.
func (r *Result) restoreAbsentRows() {
	for index, value := range r.Values {
		if value == nil {
			r.Values[index] = []byte{}
		}
	}
	for _, index := range r.Absent {
		r.Values[index] = nil
	}
}

func (t *Txn) recordReply(r *remote, isAccess bool, result *Result) {
	t.engine.Clock.Observe(result.Timestamp)
	r.isCalled.Store(false)
	r.hasServed = r.hasServed || isAccess
	r.isForPinnedLocks = false
	r.hasLocks = result.HasLocks
	r.hasReads = result.HasReads
	r.needsConfirm = r.hasServed && !result.IsConfirmed
	if result.Status == Result_RETRY && result.Hint != nil { // a buffered operation found its partition gone
		t.engine.Cluster.UpdateRouteCache(result.Hint)
		t.located = nil
	}
}

func (t *Txn) removeRemote(index int) {
	e := t.engine
	t.remotes[index].conn.Send(methodOutcome, &Outcome{Coordinator: e.Node, Start: t.local.id.Start})
	e.runLocked(func() {
		t.remotes = slices.Delete(t.remotes, index, index+1)
		if len(t.remotes) == 0 {
			t.hideFromProbes()
		}
	})
}

// convertStatus returns the error that result reports, and records it if it dooms the transaction.
func (t *Txn) convertStatus(result *Result) error {
	switch result.Status {
	case Result_OK:
		return nil
	case Result_KEY_EXISTS:
		return &kv.KeyExistsError{Index: int(result.DoneCount)}
	case Result_LOCK_UNAVAILABLE:
		return kv.ErrLockUnavailable
	case Result_TOO_LARGE:
		return &kv.LimitError{Name: result.Detail, Limit: result.Count}
	case Result_RETRY:
		t.conflict = result.getRetryError()
		if kv.Reason(result.Reason) == kv.FailedSpeculation {
			t.engine.predictions.recordOutcome(t.predictions.indexes, false)
		}
		return t.conflict
	case Result_NOT_OWNER, Result_SNAPSHOT_TOO_OLD:
		t.conflict = errUnavailable
		return t.conflict
	case Result_FAILED, Result_CANCELLED:
	}
	t.failure = fmt.Errorf("participant failed: %s", result.Detail)
	return t.failure
}

func (t *Txn) newResult() *Result {
	t.result = Result{Keys: t.result.Keys[:0], Values: t.result.Values[:0]}
	return &t.result
}

// runAt runs an operation that concerns no particular key.
func (t *Txn) runAt(ctx context.Context, node uint64, op *request) (*Result, error) {
	result := t.newResult()
	if err := t.callParticipant(ctx, node, op, result); err != nil {
		return nil, err
	}
	return result, t.convertStatus(result)
}

// attemptAtOwner sends op to owner, the presumed owner of route, and deals with a snapshot that must advance or
// a partition that is elsewhere. isComplete is false if the remaining keys must be sent again.
func (t *Txn) attemptAtOwner(ctx context.Context, owner uint64, route []byte, op *request, deadline *time.Time) (result *Result, isComplete bool, err error) {
	e := t.engine
	if t.isRedirectedTo(owner) {
		return nil, false, &kv.RedirectError{Route: bytes.Clone(route)}
	}
	result = t.newResult()
	if owner != e.Node && (t.readCachedRows(owner, op, result) || t.bufferOperation(owner, op, result)) {
		t.hasOperated = true
		t.recordOperation()
		return result, true, nil
	}
	if owner != e.Node {
		isPredicted, err := t.predictRead(ctx, owner, op, result)
		if err != nil {
			return nil, false, err
		} else if isPredicted {
			return result, true, nil
		}
	}
	if err := t.callParticipant(ctx, owner, op, result); err != nil {
		return nil, false, err
	}
	t.hasOperated = t.hasOperated || result.Status != Result_NOT_OWNER || result.DoneCount > 0
	if result.Status == Result_SNAPSHOT_TOO_OLD {
		err = t.resolveUncertainty(ctx, owner, result.AdvanceTo)
	} else if result.Status != Result_RETRY {
		err = t.requireSnapshot(ctx, result.AdvanceTo)
	}
	if err != nil {
		return nil, false, err
	}
	switch result.Status {
	case Result_SNAPSHOT_TOO_OLD:
		return result, false, nil
	case Result_NOT_OWNER:
		t.located = nil
		if result.Hint != nil && owner != e.Node {
			e.Cluster.UpdateRouteCache(result.Hint)
		}
		if result.DoneCount == 0 {
			err = t.waitForOwner(ctx, owner, route, deadline)
		}
		return result, false, err
	}
	return result, true, t.convertStatus(result)
}

// readCachedRows fills in the result of op, which is for another node, or returns false.
func (t *Txn) readCachedRows(node uint64, op *request, result *Result) bool {
	return t.engine.Switches.IsEnabled(tuning.ReadCopies) && t.readCopies(node, op, result) || t.readLockedRows(op, result)
}

// SetOwnerDeadline implements kv.Txn.
func (t *Txn) SetOwnerDeadline(deadline time.Time) {
	t.options.OwnerDeadline = deadline
	if !deadline.IsZero() {
		t.ownerWaitBudget = time.Until(deadline)
	}
}

func (t *Txn) chargeOwnerWait(startedAt time.Time) { t.ownerWaitBudget -= time.Since(startedAt) }

// waitForOwner pauses briefly unless route is already known to have left owner.
func (t *Txn) waitForOwner(ctx context.Context, owner uint64, route []byte, deadline *time.Time) error {
	e := t.engine
	if deadline.IsZero() {
		timeout := unavailableTimeout
		if time.Now().Before(t.options.OwnerDeadline) {
			timeout = min(timeout, t.ownerWaitBudget)
		}
		*deadline = time.Now().Add(timeout)
	}
	defer t.chargeOwnerWait(time.Now())
	changed := e.Cluster.Changed()
	if e.Cluster.Locate(route).Owner == owner {
		delay := rerouteDelay
		if owner == e.Node { // changed is closed once the release is durable
			delay = scalePollDelay(delay, int(e.releaseWaiterCount.Add(1)))
			defer e.releaseWaiterCount.Add(-1)
		}
		select {
		case <-changed:
			admission.YieldAfterLockWait(ctx)
		case <-time.After(delay):
			e.Statistics.WaitPolls.Add(1)
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	switch {
	case time.Now().After(*deadline) || e.ctx.Err() != nil:
		t.failure = errUnavailable
	case e.hasOutage(owner) && e.Cluster.Locate(route).Owner == owner:
		t.failure = errOutage
	case owner == e.Node && !t.hasOperated && t.round == nil && e.Cluster.Locate(route).Owner != owner:
		t.failure = errMoved // the new owner is the better coordinator
	}
	return t.failure
}

func (t *Txn) locateOwner(route []byte) uint64 {
	if t.located == nil || !t.located.Span().Contains(route) {
		t.located = t.engine.Cluster.Locate(route)
	}
	return t.located.Owner
}

// runAtOwner runs an operation on one route.
func (t *Txn) runAtOwner(ctx context.Context, route []byte, op *request) (*Result, error) {
	var deadline time.Time
	for {
		result, isComplete, err := t.attemptAtOwner(ctx, t.locateOwner(route), route, op, &deadline)
		if isComplete || err != nil {
			return result, err
		}
	}
}

// runBatch runs an operation on count keys, with one request per owner. build makes the request for the
// keys at some indexes, and collect receives its result.
func (t *Txn) runBatch(ctx context.Context, count int, isLock bool, getKey func(int) []byte,
	build func(indexes []int) *request, collect func(indexes []int, result *Result),
) error {
	return t.runInSeries(ctx, t.startBatch(count, isLock, getKey), getKey, build, collect)
}

// startBatch returns the indexes of count keys.
func (t *Txn) startBatch(count int, isLock bool, getKey func(int) []byte) []int {
	if count == 0 {
		return nil
	}
	t.recordAnchor(keys.GetRoute(getKey(0)), isLock)
	t.sampleBatch(count, isLock, getKey)
	t.acquireScratch()
	pending := slices.Grow(t.indexBuffer[:0], count)
	for index := range count {
		pending = append(pending, index)
	}
	return pending
}

// runInSeries is runBatch for the keys at the ascending indexes in pending, which it modifies.
func (t *Txn) runInSeries(ctx context.Context, pending []int, getKey func(int) []byte,
	build func(indexes []int) *request, collect func(indexes []int, result *Result),
) error {
	var deadline time.Time
	var err error
	for len(pending) > 0 && err == nil {
		pending, err = t.runAtNextOwner(ctx, pending, getKey, build, collect, &deadline)
	}
	return err
}

// runAtNextOwner sends one request of runInSeries, and returns the indexes that are left.
func (t *Txn) runAtNextOwner(ctx context.Context, pending []int, getKey func(int) []byte,
	build func(indexes []int) *request, collect func(indexes []int, result *Result), deadline *time.Time,
) ([]int, error) {
	owner, group := t.groupByOwner(pending, getKey)
	result, _, err := t.attemptAtOwner(ctx, owner, keys.GetRoute(getKey(group[0])), build(group), deadline)
	if result != nil {
		collect(group, result)
	}
	if exists, ok := errors.AsType[*kv.KeyExistsError](err); ok {
		exists.Index = group[exists.Index]
	}
	if err != nil {
		return nil, err
	}
	done := group[:result.DoneCount]
	if len(group) == len(pending) {
		return pending[len(done):], nil
	}
	return slices.DeleteFunc(pending, func(index int) bool { _, found := slices.BinarySearch(done, index); return found }), nil
}

// groupByOwner returns the owner of the first pending key and the pending indexes that it owns. Equal
// keys always fall on the same side, so their writes stay in order.
func (t *Txn) groupByOwner(pending []int, getKey func(int) []byte) (uint64, []int) {
	locate := func(index int) uint64 { return t.locateOwner(keys.GetRoute(getKey(index))) }
	owner := locate(pending[0])
	prefixLength := slices.IndexFunc(pending, func(index int) bool { return locate(index) != owner })
	if prefixLength < 0 {
		return owner, pending
	}
	group, isSkipped := slices.Clone(pending[:prefixLength]), map[string]bool{string(getKey(pending[prefixLength])): true}
	for _, index := range pending[prefixLength+1:] {
		if key := string(getKey(index)); locate(index) == owner && !isSkipped[key] {
			group = append(group, index)
		} else {
			isSkipped[key] = true
		}
	}
	return owner, group
}
