package query

import (
	"regexp"
	"slices"

	"spate/internal/sql/builtin"
	"spate/internal/sql/catalog"
	"spate/internal/sql/types"
)

// containsAmbiguousZone reports whether e has an AT TIME ZONE whose zone may be an abbreviation with several meanings.
func containsAmbiguousZone(e *expression) bool {
	isAmbiguous := func(zone *expression) bool {
		return zone.valueType.Kind == types.KindText && (zone.kind != constantKind || types.IsAmbiguousAbbreviation(zone.value.Text()))
	}
	return e.name == "timezone" && slices.ContainsFunc(e.arguments, isAmbiguous) || slices.ContainsFunc(e.arguments, containsAmbiguousZone)
}

var quotedWord = regexp.MustCompile(`'([A-Za-z]+)'`)

func quotesAmbiguousZone(text string) bool {
	return slices.ContainsFunc(quotedWord.FindAllStringSubmatch(text, -1), func(match []string) bool { return types.IsAmbiguousAbbreviation(match[1]) })
}

type ambiguousRoutineKey struct{}

// mayCallWithAmbiguousZone reports whether index calls a routine, while its text or an immutable routine quotes such an
// abbreviation. Any of those may be called, because a body resolves its names when it runs.
func mayCallWithAmbiguousZone(version *catalog.Catalog, index *catalog.Index) bool {
	return slices.ContainsFunc(index.ListExpressions(), func(stored *catalog.Expression) bool {
		if !slices.ContainsFunc(stored.Dependencies, func(oid types.OID) bool {
			_, isFunction := version.GetObject(oid).(*catalog.Function)
			return isFunction
		}) {
			return false
		}
		hasAmbiguousRoutine, _ := catalog.Memoize(version, ambiguousRoutineKey{}, func() (bool, error) {
			return slices.ContainsFunc(catalog.List[*catalog.Function](version), func(function *catalog.Function) bool {
				return function.Volatility == builtin.Immutable && quotesAmbiguousZone(function.Body)
			}), nil
		})
		return hasAmbiguousRoutine || quotesAmbiguousZone(stored.Text)
	})
}
