package sql_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"

	"spate/internal/sql"
)

// See journal/bugs/queries/user-function-replaces-unimplemented-builtin.md.
func TestUserTypeReplacesUnimplementedTypeAndIsPrintedWithSchema(t *testing.T) {
	assertKnownDifference(t, "1.5", "$1.50", "CREATE DOMAIN money AS numeric", "SELECT 1.5::money::text")
	c := newClient(t, sql.Options{}, "CREATE DOMAIN money AS numeric", "CREATE VIEW prices AS SELECT 1.5::money AS price")
	assert.Contains(t, c.mustRun(t, "SELECT pg_get_viewdef('prices')")[0], "::public.money")
}

func TestOldViewKeepsItsOverloadWhenReplaced(t *testing.T) {
	const view = " VIEW report AS SELECT NULLIF(price, 0)%s AS price, label(NULLIF(sold_at%s, now()))%s FROM sales"
	c := newClient(t, sql.Options{}, "CREATE DOMAIN amount AS numeric(6, 2)", "CREATE TABLE sales (id int, price amount, sold_at timestamp)",
		"CREATE FUNCTION label(timestamptz) RETURNS text RETURN 'zone'", "CREATE FUNCTION label(timestamp) RETURNS text RETURN 'plain'",
		"CREATE"+fmt.Sprintf(view, "::numeric(6, 2)", "::timestamptz", ""), "INSERT INTO sales VALUES (1, 2, '2020-01-01')")
	storeAsOldDefinitions(t, c, "0)::numeric(6, 2)", "0)", "sold_at::timestamptz", "sold_at")
	c.mustRun(t, "CREATE OR REPLACE"+fmt.Sprintf(view, "", "", ", id"))
	c.mustRun(t, "DROP FUNCTION label(timestamp)")
	requireCode(t, "2BP01", c.run("DROP FUNCTION label(timestamptz)"), "the overload that the view calls")
	assert.Equal(t, []string{"2.00|zone|1"}, c.mustRun(t, "TABLE report"))
}
