package query

import (
	"errors"

	"spate/internal/kv"
	"spate/internal/sql/table"
	"spate/internal/sql/tree"
)

// A locking query keeps no requested lock on the rows that it rejects (I16). Validation protects them instead.

var errRowAccepted = errors.New("the row satisfies the filter")

// newUnlockingFilter is newFilter for a row of source that was locked before the first test of conjuncts.
func newUnlockingFilter(source *tree.TableSource, conjuncts []*tree.Expression, next step) step {
	testRow := newFilter(conjuncts, func(*frame) error { return errRowAccepted })
	return func(f *frame) error {
		if err := testRow(f); errors.Is(err, errRowAccepted) {
			return next(f)
		} else if err != nil {
			return err
		}
		return f.runtime.txn.Unlock(f.runtime.ctx, [][]byte{table.AppendPrimaryKey(nil, source.Table, f.getRange(source.Slots))})
	}
}

// newRowConsumer returns the step that applies the filter of s.
func (s *tableScan) newRowConsumer(next step) step {
	if s.options.Scope == kv.ExistingRow && len(s.filter) > 0 {
		return newUnlockingFilter(s.source, s.filter, next)
	}
	return newFilter(s.filter, next)
}
