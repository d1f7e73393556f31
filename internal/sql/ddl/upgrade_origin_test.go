package ddl_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"spate/internal/sql/catalog"
)

func newSessionWithAlteredTable(t *testing.T) *spateSession {
	return newTestSession(t, "CREATE TABLE holds (id int)", "ALTER TABLE holds ADD hold_id int", "INSERT INTO holds VALUES (1, 1), (2, 2)")
}

func TestUpgradeRefusesQuotedBodyOnlyIfItMayBeOld(t *testing.T) {
	for _, test := range []struct {
		condition                    string
		tableVersion, routineVersion int
		expected                     string
	}{
		{"id = $1", 3, 3, "1"}, {"id = $1", 3, 2, "error 55000"}, {"id = $1", 2, 3, "error 55000"}, {"id = hold_id", 3, 3, "error 55000"},
	} {
		session := newSessionWithAlteredTable(t)
		session.mustRun(t, "CREATE FUNCTION count_holds(hold_id int) RETURNS bigint LANGUAGE sql SET search_path = public AS 'SELECT count(*) FROM holds WHERE "+
			test.condition+";\n'")
		storeInVersion(t, session, "'holds'::regclass", test.tableVersion, func(*catalog.Table) {})
		storeInVersion(t, session, "'count_holds'::regproc", test.routineVersion, func(*catalog.Function) {})
		assert.Equal(t, test.expected, session.run("SELECT count_holds(1)", "")[0], test)
	}
}

func TestUpgradeRefusesBoundBodyOnlyIfItsArgumentIsHidden(t *testing.T) {
	for condition, expected := range map[string]string{"id = hold_id": "error 55000", "hold_id = count_holds.hold_id": "1", "id = holds.hold_id": "2", "id = 1": "1"} {
		session := newSessionWithAlteredTable(t)
		session.mustRun(t, "CREATE FUNCTION count_holds(hold_id int) RETURNS bigint SET search_path = public RETURN (SELECT count(*) FROM holds WHERE "+condition+")")
		storeInVersion(t, session, "'holds'::regclass", 2, func(*catalog.Table) {})
		storeInVersion(t, session, "'count_holds'::regproc", 3, func(*catalog.Function) {})
		assert.Equal(t, expected, session.run("SELECT count_holds(1)", "")[0], condition)
	}
}

func TestDumpIncludesIndexThatUpgradeInvalidated(t *testing.T) {
	session := newTestSession(t, "CREATE TABLE seats (label text)", "CREATE UNIQUE INDEX labels ON seats (lower(label))", "CREATE INDEX unfinished ON seats (upper(label))")
	storeModifiedObject(t, session, "'seats'::regclass", func(table *catalog.Table) {
		table.Indexes[0].WriteOnly, table.Indexes[1].WriteOnly, table.Indexes[1].IsBuilding = true, true, true
	})
	const query = "SELECT array_agg(indexrelid::regclass::text) FROM pg_index WHERE indisvalid"
	assert.Equal(t, []string{"null"}, session.mustRun(t, query))
	assert.Equal(t, []string{"{public.labels}"}, session.mustRun(t, clearSearchPath, query))
}

func TestDomainChangeReachesIndexThroughResultType(t *testing.T) {
	session := newTestSession(t, "CREATE DOMAIN amount AS int", "CREATE TABLE seats AS SELECT -1 AS price",
		"CREATE FUNCTION to_amount(int) RETURNS amount IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN $1; EXCEPTION WHEN others THEN RETURN NULL; END'",
		"CREATE INDEX ON seats (price) WHERE to_amount(price) IS NOT NULL")
	const addCheck = "ALTER DOMAIN amount ADD CHECK (VALUE > 0)"
	assert.Equal(t, "error 23514", session.run(addCheck, "")[0], "the handler does not cover the conversion of the result")
	session.mustRun(t, "DELETE FROM seats", addCheck)
}
