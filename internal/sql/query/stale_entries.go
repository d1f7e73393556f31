package query

import (
	"regexp"

	"spate/internal/sql/catalog"
)

// A scan of an index for which catalog.Catalog.MayHaveStaleEntries holds fetches each row, and tests all conjuncts on it.
//
// A routine with an exception handler can change its results at a change of any object that it names, without being replaced. A
// scan of such an index also removes duplicate rows, and provides no order.

type catchingRoutinesKey struct{ *catalog.Expression }

// exceptionHandlerPattern matches every PL/pgSQL body with an exception handler. Comments can separate the keywords.
var exceptionHandlerPattern = regexp.MustCompile(`(?i)\bexception\s*(when\b|--|/\*)`)

// listCatchingRoutines returns the routines with an exception handler that index can call.
func listCatchingRoutines(version *catalog.Catalog, index *catalog.Index) (routines []*catalog.Function) {
	for _, stored := range index.ListExpressions() {
		reached, _ := catalog.Memoize(version, catchingRoutinesKey{stored}, func() (found []*catalog.Function, _ error) {
			for _, source := range version.ListReachable(stored.Text) {
				if function, isFunction := source.(*catalog.Function); isFunction && exceptionHandlerPattern.MatchString(function.Body) {
					found = append(found, function)
				}
			}
			return found, nil
		})
		routines = append(routines, reached...)
	}
	return routines
}
