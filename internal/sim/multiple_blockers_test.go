package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The first session waits for two others, of which only the second waits for it.
func TestIdleBlockerHidesNoDeadlock(t *testing.T) {
	const lock = "SELECT FROM other FOR UPDATE"
	for name, test := range map[string]struct{ hold, wait string }{
		"FOR KEY SHARE": {"SELECT id FROM counters WHERE id = 1 FOR KEY SHARE", "DELETE FROM counters WHERE id = 1"},
		"ADD COLUMN":    {"INSERT INTO counters VALUES (nextval('ids'), 0) RETURNING *", addNote},
	} {
		t.Run(name, func(t *testing.T) {
			runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
				s.openSession("CREATE TABLE other (id int PRIMARY KEY)", "INSERT INTO other VALUES (1)", "CREATE SEQUENCE ids START 10")
				waiter := s.openSession("BEGIN", lock)
				idleHolder, waitingHolder := s.openSession("BEGIN", test.hold), s.openSession("BEGIN", test.hold)
				wait := waiter.startScript(test.wait)
				wait.requireBlocked(t)
				deadlockedRequest := waitingHolder.startScript(lock)
				time.Sleep(2 * time.Second)
				require.Len(t, deadlockedRequest, 1, "the deadlock must have been detected")
				require.Equal(t, "40001", getSQLState(deadlockedRequest.wait(t)))
				wait.requireBlocked(t)
				idleHolder.requireRows("COMMIT")
				require.NoError(t, wait.wait(t))
			})
		})
	}
}
