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

func TestOldViewIgnoresCaseOfCitextArgument(t *testing.T) {
	session := newTestSession(t, "CREATE EXTENSION citext", "CREATE TABLE words AS SELECT 'a'::citext AS word",
		"CREATE VIEW positions AS SELECT strpos('A', lower(word)) FROM words")
	replaceViewText(t, session, "positions", "lower(word)", "word")
	assert.Equal(t, "1", session.mustRun(t, "TABLE positions")[0])
}
