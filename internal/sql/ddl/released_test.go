package ddl_test

import (
	"compress/gzip"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"spate/internal/kv"
	"spate/internal/kv/kvtest"
)

// releasedDatabase is an entry of a file of scripts/record-released-definitions.
type releasedDatabase struct {
	Statements []string
	Objects    map[kv.ObjectID][]byte
	Entries    []kv.Entry
	// Results holds the outcome of each probe, as readState gives it.
	Results map[string][]string
}

func readReleasedDatabases(t *testing.T, path string) (databases []releasedDatabase) {
	file, err := os.Open(path)
	require.NoError(t, err)
	defer file.Close()
	reader, err := gzip.NewReader(file)
	require.NoError(t, err)
	require.NoError(t, json.NewDecoder(reader).Decode(&databases))
	return databases
}

// openUpgradedSession stores the catalog and the rows of d in a new database, and runs the upgrade.
func (d *releasedDatabase) openUpgradedSession(t *testing.T) *spateSession {
	db := kvtest.New()
	txn, err := db.Begin(t.Context(), kv.Options{})
	require.NoError(t, err)
	defer txn.Rollback()
	require.NoError(t, txn.LockCatalog(t.Context()))
	for id, data := range d.Objects {
		require.NoError(t, txn.WriteCatalog(t.Context(), id, data))
	}
	for _, entry := range d.Entries {
		require.NoError(t, txn.Write(t.Context(), []kv.Mutation{{Key: entry.Key, Value: append([]byte{}, entry.Value...)}}))
	}
	require.NoError(t, txn.Commit(t.Context(), kv.RequestRecord{}))
	session := openSession(db)
	session.run("SELECT 1", "") // The statement that starts an upgrade gets 40001.
	return session
}

func TestReleasedDefinitionsKeepTheirResults(t *testing.T) {
	paths, err := filepath.Glob("testdata/released/*.json.gz")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		for seed, database := range readReleasedDatabases(t, path) {
			t.Run(fmt.Sprint(strings.TrimSuffix(filepath.Base(path), ".json.gz"), "/", seed), func(t *testing.T) {
				t.Parallel()
				probes := slices.Sorted(maps.Keys(database.Results))
				for index, actual := range readState(database.openUpgradedSession(t), probes) {
					// A release may have lacked a function of the probe. The upgrade refuses a body from before 0.4.0 whose meaning is uncertain.
					isRefused := actual[0] == "error 55000" && filepath.Base(path) < "0.4.0"
					if expected := database.Results[probes[index]]; expected[0] != "error 0A000" && !isRefused {
						assert.Equal(t, expected, actual, "%s, after:\n%s", probes[index], strings.Join(database.Statements, ";\n"))
					}
				}
			})
		}
	}
}
