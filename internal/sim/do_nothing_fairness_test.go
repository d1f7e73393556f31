package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// In a retry, DO NOTHING locks the existing row, so overlapping retries could starve a DELETE.
func TestDoNothingOfRetryDoesNotBypassWaitingDelete(t *testing.T) {
	const insert = "INSERT INTO tickets VALUES (1) ON CONFLICT DO NOTHING"
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		deleter := s.openSession(createTickets, "BEGIN", "SELECT FROM tickets WHERE id = 2")
		holder, younger := s.openRetry(), s.openRetry()
		holder.requireRows(insert)
		deletion := deleter.startScript("DELETE FROM tickets WHERE id = 1")
		time.Sleep(200 * time.Millisecond)
		require.Empty(t, deletion, "the DELETE must wait for the first retry")
		youngerInsert := younger.startScript(insert)
		time.Sleep(100 * time.Millisecond)
		holder.requireRows("ROLLBACK")
		time.Sleep(200 * time.Millisecond)
		require.NotEmpty(t, deletion, "the DELETE must not wait for the second retry")
		require.NoError(t, deletion.wait(t))
		deleter.requireRows("COMMIT")
		require.NoError(t, youngerInsert.wait(t))
		younger.requireSQLState("40001", "UPDATE counters SET total = 1 WHERE id = 0; COMMIT")
	})
}
