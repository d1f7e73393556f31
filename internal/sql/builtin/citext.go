package builtin

import (
	"strings"

	"spate/internal/sql/types"
)

// The comparisons of citext follow from its kind. Functions that are not defined here receive it as text.
func init() {
	toText := func(_ Session, text value) (value, error) { return types.NewText(text.Text()), nil }
	defineCast("citext", "text varchar", Implicit, Immutable, toText)
	defineCast("bpchar", "citext", Assignment, Immutable, func(_ Session, text value) (value, error) {
		return types.Citext.ParseText(types.TrimPadding(text.Text()), nil)
	})
	define("min(citext) citext aggregate", newExtremum(Less))
	define("max(citext) citext aggregate", newExtremum(Greater))
	for _, operator := range strings.Fields("~ ~* !~ !~* ~~ ~~* !~~ !~~*") {
		defineEach("citext text", operator+"(citext, T) bool", func(*Function) any {
			caseless, err := ResolveOperator(strings.TrimSuffix(operator, "*")+"*", types.Text, types.Text)
			if err != nil {
				return err
			}
			return caseless.Call
		})
	}
}

// caselessFunctions ignore case in PostgreSQL if their first argument is citext. These overloads are not implemented.
var caselessFunctions = strings.Fields("regexp_match regexp_matches regexp_replace regexp_split_to_array regexp_split_to_table replace split_part strpos translate")
