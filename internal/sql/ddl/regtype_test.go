package ddl_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

// See journal/bugs/upgrades/citext-name-depends-on-search-path.md.
func TestDefinitionsThatPrintCitextIgnoreSearchPath(t *testing.T) {
	session := newTestSession(t, "CREATE EXTENSION citext",
		"CREATE FUNCTION get_key(value citext) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT pg_typeof(value)::text || value::text'",
		"CREATE TABLE tags (name citext CHECK (pg_typeof(name)::text = 'citext'))", "CREATE UNIQUE INDEX ON tags (get_key(name))",
		"INSERT INTO tags VALUES ('a')", "SELECT set_config('search_path', '', false)", "INSERT INTO public.tags VALUES ('b')")
	assert.Equal(t, "error 23505", session.run("INSERT INTO public.tags VALUES ('a')", "")[0])
}
