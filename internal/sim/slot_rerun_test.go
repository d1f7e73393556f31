package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/history"
)

// Without its call, the server would run each request again after the conflict. A second call would give 42710 or 42704.
func TestSlotFunctionIsNotRepeatedByRerun(t *testing.T) {
	const read, write = "SELECT total FROM counters WHERE id = 1; SELECT ", "; SELECT pg_sleep(2); UPDATE counters SET total = 2 * total WHERE id = 1"
	options := getScenarioOptions()
	options.HistoryPeriod = history.DefaultPeriod
	runSQLScenarioWithOptions(t, options, func(t *testing.T, s *sqlScenario) {
		writer := s.openSession()
		for _, test := range []struct{ call, expectedState, expectedSlotCount string }{
			{"1", "", "[0]"},
			{"pg_create_logical_replication_slot('consumer', 'pgoutput')", "40001", "[1]"},
			{"pg_drop_replication_slot('consumer')", "40001", "[0]"},
		} {
			call := s.openSession().startScript(read + test.call + write)
			time.Sleep(time.Second)
			writer.requireRows("UPDATE counters SET total = total + 1 WHERE id = 1")
			require.Equal(t, test.expectedState, getSQLState(call.wait(t)), test.call)
			require.Equal(t, test.expectedSlotCount, writer.requireRows("SELECT count(*) FROM pg_replication_slots"), test.call)
		}
	})
}
