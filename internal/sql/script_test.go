package sql_test

import (
	"flag"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"spate/internal/sql"
)

// A script in testdata has one statement per line, followed by the indented outcome that PostgreSQL 18
// gave. Parameters follow the statement, each after parameterSeparator. The rows of a statement that
// does not end with ORDER BY are sorted.
const (
	indentation        = "    "
	parameterSeparator = " <<< "
)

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
	var recorded strings.Builder
	lines := strings.Split(strings.TrimSuffix(script, "\n"), "\n")
	for number := 0; number < len(lines); {
		line := lines[number]
		recorded.WriteString(line + "\n")
		if number++; line == "" || strings.HasPrefix(line, "--") {
			continue
		}
		var expected []string
		for ; number < len(lines) && strings.HasPrefix(lines[number], indentation); number++ {
			expected = append(expected, strings.TrimPrefix(lines[number], indentation))
		}
		parts := strings.Split(line, parameterSeparator)
		result := db.run(parts[0], parts[1:]...)
		actual := result.format(parts[0])
		if isChecked && !slices.Equal(expected, actual) {
			t.Errorf("line %d: %s\nexpected: %q\nactual:   %q %v", number-len(expected), line, expected, actual, result.err)
		}
		recorded.WriteString(indentation + strings.Join(actual, "\n"+indentation) + "\n")
	}
	return recorded.String()
}

func forEachScript(t *testing.T, run func(t *testing.T, path, script string)) {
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

func TestScriptsOnPostgres(t *testing.T) {
	forEachScript(t, func(t *testing.T, path, script string) {
		recorded := runScript(t, connectPostgres(t), script, !*updatesScripts)
		if *updatesScripts {
			require.NoError(t, os.WriteFile(path, []byte(recorded), 0o644))
		}
	})
}

func TestScripts(t *testing.T) {
	forEachScript(t, func(t *testing.T, _, script string) { runScript(t, newClient(t, sql.Options{}), script, true) })
}
