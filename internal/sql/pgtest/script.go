package pgtest

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// A script has one statement per line, followed by the indented outcome that PostgreSQL 18 gave.
const indentation = "    "

// RunScript returns script with the outcomes of run, and reports those that differ if isChecked. detail appears only
// in that report.
func RunScript(t *testing.T, script string, isChecked bool, run func(line string) (outcome []string, detail any)) string {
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
		actual, detail := run(line)
		if isChecked && !slices.Equal(expected, actual) {
			t.Errorf("line %d: %s\nexpected: %q\nactual:   %q %v", number-len(expected), line, expected, actual, detail)
		}
		recorded.WriteString(indentation + strings.Join(actual, "\n"+indentation) + "\n")
	}
	return recorded.String()
}

// ForEachScript runs a subtest for each file testdata/*.sql. If updatesFiles, the result of run replaces the file.
func ForEachScript(t *testing.T, updatesFiles bool, run func(t *testing.T, script string) (recorded string)) {
	paths, err := filepath.Glob("testdata/*.sql")
	require.NoError(t, err)
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			script, err := os.ReadFile(path)
			require.NoError(t, err)
			if recorded := run(t, string(script)); updatesFiles {
				require.NoError(t, os.WriteFile(path, []byte(recorded), 0o644))
			}
		})
	}
}
