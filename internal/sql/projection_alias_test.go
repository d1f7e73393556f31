package sql_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"spate/internal/sql"
	"spate/internal/sql/sqlerr"
)

func TestViewWithTheProjectionAliasDoesNotLoseClauses(t *testing.T) {
	c := newClient(t, sql.Options{}, "CREATE TABLE seats (id int)", "INSERT INTO seats VALUES (1), (2), (2)")
	for _, subquery := range []string{
		"SELECT id FROM seats original_columns WHERE id > 1", "SELECT DISTINCT id FROM seats original_columns",
		"SELECT id FROM seats original_columns GROUP BY id", "SELECT id FROM seats original_columns LIMIT 1",
		"SELECT id FROM seats original_columns OFFSET 1", "SELECT max(id) FROM seats original_columns",
	} {
		text := "CREATE VIEW listed AS SELECT * FROM (" + subquery + ") s"
		requireCode(t, sqlerr.FeatureNotSupported, c.run(text), text)
	}
	c.mustRun(t, "CREATE VIEW listed AS SELECT * FROM (SELECT id AS seat FROM seats original_columns) s")
	require.Len(t, c.mustRun(t, "TABLE listed"), 3)
}

// PostgreSQL prints the projection of a restored view in this form. See journal/bugs/schema-changes/projection-alias-drops-clauses.md.
func TestKnownBugProjectionWithQualifiedColumnsIsRefused(t *testing.T) {
	c := newClient(t, sql.Options{}, "CREATE TABLE seats (id int)")
	text := "CREATE VIEW listed AS SELECT * FROM (SELECT original_columns.id FROM seats original_columns) seats"
	requireCode(t, sqlerr.FeatureNotSupported, c.run(text), text)
}
