//go:build faults

package clients

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"spate/internal/base/collect"
	"spate/internal/e2e"
	"spate/internal/sql/pgtest"
)

var restoredSeedCount = flag.Int("restored-seeds", 8, "number of generated schemas of TestAcceptedSchemasAreRestored")

// schemaStatement matches the lines of a script for pgtest.RunScript that can change a schema, its rows or the session.
var schemaStatement = regexp.MustCompile(`^(CREATE|ALTER|DROP|COMMENT|INSERT|UPDATE|DELETE|TRUNCATE|GRANT|REVOKE|SET|BEGIN|COMMIT|ROLLBACK|SELECT set_config)\b`)

// unrestorableRows names the scripts whose rows PostgreSQL does not restore from its own dump either, and why. Only their schema is dumped.
var unrestorableRows = map[string]string{
	"ddl_catalog_values":         "a row was inserted with the foreign key disabled",
	"ddl_generated_columns":      "the function of a stored column was replaced",
	"ddl_indexes_on_domains":     "an indexed routine has an unqualified name",
	"ddl_restorable_definitions": "a stored column was widened after its values had been rounded",
	"sql_domain_conversions":     "the routine of a domain check has an unqualified name",
	"sql_domain_results":         "an outer join has stored NULL in a NOT NULL domain",
	"sql_own_writes":             "the routine of a check has an unqualified name",
}

// listSchemaScripts returns, by name, the statements of the SQL engine's scripts and of generated schemas.
func listSchemaScripts(t *testing.T) map[string][]string {
	scripts := map[string][]string{}
	for _, directory := range []string{"sql", "sql/ddl"} {
		paths, err := filepath.Glob("../../" + directory + "/testdata/*.sql")
		require.NoError(t, err)
		require.NotEmpty(t, paths, directory)
		for _, path := range paths {
			script, err := os.ReadFile(path)
			require.NoError(t, err)
			scripts[filepath.Base(directory)+"_"+strings.TrimSuffix(filepath.Base(path), ".sql")] = slices.DeleteFunc(strings.Split(string(script), "\n"), func(line string) bool {
				return !schemaStatement.MatchString(line) || strings.Contains(line, " <<< ") || strings.Contains(line, " DATABASE ")
			})
		}
	}
	for seed := range *restoredSeedCount {
		random, statements := rand.New(rand.NewPCG(uint64(seed), 1)), slices.Clone(pgtest.DependentSetup)
		for range 150 {
			statements = append(statements, pgtest.DependentGrammar.Expand(random, "statement"))
		}
		scripts[fmt.Sprint("generated_", seed)] = statements
	}
	return scripts
}

// runProbe returns the sorted rows of statement, which it rolls back, or its SQLSTATE.
func runProbe(t *testing.T, conn *pgx.Conn, statement string) (rows []string) {
	execute(t, conn, "BEGIN")
	defer execute(t, conn, "ROLLBACK")
	result := conn.PgConn().ExecParams(t.Context(), statement, nil, nil, nil, nil).Read()
	if result.Err != nil {
		require.NotEmpty(t, getSQLState(result.Err), "%s: %v", statement, result.Err)
		return []string{"error " + getSQLState(result.Err)}
	}
	for _, row := range result.Rows {
		rows = append(rows, fmt.Sprintf("%q", row))
	}
	slices.Sort(rows)
	return rows
}

// TestAcceptedSchemasAreRestored dumps the final schema of each script. PostgreSQL and Spate must restore it, with the same results.
func TestAcceptedSchemasAreRestored(t *testing.T) {
	requireClient(t, "pg_dump", "--version")
	createPostgresDatabase(t) // skips the test before the cluster starts
	c := e2e.StartCluster(t, "--min-nodes", "1", "--max-nodes", "1", "--storage-latency", "0")
	administrator, scripts := connect(t, c.DSN), listSchemaScripts(t)
	for _, name := range slices.Sorted(maps.Keys(scripts)) {
		t.Run(name, func(t *testing.T) {
			execute(t, administrator, "CREATE DATABASE "+name)
			execute(t, administrator, "CREATE DATABASE restored_"+name)
			sourceDSN := addParameter(c.DSN, "dbname="+name)
			loader := connect(t, sourceDSN)
			for _, statement := range scripts[name] {
				if _, err := loader.Exec(t.Context(), statement); err != nil {
					require.NotEmpty(t, getSQLState(err), "%s: %v", statement, err)
					execute(t, loader, "ROLLBACK")
				}
			}
			execute(t, loader, "ROLLBACK; DISCARD TEMP")
			t.Parallel() // Scripts share roles, so only the restores overlap.

			path, source := filepath.Join(t.TempDir(), "dump"), connect(t, sourceDSN)
			dump := []string{"pg_dump", "--no-owner", "--no-acl", "--file", path, sourceDSN}
			if unrestorableRows[name] != "" {
				dump = append(dump, "--schema-only")
			}
			require.Empty(t, runProgram(t, "", dump...))
			rows, _ := source.Query(t.Context(), `SELECT 'TABLE ' || oid::regclass FROM pg_class WHERE oid > 16383 AND relpersistence <> 't'
				AND (relkind = 'r' OR relkind = 'v' AND (pg_get_viewdef(oid) NOT LIKE '%LIMIT%' OR pg_get_viewdef(oid) LIKE '%ORDER BY%'))`) // The plan decides the rows of a view with only LIMIT.
			probes, err := pgx.CollectRows(rows, pgx.RowTo[string])
			require.NoError(t, err)
			if strings.HasPrefix(name, "generated_") {
				probes = pgtest.DependentProbes
			} else if unrestorableRows[name] != "" {
				probes = nil
			}
			expected := collect.Map(probes, func(probe string) []string { return runProbe(t, source, probe) })
			for target, dsn := range map[string]string{"PostgreSQL": createPostgresDatabase(t), "Spate": addParameter(c.DSN, "dbname=restored_"+name)} {
				runProgram(t, "", "psql", "--no-psqlrc", "--quiet", "--set=ON_ERROR_STOP=1", "--file", path, dsn)
				restored := connect(t, dsn)
				for index, probe := range probes {
					assert.Equal(t, expected[index], runProbe(t, restored, probe), "%s in %s", probe, target)
				}
			}
		})
	}
}
