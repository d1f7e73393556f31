package query

import (
	"bytes"
	"errors"

	"spate/internal/kv"
	"spate/internal/kv/row"
	"spate/internal/sql/types"
)

// IsQuery reports whether p is a SELECT without data-modifying CTEs.
func (p *Program) IsQuery() bool { return p.command == "SELECT" && !p.hasBatch }

// IsExplain reports whether p is EXPLAIN.
func (p *Program) IsExplain() bool { return p.command == "EXPLAIN" }

// IsVolatile reports whether p calls volatile functions, locks rows or writes.
func (p *Program) IsVolatile() bool { return p.isVolatile }

// HasSideEffects is IsVolatile without the functions that only return random values.
func (p *Program) HasSideEffects() bool { return p.hasSideEffects }

// ListRelations returns the relations that p reads or writes.
func (p *Program) ListRelations() []types.OID { return p.usedRelations }

// MayExceedRows reports whether p can return more than rowCount rows.
func (p *Program) MayExceedRows(rowCount int64) bool {
	return p.maxRowCount <= 0 || p.maxRowCount > rowCount
}

// runRequest runs p for the client's request.
func (p *Program) runRequest(r *Runtime) (rowCount int64, err error) {
	p = p.selectVariant(r, r.request.Parameters)
	f, err := p.start(r, r.request.Parameters)
	if err != nil {
		return 0, err
	}
	if r.request.WaitForFetch != nil {
		defer r.getTransactionState().cursors.addProgram(p)()
		if r.cursorPosition, err = r.request.WaitForFetch(); err != nil {
			p.finish(f)
			return 0, err
		}
		f.before, r.before = r.cursorPosition, r.cursorPosition
		r.resumeCursor()
	}
	if p.variants != nil && p.IsQuery() && !p.isVolatile && r.request.WaitForFetch == nil && !p.variants.hasStatistics() {
		f.awaitedVariants = p.variants
	}
	rowCount, err = p.runFrame(f, (*clientSink)(r))
	if errors.Is(err, errStatisticsLoaded) {
		return p.runRequest(r)
	}
	return rowCount, err
}

// resumeCursor must follow each call during which other statements may have changed the role or the search path.
func (r *Runtime) resumeCursor() {
	if r.request.WaitForFetch != nil {
		r.namespace = nil
	}
}

// isCursorLock reports whether options are those of a locking read of a cursor.
func (f *frame) isCursorLock(options kv.ReadOptions) bool {
	return options.Before != 0 && (f.isCursor || options.Before == f.runtime.cursorPosition) && (options.Mode == kv.Shared || options.Mode == kv.Exclusive)
}

// lockCursorRows is readBatch that locks each row only when it is fetched. As in PostgreSQL, it omits a row that the
// transaction has changed since the cursor was opened.
func (f *frame) lockCursorRows(keys [][]byte, options kv.ReadOptions, consume func(index int, value []byte) error) error {
	r, currentOptions := f.runtime, options
	currentOptions.Before = 0
	for index, key := range keys {
		value, err := r.txn.Get(r.ctx, key, options)
		if err != nil {
			return err
		}
		if value != nil {
			current, err := r.txn.Get(r.ctx, key, currentOptions)
			if err != nil {
				return err
			} else if current == nil || !haveEqualFields(current, value, options.Columns) || r.getTransactionState().cursors.isUpdatedSince(key, options.Before) {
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
