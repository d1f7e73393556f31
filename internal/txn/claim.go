package txn

import (
	"cmp"
	"context"
	"slices"
	"time"

	"spate/internal/kv"
	"spate/internal/kv/keys"
	"spate/internal/kv/row"
	"spate/internal/txn/locktable"
)

var claimRequest = locktable.Request{Mode: locktable.Exclusive, Origin: locktable.Claimed, Preempts: true}

// Claim implements kv.Txn.
func (t *Txn) Claim(ctx context.Context, scan *kv.ScanRequest, candidates [][]byte, entries []kv.Entry) ([]kv.Entry, int, error) {
	var deadline time.Time
	examinedCount, limit := 0, cmp.Or(scan.Limit, len(candidates))
	for examinedCount < len(candidates) && limit > 0 {
		batch := candidates[examinedCount:]
		route := keys.GetRoute(batch[0])
		t.recordAnchor(route, false)
		owner := t.locateOwner(route)
		if end := slices.IndexFunc(batch, func(key []byte) bool { return t.locateOwner(keys.GetRoute(key)) != owner }); end > 0 {
			batch = batch[:end]
		}
		op := t.newReadRequest(Operation_CLAIM, &kv.ReadOptions{Mode: kv.Unlocked, Before: scan.Before}, keys.Span{Start: batch[0]}, scan.Conditions)
		op.Keys = batch
		op.Limit = uint32(min(limit, len(batch)))
		result, _, err := t.attemptAtOwner(ctx, owner, route, op, &deadline)
		if err != nil {
			return entries, examinedCount, err
		}
		for index, value := range result.Values {
			if value != nil {
				entries = append(entries, kv.Entry{Key: batch[index], Value: value})
				limit--
			}
		}
		examinedCount += int(result.DoneCount)
	}
	return entries, examinedCount, nil
}

func (p *participant) claimKeys(op *request, result *Result) blocker {
	for ; int(result.DoneCount) < len(op.Keys) && result.Count < int64(op.Limit); result.DoneCount++ {
		key := op.Keys[result.DoneCount]
		if p.mustYieldToRelease(key) {
			return blocker{isStall: true}
		}
		value, next := p.getKey(op, key, result)
		if !next.isZero() || result.Status != Result_OK {
			return next
		}
		if !row.Matches(value, op.conditions) {
			value = nil
		} else if value != nil {
			p.grantLock(p.shard.locks.Find(key), key, claimRequest)
			result.Count++
		}
		result.Values = append(result.Values, value)
	}
	return blocker{}
}

// Unlock implements kv.Txn.
func (t *Txn) Unlock(ctx context.Context, batch [][]byte) error {
	if batch = t.removeLockedRows(batch); len(batch) == 0 {
		return nil
	}
	return t.runBatch(ctx, len(batch), false, func(index int) []byte { return batch[index] },
		func(indexes []int) *request {
			op := t.newRequest(Operation_UNLOCK)
			op.Keys = selectKeys(batch, indexes)
			return op
		},
		func([]int, *Result) {})
}

// unlockKeys implements kv.Txn.Unlock.
func (p *participant) unlockKeys(op *request, result *Result) {
	result.DoneCount = uint32(len(op.Keys))
	isReleased := map[*locktable.Lock]bool{}
	for _, key := range op.Keys {
		lock := p.owner.FindLock(p.engine.findEntry(key))
		if lock != nil && lock.GetOrigin() == locktable.Claimed {
			isReleased[lock] = true
		} else if columns := lock.DemoteSingleRead(); columns != 0 && keys.GetIndex(key) < keys.FirstUserID {
			isReleased[lock] = true
		} else if columns != 0 {
			p.trackFormerLock(key, columns, op.Position)
		}
	}
	if len(isReleased) > 0 {
		p.engine.locks.ReleaseKeys(&p.owner, func(lock *locktable.Lock) bool { return isReleased[lock] })
		p.memoryBytes -= int64(len(isReleased)) * lockOverheadBytes
		p.removeUnlockedPins()
	}
}
