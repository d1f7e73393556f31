package coordinator

import (
	"cmp"
	"context"
	"slices"
	"time"

	"spate/internal/kv"
	"spate/internal/kv/keys"
	"spate/internal/txn/wire"
)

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
		op := t.newReadRequest(wire.Operation_CLAIM, &kv.ReadOptions{Mode: kv.Unlocked, Before: scan.Before}, keys.Span{Start: batch[0]}, scan.Conditions)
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

// Unlock implements kv.Txn.
func (t *Txn) Unlock(ctx context.Context, batch [][]byte, mode kv.ReadMode) error {
	return t.unlockKeys(ctx, batch, mode, false)
}

// DiscardRead implements kv.Txn.
func (t *Txn) DiscardRead(ctx context.Context, key []byte) error {
	return t.unlockKeys(ctx, [][]byte{key}, kv.Exclusive, true)
}

func (t *Txn) unlockKeys(ctx context.Context, batch [][]byte, mode kv.ReadMode, discardsReads bool) error {
	if batch = t.interceptors.PrepareUnlock(batch); len(batch) == 0 {
		return nil
	}
	return t.runBatch(ctx, len(batch), false, func(index int) []byte { return batch[index] },
		func(indexes []int) *wire.Request {
			op := t.newRequest(wire.Operation_UNLOCK)
			op.Keys, op.Mode, op.DiscardsReads = selectKeys(batch, indexes), uint32(mode), discardsReads
			return op
		},
		func([]int, *wire.Result) {})
}
