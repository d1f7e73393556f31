package ddl_test

import (
	"flag"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"spate/internal/kv/kvtest"
	"spate/internal/sql"
	"spate/internal/sql/pgtest"
)

// In a script for pgtest.RunScript, the data of COPY FROM follows its statement after inputSeparator, as a Go string.
// A line of an outcome that starts with commentPrefix is not compared.
const (
	commentPrefix  = "-- "
	inputSeparator = " <<< "
)

var updatesScripts = flag.Bool("update", false, "record the outcomes of SPATE_TEST_POSTGRES_DSN in testdata")

// runScript returns script with the outcomes of session, and reports those that differ if isChecked.
func runScript(t *testing.T, session runner, script string, isChecked bool) string {
	return pgtest.RunScript(t, script, isChecked, func(line string) ([]string, any) {
		statement, input, hasInput := strings.Cut(line, inputSeparator)
		if hasInput {
			var err error
			input, err = strconv.Unquote(input)
			require.NoError(t, err, line)
		}
		outcome := session.run(statement, input)
		return slices.DeleteFunc(slices.Clone(outcome), func(line string) bool { return strings.HasPrefix(line, commentPrefix) }), outcome
	})
}

func TestScripts(t *testing.T) {
	pgtest.ForEachScript(t, false, func(t *testing.T, script string) string {
		db := kvtest.New()
		session := newSpateSession(db, sql.NewEngine(db, sql.Options{}))
		recorded := runScript(t, session, script, true)
		for _, schema := range session.run("SELECT nspname FROM pg_namespace WHERE oid >= 16384 OR nspname = 'public'", "") {
			assert.Equal(t, []string{"DROP SCHEMA"}, session.run("DROP SCHEMA "+schema+" CASCADE", ""))
		}
		assert.Zero(t, db.CountKeys(), "keys left after dropping every schema")
		return recorded
	})
}

func TestScriptsOnPostgres(t *testing.T) {
	pgtest.ForEachScript(t, *updatesScripts, func(t *testing.T, script string) string {
		return runScript(t, connectPostgres(t), script, !*updatesScripts)
	})
}
