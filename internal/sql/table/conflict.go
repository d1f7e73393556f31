package table

import (
	"bytes"
	"slices"

	"spate/internal/kv"
	"spate/internal/kv/tuning"
	"spate/internal/sql/catalog"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

// maxStagedRows bounds the rows whose keys ProcessStaged locks at once.
const maxStagedRows = 1000

// maxLockedBytes bounds the values that conflictState.locked receives.
const maxLockedBytes = 4 << 20

// conflictState lets ON CONFLICT process many rows with few calls.
type conflictState struct {
	staged      [][]types.Value
	stagedBytes int
	// locked holds the current value of keys that ProcessStaged has locked, unflushed changes included.
	locked      map[string][]byte
	lockedBytes int
}

// ConflictTarget describes an ON CONFLICT clause.
type ConflictTarget struct {
	// Arbiters is nil for every unique index.
	Arbiters []*catalog.Index
	// IsUpdate is false for DO NOTHING, which locks only absent keys.
	IsUpdate bool
}

func (t ConflictTarget) getReadOptions() kv.ReadOptions {
	if t.IsUpdate {
		return kv.ReadOptions{Mode: kv.Exclusive}
	}
	return kv.ReadOptions{Mode: kv.Exclusive, Scope: kv.AbsentKey}
}

// Stage keeps a copy of a row for ProcessStaged, and reports whether that should run now.
func (b *Batch) Stage(values []types.Value) (isFull bool) {
	c := &b.conflicts
	c.staged = append(c.staged, slices.Clone(values))
	for _, value := range values {
		c.stagedBytes += value.GetSize()
	}
	return len(c.staged) >= b.host.GetSwitches().GetThreshold(tuning.StagedRows, maxStagedRows) || c.stagedBytes >= flushSize
}

// ProcessStaged checks the staged rows, locks and reads what FindConflict needs, and then calls process for each.
// Meanwhile nothing but b may write to the table.
func (b *Batch) ProcessStaged(w *Writer, target ConflictTarget, process func(values []types.Value) error) error {
	rows := b.conflicts.staged
	b.conflicts = conflictState{locked: map[string][]byte{}}
	defer func() { b.conflicts.locked = nil }()
	b.useWriter(w)
	var indexes []*indexEncoder
	var rowKeys [][]byte
	// The error of an invalid row follows those of the earlier rows.
	var rowError error
	for number, values := range rows {
		if rowError = w.completeRow(b.host, nil, values, nil, nil); rowError != nil {
			if !sqlerr.IsCausedByValues(rowError) {
				return rowError
			}
			rows = rows[:number]
			break
		}
		for _, index := range w.indexes {
			if !w.isArbiter(index, target.Arbiters) || index.IsEnforcedByScan() {
				continue
			}
			// FindConflict evaluates the immutable key again, unless an earlier arbiter has a conflict.
			key, canCollide, err := index.appendKey(b.host, nil, values)
			if err != nil && !sqlerr.IsCausedByValues(err) {
				return err
			}
			if canCollide && len(key) <= MaxKeySize {
				indexes, rowKeys = append(indexes, index), append(rowKeys, key)
			}
		}
	}
	if err := b.lockKeys(w, target, indexes, rowKeys); err != nil {
		return err
	}
	for _, values := range rows {
		if err := process(values); err != nil {
			return err
		}
	}
	if rowError != nil {
		return b.PreferEarlierError(rowError)
	}
	return nil
}

// lockKeys locks each key, which belongs to the corresponding entry of indexes, and the row that it leads to.
func (b *Batch) lockKeys(w *Writer, target ConflictTarget, indexes []*indexEncoder, rowKeys [][]byte) error {
	if err := b.Flush(); err != nil || len(rowKeys) == 0 {
		return err
	}
	var primaryKeys [][]byte
	err := kv.VisitRows(b.host.GetContext(), b.host.GetTransaction(), rowKeys, target.getReadOptions(), func(position int, value []byte) error {
		b.conflicts.cacheRow(rowKeys[position], value)
		if value == nil || !target.IsUpdate || indexes[position] == w.indexes[0] {
			return nil
		}
		values, err := w.decodeEntry(indexes[position], rowKeys[position], value)
		if err == nil {
			primaryKeys = append(primaryKeys, AppendPrimaryKey(nil, w.Table, values))
		}
		return err
	})
	if err != nil {
		return err
	}
	return b.lockKeys(w, target, slices.Repeat(w.indexes[:1], len(primaryKeys)), primaryKeys)
}

// cacheRow sets the value of key in c.locked, or beyond maxLockedBytes removes it, so that lockRow reads it again.
func (c *conflictState) cacheRow(key, value []byte) {
	if c.lockedBytes += len(value); c.lockedBytes > maxLockedBytes && value != nil {
		delete(c.locked, string(key))
	} else {
		c.locked[string(key)] = value
	}
}

func (c *conflictState) recordMutation(mutation *kv.Mutation) {
	if _, isLocked := c.locked[string(mutation.Key)]; isLocked {
		c.cacheRow(mutation.Key, bytes.Clone(mutation.Value))
	}
}

func (w *Writer) isArbiter(index *indexEncoder, arbiters []*catalog.Index) bool {
	// An index that is being built lacks entries, but has those on which the insertion would fail.
	isEnforced := !index.WriteOnly || index.IsBuilding || index.IsEnforcedByScan()
	return index.IsDeclaredUnique() && isEnforced && (index != w.indexes[0] || !w.hasRowID) && (arbiters == nil || slices.Contains(arbiters, index.Index))
}

// FindConflict implements ON CONFLICT. It returns the existing row with which values collides in one of target.Arbiters.
// That row is locked and complete only with target.IsUpdate. Otherwise it returns nil, and the keys stay
// locked, so that InsertCompleted cannot fail on them. Like Insert, it checks values and sets generated columns.
func (b *Batch) FindConflict(w *Writer, values []types.Value, target ConflictTarget) ([]types.Value, error) {
	if isStaged := b.conflicts.locked != nil; !isStaged {
		if err := b.completeRow(w, nil, values, nil); err != nil {
			return nil, err
		}
	}
	for _, index := range w.indexes {
		if !w.isArbiter(index, target.Arbiters) {
			continue
		}
		key, canCollide, err := index.appendKey(b.host, nil, values)
		if err != nil {
			return nil, b.PreferEarlierError(err)
		}
		if index.RejectsNewDuplicates || index.IsEnforcedByScan() {
			existing, err := b.lockDuplicate(w, target, index, values)
			if existing != nil || err != nil {
				return existing, err
			}
		} else if canCollide {
			existing, err := b.lockRow(w, target, index, key)
			if existing != nil && err == nil {
				err = b.checkEntryIsCurrent(w, index, key, existing)
			}
			if existing != nil || err != nil {
				return existing, err
			}
		}
	}
	return nil, nil
}

// AllowsUnlockedConflict reports whether FindUnlockedConflict supports arbiter, and whether FindConflict may repeat its checks.
func (w *Writer) AllowsUnlockedConflict(arbiter *catalog.Index) bool {
	return !w.HasTriggers() && !w.HasVolatileAccess && !arbiter.WriteOnly && !arbiter.RejectsNewDuplicates && !arbiter.IsEnforcedByScan() &&
		!w.schema.MayHaveStaleEntries(arbiter)
}

// FindUnlockedConflict is FindConflict for one arbiter that does not lock the existing row. Only its primary key is valid.
func (b *Batch) FindUnlockedConflict(w *Writer, values []types.Value, arbiters []*catalog.Index) ([]types.Value, error) {
	existing, err := b.FindConflict(w, values, ConflictTarget{Arbiters: arbiters})
	if existing == nil || err != nil || arbiters[0].IsPrimary() {
		return existing, err
	}
	// FindConflict has validated only that the entry exists, not the row that it leads to.
	index := w.indexes[slices.IndexFunc(w.indexes, func(index *indexEncoder) bool { return index.Index == arbiters[0] })]
	key, _, err := index.appendKey(b.host, nil, values)
	if err != nil {
		return nil, err
	}
	value, err := b.host.GetTransaction().Get(b.host.GetContext(), key, kv.ReadOptions{})
	if err != nil {
		return nil, err
	} else if value == nil {
		return b.lockRow(w, ConflictTarget{IsUpdate: true}, index, key)
	}
	return w.decodeEntry(index, key, value)
}

// checkEntryIsCurrent returns a unique violation if key is a stale entry of the row existing in index. ON CONFLICT would otherwise
// act on a row with another key.
func (b *Batch) checkEntryIsCurrent(w *Writer, index *indexEncoder, key []byte, existing []types.Value) error {
	if !w.schema.MayHaveStaleEntries(index.Index) {
		return nil
	}
	currentKey, _, err := b.buildOldKey(index, existing)
	if err != nil || bytes.Equal(currentKey, key) {
		return err
	}
	return NewConstraintError(w.schema, w.Table, index.Name, sqlerr.UniqueViolation, `duplicate key value violates unique constraint "%s"`, index.Name).
		WithDetail("The results of a routine in the index have changed.").WithHint("Drop the index, and create it again.")
}

// lockRow locks key in index, and returns the row that it leads to, or nil, as FindConflict describes.
func (b *Batch) lockRow(w *Writer, target ConflictTarget, index *indexEncoder, key []byte) (values []types.Value, err error) {
	value, isLocked := b.conflicts.locked[string(key)]
	if !isLocked {
		if err = b.Flush(); err == nil {
			value, err = b.host.GetTransaction().Get(b.host.GetContext(), key, target.getReadOptions())
		}
	}
	if value == nil || err != nil {
		return nil, err
	}
	if values, err = w.decodeEntry(index, key, value); err != nil || index == w.indexes[0] {
		return values, err
	}
	primaryKey := AppendPrimaryKey(nil, w.Table, values)
	if target.IsUpdate {
		return b.lockRow(w, target, w.indexes[0], primaryKey)
	} else if !w.schema.MayHaveStaleEntries(index.Index) {
		return values, nil
	} else if err := b.Flush(); err != nil {
		return nil, err
	}
	if value, err = b.host.GetTransaction().Get(b.host.GetContext(), primaryKey, kv.ReadOptions{}); value == nil || err != nil {
		return nil, err
	}
	return w.decodeEntry(w.indexes[0], primaryKey, value)
}

func (w *Writer) decodeEntry(index *indexEncoder, key, value []byte) ([]types.Value, error) {
	values := make([]types.Value, len(w.Table.Columns))
	return values, index.decoder.Decode(bytes.Clone(key), value, values)
}
