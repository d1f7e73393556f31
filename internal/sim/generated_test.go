package sim_test

import (
	"flag"
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"spate/internal/kv/tuning"
	"spate/internal/sim"
	"spate/internal/sim/sqlgen"
	"spate/internal/sql/pgtest"
)

var (
	shrinkRuns    = flag.Int("shrink-runs", 0, "number of runs in which to shrink a failure of generated SQL")
	featureNames  = flag.String("features", "", "features of generated SQL, separated by commas; by default each seed draws them")
	skippedChecks = flag.String("skip-checks", "", "checks of generated SQL to omit, separated by commas")
)

// TestGeneratedSQL runs the seeds that the flags name. scripts/simulate parses its output.
func TestGeneratedSQL(t *testing.T) {
	sim.MarkParallel(t)
	runGeneratedSQL(t, nil)
}

// These tests use few features, no fault and no switch, so that scripts/check-mutations needs few seeds.
func TestGeneratedClaims(t *testing.T)     { runFeature(t, "claims", 24) }
func TestGeneratedQueues(t *testing.T)     { runFeature(t, "queues", 8) }
func TestGeneratedResets(t *testing.T)     { runFeature(t, "resets", 24) }
func TestGeneratedItems(t *testing.T)      { runFeature(t, "items", 8) }
func TestGeneratedLocks(t *testing.T)      { runFeature(t, "locks", 32) }
func TestGeneratedReferences(t *testing.T) { runFeature(t, "references", 8) }
func TestGeneratedSequences(t *testing.T)  { runFeature(t, "sequences,counters", 12) }

func runFeature(t *testing.T, featureList string, seedCount uint64) {
	skipUnlessSelected(t)
	for seed := range seedCount {
		script := sqlgen.GenerateScript(*sim.FirstSeed+seed, splitList(featureList)...)
		script.Faults, script.Cluster.Switches = sqlgen.NoFaults, tuning.Switches{}
		if failure := new(sqlgen.Runner).RunScript(t, script); failure != nil {
			t.Fatalf("seed %d: %s", *sim.FirstSeed+seed, failure.FormatReport())
		}
	}
}

func skipUnlessSelected(t *testing.T) {
	if flag.Lookup("test.run").Value.String() == "" {
		t.Skip("needs -run; TestGeneratedSQL runs the default seeds")
	}
}

func splitList(list string) []string { return strings.Fields(strings.ReplaceAll(list, ",", " ")) }

// A replay on PostgreSQL also finds the bugs that do not depend on concurrency or on an optimization.
func TestGeneratedSQLMatchesPostgres(t *testing.T) {
	skipUnlessSelected(t)
	pgtest.Connect(t, nil) // skips the test without a server
	runGeneratedSQL(t, connectPostgresForReplay)
}

// TestGeneratedLockOrderMatchesPostgres covers the locks of MERGE, FOR UPDATE and LOCK TABLE, and the sequence values of their holders.
func TestGeneratedLockOrderMatchesPostgres(t *testing.T) {
	pgtest.Connect(t, nil) // skips the test without a server
	sim.MarkParallel(t)
	for seed := *sim.FirstSeed; seed < *sim.FirstSeed+*sim.SeedCount/2; seed++ {
		script := sqlgen.GenerateScript(seed, "ordered-locks")
		script.Faults, script.Cluster.Switches = sqlgen.NoFaults, tuning.Switches{}
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			if failure := (&sqlgen.Runner{ConnectReference: connectPostgresForReplay}).RunScript(t, script); failure != nil {
				t.Error(failure.FormatReport())
			}
		})
	}
}

func connectPostgresForReplay(t *testing.T) *pgconn.PgConn {
	conn := pgtest.Connect(t, nil)
	require.NoError(t, conn.Exec(t.Context(), "SET synchronous_commit = off; CREATE FUNCTION spate_split(text, text) RETURNS int RETURN 0").Close())
	return conn
}

func runGeneratedSQL(t *testing.T, connectReference sqlgen.ConnectFunc) {
	runner := &sqlgen.Runner{Counters: sim.Counters{}, ConnectReference: connectReference}
	for _, name := range splitList(*skippedChecks) {
		runner.SkippedChecks = append(runner.SkippedChecks, sqlgen.Check(name))
	}
	for seed := *sim.FirstSeed; seed < *sim.FirstSeed+*sim.SeedCount; seed++ {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			if failure := runner.RunScript(t, sqlgen.GenerateScript(seed, splitList(*featureNames)...)); failure != nil {
				t.Error(runner.ShrinkFailure(t, failure, *shrinkRuns).FormatReport())
			}
		})
	}
	sim.PrintCounters(runner.Counters)
}
