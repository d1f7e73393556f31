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
		if entry := p.shard.locks.Find(key); entry.IsBlocked(&p.owner, claimRequest) || !row.Matches(value, op.conditions) {
			value = nil
		} else if value != nil {
			p.grantLock(entry, key, claimRequest)
			result.Count++
		}
		result.Values = append(result.Values, value)
	}
	return blocker{}
}

// Unlock implements kv.Txn.
func (t *Txn) Unlock(ctx context.Context, batch [][]byte) error {
	return t.runBatch(ctx, len(batch), false, func(index int) []byte { return batch[index] },
		func(indexes []int) *request {
			op := t.newRequest(Operation_UNLOCK)
			op.Keys = selectKeys(batch, indexes)
			return op
		},
		func([]int, *Result) {})
}

// unlockKeys releases the locks that a claiming scan took on the keys of op.
func (p *participant) unlockKeys(op *request, result *Result) {
	isReleased := map[*locktable.Entry]bool{}
	for _, key := range op.Keys {
		isReleased[p.engine.findEntry(key)] = true
	}
	previousCount := len(p.owner.ListLocks())
	p.engine.locks.ReleaseKeys(&p.owner, func(lock *locktable.Lock) bool {
		return lock.GetOrigin() == locktable.Claimed && isReleased[lock.GetEntry()]
	})
	p.memoryBytes -= int64(previousCount-len(p.owner.ListLocks())) * lockOverheadBytes
	result.DoneCount = uint32(len(op.Keys))
}
