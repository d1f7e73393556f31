// scripts/record-released-definitions copies this file into the source of a release. It uses only what all releases have.

package ddl_test

import (
	"encoding/json"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"spate/internal/kv"
	"spate/internal/kv/keys"
	"spate/internal/kv/kvtest"
	"spate/internal/sql"
)

func TestRecordDefinitions(t *testing.T) {
	var databases []map[string]any
	for seed := range 12 {
		db, random, statements := kvtest.New(), rand.New(rand.NewPCG(uint64(seed), 2)), slices.Clone(DependentSetup)
		session := newSpateSession(db, sql.NewEngine(db, sql.Options{}))
		for range 150 {
			statements = append(statements, DependentGrammar.Expand(random, []string{"definition", "statement"}[seed%2]))
		}
		statements = slices.DeleteFunc(statements, func(statement string) bool { return strings.HasPrefix(session.run(statement, "")[0], "error") })
		results := map[string][]string{}
		for _, probe := range DependentProbes {
			session.run("BEGIN", "")
			outcome := session.run(probe, "")
			if session.run("ROLLBACK", ""); strings.HasPrefix(outcome[0], "error") {
				outcome = outcome[:1]
			}
			results[probe] = slices.Sorted(slices.Values(outcome))
		}
		txn, err := db.Begin(t.Context(), kv.Options{})
		require.NoError(t, err)
		var entries []kv.Entry
		for scan := (&kv.ScanRequest{Span: keys.Span{Start: keys.AppendPrefix(nil, keys.FirstUserID, keys.FirstUserID), End: []byte{0xff}}}); !scan.Span.IsEmpty(); {
			entries, err = txn.Scan(t.Context(), scan, entries)
			require.NoError(t, err)
		}
		databases = append(databases, map[string]any{"Statements": statements, "Objects": txn.GetCatalog().Objects, "Entries": entries, "Results": results})
		txn.Rollback()
	}
	data, err := json.Marshal(databases)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(os.Getenv("RECORDING_PATH"), data, 0o644))
}
