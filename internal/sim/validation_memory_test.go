package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/txn"
)

// The limit on what a validation loads causes the needless 40001. This test passes while that shows.
func TestKnownBugValidationOfManyUncachedRowsFails(t *testing.T) {
	runSQLScenarioWithEngineConfig(t, func(config *txn.Config) { config.MaxTransactionBytes = 1 << 20 }, func(t *testing.T, s *sqlScenario) {
		writer := s.openSession("CREATE TABLE documents (id serial PRIMARY KEY, rank int, body text)", "CREATE TABLE reports (id int)")
		reader := s.openSession()
		// scanDuringInserts leaves reader in a transaction that does not conflict with the inserted rows, which are not cached.
		scanDuringInserts := func(batchCount int) {
			reader.requireRows("BEGIN")
			reader.requireRows("INSERT INTO reports SELECT count(*) FROM documents WHERE rank < 0")
			for range batchCount {
				writer.requireRows("INSERT INTO documents (rank, body) SELECT 0, repeat('x', 50000) FROM generate_series(1, 4)")
			}
			time.Sleep(10 * time.Second)
			for _, node := range s.ListNodes() {
				node.Engine.Files.SetCacheCapacity(40_000)
			}
		}
		scanDuringInserts(2)
		reader.requireRows("COMMIT")
		scanDuringInserts(50)
		reader.requireSQLState("40001", "COMMIT")
		scanDuringInserts(0)
		reader.requireRows("COMMIT")
		require.Equal(t, "[2]", reader.requireRows("SELECT count(*) FROM reports"))
	})
}
