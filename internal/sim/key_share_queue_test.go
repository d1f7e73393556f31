package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	shareCounterKey = "SELECT id FROM counters WHERE id = 1 FOR KEY SHARE"
	resetCounter    = "UPDATE counters SET total = 0 WHERE id = 1"
	deleteCounter   = "DELETE FROM counters WHERE id = 1"
)

func TestKeyShareHolderQueuesBehindOlderUpdate(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		holder, older := s.openSession("BEGIN", resetCounter), s.openSession("BEGIN")
		olderUpdate := older.startScript(resetCounter)
		olderUpdate.requireBlocked(t)
		youngerUpdate := s.openSession("BEGIN", shareCounterKey).startScript(resetCounter)
		youngerUpdate.requireBlocked(t)
		holder.requireRows("COMMIT")
		require.NoError(t, olderUpdate.wait(t))
		youngerUpdate.requireBlocked(t)
		older.requireRows("COMMIT")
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

func TestKeyShareHolderUpdatesRowWhileDeletionWaits(t *testing.T) {
	for _, coordinatorID := range []string{"0", "1"} {
		runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
			deleter := s.openSession("BEGIN", "SELECT FROM counters WHERE id = "+coordinatorID)
			sharer := s.openSession("BEGIN", shareCounterKey)
			deletion := deleter.startScript(deleteCounter)
			deletion.requireBlocked(t)
			sharer.requireRows(resetCounter)
			sharer.requireRows("COMMIT")
			require.NoError(t, deletion.wait(t))
		})
	}
}

func TestKeyShareBypassesDeletionOnlyWhileItsFirstHoldersRemain(t *testing.T) {
	for _, excluder := range []string{
		deleteCounter, "SELECT FROM counters WHERE id = 1 FOR UPDATE", "UPDATE counters SET id = 99 WHERE id = 1", "UPDATE counters SET code = 99 WHERE id = 1",
		"INSERT INTO counters VALUES (1) ON CONFLICT (id) DO UPDATE SET code = 99",
	} {
		runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
			s.openSession("ALTER TABLE counters ADD code int UNIQUE")
			first := s.openSession("BEGIN", shareCounterKey)
			exclusion := s.openSession().startScript(excluder)
			exclusion.requireBlocked(t)
			second := s.openSession("BEGIN", shareCounterKey)
			first.requireRows("COMMIT")
			exclusion.requireBlocked(t)
			third := s.openSession("BEGIN").startScript(shareCounterKey)
			third.requireBlocked(t)
			second.requireRows("COMMIT")
			require.NoError(t, exclusion.wait(t))
			require.NoError(t, third.wait(t))
		})
	}
}

// Each victim retries on a new connection, which knows nothing of its conflicts.
func TestReconnectingVictimsDoNotStarveOldestTransaction(t *testing.T) {
	const update = "UPDATE counters SET total = total * 2 WHERE id = 2"
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		oldest, victim := s.openSession("BEGIN", update), s.openSession("BEGIN", shareCounterKey)
		deletion := oldest.startScript(deleteCounter + "; COMMIT")
		deletion.requireBlocked(t)
		second := s.openSession("BEGIN", shareCounterKey)
		victim.requireSQLState("40001", update)
		deletion.requireBlocked(t)
		third := s.openSession("BEGIN").startScript(shareCounterKey)
		third.requireBlocked(t)
		second.requireSQLState("40001", update)
		require.NoError(t, deletion.wait(t))
		require.NoError(t, third.wait(t))
	})
}

// PostgreSQL grants these locks too.
func TestKeyShareWithNowaitBypassesWaitingDeletion(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		holder := s.openSession("BEGIN", shareCounterKey)
		deletion := s.openSession().startScript(deleteCounter)
		for range 3 {
			deletion.requireBlocked(t)
			successor := s.openSession("BEGIN", shareCounterKey+" NOWAIT")
			holder.requireRows("COMMIT")
			holder = successor
		}
		holder.requireRows("COMMIT")
		require.NoError(t, deletion.wait(t))
	})
}

// See journal/decisions/queue-rule.md.
func TestKnownBugUpdateOfKeyShareHolderDeadlocksWithWaitingKeyChange(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		changer := s.openSession("BEGIN", "SELECT FROM counters WHERE id = 0")
		sharer := s.openSession("BEGIN", shareCounterKey)
		change := changer.startScript("UPDATE counters SET id = 99 WHERE id = 1")
		change.requireBlocked(t)
		sharer.requireSQLState("40001", resetCounter)
		require.NoError(t, change.wait(t))
	})
}
