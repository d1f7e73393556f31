package sql_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"spate/internal/sql"
	"spate/internal/sql/sqlerr"
)

func TestTriggersThatChangeManyOtherRowsNeedNoMemoryPerRow(t *testing.T) {
	if !isInChildProcess(t) {
		return
	}
	c := openClient(t, newClientWithSoftDelete(t, "old.id - 1").db, sql.Options{StatementMemoryBytes: 1 << 20, SpillDirectories: []string{t.TempDir()}})
	c.mustRun(t, "DELETE FROM orders")
	require.Equal(t, []string{"4999"}, c.mustRun(t, "SELECT count(*) FROM orders WHERE delete_count = 1"))
}

// The trigger of row 1 changes the rows from 2000 down to 2, of which the first 1,200 are recorded in memory.
func TestSpilledRowChangesAreFoundAndRolledBack(t *testing.T) {
	const change = "FOR i IN REVERSE 2000..2 LOOP UPDATE seats SET price = price + 1 WHERE id = i; END LOOP;"
	const undo = " RAISE division_by_zero; EXCEPTION WHEN division_by_zero THEN END;"
	for _, testCase := range []struct {
		body, updatedID string
		isRefused       bool
	}{
		{change, "2", true},
		{change, "2000", true},
		{change, "2001", false},
		{"BEGIN " + change + undo, "2", false},
		{"BEGIN " + change + undo, "2000", false},
		{change + "BEGIN " + change + undo, "2", true},
		{change + "BEGIN UPDATE seats SET price = 1 WHERE id = 2001;" + undo, "2001", false},
		{"BEGIN " + change + undo + "UPDATE seats SET price = 1 WHERE id = 2;", "2", true},
	} {
		c := newClient(t, sql.Options{StatementMemoryBytes: 1 << 20, SpillDirectories: []string{t.TempDir()}},
			"CREATE TABLE seats (id int PRIMARY KEY, price int, label text)", "INSERT INTO seats SELECT generate_series(1, 2001), 0",
			"CREATE FUNCTION change_others() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN "+testCase.body+" RETURN new; END'",
			"CREATE TRIGGER change_others BEFORE UPDATE OF label ON seats FOR EACH ROW WHEN (old.id = 1) EXECUTE FUNCTION change_others()")
		result := c.run(fmt.Sprintf("UPDATE seats SET label = 'sold' WHERE id IN (1, %s)", testCase.updatedID))
		if testCase.isRefused {
			requireCode(t, "27000", result, fmt.Sprint(testCase))
		} else {
			assert.Nil(t, result.err, testCase)
		}
	}
}

func TestDistinctAggregateNeedsMemoryOnlyForDistinctValues(t *testing.T) {
	c := newClient(t, sql.Options{StatementMemoryBytes: 256 << 10})
	const rows = " FROM generate_series(1, 30000) g"
	for query, expected := range map[string][]string{
		"SELECT count(DISTINCT g % 200), sum(DISTINCT nullif(g % 200, 7))" + rows:                               {"200|19893"},
		"SELECT array_agg(DISTINCT nullif(g % 4, 0) ORDER BY nullif(g % 4, 0) DESC)" + rows:                     {"{NULL,3,2,1}"},
		"SELECT string_agg(DISTINCT (g % 2)::text, (g % 3)::text)" + rows:                                       {"01020011121"},
		"SELECT array_agg(DISTINCT round(g % 2, least(g, 3)))" + rows:                                           {"{0.00,1.0}"},
		"SELECT DISTINCT count(DISTINCT g % 1000) FILTER (WHERE g % 1000 >= 100)" + rows + " GROUP BY g % 100":  {"9"},
		"SELECT count(DISTINCT CASE WHEN g <= 1000 THEN g WHEN g = 30000 THEN -1 ELSE 1 + g % 1000 END)" + rows: {"1001"},
	} {
		assert.Equal(t, expected, c.mustRun(t, query), query)
	}
	requireCode(t, sqlerr.ProgramLimitExceeded, c.run("SELECT count(DISTINCT g)"+rows), "30,000 distinct values")
}
