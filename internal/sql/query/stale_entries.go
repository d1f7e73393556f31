package query

import (
	"spate/internal/sql/catalog"
	"spate/internal/sql/table"
)

// A scan of an index for which catalog.Catalog.MayHaveStaleEntries holds fetches each row, and tests all conjuncts on it.
//
// A routine with an exception handler can change its results at a change of any object that it names, without being replaced. Such
// an index provides an order only by columns.

// mayRepeatRows reports whether p can reach several entries of one row. The owner must then test no value of an entry: that of a
// table.CurrentEntry can be stale, and the scan skips the others.
func (p *accessPath) mayRepeatRows() bool {
	return p.index.mayHaveStaleEntries && (p.list != nil || len(p.prefix) < len(p.index.Keys))
}

// resetOutdatedRows returns a step that empties s.outdatedRows, if the scan has it, and calls run.
func (s *tableScan) resetOutdatedRows(run step) step {
	if s.classifier == nil {
		return run
	}
	return func(f *frame) error {
		s.outdatedRows.get(f).reset(f)
		return run(f)
	}
}

// acceptEntry reports whether the scan returns the fetched row, which has primaryKey, for its entry at key.
func (s *tableScan) acceptEntry(f *frame, key, primaryKey []byte) (bool, error) {
	status, err := s.classifier.ClassifyEntry(f.runtime, key, f.getRange(s.source.Slots), f.before)
	if err != nil || status != table.OutdatedEntry {
		return status == table.CurrentEntry, err
	}
	rows := s.outdatedRows.get(f)
	rows.key = append(rows.key[:0], primaryKey...)
	_, isNew, err := rows.add(f)
	return isNew, err
}

type catchingRoutinesKey struct{ *catalog.Expression }

// listCatchingRoutines returns the routines with an exception handler that index can call.
func listCatchingRoutines(version *catalog.Catalog, index *catalog.Index) (routines []*catalog.Function) {
	for _, stored := range index.ListExpressions() {
		reached, _ := catalog.Memoize(version, catchingRoutinesKey{stored}, func() (found []*catalog.Function, _ error) {
			for _, source := range version.ListReachable(stored.Text) {
				if function, isFunction := source.(*catalog.Function); isFunction && function.MayCatchErrors() {
					found = append(found, function)
				}
			}
			return found, nil
		})
		routines = append(routines, reached...)
	}
	return routines
}
