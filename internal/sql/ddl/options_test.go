package ddl_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestIndexOmitsOptionsThatPostgresRefuses(t *testing.T) {
	session := newTestSession(t, "CREATE TABLE seats (id int)",
		"CREATE INDEX by_id ON seats (id) WITH (fillfactor = 50, autovacuum_enabled = false, fillfactor = 60, toast.fillfactor = 70)")
	assert.Equal(t, []string{"{fillfactor=60}"}, session.mustRun(t, "SELECT reloptions FROM pg_class WHERE relname = 'by_id'"))
}

func TestOptionsArePrintedInSpellingsThatPostgresAccepts(t *testing.T) {
	session := newTestSession(t)
	for index, test := range []struct{ options, expected string }{
		{"fillfactor = '080'", "fillfactor='80'"},
		{"fillfactor = '010'", "fillfactor='10'"},
		{"fillfactor = '1_0'", "fillfactor='10'"},
		{"fillfactor = 7_0.0", "fillfactor='70'"},
		{"fillfactor = '0x1p6'", "fillfactor='64'"},
		{"fillfactor = '+.7e2'", "fillfactor='70'"},
		{"fillfactor = 1e2", "fillfactor='1e2'"},
		{"deduplicate_items = ' off '", "deduplicate_items=off"},
	} {
		session.mustRun(t, fmt.Sprintf("CREATE TABLE seats%d (id int PRIMARY KEY WITH (%s))", index, test.options))
		assert.Contains(t, session.mustRun(t, fmt.Sprintf("SELECT pg_get_indexdef('seats%d_pkey'::regclass)", index))[0], "WITH ("+test.expected+")")
	}
	session.mustRun(t, `CREATE TABLE shows (id int PRIMARY KEY WITH (fillfactor = '090')) WITH (fillfactor = 50, fillfactor = '080', deduplicate_items,
		vacuum_index_cleanup = t, autovacuum_vacuum_scale_factor = .050, autovacuum_analyze_scale_factor = 1e-320)`)
	assert.Equal(t, []string{
		"{fillfactor=80,vacuum_index_cleanup=true,autovacuum_vacuum_scale_factor=.050,autovacuum_analyze_scale_factor=0}", "{fillfactor=90}",
	}, session.mustRun(t, "SELECT reloptions FROM pg_class WHERE relname IN ('shows', 'shows_pkey') ORDER BY relname"))
}

// See journal/bugs/dump/index-option-spelling-breaks-dump.md.
func TestKnownBugRareOptionSpellingIsRefused(t *testing.T) {
	session := newTestSession(t, "CREATE TABLE seats (id int)")
	for _, option := range []string{"fillfactor = ' 70'", "fillfactor = '0x46'", "fillfactor = 9.6", "vacuum_cleanup_index_scale_factor = 1"} {
		assert.Equal(t, "error 22023", session.run("CREATE INDEX ON seats (id) WITH ("+option+")", "")[0], option)
	}
}
