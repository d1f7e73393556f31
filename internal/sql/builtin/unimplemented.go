package builtin

import (
	_ "embed"
	"slices"
	"strings"

	"spate/internal/sql/types"
)

// postgreSQLNames lists the functions and operators that users of PostgreSQL 18 can call.
//
//go:embed postgresql_names.txt
var postgreSQLNames string

// partialOverloads lists the built-in functions of which PostgreSQL has more forms, by argument count.
var partialOverloads = map[string][]int{
	"length": {2}, "timezone": {1, 2}, "unnest": {2, 3, 4, 5, 6}, "row_to_json": {2}, "array_to_json": {2}, "uuidv7": {1},
	"width_bucket": {2},
}

// isUnimplemented reports whether a call that matches no overload may be valid in PostgreSQL.
func isUnimplemented(name string, arguments []*sqlType) bool {
	if isOperatorName(name) && slices.ContainsFunc(arguments, types.Inet.Is) && slices.Contains(strings.Fields("+ - & | ~"), name) {
		return true
	}
	if len(overloads[name]) > 0 {
		return slices.Contains(partialOverloads[name], len(arguments))
	}
	return slices.Contains(strings.Fields(postgreSQLNames), name)
}
