package sql_test

import (
	"flag"
	"slices"
	"strings"
	"testing"

	"spate/internal/sql"
	"spate/internal/sql/pgtest"
)

// In a script for pgtest.RunScript, parameters follow the statement, each after parameterSeparator. The rows of a
// statement that does not end with ORDER BY are sorted.
const parameterSeparator = " <<< "

var updatesScripts = flag.Bool("update", false, "record the outcomes of SPATE_TEST_POSTGRES_DSN in testdata")

// hasOrder reports whether text has an ORDER BY outside parentheses.
func hasOrder(text string) bool {
	index := strings.LastIndex(text, "ORDER BY")
	return index >= 0 && strings.Count(text[:index], "(") == strings.Count(text[:index], ")")
}

func (o outcome) format(text string) []string {
	if o.err != nil {
		return []string{"error " + o.err.Code}
	}
	rows := slices.Clone(o.rows)
	if !hasOrder(text) {
		slices.Sort(rows)
	}
	return slices.Concat([]string{strings.TrimSuffix(o.tag+": "+o.header, ": ")}, rows)
}

// runScript returns script with the outcomes of db, and reports those that differ if isChecked.
func runScript(t *testing.T, db database, script string, isChecked bool) string {
	return pgtest.RunScript(t, script, isChecked, func(line string) ([]string, any) {
		parts := strings.Split(line, parameterSeparator)
		result := db.run(parts[0], parts[1:]...)
		return result.format(parts[0]), result.err
	})
}

func TestScriptsOnPostgres(t *testing.T) {
	pgtest.ForEachScript(t, *updatesScripts, func(t *testing.T, script string) string {
		return runScript(t, connectPostgres(t), script, !*updatesScripts)
	})
}

func TestScripts(t *testing.T) {
	pgtest.ForEachScript(t, false, func(t *testing.T, script string) string {
		return runScript(t, newClient(t, sql.Options{}), script, true)
	})
}
