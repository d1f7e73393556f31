package ddl_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"spate/internal/kv/row"
	"spate/internal/sql/catalog"
)

func testPrintedConflictingCollations(t *testing.T, target runner) {
	setup := []string{`CREATE TABLE codes (a text COLLATE "C", b text COLLATE "pg_c_utf8", c text)`, "INSERT INTO codes VALUES ('ä', 'b', 'c')"}
	source := newTestSession(t, slices.Concat(setup, []string{
		"CREATE VIEW joined AS SELECT a || b AS code, b || c AS other, length(a || b) FROM codes",
		"CREATE VIEW nested AS SELECT coalesce(code, c) AS code FROM (SELECT CASE WHEN c > '' THEN a ELSE b END || c AS code, c FROM codes) s",
		"CREATE VIEW appended AS SELECT a AS code FROM codes UNION ALL SELECT b FROM codes",
		`CREATE VIEW declared AS SELECT (a || b) COLLATE "pg_c_utf8" AS code FROM codes`,
		`CREATE INDEX ON codes ((a || b), coalesce(b, a) COLLATE "C", (b || a) COLLATE "POSIX", (a || c))`,
	})...)
	definitions := source.mustRun(t, `SELECT format('CREATE VIEW %I AS %s', viewname, definition) FROM pg_views WHERE schemaname = 'public'
		UNION ALL SELECT indexdef FROM pg_indexes WHERE tablename = 'codes'`)
	require.Len(t, definitions, 5)
	for _, statement := range slices.Concat(setup, definitions) {
		outcome := target.run(statement, "")
		require.NotContains(t, outcome[0], "error", "%s: %v", statement, outcome)
	}
	for _, query := range []string{
		"SELECT upper(code), upper(other || 'ä') FROM joined", "SELECT upper(code) FROM nested", "SELECT upper(code) FROM appended ORDER BY 1",
		"SELECT upper(code) FROM declared", "SELECT indcollation FROM pg_index WHERE indrelid = 'codes'::regclass",
	} {
		assert.Equal(t, source.mustRun(t, query), target.run(query, ""), query)
	}
}

func TestPrintedConflictingCollations(t *testing.T) {
	t.Run("spate", func(t *testing.T) { testPrintedConflictingCollations(t, newTestSession(t)) })
	t.Run("postgres", func(t *testing.T) { testPrintedConflictingCollations(t, connectPostgres(t)) })
	session := newTestSession(t, `CREATE TABLE codes (a text COLLATE "C", b text COLLATE "POSIX")`, "CREATE VIEW joined AS SELECT a || b AS code FROM codes")
	assert.Contains(t, session.mustRun(t, "SELECT pg_get_viewdef('joined'::regclass)")[0], `code COLLATE "POSIX"`)
}

func TestDumpWarnsOfOldDefinitionThatRestoreRefuses(t *testing.T) {
	session := newTestSession(t, `CREATE TABLE codes (a text COLLATE "C", b text COLLATE "POSIX", tags text[])`,
		"CREATE VIEW sorted AS SELECT a FROM codes ORDER BY a || a", "CREATE INDEX labels ON codes (lower(a::text))")
	storeInVersion(t, session, "'sorted'::regclass", 4, func(view *catalog.View) {
		view.Query.Text, view.Query.BindingVersion = strings.Replace(view.Query.Text, "|| a", "|| b", 1), 0
	})
	storeInVersion(t, session, "'codes'::regclass", 4, func(table *catalog.Table) {
		*table.Indexes[0].Keys[0].Expression = catalog.Expression{Text: "lower(tags::text)", Columns: []row.ColumnID{table.Columns[2].ID}}
	})
	session.mustRun(t, clearSearchPath, "SELECT pg_get_viewdef('public.sorted'::regclass), pg_get_indexdef('public.labels'::regclass)")
	assert.Equal(t, []string{
		"a dump cannot restore view public.sorted: collation mismatch in a stored definition",
		"a dump cannot restore index public.labels: its expression is not immutable",
	}, session.notices)
}

// PostgreSQL gives 42P21. See journal/bugs/dump/valid-collations-refused-in-view.md.
func TestKnownBugDifferentCollateClausesAreAccepted(t *testing.T) {
	session := newTestSession(t, "CREATE TABLE codes (a text, b text)")
	assert.Equal(t, []string{"CREATE VIEW"}, session.run(`CREATE VIEW compared AS SELECT a COLLATE "C" < b COLLATE "POSIX" FROM codes`, ""))
}
