package txn

import (
	"bytes"
	"slices"

	"spate/internal/kv"
	"spate/internal/kv/keys"
	"spate/internal/kv/tuning"
)

// maxLockedRows bounds the rows that a coordinator keeps.
const maxLockedRows = 128

// lockedRows holds rows that the transaction has locked on other nodes since its last Confirm, so that the UPDATE after a
// SELECT ... FOR UPDATE needs no call. They are valid until the transaction writes their index.
type lockedRows struct {
	entries        []kv.Entry
	writtenIndexes kv.IndexSet
	// lockedIndexes holds the indexes in which the transaction may have an exclusive lock.
	lockedIndexes kv.IndexSet
	// reusedKeys holds the keys for which entries has answered a read, of which their owners do not know.
	reusedKeys map[string]bool
}

// canUseLockedRows is limited to speculation, because a lost lock is noticed only at the next Confirm or Commit.
func (t *Txn) canUseLockedRows(op *request) bool {
	return op.Kind == Operation_GET && kv.ReadMode(op.Mode) == kv.Exclusive && !op.IsPinned && kv.LockScope(op.Scope) != kv.AbsentKey && t.maySpeculate() &&
		!slices.ContainsFunc(op.Keys, func(key []byte) bool { return t.lockedRows.writtenIndexes.Contains(keys.GetIndex(key)) })
}

// keepLockedRows must follow every remote GET.
func (t *Txn) keepLockedRows(op *request, result *Result) {
	rows := &t.lockedRows
	if len(rows.entries)+len(result.Values) > t.engine.Switches.GetThreshold(tuning.LockedRows, maxLockedRows) ||
		!t.engine.Switches.IsEnabled(tuning.LockedRowCache) || !t.canUseLockedRows(op) {
		return
	}
	for index, value := range result.Values {
		if value != nil { // otherwise it may have been skipped
			rows.entries = append(rows.entries, kv.Entry{Key: bytes.Clone(op.Keys[index]), Value: value})
		}
	}
}

// readLockedRows fills in the result of op, or returns false.
func (t *Txn) readLockedRows(op *request, result *Result) bool {
	entries := t.lockedRows.entries
	if len(entries) == 0 || op.GuardsKeys || !t.canUseLockedRows(op) {
		return false
	}
	values := result.Values
	for _, key := range op.Keys {
		index := slices.IndexFunc(entries, func(entry kv.Entry) bool { return bytes.Equal(entry.Key, key) })
		if index < 0 {
			return false
		}
		values = append(values, entries[index].Value)
		if t.lockedRows.reusedKeys == nil {
			t.lockedRows.reusedKeys = map[string]bool{}
		}
		t.lockedRows.reusedKeys[string(key)] = true
	}
	result.Values = values
	result.DoneCount = uint32(len(op.Keys))
	return true
}

// removeLockedRows forgets the rows at batch, and returns those keys of batch whose owners know of every locking read.
func (t *Txn) removeLockedRows(batch [][]byte) (removed [][]byte) {
	rows := &t.lockedRows
	for _, key := range batch {
		if !rows.reusedKeys[string(key)] && !t.speculation.hasBufferedRead(key) {
			rows.entries = slices.DeleteFunc(rows.entries, func(entry kv.Entry) bool { return bytes.Equal(entry.Key, key) })
			removed = append(removed, key)
		}
	}
	return removed
}
