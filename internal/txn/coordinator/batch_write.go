package coordinator

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"spate/internal/engine/lsm"
	"spate/internal/engine/nodestate"
	"spate/internal/kv"
	"spate/internal/kv/keys"
	"spate/internal/kv/row"
	"spate/internal/kv/tuning"
	"spate/internal/txn/participant"
	"spate/internal/txn/wire"
)

func convertMutation(mutation *kv.Mutation) nodestate.Write {
	write := nodestate.Write{Key: mutation.Key, Value: mutation.Value, Columns: mutation.Columns, MustNotExist: mutation.MustNotExist}
	if mutation.Value == nil {
		write.Kind = lsm.Delete
	}
	if write.Columns == 0 || mutation.Value == nil || mutation.MustNotExist {
		write.Columns = row.AllColumns
	}
	return write
}

// Write implements kv.Txn.
func (t *Txn) Write(ctx context.Context, mutations []kv.Mutation) error {
	if len(mutations) == 0 {
		return t.announcePosition(ctx)
	} else if err := t.writeAtOwners(ctx, mutations); err != nil {
		return err
	}
	return t.markLarge(ctx)
}

// announcePosition sends an empty write to each participant with locks, after every largeTransactionBytes. Only the position of a write
// tells a participant that the later savepoints were released, so that their writes can go to files.
func (t *Txn) announcePosition(ctx context.Context) error {
	if t.writtenBytes-t.announcedBytes < largeTransactionBytes {
		return nil
	} else if err := t.flushBufferedOperations(ctx); err != nil {
		return err
	}
	t.announcedBytes = t.writtenBytes
	_, err := t.runOnNodes(ctx, t.listNodes(func(r *remote) bool { return r.hasLocks }), &wire.Operation{Kind: wire.Operation_WRITE})
	return err
}

func (t *Txn) writeAtOwners(ctx context.Context, mutations []kv.Mutation) error {
	getKey := func(index int) []byte { return mutations[index].Key }
	build := func(indexes []int) *wire.Request { return t.newWriteRequest(mutations, indexes) }
	if !t.isScatteredWrite(mutations) {
		return t.runBatch(ctx, len(mutations), true, getKey, build, t.recordWriteResult)
	}
	pending, err := t.writeInParallel(ctx, mutations)
	if err != nil {
		return err
	}
	return t.runInSeries(ctx, pending, getKey, build, t.recordWriteResult)
}

func (t *Txn) newWriteRequest(mutations []kv.Mutation, indexes []int) *wire.Request {
	size := 0
	for _, index := range indexes {
		write := convertMutation(&mutations[index])
		t.recordWrite(&write)
		t.hasDeletes = t.hasDeletes || write.Kind == lsm.Delete
		size += write.GetEncodedSize()
	}
	t.writtenBytes += size + len(indexes)*participant.LockOverheadBytes
	op := t.newRequest(wire.Operation_WRITE)
	op.Writes = t.encodedWrites.Allocate(size)
	op.ExpectedCount = len(indexes)
	for _, index := range indexes {
		write := convertMutation(&mutations[index])
		op.Writes = nodestate.AppendWrite(op.Writes, &write)
	}
	return op
}

func (t *Txn) recordWriteResult(_ []int, result *wire.Result) {
	t.statistics.HasWrites = t.statistics.HasWrites || result.DoneCount > 0
	if result.AdvanceTo > t.local.GetID().Start || result.HasDependencies { // an insert may follow a concurrent deletion
		t.lockRequestCount++
	}
}

// isScatteredWrite reports whether mutations need a call to each of several other nodes.
func (t *Txn) isScatteredWrite(mutations []kv.Mutation) bool {
	isBuffered := t.interceptors.MayBuffer(len(mutations))
	if isBuffered || len(mutations) < 2 || t.isAboutToRedirect(keys.Span{Start: mutations[0].Key}) {
		return false
	}
	var firstRemote uint64
	for index := range mutations {
		if owner := t.locateOwner(keys.GetRoute(mutations[index].Key)); owner != t.db.Node {
			firstRemote = cmp.Or(firstRemote, owner)
			if owner != firstRemote {
				return true
			}
		}
	}
	return false
}

// writeInParallel sends mutations to all their owners at once. Each stops at its first lock conflict or existing key. It returns the
// indexes that are left, which then wait, or fail, in their order.
func (t *Txn) writeInParallel(ctx context.Context, mutations []kv.Mutation) (pending []int, err error) {
	t.recordAnchor(keys.GetRoute(mutations[0].Key), true)
	t.sampleBatch(len(mutations), true, func(index int) []byte { return mutations[index].Key })
	// Equal keys must stay in one group, in their order, even if the routing changes meanwhile.
	ownerByKey, indexesByOwner := make(map[string]uint64, len(mutations)), map[uint64][]int{}
	for index := range mutations {
		key := mutations[index].Key
		owner, isRepeated := ownerByKey[string(key)]
		if !isRepeated {
			owner = t.locateOwner(keys.GetRoute(key))
			ownerByKey[string(key)] = owner
		}
		indexesByOwner[owner] = append(indexesByOwner[owner], index)
	}
	var calls []*nodeCall
	for _, owner := range slices.Sorted(maps.Keys(indexesByOwner)) {
		if t.interceptors.HasBufferedFor(owner) { // its buffered operations must run first, and may wait for locks
			pending = append(pending, indexesByOwner[owner]...)
			continue
		}
		op := &wire.Operation{Kind: wire.Operation_WRITE, Wait: uint32(kv.NoWait), Writes: t.newWriteRequest(mutations, indexesByOwner[owner]).Writes}
		calls = append(calls, &nodeCall{node: owner, op: wire.Request{Operation: op}})
	}
	t.hasOperated = true
	if err := t.callAllWithCredits(ctx, calls); err != nil {
		t.conflict = cmp.Or(t.conflict, error(wire.ErrConflict)) // a write may have read a version above the snapshot
		return nil, err
	}
	advanceTo := t.snapshot
	for _, call := range calls {
		t.recordWriteResult(nil, &call.result)
		pending = append(pending, indexesByOwner[call.node][call.result.DoneCount:]...)
		advanceTo = max(advanceTo, call.result.AdvanceTo)
		if status := call.result.Status; status == wire.Result_RETRY || status == wire.Result_FAILED || status == wire.Result_STORE_FULL {
			err = t.convertStatus(&call.result)
		}
	}
	if err != nil {
		return nil, err
	}
	slices.Sort(pending)
	return pending, t.requireSnapshot(ctx, advanceTo)
}

// recordWrite must precede every attempt to write.
func (t *Txn) recordWrite(write *nodestate.Write) {
	t.hasRequestedRowLock = true
	t.lockEpoch.hasNewLock = true
	t.statistics.UpdatedIndexes.Add(keys.GetIndex(write.Key))
	t.interceptors.RecordWrite(write)
}

// largeTransactionBytes is the size at which a transaction has a spill at every participant.
const largeTransactionBytes = 1 << 20

// markLarge tells every participant, once t has written largeTransactionBytes, that moves must not abort t: that would
// waste much work, and the input of a COPY cannot be read again.
func (t *Txn) markLarge(ctx context.Context) error {
	if t.isLarge || t.writtenBytes < t.db.Switches.GetThreshold(tuning.LargeTransactionBytes, largeTransactionBytes) {
		return nil
	}
	t.isLarge = true
	return t.joinNodes(ctx, t.listNodes(func(*remote) bool { return true }))
}
