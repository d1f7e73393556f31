package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/kv/tuning"
)

// In each attempt of a transaction that has undone a decrement, another one assigns the counter and rolls back.
func TestUndoneReservationCausesNoLivelock(t *testing.T) {
	for _, switches := range []tuning.Switches{{}, tuning.NewSwitches(tuning.Disable(tuning.RetryLocks))} {
		options := getScenarioOptions()
		options.Switches = switches
		runSQLScenarioWithOptions(t, options, func(t *testing.T, s *sqlScenario) {
			first, second := s.openSession("UPDATE counters SET total = 5"), s.openSession()
			for attemptCount, isCommitted := 0, false; !isCommitted; attemptCount++ {
				require.Less(t, attemptCount, 10, switches)
				first.mustRunScript("BEGIN; SAVEPOINT s; UPDATE counters SET total = total - 1 WHERE id = 0 AND total >= 1; ROLLBACK TO s")
				assignment := second.startScript("BEGIN; SELECT FROM counters WHERE id = 0 FOR UPDATE; UPDATE counters SET total = 0 WHERE id = 0; ROLLBACK")
				time.Sleep(convergenceDelay)
				isCommitted = first.startScript("INSERT INTO counters VALUES (3, 0); COMMIT").wait(t) == nil
				first.mustRunScript("ROLLBACK")
				require.NoError(t, assignment.wait(t))
			}
		})
	}
}
