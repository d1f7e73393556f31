package sql_test

import (
	"fmt"
	"testing"

	"spate/internal/sql"
)

func TestWhenOthersDoesNotHideUnimplementedFunction(t *testing.T) {
	const block = "DO $$ BEGIN %s; EXCEPTION WHEN %s THEN NULL; END $$"
	c := newClient(t, sql.Options{}, "CREATE FUNCTION parse_number(text) RETURNS numeric LANGUAGE plpgsql AS $$ BEGIN RETURN to_number($1, '99'); END $$")
	for _, body := range []string{"PERFORM to_number('12', '99')", "PERFORM parse_number('12')", "EXECUTE 'SELECT inet_client_addr()'"} {
		requireCode(t, "0A000", c.run(fmt.Sprintf(block, body, "OTHERS")), body)
		c.mustRun(t, fmt.Sprintf(block, body, "feature_not_supported"))
	}
	for _, body := range []string{
		"CREATE EXTENSION postgis", "CREATE TABLE documents (body xml)", "RAISE feature_not_supported", "EXECUTE 'COMMIT'",
		"PERFORM to_date('-', 'YYYY')", "PERFORM 'J'::text::date", "PERFORM now() AT TIME ZONE 'room 5'", "PERFORM 'a' ~ '***a'",
		"CREATE VIEW numbers AS SELECT to_number('12', '99')",
	} {
		c.mustRun(t, fmt.Sprintf(block, body, "OTHERS"))
	}
}
