package builtin

import (
	"slices"
	"strings"

	"spate/internal/sql/sqlerr"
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

// caselessFunctions have an overload in PostgreSQL that ignores case, and takes citext as the first two arguments.
var caselessFunctions = strings.Fields("regexp_match regexp_matches regexp_replace regexp_split_to_array regexp_split_to_table replace split_part strpos translate")

// RejectCaselessOverload returns 0A000 if PostgreSQL would prefer such an overload of the function called name. None is implemented.
func RejectCaselessOverload(name string, arguments []*types.Type) error {
	first := slices.IndexFunc(arguments, func(argument *types.Type) bool { return !argument.Is(types.Unknown) })
	if first < 0 || !arguments[first].Is(types.Citext) || first > 1 && name != "replace" || !slices.Contains(caselessFunctions, name) {
		return nil
	}
	return sqlerr.NewUnsupported("function %s on citext", name).WithHint("Cast the argument to text for a case-sensitive match.")
}
