package sim

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCopyToConflictsOnlyOnListedColumns(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		s.openSession(createTickets)
		for _, test := range []struct{ write, expectedState string }{
			{"UPDATE tickets SET buyer = 1 WHERE id = 1", ""},
			{"UPDATE tickets SET stock = 5 WHERE id = 9", "40001"},
			{"DELETE FROM tickets WHERE id = 9", "40001"},
			{"INSERT INTO tickets VALUES (500)", "40001"},
		} {
			reader := s.openSession("BEGIN", "UPDATE counters SET total = total + 1 WHERE id = 0")
			var output strings.Builder
			_, err := reader.conn.CopyTo(s.ctx, &output, "COPY tickets (stock, id) TO STDOUT")
			require.NoError(t, err)
			require.True(t, strings.HasPrefix(output.String(), "0\t0\n0\t1\n"))
			s.openSession(test.write)
			reader.requireSQLState(test.expectedState, "COMMIT -- "+test.write)
		}
	})
}
