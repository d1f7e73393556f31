package query

import (
	"slices"

	"spate/internal/sql/catalog"
	"spate/internal/sql/parser"
	"spate/internal/sql/types"
)

type ambiguousZoneKey struct {
	text                  string
	redefinesAbbreviation bool
}

// hasAmbiguousZone reports whether index, or a routine that it can call, converts to a zone that may be an abbreviation with
// several meanings. If the session redefinesAbbreviation, any zone may be one.
func hasAmbiguousZone(version *catalog.Catalog, index *catalog.Index, redefinesAbbreviation bool) bool {
	isAmbiguous := func(source any) bool {
		text, _ := source.(string)
		zones, isComplete := parser.ListZones(text)
		return !isComplete || redefinesAbbreviation && len(zones) > 0 || slices.ContainsFunc(zones, types.IsAmbiguousAbbreviation)
	}
	return slices.ContainsFunc(index.ListExpressions(), func(stored *catalog.Expression) bool {
		isFound, _ := catalog.Memoize(version, ambiguousZoneKey{stored.Text, redefinesAbbreviation}, func() (bool, error) {
			return slices.ContainsFunc(version.ListReachable(stored.Text), isAmbiguous), nil
		})
		return isFound
	})
}
