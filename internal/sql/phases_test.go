package sql_test

import (
	"go/build"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestPhasesAfterBindingSeeNoSyntax(t *testing.T) {
	for _, directory := range []string{"tree", "rewrite", "plan", "exec"} {
		phase, err := build.ImportDir(directory, 0)
		require.NoError(t, err)
		assert.Contains(t, phase.Imports, "spate/internal/sql/types", directory)
		assert.NotContains(t, phase.Imports, "github.com/sqlc-dev/oliphant/ast", directory)
		assert.NotContains(t, phase.Imports, "spate/internal/sql/bind", directory)
	}
}
