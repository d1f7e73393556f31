package builtin

import (
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOverloadsAreDistinct(t *testing.T) {
	for name, functions := range overloads {
		for index, function := range functions {
			require.False(t, slices.ContainsFunc(functions[:index], func(other *Function) bool {
				return slices.Equal(other.Arguments, function.Arguments)
			}), "duplicate overload %s%v", name, function.Arguments)
		}
	}
}

func TestEveryFunctionIsDocumented(t *testing.T) {
	page, err := os.ReadFile("../../../docs/reference/sql-functions.md")
	require.NoError(t, err)
	var missing []string
	for _, function := range ListFunctions() {
		// The page lists each jsonb function that has a json counterpart once, as json[b]_name.
		merged := strings.NewReplacer("jsonb", "json[b]", "json", "json[b]").Replace(function.Name)
		if !strings.Contains(string(page), "`"+function.Name+"`") && !strings.Contains(string(page), "`"+merged+"`") {
			missing = append(missing, function.Name)
		}
	}
	require.Empty(t, slices.Compact(missing))
}
