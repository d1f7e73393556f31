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

// PostgreSQL prints the projection of a restored view in this form.
func TestProjectionWithQualifiedColumnsIsRestored(t *testing.T) {
	c := newClient(t, sql.Options{}, "CREATE TABLE seats AS SELECT 1 AS id, 2 AS price",
		"CREATE VIEW listed AS SELECT seats.id, seats.cost FROM (SELECT original_columns.id, original_columns.price AS cost FROM seats original_columns) seats",
		"ALTER TABLE seats RENAME id TO number", "ALTER TABLE seats ADD cost int")
	require.Equal(t, []string{"1|2"}, c.mustRun(t, "TABLE listed"))
}
