package sql_test

import (
	"bytes"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"spate/internal/sql"
)

func TestCitextHasOIDOfExtensionButKeepsItsStoredOne(t *testing.T) {
	c := newClient(t, sql.Options{}, "CREATE EXTENSION citext", "CREATE TABLE users (email citext, aliases citext[])")
	assert.Equal(t, []string{"citext|t", "citext[]|t"},
		c.mustRun(t, "SELECT atttypid::regtype, atttypid >= 10000 FROM pg_attribute WHERE attrelid = 'users'::regclass AND attnum > 0 ORDER BY attnum"))
	stored := string(bytes.Join(slices.Collect(maps.Values(c.begin().GetCatalog().Objects)), nil))
	assert.Contains(t, stored, `"TypeOID":9000,`)
	assert.Contains(t, stored, `"TypeOID":9001,`)
	assert.Equal(t, []string{"citext"}, c.mustRun(t, "SELECT 9000::regtype"))
}
