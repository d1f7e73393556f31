package builtin

import (
	_ "embed"
	"slices"
	"strings"
	"sync"

	"spate/internal/base/collect"
	"spate/internal/sql/types"
)

// postgreSQLFunctions has a line for each function that users of PostgreSQL 18 can call: its name, and the
// argument types of each form that is not variadic.
//
//go:embed postgresql_functions.txt
var postgreSQLFunctions string

const postgreSQLOperators = `!! !~ !~* !~~ !~~* # ## #- #> #>> % & && &< &<| &> * *< *<= *<> *= *> *>= + - -> ->> -|- / < <-> << <<= <<|
<= <> <@ <^ = > >= >> >>= >^ ? ?# ?& ?- ?-| ?| ?|| @ @-@ @> @? @@ @@@ ^ ^@ | |&> |/ |>> || ||/ ~ ~* ~<=~ ~<~ ~= ~>=~ ~>~ ~~ ~~*`

// extensionFunctions lists the functions of pgcrypto, uuid-ossp and pg_trgm that are not implemented, besides pgp_*.
var extensionFunctions = strings.Fields(`armor dearmor encrypt decrypt encrypt_iv decrypt_iv fips_mode uuid_generate_v1 uuid_generate_v1mc
	uuid_generate_v3 uuid_generate_v5 uuid_nil uuid_ns_dns uuid_ns_oid uuid_ns_url uuid_ns_x500 show_trgm show_limit set_limit word_similarity strict_word_similarity`)

var trigramOperators = strings.Fields("% <% %> <<% %>> <<-> <->> <<<-> <->>>")

var getPostgreSQLSignatures = sync.OnceValue(func() map[string]string {
	signatures := map[string]string{}
	for line := range strings.Lines(postgreSQLFunctions) {
		name, argumentLists, _ := strings.Cut(strings.TrimSpace(line), " ")
		signatures[name] = argumentLists
	}
	return signatures
})

// partialOverloads lists the built-in functions of which PostgreSQL has more forms, by argument count, where
// acceptsArguments cannot tell.
var partialOverloads = map[string][]int{
	"timezone": {1, 2}, "unnest": {2, 3, 4, 5, 6}, "row_to_json": {2}, "array_to_json": {2}, "width_bucket": {2},
	"percentile_cont": {2}, "percentile_disc": {2}, "json_populate_record": {3}, "json_populate_recordset": {3},
}

// isUnimplemented reports whether a call that matches no overload may be valid in PostgreSQL.
func isUnimplemented(name string, arguments []*sqlType, hasOtherCandidates bool) bool {
	if isOperatorName(name) {
		isTrigramOperator := slices.Contains(trigramOperators, name) && len(arguments) == 2 &&
			!slices.ContainsFunc(arguments, func(t *sqlType) bool { return t.Category != types.CategoryString && !t.Is(types.Unknown) })
		return isTrigramOperator || slices.ContainsFunc(arguments, types.Inet.Is) && slices.Contains(strings.Fields("+ - & | ~"), name) ||
			len(overloads[name]) == 0 && slices.Contains(strings.Fields(postgreSQLOperators), name)
	}
	if strings.HasPrefix(name, "pgp_") || slices.Contains(extensionFunctions, name) {
		return !hasOtherCandidates
	}
	argumentLists, exists := getPostgreSQLSignatures()[name]
	if len(overloads[name]) == 0 && !hasOtherCandidates {
		return exists
	}
	return slices.Contains(partialOverloads[name], len(arguments)) ||
		slices.ContainsFunc(strings.Fields(argumentLists), func(list string) bool { return acceptsArguments(list, arguments) })
}

// acceptsArguments reports whether arguments convert implicitly to a list of concrete types such as "(int4,text)".
func acceptsArguments(list string, arguments []*sqlType) bool {
	return slices.EqualFunc(splitTypeNames(list), arguments, func(typeName string, argument *sqlType) bool {
		if strings.HasPrefix(typeName, "any") {
			return false
		}
		declared := types.LookupName(typeName)
		return argument.Is(types.Unknown) || declared != nil && CanCast(argument, declared, Implicit)
	})
}

// IsPostgresFunction reports whether PostgreSQL has a built-in function called name.
func IsPostgresFunction(name string) bool {
	_, exists := getPostgreSQLSignatures()[name]
	return exists || len(overloads[name]) > 0
}

// IsUnimplementedFunction reports whether PostgreSQL has a function called name, and Spate has no form of it.
func IsUnimplementedFunction(name string) bool {
	return len(overloads[name]) == 0 && isUnimplemented(name, nil, false)
}

// YieldsToPostgresFunction reports whether PostgreSQL would not choose one of the user-defined candidates for a call of name with
// arguments, because pg_catalog has a form that matches at least as well. That form need not be implemented.
func YieldsToPostgresFunction(name string, arguments []*types.Type, candidates []*Function) bool {
	var forms []*Function
	for list := range strings.FieldsSeq(getPostgreSQLSignatures()[name]) {
		if declared := collect.Map(splitTypeNames(list), types.LookupName); !slices.Contains(declared, nil) {
			forms = append(forms, &Function{Arguments: declared})
		}
	}
	return slices.ContainsFunc(selectCandidates(expandOverloads(forms, candidates, len(arguments)), arguments), func(c candidate) bool {
		return c.function.Definition == nil
	})
}

// splitTypeNames splits a list such as "(int4,text)".
func splitTypeNames(list string) []string {
	return strings.FieldsFunc(list, func(character rune) bool { return strings.ContainsRune("(,)", character) })
}
