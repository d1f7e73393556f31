package ddl

import (
	"regexp"
	"slices"

	"spate/internal/sql/catalog"
	"spate/internal/sql/types"
)

// changedSyntax matches a cast to citext, and the quantifier {m,n} of a regular expression.
var changedSyntax = regexp.MustCompile(`(?i)(::|\bas\s)\s*(\w+\.)?citext\b|\{\d+,\d+\}`)

// mayKeepEntries reports whether the entries of index are more likely right than ones computed without the application's session:
// it calls a routine, and reaches no construct whose results usually differ from those of catalog version 2.
func mayKeepEntries(schema *catalog.Catalog, index *catalog.Index) (callsRoutine bool) {
	for _, expression := range index.ListExpressions() {
		if expression.HasASCIIResults || slices.ContainsFunc(schema.ListReachable(expression.Text), func(source any) bool {
			switch source := source.(type) {
			case string:
				return changedSyntax.MatchString(source)
			case *catalog.Function:
				callsRoutine = true
				return source.Result.Type.Is(types.Citext)
			case *catalog.Domain:
				return source.Base.Type.Modifier != types.NoModifier || source.Base.Type.Is(types.Citext)
			}
			return false
		}) {
			return false
		}
	}
	return callsRoutine
}
