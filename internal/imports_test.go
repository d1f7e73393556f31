package internal

import (
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// readLayers returns the row of each top-level package in the table of docs/architecture.md.
func readLayers(t *testing.T) map[string]int {
	page, err := os.ReadFile("../docs/architecture.md")
	require.NoError(t, err)
	layers := map[string]int{}
	for layer, row := range regexp.MustCompile("(?m)^\\| `[^|]*").FindAllString(string(page), -1) {
		for _, name := range regexp.MustCompile(`\w+`).FindAllString(row, -1) {
			layers[name] = layer
		}
	}
	return layers
}

// listImports returns the top-level packages that the files below directory import, under any build tags. It skips
// tests and the packages that support them, such as storagetest.
func listImports(t *testing.T, directory string) map[string]bool {
	imported := map[string]bool{}
	require.NoError(t, filepath.WalkDir(directory, func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") || strings.HasSuffix(filepath.Dir(path), "test") {
			return err
		}
		file, err := parser.ParseFile(token.NewFileSet(), path, nil, parser.ImportsOnly)
		if err != nil {
			return err
		}
		for _, specification := range file.Imports {
			importPath, _ := strconv.Unquote(specification.Path.Value) // the parser has checked it
			if relativePath, isInternal := strings.CutPrefix(importPath, "spate/internal/"); isInternal {
				name, _, _ := strings.Cut(relativePath, "/")
				imported[name] = true
			}
		}
		return nil
	}))
	delete(imported, directory)
	return imported
}

func TestImportsRunDownThePackageTable(t *testing.T) {
	layers := readLayers(t)
	entries, err := os.ReadDir(".")
	require.NoError(t, err)
	for _, entry := range entries {
		if name := entry.Name(); entry.IsDir() {
			require.Contains(t, layers, name, "docs/architecture.md must list the package")
			for imported := range listImports(t, name) {
				if layers[imported] < layers[name] {
					t.Errorf("%s imports %s, which docs/architecture.md lists above it", name, imported)
				}
			}
		}
	}
	for name := range layers {
		require.DirExists(t, name, "docs/architecture.md lists the package")
	}
}

func TestSQLDoesNotImportTheTransactionEngine(t *testing.T) {
	imported := listImports(t, "sql")
	require.Contains(t, imported, "kv")
	for _, name := range []string{"txn", "nodestate", "partition", "wal", "objstore"} {
		require.NotContains(t, imported, name)
	}
}
