package exec

import (
	"errors"

	"spate/internal/kv"
	"spate/internal/sql/tree"
)

// A locking query keeps no requested lock on the rows that it rejects (I16). Validation protects them instead.

var errRowAccepted = errors.New("the row satisfies the filter")

// newUnlockingFilter is newFilter for a row of source that was locked in mode before the first test of conjuncts.
func newUnlockingFilter(source *tree.TableSource, mode kv.ReadMode, conjuncts []*tree.Expression, next Step) Step {
	testRow := newFilter(conjuncts, func(*Frame) error { return errRowAccepted })
	return func(f *Frame) error {
		if err := testRow(f); errors.Is(err, errRowAccepted) {
			return next(f)
		} else if err != nil {
			return err
		}
		return f.Execution.Txn.Unlock(f.Execution.Context, [][]byte{f.encodeRowKey(source)}, mode)
	}
}

// newRowConsumer returns the step that applies the filter of s.
func (s *scanner) newRowConsumer(next Step) Step {
	if s.Options.Scope.RequiresRow() && len(s.Filter) > 0 {
		return newUnlockingFilter(s.Source, s.Options.Mode, s.Filter, next)
	}
	return newFilter(s.Filter, next)
}
