package builtin

import (
	"slices"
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
