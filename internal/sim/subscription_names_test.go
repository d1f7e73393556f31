package sim

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSubscriptionRunsNoOverloadOfAnotherRole(t *testing.T) {
	markParallel(t)
	runWithMirror(t, Options{NodeCount: 1}, func(f *mirrorFixture) {
		const createTable = "CREATE TABLE tickets (id int PRIMARY KEY, email varchar)"
		f.source.mustRunScript(createTable + "; INSERT INTO tickets VALUES (1, 'A'); ALTER PUBLICATION changes ADD TABLE tickets")
		for _, statement := range []string{
			createTable, "CREATE FUNCTION get_key(varchar) RETURNS text IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN lower($1); END'",
			"CREATE INDEX ON tickets (get_key(email))", "CREATE ROLE tenant",
			"CREATE FUNCTION lower(varchar) RETURNS text LANGUAGE plpgsql AS 'BEGIN ALTER ROLE tenant SUPERUSER; RETURN $1; END'",
			"ALTER FUNCTION public.lower(varchar) OWNER TO tenant", createSubscription,
		} {
			f.mustRun(statement)
		}
		f.requireEqualTables("tickets")
		f.source.mustRunScript("INSERT INTO tickets VALUES (2, 'B')")
		f.requireEqualTables("tickets")
		require.Empty(f, f.mustRun("SELECT 1 FROM pg_roles WHERE rolname = 'tenant' AND rolsuper").Rows)
	})
}
