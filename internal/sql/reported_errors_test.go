package sql_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"spate/internal/sql"
	"spate/internal/sql/sqlerr"
)

func TestUnsupportedFormsAreNotReportedAsUndefined(t *testing.T) {
	c := newClient(t, sql.Options{}, "CREATE TABLE stock (id int PRIMARY KEY, seats int)", "CREATE DOMAIN pair AS int[]", "CREATE TABLE excluded (id int PRIMARY KEY, seats int)")
	for text, code := range map[string]sqlerr.Code{
		"MERGE INTO stock USING (SELECT) s ON true WHEN MATCHED THEN DELETE RETURNING old.seats":                 sqlerr.FeatureNotSupported,
		"MERGE INTO stock USING (SELECT) s ON true WHEN MATCHED THEN DELETE RETURNING (SELECT new)":              sqlerr.FeatureNotSupported,
		"CREATE FUNCTION take_seat() RETURNS stock LANGUAGE sql AS 'UPDATE stock SET seats = 1 RETURNING old.*'": sqlerr.FeatureNotSupported,
		"CREATE TABLE layouts (pairs pair[])":                                                      sqlerr.FeatureNotSupported,
		"UPDATE stock SET seats = 1 RETURNING old.missing":                                         sqlerr.UndefinedColumn,
		"UPDATE stock SET seats = old.seats":                                                       sqlerr.UndefinedTable,
		"INSERT INTO excluded VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET seats = excluded.seats": sqlerr.AmbiguousAlias,
	} {
		requireCode(t, code, c.run(text), text)
	}
	c.mustRun(t, "INSERT INTO excluded VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET seats = 2 RETURNING excluded.seats")
	const upsert = "INSERT INTO excluded VALUES (1, 7) ON CONFLICT (id) DO UPDATE SET seats = public.excluded.seats + 1 RETURNING seats"
	assert.Equal(t, []string{"2"}, c.mustRun(t, upsert))
	c.mustRun(t, "CREATE FUNCTION add_seat() RETURNS int BEGIN ATOMIC "+upsert+"; END")
	assert.Equal(t, []string{"3"}, c.mustRun(t, "SELECT add_seat()"))
}

func TestUpperBoundOfBetweenHasParameterTypeOfLowerBound(t *testing.T) {
	c := newClient(t, sql.Options{})
	assert.Equal(t, []string{"t"}, c.run("SELECT 1 BETWEEN $1 AND (SELECT $1)", "1").rows)
}
