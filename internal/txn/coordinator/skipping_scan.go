package coordinator

import (
	"context"
	"slices"

	"spate/internal/kv"
	"spate/internal/txn/wire"
)

// skippingScans is the coordinator's state.
type skippingScans struct {
	// slots holds the query with each kv.SkippingScanID, from 1. A finished query leaves a zero value, for reuse.
	slots         []skippingScan
	slotBuffer    [1]skippingScan
	running       kv.SkippingScanID
	lastNumber    uint32
	conflictCount int
	// newestCommit is the highest argument of requireSnapshot since TakeNewestCommit.
	newestCommit uint64
}

// skippingScan is an open SKIP LOCKED query. Its number is unique within the transaction.
type skippingScan struct {
	number                   uint32
	isOrdered, hasSkippedRow bool
	bound                    kv.OrderBound
	// skippedKeys holds the arguments of SkipLockedRow, which have skippedBytes.
	skippedKeys  [][]byte
	skippedBytes int
}

// findRunning returns nil if no query is running.
func (s *skippingScans) findRunning() *skippingScan {
	if s.running == 0 {
		return nil
	}
	return &s.slots[s.running-1]
}

// maxSkippedBytes bounds skippingScan.skippedKeys.
const maxSkippedBytes = 256 << 10

// SkipLockedRow implements kv.Txn.
func (t *Txn) SkipLockedRow(key []byte) bool {
	scan := t.skippingScans.findRunning()
	if scan.skippedBytes += len(key); scan.skippedBytes > maxSkippedBytes {
		return false
	}
	scan.skippedKeys = append(scan.skippedKeys, key)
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
func (t *Txn) StartSkippingScan(isOrdered bool) kv.SkippingScanID {
	scans := &t.skippingScans
	if scans.slots == nil {
		scans.slots = scans.slotBuffer[:]
	}
	index := slices.IndexFunc(scans.slots, func(scan skippingScan) bool { return scan.number == 0 })
	if index < 0 {
		index, scans.slots = len(scans.slots), append(scans.slots, skippingScan{})
	}
	scans.lastNumber++
	scans.slots[index] = skippingScan{number: scans.lastNumber, isOrdered: isOrdered}
	t.statistics.NeedsLatestVersions = true
	return t.SwitchSkippingScan(kv.SkippingScanID(index + 1))
}

// SwitchSkippingScan implements kv.Txn.
func (t *Txn) SwitchSkippingScan(id kv.SkippingScanID) (previous kv.SkippingScanID) {
	previous, t.skippingScans.running = t.skippingScans.running, id
	return previous
}

// BoundSkippingScan implements kv.Txn.
func (t *Txn) BoundSkippingScan(bound kv.OrderBound) { t.skippingScans.findRunning().bound = bound }

// FinishSkippingScan implements kv.Txn.
func (t *Txn) FinishSkippingScan(ctx context.Context, isExhausted bool) (err error) {
	if isExhausted {
		err = t.trackSkippingScan(ctx, nil)
	} else {
		err = t.trackStoppedSkippingScan(ctx)
	}
	*t.skippingScans.findRunning(), t.skippingScans.running = skippingScan{}, 0
	return err
}

// trackOpenSkippingScans follows the last read of the transaction.
func (t *Txn) trackOpenSkippingScans(ctx context.Context) (err error) {
	for index := 0; err == nil && index < len(t.skippingScans.slots); index++ {
		t.SwitchSkippingScan(kv.SkippingScanID(index + 1))
		err = t.trackStoppedSkippingScan(ctx)
	}
	t.SwitchSkippingScan(0)
	return err
}

// trackStoppedSkippingScan follows the last read of the running query, if that has not reached its end.
func (t *Txn) trackStoppedSkippingScan(ctx context.Context) error {
	switch scan := t.skippingScans.findRunning(); {
	case !scan.isOrdered:
	case !scan.hasSkippedRow:
		return t.trackSkippingScan(ctx, scan.bound)
	}
	return nil
}

func (t *Txn) trackSkippingScan(ctx context.Context, bound kv.OrderBound) (err error) {
	t.dropLostReaders()
	scan := t.skippingScans.findRunning()
	hasScanned := func(r *remote) bool { return r.skippingScan >= scan.number }
	op := t.newRequest(wire.Operation_TRACK_SKIPPING_SCAN)
	op.OrderBound, op.Keys = bound, scan.skippedKeys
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
