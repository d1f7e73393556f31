package schemacheck_test

import (
	"bytes"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"spate/internal/ops/schemacheck"
)

// testdata/shop.sql is the output of pg_dump 18, without its comments.
func TestEveryRefusedConstructIsListedOnce(t *testing.T) {
	dump, err := os.ReadFile("testdata/shop.sql")
	require.NoError(t, err)
	expected, err := os.ReadFile("testdata/shop.out")
	require.NoError(t, err)
	problems, err := schemacheck.Check(t.Context(), bytes.NewReader(dump))
	require.NoError(t, err)
	var actual strings.Builder
	for _, problem := range problems {
		fmt.Fprintln(&actual, problem)
	}
	assert.Equal(t, string(expected), actual.String())
}

func TestInvalidInputIsNotAccepted(t *testing.T) {
	_, err := schemacheck.Check(t.Context(), strings.NewReader("PGDMP\x01\x10\x00"))
	require.ErrorContains(t, err, "pg_restore")
	problems, err := schemacheck.Check(t.Context(), strings.NewReader("CREATE TABLE a ();\nCREATE TABEL b ();\nSELECT 'truncated;\n"))
	require.NoError(t, err)
	require.Len(t, problems, 2)
	assert.Equal(t, []int{2, 3}, []int{problems[0].Line, problems[1].Line})
}
