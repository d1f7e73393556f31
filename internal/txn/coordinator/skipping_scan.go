package coordinator

import (
	"context"
	"slices"

	"spate/internal/kv"
	"spate/internal/txn/wire"
)

// skippingScans is the coordinator's state. Queries that are open at the same time share a number, and so their reads.
type skippingScans struct {
	number, openCount uint32
	conflictCount     int
	// The other fields describe the queries with number. isShared is set if there are several.
	isOrdered, isShared, hasSkippedRow bool
	bound                              kv.OrderBound
	// skippedKeys holds the arguments of SkipLockedRow, which have skippedBytes.
	skippedKeys  [][]byte
	skippedBytes int
	// newestCommit is the highest argument of requireSnapshot since TakeNewestCommit.
	newestCommit uint64
}

// maxSkippedBytes bounds skippingScans.skippedKeys.
const maxSkippedBytes = 256 << 10

// SkipLockedRow implements kv.Txn.
func (t *Txn) SkipLockedRow(key []byte) bool {
	scans := &t.skippingScans
	if scans.skippedBytes += len(key); scans.skippedBytes > maxSkippedBytes {
		return false
	}
	scans.skippedKeys = append(scans.skippedKeys, key)
	return true
}

// TakeNewestCommit implements kv.Txn.
func (t *Txn) TakeNewestCommit() (commit uint64) {
	commit, t.skippingScans.newestCommit = t.skippingScans.newestCommit, 0
	return commit
}

// lockingConflictCount is the number of conflicts from which a query that restarts locks its reads, and so delays a queue's producers.
const lockingConflictCount = 3

// StartSkippingScan implements kv.Txn.
func (t *Txn) StartSkippingScan(isOrdered bool) {
	scans := &t.skippingScans
	if scans.openCount == 0 {
		*scans = skippingScans{number: scans.number + 1, conflictCount: scans.conflictCount}
	}
	scans.isShared = scans.openCount > 0
	scans.isOrdered = scans.isOrdered || isOrdered
	scans.openCount++
	t.statistics.NeedsLatestVersions = true
}

// BoundSkippingScan implements kv.Txn.
func (t *Txn) BoundSkippingScan(bound kv.OrderBound) { t.skippingScans.bound = bound }

// FinishSkippingScan implements kv.Txn.
func (t *Txn) FinishSkippingScan(ctx context.Context, isExhausted bool) (err error) {
	if isExhausted {
		err = t.trackSkippingScan(ctx, nil)
	} else if t.skippingScans.openCount == 1 {
		err = t.trackOpenSkippingScan(ctx)
	}
	t.skippingScans.openCount--
	return err
}

// trackOpenSkippingScan follows the last read of the open queries, if there are any.
func (t *Txn) trackOpenSkippingScan(ctx context.Context) error {
	switch scans := &t.skippingScans; {
	case scans.openCount == 0 || !scans.isOrdered:
	case scans.isShared:
		return t.trackSkippingScan(ctx, nil)
	case !scans.hasSkippedRow:
		return t.trackSkippingScan(ctx, scans.bound)
	}
	return nil
}

func (t *Txn) trackSkippingScan(ctx context.Context, bound kv.OrderBound) (err error) {
	t.dropLostReaders()
	hasScanned := func(r *remote) bool { return r.skippingScan == t.skippingScans.number }
	op := t.newRequest(wire.Operation_TRACK_SKIPPING_SCAN)
	op.OrderBound, op.Keys = bound, t.skippingScans.skippedKeys
	advanceTo := t.snapshot
	if slices.ContainsFunc(t.remotes, hasScanned) {
		calls := newNodeCalls(t.listNodes(hasScanned), op.Operation)
		for _, call := range calls {
			call.op.OrderBound = bound
		}
		err = t.runCalls(ctx, calls)
		for index := 0; err == nil && index < len(calls); index++ {
			advanceTo = max(advanceTo, calls[index].result.AdvanceTo)
		}
	} else if _, err = t.runAt(ctx, t.db.Node, op); err == nil {
		advanceTo = t.result.AdvanceTo
	}
	if err != nil {
		t.skippingScans.conflictCount++
		return err
	}
	return t.requireSnapshot(ctx, advanceTo)
}
