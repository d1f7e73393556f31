package sim

import (
	"fmt"
	"iter"
	"maps"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/engine/nodestate"
	"spate/internal/objstore/memstore"
)

func TestConcurrentIndexBuildOfLargeEntriesOverlapsItsCommits(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		user := s.openSession("CREATE TABLE documents (id int PRIMARY KEY, body text)",
			"INSERT INTO documents SELECT n, repeat('x', 1000) FROM generate_series(1, 20000) n")
		time.Sleep(10 * time.Second)
		start := time.Now()
		user.requireRows("CREATE INDEX CONCURRENTLY ON documents (id) INCLUDE (body)")
		require.Less(t, time.Since(start), 1800*time.Millisecond, "in virtual time; with its 40 commits in sequence, the build takes over 2.1 s")
	})
}

func TestConcurrentIndexBuildBoundsEachTransactionByBytes(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		user := s.openSession("CREATE TABLE documents (id int PRIMARY KEY, code int, body text, tags int[])", `INSERT INTO documents
			SELECT n, n, repeat(md5(n::text), 600), ARRAY(SELECT generate_series(n, n + 199)) FROM generate_series(1, 300) n`)
		// The entries have 5.5 MiB and number 60,000.
		for statement, minCommitCount := range map[string]int{
			"CREATE UNIQUE INDEX CONCURRENTLY ON documents (code) INCLUDE (body)": 11, "CREATE INDEX CONCURRENTLY ON documents USING gin (tags)": 7,
		} {
			var commits sync.Map
			s.recordRequests(matchRecords(nil, memstore.AfterEffect, func(record *nodestate.Record) bool {
				if len(record.Ingests) > 0 || len(record.Writes) > 16<<10 {
					commits.Store(fmt.Sprint(record.Ingests)+string(record.Writes), true) // Each slot has several copies.
				}
				return false
			}))
			user.requireRows(statement)
			require.GreaterOrEqual(t, len(maps.Collect(iter.Seq2[any, any](commits.Range))), minCommitCount, statement)
		}
		require.Equal(t, "[0]", user.requireRows(`WITH inserted AS (INSERT INTO documents (id, code) SELECT -n, n FROM generate_series(1, 300) n
			ON CONFLICT DO NOTHING RETURNING 1) SELECT count(*) FROM inserted`))
		require.Equal(t, "[200]", user.requireRows("SELECT count(*) FROM documents WHERE tags @> '{300}'"))
	})
}
