package internal

import (
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// readLayers returns the row of each directory in the table of docs/internals/architecture.md.
func readLayers(t *testing.T) map[string]int {
	page, err := os.ReadFile("../docs/internals/architecture.md")
	require.NoError(t, err)
	layers := map[string]int{}
	for layer, row := range regexp.MustCompile("(?m)^\\| `[^|]*").FindAllString(string(page), -1) {
		for _, name := range regexp.MustCompile(`[\w/]+`).FindAllString(row, -1) {
			layers[name] = layer
		}
	}
	return layers
}

// findLayer returns the row of the longest listed directory that contains the package.
func findLayer(t *testing.T, layers map[string]int, packagePath string) int {
	for directory := packagePath; directory != "."; directory = path.Dir(directory) {
		if layer, isListed := layers[directory]; isListed {
			return layer
		}
	}
	t.Fatalf("docs/internals/architecture.md lists no directory that contains package %s", packagePath)
	return 0
}

// listImports maps each package below root to the internal packages that it imports, under any build tags. It skips
// tests and the packages that support them, such as kvtest.
func listImports(t *testing.T, root string) map[string][]string {
	imports := map[string][]string{}
	require.NoError(t, filepath.WalkDir(root, func(filePath string, _ fs.DirEntry, err error) error {
		importer := path.Dir(filePath)
		if err != nil || !strings.HasSuffix(filePath, ".go") || strings.HasSuffix(filePath, "_test.go") || strings.HasSuffix(importer, "test") {
			return err
		}
		file, err := parser.ParseFile(token.NewFileSet(), filePath, nil, parser.ImportsOnly)
		if err != nil {
			return err
		}
		imported := imports[importer]
		for _, specification := range file.Imports {
			importPath, _ := strconv.Unquote(specification.Path.Value) // the parser has checked it
			relativePath, isInternal := strings.CutPrefix(importPath, "spate/internal/")
			if isInternal && !slices.Contains(imported, relativePath) {
				imported = append(imported, relativePath)
			}
		}
		imports[importer] = imported
		return nil
	}))
	return imports
}

func TestImportsRunDownThePackageTable(t *testing.T) {
	layers := readLayers(t)
	for importer, imports := range listImports(t, ".") {
		layer := findLayer(t, layers, importer)
		for _, imported := range imports {
			if findLayer(t, layers, imported) < layer {
				t.Errorf("%s imports %s, which docs/internals/architecture.md lists above it", importer, imported)
			}
		}
	}
	for directory := range layers {
		require.DirExists(t, directory, "docs/internals/architecture.md lists the directory")
	}
}

func TestSQLDoesNotImportTheTransactionEngine(t *testing.T) {
	imports := listImports(t, "sql")
	require.Contains(t, imports["sql"], "kv")
	for importer := range imports {
		for _, imported := range imports[importer] {
			require.NotRegexp(t, "^(txn|engine|objstore)", imported, "package %s", importer)
		}
	}
}
