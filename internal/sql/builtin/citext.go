package builtin

import (
	"regexp"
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

// HasCaselessOverload reports whether the extension citext defines a function called name that ignores case.
func HasCaselessOverload(name string) bool { return slices.Contains(caselessFunctions, name) }

// CheckCaselessOverload returns 0A000 for a call of such an overload with a first argument of type citext.
func CheckCaselessOverload(name string, arguments []*types.Type) error {
	if SelectsCaselessOverload(name, arguments) && arguments[0].Is(types.Citext) {
		return newCaselessError(name)
	}
	return nil
}

// SelectsCaselessOverload reports whether PostgreSQL prefers such an overload to that for text.
func SelectsCaselessOverload(name string, arguments []*types.Type) bool {
	if !HasCaselessOverload(name) || len(arguments) < 2 || name == "regexp_replace" && slices.ContainsFunc(arguments, (*types.Type).IsInteger) {
		return false
	}
	arguments = arguments[:min(len(arguments), CountCaselessArguments(name))]
	return slices.ContainsFunc(arguments, types.Citext.Is) &&
		!slices.ContainsFunc(arguments, func(t *types.Type) bool { return !t.Is(types.Citext) && !t.Is(types.Unknown) })
}

// CountCaselessArguments returns the number of leading arguments of type citext in the overload called name.
func CountCaselessArguments(name string) int {
	if name == "replace" {
		return 3
	}
	return 2
}

// NewCaselessOverload takes the resolved overload for text. The result follows the SQL definition in PostgreSQL's extension,
// which has the default collation.
func NewCaselessOverload(function *Function) *Function {
	caseless := *function
	caseless.Name, caseless.Call2 = "citext "+function.Name, nil
	switch function.Name {
	case "strpos":
		caseless.Call = func(session Session, values []value) (value, error) {
			return function.Call(session, []value{mapCase(session, (*locale).convertToLower, values[0]), mapCase(session, (*locale).convertToLower, values[1])})
		}
	case "translate":
		caseless.Call = func(session Session, values []value) (value, error) {
			text, err := function.Call(session, []value{values[0], mapCase(session, (*locale).convertToLower, values[1]), values[2]})
			if err != nil {
				return null, err
			}
			return function.Call(session, []value{text, mapCase(session, (*locale).convertToUpper, values[1]), values[2]})
		}
	case "replace":
		caseless.Call = func(session Session, values []value) (value, error) {
			return replaceMatches(session, []value{values[0], quotePattern(values[1]), values[2], types.NewText("gi")})
		}
	case "split_part":
		caseless.Call = func(session Session, values []value) (value, error) {
			parts, err := splitAtMatches(session, []value{values[0], quotePattern(values[1]), types.NewText("i")})
			if number := values[2].Int(); err == nil && number >= 1 && number <= int64(len(parts.Elements())) {
				return parts.Elements()[number-1], nil
			}
			return null, err
		}
	default:
		if function.CallSet != nil {
			caseless.CallSet = func(session Session, values []value, emit func(row []value) error) error {
				return function.CallSet(session, addCaselessFlag(function.Name, values), emit)
			}
		} else {
			caseless.Call = func(session Session, values []value) (value, error) {
				return function.Call(session, addCaselessFlag(function.Name, values))
			}
		}
	}
	return &caseless
}

func mapCase(session Session, convert func(*locale, string) string, text value) value {
	return types.NewText(convert(getLocale(session), text.Text()))
}

var nonWordCharacter = regexp.MustCompile(`[^a-zA-Z_0-9]`)

func quotePattern(text value) value {
	return types.NewText(nonWordCharacter.ReplaceAllString(text.Text(), `\$0`))
}

// addCaselessFlag returns the arguments of the regular expression function called name with the flag i, unless they have the flag c.
func addCaselessFlag(name string, values []value) []value {
	index, flags := 2, ""
	if name == "regexp_replace" {
		index = 3
	}
	if index < len(values) {
		flags = values[index].Text()
	}
	if !strings.Contains(flags, "c") {
		flags += "i"
	}
	return append(values[:index:index], types.NewText(flags))
}

func newCaselessError(name string) error {
	return sqlerr.NewUnsupported("function %s on citext", name).WithHint("Cast the argument to text for a case-sensitive match.")
}
