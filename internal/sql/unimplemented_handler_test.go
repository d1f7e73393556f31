package sql_test

import (
	"fmt"
	"testing"

	"spate/internal/sql"
)

// This test is expected to fail: it passes while its bug shows. PostgreSQL returns 12.
func TestKnownBugWhenOthersHidesUnimplementedFunction(t *testing.T) {
	c := newClient(t, sql.Options{}, `CREATE FUNCTION parse_number(text) RETURNS numeric LANGUAGE plpgsql
		AS $$ BEGIN RETURN to_number($1, '99'); EXCEPTION WHEN OTHERS THEN RETURN -1; END $$`)
	requireCode(t, "P0001", c.run("DO $$ BEGIN IF parse_number('12') = -1 THEN RAISE 'the handler has run'; END IF; END $$"), "parse_number")
}

func TestWhenOthersCatchesUnimplementedFunction(t *testing.T) {
	const block = "DO $$ BEGIN %s; EXCEPTION WHEN %s THEN NULL; END $$"
	c := newClient(t, sql.Options{}, "CREATE FUNCTION parse_number(text) RETURNS numeric LANGUAGE plpgsql AS $$ BEGIN RETURN to_number($1, '99'); END $$")
	for _, body := range []string{"PERFORM to_number('12', '99')", "PERFORM parse_number('12')", "EXECUTE 'SELECT inet_client_addr()'"} {
		requireCode(t, "0A000", c.run(fmt.Sprintf(block, body, "division_by_zero")), body)
		c.mustRun(t, fmt.Sprintf(block, body, "OTHERS"))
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

func TestTriggerRunsHandlerForUnimplementedFunction(t *testing.T) {
	assertKnownDifference(t, "fallback", "'seat':1", "CREATE TABLE notes (body text, terms text)", `CREATE FUNCTION set_terms() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
		BEGIN NEW.terms := to_tsvector(NEW.body)::text; EXCEPTION WHEN OTHERS THEN NEW.terms := 'fallback'; END; RETURN NEW; END $$`,
		"CREATE TRIGGER set_terms BEFORE INSERT ON notes FOR EACH ROW EXECUTE FUNCTION set_terms()", "INSERT INTO notes VALUES ('seat') RETURNING terms")
}
