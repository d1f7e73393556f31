package coordinator

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"time"

	"spate/internal/admission"
	"spate/internal/base/delay"
	"spate/internal/kv"
	"spate/internal/kv/keys"
	"spate/internal/txn/participant"
	"spate/internal/txn/wire"
)

// attemptAtOwner sends op to owner, the presumed owner of route, and deals with a snapshot that must advance or
// a partition that is elsewhere. isComplete is false if the remaining keys must be sent again.
func (t *Txn) attemptAtOwner(ctx context.Context, owner uint64, route []byte, op *wire.Request, deadline *time.Time) (result *wire.Result, isComplete bool, err error) {
	db := t.db
	if t.isRedirectedTo(owner) {
		return nil, false, &kv.RedirectError{Route: bytes.Clone(route)}
	}
	result = t.newResult()
	if owner != db.Node {
		if isIntercepted, err := t.interceptors.InterceptOperation(ctx, owner, op, result); err != nil {
			return nil, false, err
		} else if isIntercepted {
			t.hasOperated = true
			t.local.RecordOperation(false)
			return result, true, nil
		}
	}
	if err := t.callParticipant(ctx, owner, op, result); err != nil {
		return nil, false, err
	}
	if op.IsReferenceCheck() && result.LockNanos+result.WriterNanos > 0 {
		t.recordLockRequest()
	}
	t.hasOperated = t.hasOperated || result.Status != wire.Result_NOT_OWNER || result.DoneCount > 0
	if result.Status == wire.Result_SNAPSHOT_TOO_OLD {
		err = t.resolveUncertainty(ctx, owner, result.AdvanceTo)
	} else if result.Status != wire.Result_RETRY {
		err = t.requireSnapshot(ctx, result.AdvanceTo)
	}
	if err != nil {
		return nil, false, err
	}
	switch result.Status {
	case wire.Result_SNAPSHOT_TOO_OLD:
		return result, false, nil
	case wire.Result_NOT_OWNER:
		t.located = nil
		if result.Hint != nil && owner != db.Node {
			db.Cluster.UpdateRouteCache(result.Hint)
		}
		if result.DoneCount == 0 {
			err = t.waitForOwner(ctx, owner, route, deadline)
		}
		return result, false, err
	}
	return result, true, t.convertStatus(result)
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
	db := t.db
	if deadline.IsZero() {
		timeout := wire.UnavailableTimeout
		if time.Now().Before(t.options.OwnerDeadline) {
			timeout = min(timeout, t.ownerWaitBudget)
		}
		*deadline = time.Now().Add(timeout)
	}
	defer t.chargeOwnerWait(time.Now())
	defer delay.StartSpan(ctx).End(delay.Move)
	changed := db.Cluster.Changed()
	if db.Cluster.Locate(route).Owner == owner {
		pollDelay := wire.RerouteDelay
		if owner == db.Node { // changed is closed once the release is durable
			pollDelay = participant.ScalePollDelay(pollDelay, int(db.releaseWaiterCount.Add(1)))
			defer db.releaseWaiterCount.Add(-1)
		}
		select {
		case <-changed:
			admission.YieldAfterLockWait(ctx)
		case <-time.After(pollDelay):
			db.Statistics.WaitPolls.Add(1)
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	switch {
	case time.Now().After(*deadline) || db.Context.Err() != nil:
		t.failure = wire.ErrUnavailable
	case db.HasOutage(owner) && db.Cluster.Locate(route).Owner == owner:
		t.failure = wire.ErrOutage
	case owner == db.Node && !t.hasOperated && t.round == nil && db.Cluster.Locate(route).Owner != owner:
		t.failure = wire.ErrMoved // the new owner is the better coordinator
	}
	return t.failure
}

func (t *Txn) locateOwner(route []byte) uint64 {
	if t.located == nil || !t.located.Span().Contains(route) {
		t.located = t.db.Cluster.Locate(route)
	}
	return t.located.Owner
}

// runAtOwner runs an operation on one route.
func (t *Txn) runAtOwner(ctx context.Context, route []byte, op *wire.Request) (*wire.Result, error) {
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
	build func(indexes []int) *wire.Request, collect func(indexes []int, result *wire.Result),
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
	build func(indexes []int) *wire.Request, collect func(indexes []int, result *wire.Result),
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
	build func(indexes []int) *wire.Request, collect func(indexes []int, result *wire.Result), deadline *time.Time,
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
