package plan

import (
	"slices"

	"spate/internal/sql/catalog"
	"spate/internal/sql/parser"
	"spate/internal/sql/types"
)

type ambiguousZoneKey struct {
	text                 string
	abbreviationConflict types.AbbreviationConflict
}

// mayRedefineZoneOf reports whether the statement can set a time zone in which index has an ambiguous one.
func (p *planner) mayRedefineZoneOf(index *catalog.Index) bool {
	return (p.CallsSetConfig || p.CallsVolatileRoutine) && hasAmbiguousZone(p.Catalog, index, types.AmbiguousConflict)
}

// hasAmbiguousZone reports whether index, or a routine that it can call, converts to a zone that may be an abbreviation with
// another meaning in a session that has AbbreviationConflict.
func hasAmbiguousZone(version *catalog.Catalog, index *catalog.Index, abbreviationConflict types.AbbreviationConflict) bool {
	isAmbiguous := func(source any) bool {
		text, _ := source.(string)
		zones, isComplete := parser.ListZones(text)
		return !isComplete || abbreviationConflict == types.AnyConflict && len(zones) > 0 || slices.ContainsFunc(zones, types.IsAmbiguousAbbreviation)
	}
	return abbreviationConflict != types.NoConflict && slices.ContainsFunc(index.ListExpressions(), func(stored *catalog.Expression) bool {
		isFound, _ := catalog.Memoize(version, ambiguousZoneKey{stored.Text, abbreviationConflict}, func() (bool, error) {
			return slices.ContainsFunc(version.ListReachable(stored.Text), isAmbiguous), nil
		})
		return isFound
	})
}
