package plan

import (
	"slices"

	"spate/internal/sql/catalog"
	"spate/internal/sql/types"
)

// A scan of an index for which catalog.Catalog.MayHaveStaleEntries holds fetches each row, and tests all conjuncts on it.
//
// A routine with an exception handler can change its results at a change of any object that it names, without being replaced. Such
// an index provides an order only by columns.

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

type domainHandlerKey struct{ *catalog.Function }

// mayCatchDomainViolation reports whether index can call a routine that catches the violation of a domain. ALTER DOMAIN changes the
// results of such a routine, so a later write computes another key for the old row, and leaves its entry.
func mayCatchDomainViolation(version *catalog.Catalog, index *catalog.Index) bool {
	mayCheckDomain := func(source any) bool {
		_, isDomain := source.(*catalog.Domain)
		text, isText := source.(string)
		return isDomain || isText && version.MayRunDynamicSQL(text) && len(catalog.List[*catalog.Domain](version)) > 0
	}
	return slices.ContainsFunc(listCatchingRoutines(version, index), func(function *catalog.Function) bool {
		isFound, _ := catalog.Memoize(version, domainHandlerKey{function}, func() (bool, error) {
			return slices.ContainsFunc(version.ListReachable(types.QuoteIdentifier(function.Name)+"()"), mayCheckDomain), nil
		})
		return isFound
	})
}
