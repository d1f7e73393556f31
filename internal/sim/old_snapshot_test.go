package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/kv/keys"
)

func TestOldSnapshotLoadsHistoryOfManyRowsAtOnce(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		const rewriteRows = "UPDATE counters SET total = total + 1, note = repeat(md5(random()::text), 60)"
		writer := s.openSession("ALTER TABLE counters ADD note text", "INSERT INTO counters SELECT generate_series(3, 999), 0", rewriteRows)
		reader := s.openSession("BEGIN READ ONLY", "SELECT total FROM counters WHERE id = 0")
		for range 3 {
			writer.requireRows(rewriteRows)
		}
		time.Sleep(8 * time.Second)
		s.move(keys.AppendInteger(s.group, 2), s.nodes[1])
		startedAt := time.Now()
		require.Equal(t, "[1000]", reader.requireRows("SELECT sum(total) FROM counters"))
		require.Less(t, time.Since(startedAt), 3*time.Second) // in virtual time
	})
}
