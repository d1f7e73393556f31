package ddl_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"spate/internal/sql/catalog"
)

// replaceViewText gives the view called name a text that only an earlier version can store.
func replaceViewText(t *testing.T, session *spateSession, name, original, replacement string) {
	storeOldFormat(t, session, "'"+name+"'::regclass", func(view *catalog.View) {
		require.Contains(t, view.Query.Text, original)
		view.Query.Text = strings.Replace(view.Query.Text, original, replacement, 1)
	})
}

func TestOldViewGroupsByKeyOfSubquery(t *testing.T) {
	session := newTestSession(t, "CREATE TABLE seats (id int PRIMARY KEY, price int)", "INSERT INTO seats VALUES (1, 7)",
		"CREATE VIEW prices AS SELECT max(price) FROM (SELECT id, price FROM seats) s GROUP BY id")
	replaceViewText(t, session, "prices", "max(price)", "price")
	assert.Equal(t, "7", session.mustRun(t, "ALTER TABLE seats RENAME price TO fee", "TABLE prices")[0])
}

func TestOldExpressionsMatchCaseOfCitextArgument(t *testing.T) {
	source := newTestSession(t, "CREATE EXTENSION citext",
		"CREATE FUNCTION find_name(name citext) RETURNS int IMMUTABLE RETURN strpos('admin', name)",
		"CREATE TABLE accounts (name citext CHECK (strpos('admin', name) + find_name(name) = 0), rank int GENERATED ALWAYS AS (strpos('admin', name)) STORED)",
		"CREATE UNIQUE INDEX ranks ON accounts (strpos('Admin', name))")
	storeOldFormat(t, source, "'find_name'::regproc", func(function *catalog.Function) { function.StandardBody.HasCaselessCall = false })
	storeOldFormat(t, source, "'accounts'::regclass", func(table *catalog.Table) {
		table.Checks[0].Expression.HasCaselessCall, table.FindColumn("rank").Generated.HasCaselessCall = false, false
		table.Indexes[0].Keys[0].Expression.HasCaselessCall = false
	})
	const insert = "INSERT INTO public.accounts VALUES ('Admin'), ('ADMIN') RETURNING rank"
	assert.Equal(t, []string{"0", "0"}, source.mustRun(t, "ALTER FUNCTION find_name RENAME TO locate_name", insert))
	assert.Equal(t, []string{"2"}, source.mustRun(t, "INSERT INTO accounts VALUES ('Admin') ON CONFLICT (strpos('Admin', name)) DO NOTHING",
		"SELECT count(*) FROM accounts WHERE strpos('Admin', name) = 1"))
	printed := source.mustRun(t, "SELECT set_config('search_path', '', false)", `SELECT pg_get_functiondef('public.locate_name'::regproc)
		UNION ALL SELECT format('CREATE TABLE public.accounts (name public.citext %s, rank int GENERATED ALWAYS AS (%s) STORED)', pg_get_constraintdef(c.oid), pg_get_expr(adbin, adrelid))
		FROM pg_constraint c, pg_attrdef WHERE contype = 'c' UNION ALL SELECT pg_get_indexdef('public.ranks'::regclass)`)
	assert.Equal(t, []string{"0", "0"}, newTestSession(t, append([]string{"CREATE EXTENSION citext"}, printed...)...).mustRun(t, insert))
}

func TestOldViewIgnoresCaseOfCitextArgument(t *testing.T) {
	session := newTestSession(t, "CREATE EXTENSION citext", "CREATE TABLE words AS SELECT 'a'::citext AS word",
		"CREATE VIEW positions AS SELECT strpos('A', lower(word)) FROM words")
	replaceViewText(t, session, "positions", "lower(word)", "word")
	assert.Equal(t, "1", session.mustRun(t, "TABLE positions")[0])
}
