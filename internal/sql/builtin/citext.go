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

// RejectCaselessOverload returns function, the overload for text, unless PostgreSQL would prefer such an overload. None is implemented,
// so a first argument of type citext gets 0A000. With only a later one, the result gives 0A000 for the values whose case can matter.
func RejectCaselessOverload(function *Function, arguments []*types.Type) (*Function, error) {
	name := function.Name
	switch {
	case !slices.Contains(caselessFunctions, name):
		return function, nil
	case arguments[0].Is(types.Citext):
		return nil, newCaselessError(name)
	case !selectsCaselessOverload(name, arguments):
		return function, nil
	}
	guarded := *function
	guarded.Call2 = nil
	if function.CallSet != nil {
		guarded.CallSet = func(session Session, values []value, emit func(row []value) error) error {
			if mayDependOnCase(name, values[0].Text(), values[1].Text()) {
				return newCaselessError(name)
			}
			return function.CallSet(session, values, emit)
		}
		return &guarded, nil
	}
	guarded.Call = func(session Session, values []value) (value, error) {
		if mayDependOnCase(name, values[0].Text(), values[1].Text()) {
			return types.Null, newCaselessError(name)
		}
		return function.Call(session, values)
	}
	return &guarded, nil
}

func selectsCaselessOverload(name string, arguments []*types.Type) bool {
	if name == "regexp_replace" && slices.ContainsFunc(arguments, (*types.Type).IsInteger) {
		return false
	} else if name != "replace" {
		arguments = arguments[:2]
	}
	return slices.ContainsFunc(arguments, types.Citext.Is) &&
		!slices.ContainsFunc(arguments, func(t *types.Type) bool { return !t.Is(types.Citext) && !t.Is(types.Unknown) })
}

// mayDependOnCase reports whether the function called name can find other matches of pattern in text if it ignores case.
func mayDependOnCase(name, text, pattern string) bool {
	hasCase := func(s string) bool { return strings.ToLower(s) != strings.ToUpper(s) }
	switch name {
	case "replace", "split_part", "strpos":
		return strings.ToLower(strings.ReplaceAll(text, pattern, "\x00")) != strings.ReplaceAll(strings.ToLower(text), strings.ToLower(pattern), "\x00")
	case "translate": // That overload translates twice.
		return hasCase(pattern) || strings.ContainsAny(text, pattern)
	}
	return hasCase(text) && (hasCase(pattern) || strings.Contains(pattern, "-")) // A range can include letters.
}

func newCaselessError(name string) error {
	return sqlerr.NewUnsupported("function %s on citext", name).WithHint("Cast the argument to text for a case-sensitive match.")
}
