package exec

import (
	"bytes"

	"spate/internal/kv"
	"spate/internal/kv/row"
	"spate/internal/sql/plan"
)

// isCursorLock reports whether options are those of a locking read of a cursor.
func (f *Frame) isCursorLock(options kv.ReadOptions) bool {
	return f.isCursorAt(options.Before) && (options.Mode == kv.Shared || options.Mode == kv.Exclusive)
}

// isCursorAt reports whether a read at the savepoint before is that of a cursor.
func (f *Frame) isCursorAt(before kv.Savepoint) bool {
	return before != 0 && (f.IsCursor || before == f.Execution.CursorPosition)
}

// lockCursorRows is readBatch that locks each row only when it is fetched. As in PostgreSQL, it omits a row that the
// transaction has changed since the cursor was opened.
func (f *Frame) lockCursorRows(keys [][]byte, options kv.ReadOptions, consume func(index int, value []byte) error) error {
	r, currentOptions := f.Execution, options
	currentOptions.Before, currentOptions.Scope = 0, kv.RepeatedRow
	for index, key := range keys {
		value, err := r.Txn.Get(r.Context, key, options)
		if err != nil {
			return err
		}
		if value != nil {
			current, err := r.Txn.Get(r.Context, key, currentOptions)
			if err != nil {
				return err
			} else if current == nil || !haveEqualFields(current, value, options.Columns) || r.Host.IsKeyChangedSince(key, options.Before) {
				value = nil
			}
		}
		if err := consume(index, value); err != nil {
			return err
		}
	}
	return nil
}

// haveEqualFields compares two results of a read with kv.ReadOptions.Columns, which leaves the other fields unspecified.
func haveEqualFields(left, right []byte, columns row.Mask) bool {
	selectFields := func(encoded []byte) (selected []byte) {
		for len(encoded) > 0 {
			field, rest := row.DecodeField(encoded)
			if row.GetMask(field.Column)&columns != 0 {
				selected = append(selected, encoded[:len(encoded)-len(rest)]...)
			}
			encoded = rest
		}
		return selected
	}
	return bytes.Equal(left, right) || columns != 0 && bytes.Equal(selectFields(left), selectFields(right))
}

func (b *Builder) linkCursorLock(o *plan.CursorLockOperator, next Step) Step {
	defer func() { b.lockerCount++ }()
	scan, firstOptions, accept, filterState := o.Scan, o.Options, next, newState[scanState](b)
	if o.IsUpgraded {
		firstOptions.LocksKeys, accept = false, newLockUpgrade(scan.Source, o.Decoder, o.Options, scan.Filter, next)
	}
	testRow := newUnlockingFilter(scan.Source, o.Options.Mode, scan.Filter, accept)
	return b.Build(o.Input, func(f *Frame) error {
		if !f.isCursorAt(f.Before) {
			return next(f)
		}
		options := firstOptions
		options.Filter = filterState.get(f).evaluateRowFilter(f, scan.LockFilter)
		return f.lockRow(scan.Source, o.Decoder, options, testRow)
	})
}
