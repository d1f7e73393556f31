package interceptor

import (
	"bytes"
	"context"
	"slices"

	"spate/internal/base/collect"
	"spate/internal/kv"
	"spate/internal/kv/keys"
	"spate/internal/kv/tuning"
	"spate/internal/txn/wire"
)

// maxLockedRows bounds the rows that a coordinator keeps.
const maxLockedRows = 128

// lockedRows holds rows that the transaction has locked on other nodes since its last Confirm, so that the UPDATE after a
// SELECT ... FOR UPDATE needs no call. They are valid until the transaction writes their index.
type lockedRows struct {
	entries []lockedRow
	// reusedKeys holds the keys for which entries has served a read, of which their owners do not know.
	reusedKeys map[string]bool
}

type lockedRow struct {
	kv.Entry
	locksKeys bool
}

// canUseLockedRows is limited to speculation, because a lost lock is noticed only at the next Confirm or Commit.
func (c *Chain) canUseLockedRows(op *wire.Request) bool {
	return op.Kind == wire.Operation_GET && kv.ReadMode(op.Mode) == kv.Exclusive && !op.IsPinned && kv.LockScope(op.Scope) != kv.AbsentKey && c.maySpeculate() &&
		!slices.ContainsFunc(op.Keys, func(key []byte) bool { return c.writtenIndexes.Contains(keys.GetIndex(key)) })
}

func (*lockedRows) getOptimization() tuning.Optimization { return tuning.LockedRowCache }

func (r *lockedRows) recordReply(c *Chain, _ uint64, op *wire.Request, result *wire.Result) {
	if len(r.entries)+len(result.Values) > c.shared.Switches.GetThreshold(tuning.LockedRows, maxLockedRows) || !c.canUseLockedRows(op) {
		return
	}
	for index, value := range result.Values {
		if value != nil { // otherwise it may have been skipped
			r.entries = append(r.entries, lockedRow{kv.Entry{Key: bytes.Clone(op.Keys[index]), Value: value}, op.LocksKeys})
		}
	}
}

func (r *lockedRows) interceptOperation(_ context.Context, c *Chain, _ uint64, op *wire.Request, result *wire.Result) (bool, error) {
	entries := r.entries
	if len(entries) == 0 || !c.canUseLockedRows(op) {
		return false, nil
	}
	values := result.Values
	for _, key := range op.Keys {
		index := slices.IndexFunc(entries, func(entry lockedRow) bool { return bytes.Equal(entry.Key, key) && (entry.locksKeys || !op.LocksKeys) })
		if index < 0 {
			return false, nil
		}
		values = append(values, entries[index].Value)
		if kv.LockScope(op.Scope) != kv.RepeatedRow {
			collect.SetEntry(&r.reusedKeys, string(key), true)
		}
	}
	result.Values = values
	result.DoneCount = uint32(len(op.Keys))
	return true, nil
}

func (r *lockedRows) prepareUnlock(key []byte) bool {
	if r.reusedKeys[string(key)] {
		return false
	}
	r.entries = slices.DeleteFunc(r.entries, func(entry lockedRow) bool { return bytes.Equal(entry.Key, key) })
	return true
}
