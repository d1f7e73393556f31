package sql_test

import (
	"testing"

	"spate/internal/sql"
)

func TestRoutineDoesNotReplaceUnimplementedFunction(t *testing.T) {
	c := newClient(t, sql.Options{}, "CREATE FUNCTION to_number(text, text) RETURNS numeric RETURN 1", "CREATE FUNCTION random(numeric, numeric) RETURNS numeric RETURN 1",
		"CREATE FUNCTION corr(float8, float8) RETURNS int RETURN 1", "CREATE FUNCTION unistr(varchar) RETURNS int RETURN 1",
		"CREATE FUNCTION jsonb_set_lax(jsonb, text[], jsonb, bool DEFAULT true) RETURNS int RETURN 1")
	for _, call := range []string{"to_number('1', '9')", "random(2.0, 2)", "corr(1, 2)", "unistr('a')", "jsonb_set_lax('{}', '{a}', '1')"} {
		requireCode(t, "0A000", c.run("SELECT "+call), call)
		c.mustRun(t, "SELECT public."+call)
	}
}

func TestArrayOfArrayDomainIsRefused(t *testing.T) {
	c := newClient(t, sql.Options{}, "CREATE DOMAIN seat_list AS text[]", "CREATE TABLE trips (outbound seat_list, inbound seat_list)")
	for _, value := range []string{"ARRAY[outbound, inbound]", "ARRAY(SELECT outbound)"} {
		requireCode(t, "0A000", c.run("SELECT "+value+" FROM trips"), value)
	}
}
