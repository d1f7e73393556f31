package sim

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCatalogReadThatYieldsConflictsOnlyWithChangeOfItsResult(t *testing.T) {
	for table, expectedSQLState := range map[string]string{"unrelated": "", "shelves": "40001"} {
		runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
			writer := s.openSession("BEGIN", "SELECT count(*) FROM pg_class WHERE relname = ANY ('{counters,shelves}')", "INSERT INTO counters VALUES (5, 0)")
			s.openSession("CREATE TABLE " + table + " ()")
			require.Equal(t, expectedSQLState, getSQLState(writer.startScript("COMMIT").wait(t)), table)
		})
	}
}
