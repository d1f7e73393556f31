package table

import (
	"slices"

	"spate/internal/kv"
	"spate/internal/kv/row"
	"spate/internal/sql/types"
)

// readParents returns nil for each of checks whose parent is absent. The check of a child locks its parent as FOR KEY SHARE does.
func (q *referenceQueue) readParents(host Host, checks []referenceCheck) ([][]byte, error) {
	q.lookups = q.lookups[:0]
	hasChild, hasParentChange, hasSecondaryKey := false, false, false
	for index := range checks {
		check := &checks[index]
		if index == 0 || check.reference != checks[index-1].reference {
			if err := useTable(host, check.reference.parent, kv.LocksRows); err != nil {
				return nil, err
			}
		}
		q.lookups = append(q.lookups, check.parentKey)
		hasChild, hasParentChange = hasChild || !check.isParentChange, hasParentChange || check.isParentChange
		hasSecondaryKey = hasSecondaryKey || !check.reference.parentIndex.IsPrimary()
	}
	// A parent that was deleted or changed is normally absent.
	options := kv.ReadOptions{Columns: row.Existence, IsExpected: !hasParentChange}
	if hasChild && !q.isValidation {
		options.Mode, options.Scope, options.LocksKeys = kv.Shared, kv.ReferencedRow, true
		if hasSecondaryKey {
			return lockParentsOfEntries(host, checks, options)
		}
	}
	return host.GetTransaction().GetBatch(host.GetContext(), q.lookups, options)
}

// lockParentsOfEntries is readParents if some of checks reference a secondary index. FOR UPDATE locks only the row, so they read its
// primary key from the entry. That read is validated, so a change of the key during the wait for the row is a conflict.
func lockParentsOfEntries(host Host, checks []referenceCheck, options kv.ReadOptions) ([][]byte, error) {
	ctx, transaction, parents := host.GetContext(), host.GetTransaction(), make([][]byte, len(checks))
	for _, group := range groupIndexes(checks, func(check referenceCheck) *reference { return check.reference }) {
		r, rowOptions, rowKeys := checks[group[0]].reference, options, make([][]byte, len(group))
		for member, index := range group {
			rowKeys[member] = checks[index].parentKey
		}
		if !r.parentIndex.IsPrimary() {
			if err := r.replaceByPrimaryKeys(host, rowKeys); err != nil {
				return nil, err
			}
			rowOptions.Columns |= r.parentMask
		}
		var present []int
		for member, key := range rowKeys {
			if key != nil {
				present = append(present, group[member])
			}
		}
		rows, err := transaction.GetBatch(ctx, slices.DeleteFunc(rowKeys, func(key []byte) bool { return key == nil }), rowOptions)
		if err != nil {
			return nil, err
		}
		for member, index := range present {
			if rows[member] != nil {
				parents[index] = []byte{}
			}
		}
	}
	return parents, nil
}

// replaceByPrimaryKeys replaces each of entryKeys, which belong to r.parentIndex, by the key of its row, or by nil if there is none.
func (r *reference) replaceByPrimaryKeys(host Host, entryKeys [][]byte) error {
	decoder := NewDecoder(r.parentIndex, r.parent.GetPositions(r.parent.Primary.GetKeyColumns()))
	values := make([]types.Value, len(r.parent.Columns))
	return kv.VisitRows(host.GetContext(), host.GetTransaction(), entryKeys, kv.ReadOptions{Columns: decoder.GetMask()}, func(index int, entry []byte) error {
		entryKey := entryKeys[index]
		if entryKeys[index] = nil; entry == nil {
			return nil
		} else if err := decoder.Decode(entryKey, entry, values); err != nil {
			return err
		}
		entryKeys[index] = AppendPrimaryKey(nil, r.parent, values)
		return nil
	})
}
