package internal

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var (
	codeBlockPattern       = regexp.MustCompile("(?ms)^ *```.*?^ *```|^    [^\n]*")
	codeSpanPattern        = regexp.MustCompile("`[^`\n]*`")
	relativeLinkPattern    = regexp.MustCompile(`\]\(([^):\s]+)\)`)
	headingPattern         = regexp.MustCompile(`(?m)^#+ (.*)$`)
	nonAnchorCharsPattern  = regexp.MustCompile(`[^\pL\pN _-]`)
	repositoryPathsPattern = regexp.MustCompile(`\b(?:docs|journal)/[\w/-]+\.md\b`)
	testDefinitionPattern  = regexp.MustCompile(`func Test\w+`)
	testNamePattern        = regexp.MustCompile(`\bTest[A-Z]\w+`)
)

func readWithoutCodeBlocks(t *testing.T, path string) string {
	text, err := os.ReadFile(path)
	require.NoError(t, err)
	return codeBlockPattern.ReplaceAllString(string(text), "")
}

// listAnchors returns the anchors that GitHub derives from the headings of the Markdown file at path.
func listAnchors(t *testing.T, path string) (anchors []string) {
	for _, match := range headingPattern.FindAllStringSubmatch(readWithoutCodeBlocks(t, path), -1) {
		anchors = append(anchors, strings.ReplaceAll(nonAnchorCharsPattern.ReplaceAllString(strings.ToLower(match[1]), ""), " ", "-"))
	}
	return anchors
}

// listRepositoryFiles returns the files with extension in the repository's root and in its source and documentation directories.
func listRepositoryFiles(t *testing.T, extension string) []string {
	paths, err := filepath.Glob("../*" + extension)
	require.NoError(t, err)
	for _, directory := range []string{"benchmarks", "cmd", "deploy", "docs", "examples", "internal", "journal", "spec"} {
		require.NoError(t, filepath.WalkDir(filepath.Join("..", directory), func(path string, _ fs.DirEntry, err error) error {
			if filepath.Ext(path) == extension {
				paths = append(paths, path)
			}
			return err
		}))
	}
	require.NotEmpty(t, paths)
	return paths
}

func TestMarkdownLinksResolve(t *testing.T) {
	for _, page := range listRepositoryFiles(t, ".md") {
		text := codeSpanPattern.ReplaceAllString(readWithoutCodeBlocks(t, page), "")
		for _, match := range relativeLinkPattern.FindAllStringSubmatch(text, -1) {
			relativePath, anchor, hasAnchor := strings.Cut(match[1], "#")
			target := page
			if relativePath != "" {
				target = filepath.Join(filepath.Dir(page), relativePath)
			}
			if _, err := os.Stat(target); assert.NoError(t, err, "%s links to %s", page, match[1]) && hasAnchor {
				assert.Contains(t, listAnchors(t, target), anchor, "%s links to %s", page, match[1])
			}
		}
	}
}

func TestSourceFilesReferToExistingPages(t *testing.T) {
	for _, path := range listRepositoryFiles(t, ".go") {
		source, err := os.ReadFile(path)
		require.NoError(t, err)
		for _, page := range repositoryPathsPattern.FindAllString(string(source), -1) {
			assert.FileExists(t, filepath.Join("..", page), "%s refers to %s", path, page)
		}
	}
}

func TestManualNamesExistingTests(t *testing.T) {
	var definitions strings.Builder
	for _, path := range listRepositoryFiles(t, ".go") {
		if strings.HasSuffix(path, "_test.go") {
			source, err := os.ReadFile(path)
			require.NoError(t, err)
			definitions.WriteString(strings.Join(testDefinitionPattern.FindAllString(string(source), -1), "\n"))
		}
	}
	for _, page := range listRepositoryFiles(t, ".md") {
		if !strings.HasPrefix(page, "../docs/") {
			continue
		}
		text, err := os.ReadFile(page)
		require.NoError(t, err)
		for _, prefix := range testNamePattern.FindAllString(string(text), -1) {
			assert.True(t, strings.Contains(definitions.String(), "func "+prefix), "%s names %s, with which no test's name starts", page, prefix)
		}
	}
}
