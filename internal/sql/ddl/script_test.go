package ddl_test

import (
	"flag"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"spate/internal/kv/kvtest"
	"spate/internal/sql"
)

// A script in testdata has one statement per line, followed by the indented outcome that PostgreSQL 18
// gave. The data of COPY FROM follows its statement after inputSeparator, as a Go string.
const (
	indentation    = "    "
	commentPrefix  = "-- "
	inputSeparator = " <<< "
)

var updatesScripts = flag.Bool("update", false, "record the outcomes of SPATE_TEST_POSTGRES_DSN in testdata")

// runScript returns script with the outcomes of session, and reports those that differ if isChecked.
func runScript(t *testing.T, session runner, script string, isChecked bool) string {
	var recorded strings.Builder
	lines := strings.Split(strings.TrimSuffix(script, "\n"), "\n")
	for number := 0; number < len(lines); {
		line := lines[number]
		recorded.WriteString(line + "\n")
		if number++; line == "" || strings.HasPrefix(line, commentPrefix) {
			continue
		}
		var expected []string
		for ; number < len(lines) && strings.HasPrefix(lines[number], indentation); number++ {
			expected = append(expected, strings.TrimPrefix(lines[number], indentation))
		}
		statement, input, hasInput := strings.Cut(line, inputSeparator)
		if hasInput {
			var err error
			input, err = strconv.Unquote(input)
			require.NoError(t, err, line)
		}
		outcome := session.run(statement, input)
		actual := slices.DeleteFunc(slices.Clone(outcome), func(line string) bool { return strings.HasPrefix(line, commentPrefix) })
		if isChecked && !slices.Equal(expected, actual) {
			t.Errorf("line %d: %s\nexpected:\n%s\nactual:\n%s", number-len(expected), line, strings.Join(expected, "\n"), strings.Join(outcome, "\n"))
		}
		recorded.WriteString(indentation + strings.Join(actual, "\n"+indentation) + "\n")
	}
	return recorded.String()
}

func runScripts(t *testing.T, run func(t *testing.T, path, script string)) {
	paths, err := filepath.Glob("testdata/*.sql")
	require.NoError(t, err)
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			script, err := os.ReadFile(path)
			require.NoError(t, err)
			run(t, path, string(script))
		})
	}
}

func TestScripts(t *testing.T) {
	runScripts(t, func(t *testing.T, _, script string) {
		db := kvtest.New()
		session := newSpateSession(db, sql.NewEngine(db, sql.Options{}))
		runScript(t, session, script, true)
		for _, schema := range session.run("SELECT nspname FROM pg_namespace WHERE oid >= 16384 OR nspname = 'public'", "") {
			assert.Equal(t, []string{"DROP SCHEMA"}, session.run("DROP SCHEMA "+schema+" CASCADE", ""))
		}
		assert.Zero(t, db.CountKeys(), "keys left after dropping every schema")
	})
}

func TestScriptsOnPostgres(t *testing.T) {
	dsn := os.Getenv("SPATE_TEST_POSTGRES_DSN")
	if dsn == "" {
		t.Skip("SPATE_TEST_POSTGRES_DSN is not set")
	}
	runScripts(t, func(t *testing.T, path, script string) {
		recorded := runScript(t, connectPostgres(t, dsn), script, !*updatesScripts)
		if *updatesScripts {
			require.NoError(t, os.WriteFile(path, []byte(recorded), 0o644))
		}
	})
}
