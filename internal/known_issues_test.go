package internal

import (
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"spate/internal/base/collect"
)

var (
	testFunctionPattern = regexp.MustCompile(`(?m)^func (Test\w+)\(`)
	// issueRowPattern captures the last cell of each table row, except those of the header and the headings.
	issueRowPattern = regexp.MustCompile(`(?m)^\| (Trigger |\*\*)?.*\|(.*)\|$`)
)

func listTestNames(t *testing.T) (names []string) {
	for _, path := range listRepositoryFiles(t, ".go") {
		source, err := os.ReadFile(path)
		require.NoError(t, err)
		for _, match := range testFunctionPattern.FindAllSubmatch(source, -1) {
			names = append(names, string(match[1]))
		}
	}
	return names
}

// Each word in the last column of docs/known-issues.md is a part of the name of exactly one TestKnownBug test. An issue that only
// a measurement shows has a script or a whole test name there, in backticks.
func TestKnownIssuesAndTheirTestsCorrespond(t *testing.T) {
	page, err := os.ReadFile("../docs/known-issues.md")
	require.NoError(t, err)
	testNames := listTestNames(t)
	bugTestNames := collect.Filter(testNames, func(name string) bool { return strings.HasPrefix(name, "TestKnownBug") })
	var listedNames []string
	for _, row := range issueRowPattern.FindAllStringSubmatch(string(page), -1) {
		if row[1] != "" {
			continue
		}
		references := strings.Fields(row[2])
		assert.NotEmpty(t, references, "the row names no test: %s", row[0])
		for _, reference := range references {
			switch name := strings.Trim(reference, "`"); {
			case name == reference:
				matches := collect.Filter(bugTestNames, func(testName string) bool { return strings.Contains(testName, name) })
				assert.Len(t, matches, 1, "TestKnownBug tests whose name contains %q; delete the row if its bug is fixed", name)
				listedNames = append(listedNames, matches...)
			case strings.HasPrefix(name, "scripts/"):
				assert.FileExists(t, "../"+name)
			default:
				assert.True(t, slices.Contains(testNames, name), "no test is named %s", name)
			}
		}
	}
	for _, name := range bugTestNames {
		assert.True(t, slices.Contains(listedNames, name), "docs/known-issues.md has no row for %s", name)
	}
}
