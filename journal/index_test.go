package main

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestIndexesAreCurrent(t *testing.T) {
	indexes, err := buildIndexes(os.DirFS("."))
	require.NoError(t, err)
	for indexPath, expected := range indexes {
		actual, err := os.ReadFile(indexPath)
		require.NoError(t, err)
		assert.True(t, expected == string(actual), `journal/%s is outdated; run "go run ./journal"`, indexPath)
	}
}

func TestBugIndexShowsStatus(t *testing.T) {
	indexes, err := buildIndexes(fstest.MapFS{
		"bugs/locks/a.md": {Data: []byte("# A\n\nOpen transactions failed.\n\n**Fix.** Done.\n")},
		"bugs/locks/b.md": {Data: []byte("# B\n\n**Fix.** Half.\n\n**Open.** The rest.\n")},
		"bugs/locks/c.md": {Data: []byte("# C\n\nOpen. It fails.\n")},
		"bugs/locks/d.md": {Data: []byte("# D\n\n**Test.** TestKnownBugD\n")},
	})
	require.NoError(t, err)
	require.Contains(t, indexes["bugs/README.md"],
		"## locks\n\n- fixed: [A](locks/a.md)\n- **partly fixed**: [B](locks/b.md)\n- **open**: [C](locks/c.md)\n"+
			"- **open**: [D](locks/d.md)\n")
}

func TestMalformedEntryIsNamed(t *testing.T) {
	for _, text := range []string{"No title\n", "# No subject\n", "# Unknown subject\n\nSubject: Other\n"} {
		_, err := buildIndexes(fstest.MapFS{"decisions/a.md": {Data: []byte(text)}})
		require.ErrorContains(t, err, "decisions/a.md", text)
	}
}

// Links in the journal, and paths of entries in any text file of the repository, must name files that exist.
func TestReferencesResolve(t *testing.T) {
	linkPattern := regexp.MustCompile(`\]\(([\w./-]+)(#[\w-]*)?\)`)
	entryPattern := regexp.MustCompile(`\bjournal/[a-z0-9/-]+\.md`)
	textFilePattern := regexp.MustCompile(`^scripts/|\.(go|md|pml|proto|sql|ya?ml)$`)
	repository := os.DirFS("..")
	require.NoError(t, fs.WalkDir(repository, ".", func(filePath string, file fs.DirEntry, err error) error {
		if err != nil || !file.Type().IsRegular() || !textFilePattern.MatchString(filePath) {
			return err
		}
		text, err := fs.ReadFile(repository, filePath)
		require.NoError(t, err)
		targets := entryPattern.FindAllString(string(text), -1)
		if strings.HasPrefix(filePath, "journal/") && path.Ext(filePath) == ".md" {
			assert.Regexp(t, `^journal/((bugs/)?README|(decisions|bugs/[^/]+)/[^/]+)\.md$`, filePath, "no index lists the file")
			for _, link := range linkPattern.FindAllStringSubmatch(string(text), -1) {
				targets = append(targets, path.Join(path.Dir(filePath), link[1]))
			}
		}
		for _, target := range targets {
			_, err := fs.Stat(repository, target)
			assert.NoError(t, err, "reference in %s", filePath)
		}
		return nil
	}))
}
