package ddl

import (
	"regexp"

	"spate/internal/sql/catalog"
	"spate/internal/sql/types"
)

var (
	// changedSyntax matches a cast to citext, and the quantifier {m,n} of a regular expression.
	changedSyntax = regexp.MustCompile(`(?i)(::|\bas\s)\s*(\w+\.)?citext\b|\{\d+,\d+\}`)
	// rarelyChangedSyntax matches constructs whose results have changed only for a few types, nested rows, or the zone files of some hosts,
	// and those that can take a pattern or a statement from a value.
	rarelyChangedSyntax = regexp.MustCompile(`(?i)\b(nullif|row|timezone|at time zone|execute|similar|substring|regexp_\w+)\b|~`)
)

// classifyVersion2Index sets needsRebuild if index has entries of catalog version 2, and can reach a construct whose results differ from
// that version's. It sets mayHaveChanged for rarelyChangedSyntax.
func classifyVersion2Index(schema *catalog.Catalog, index *catalog.Index) (needsRebuild, mayHaveChanged bool) {
	hasChanged, callsRoutine := false, false
	for _, expression := range index.ListExpressions() {
		if !expression.HasVersion2Results {
			continue
		}
		for _, source := range schema.ListReachable(expression.Text) {
			switch source := source.(type) {
			case string:
				hasChanged, mayHaveChanged = hasChanged || changedSyntax.MatchString(source), mayHaveChanged || rarelyChangedSyntax.MatchString(source)
			case *catalog.Function:
				hasChanged, callsRoutine = hasChanged || source.Result.Type.Is(types.Citext), true
			case *catalog.Domain:
				hasChanged = hasChanged || source.Base.Type.Modifier != types.NoModifier || source.Base.Type.Is(types.Citext)
			}
		}
	}
	return hasChanged || mayHaveChanged && !callsRoutine, mayHaveChanged
}
