package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	shareCounterKey = "SELECT id FROM counters WHERE id = 1 FOR KEY SHARE"
	resetCounter    = "UPDATE counters SET total = 0 WHERE id = 1"
)

// FOR KEY SHARE never queues, so a series of such transactions starves the older update.
func TestKnownBugKeyShareHolderOvertakesOlderUpdate(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		holder, older := s.openSession("BEGIN", resetCounter), s.openSession("BEGIN")
		olderUpdate := older.startScript(resetCounter)
		olderUpdate.requireBlocked(t)
		youngerUpdate := s.openSession("BEGIN", shareCounterKey).startScript(resetCounter)
		youngerUpdate.requireBlocked(t)
		holder.requireRows("COMMIT")
		olderUpdate.requireBlocked(t)
		require.NoError(t, youngerUpdate.wait(t))
	})
}

func TestKeyShareHolderPrecedesDeletionThatWaitsForIt(t *testing.T) {
	for name, isDeletionFirst := range map[string]bool{"deletion queues first": true, "update queues first": false} {
		t.Run(name, func(t *testing.T) {
			runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
				deleter := s.openSession("BEGIN", "SELECT FROM counters WHERE id = 0")
				holder, sharer := s.openSession("BEGIN", resetCounter), s.openSession("BEGIN", shareCounterKey)
				var update pendingCall
				if !isDeletionFirst {
					update = sharer.startScript(resetCounter)
					update.requireBlocked(t)
				}
				deletion := deleter.startScript("DELETE FROM counters WHERE id = 1")
				deletion.requireBlocked(t)
				if isDeletionFirst {
					update = sharer.startScript(resetCounter)
					update.requireBlocked(t)
				}
				holder.requireRows("COMMIT")
				time.Sleep(time.Second)
				require.Len(t, update, 1)
				require.NoError(t, update.wait(t))
				sharer.requireRows("COMMIT")
				require.NoError(t, deletion.wait(t))
			})
		})
	}
}

// See journal/bug-waiting-delete-deadlocks-key-share-holder.md.
func TestKnownBugUpdateOfKeyShareHolderDeadlocksWithWaitingDeletion(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		deleter := s.openSession("BEGIN", "SELECT FROM counters WHERE id = 0")
		sharer := s.openSession("BEGIN", shareCounterKey)
		deletion := deleter.startScript("DELETE FROM counters WHERE id = 1")
		deletion.requireBlocked(t)
		sharer.requireSQLState("40001", resetCounter)
		sharer.requireRows("ROLLBACK")
		require.NoError(t, deletion.wait(t))
	})
}
