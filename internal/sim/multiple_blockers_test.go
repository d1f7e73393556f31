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

// The counter update is older than the waiter for its row, and waits for the range lock of a retry on another node.
func TestCounterUpdateBesideQueuedWriterIsProbed(t *testing.T) {
	const decrement = "UPDATE counters SET total = total - 1 WHERE id = 0"
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		retried := s.openSession()
		for range 2 {
			retried.requireRows("BEGIN; SELECT total FROM counters WHERE id = 2")
			retried.requireRows("INSERT INTO counters VALUES (9, 0)")
			s.openSession("UPDATE counters SET total = total + 1 WHERE id = 2")
			retried.requireSQLState("40001", "COMMIT")
		}
		s.openSession("BEGIN", decrement)
		buyer := s.openSession("BEGIN", "SELECT FROM counters WHERE id = 1 FOR UPDATE")
		retried.requireRows("BEGIN; SELECT sum(total) FROM counters WHERE id < 1")
		retried.requireRows("INSERT INTO counters VALUES (9, 0)")
		lock := retried.startScript("SELECT FROM counters WHERE id = 1 FOR UPDATE")
		s.openSession().startScript("SELECT FROM counters WHERE id = 0 FOR UPDATE")
		time.Sleep(100 * time.Millisecond)
		purchase := buyer.startScript(decrement)
		time.Sleep(500 * time.Millisecond)
		require.Len(t, purchase, 1, "the deadlock must have been detected")
		require.Equal(t, "40001", getSQLState(purchase.wait(t)))
		require.NoError(t, lock.wait(t))
	})
}

func TestLockTimeoutAppliesToEachKeyShareHolder(t *testing.T) {
	const lock = "BEGIN; SELECT id FROM counters WHERE id = 1 FOR KEY SHARE"
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		var holders []sqlSession
		for range 11 {
			holders = append(holders, s.openSession(lock))
		}
		deletion := s.openSession("SET lock_timeout = '1s'").startScript("DELETE FROM counters WHERE id = 1")
		for _, holder := range holders[:10] {
			time.Sleep(200 * time.Millisecond)
			holder.requireRows("COMMIT")
		}
		time.Sleep(800 * time.Millisecond)
		require.Empty(t, deletion, "no holder has delayed the DELETE for the lock_timeout")
		time.Sleep(400 * time.Millisecond)
		require.Len(t, deletion, 1, "the lock_timeout must have expired")
		require.Equal(t, "55P03", getSQLState(deletion.wait(t)))
	})
}

func TestShortKeyShareHoldersDoNotPostponeLockTimeoutBehindIdleOne(t *testing.T) {
	const lock = "BEGIN; SELECT id FROM counters WHERE id = 1 FOR KEY SHARE"
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		for range 8 { // The holders are visited in no fixed order.
			holder, nextHolder := s.openSession(lock), s.openSession()
			idleHolder := s.openSession(lock)
			deletion := s.openSession("SET lock_timeout = '1s'").startScript("DELETE FROM counters WHERE id = 1")
			for range 7 {
				time.Sleep(200 * time.Millisecond)
				nextHolder.requireRows(lock)
				holder.requireRows("COMMIT")
				holder, nextHolder = nextHolder, holder
			}
			require.Len(t, deletion, 1, "the lock_timeout must have expired")
			require.Equal(t, "55P03", getSQLState(deletion.wait(t)))
			holder.requireRows("COMMIT")
			idleHolder.requireRows("COMMIT")
		}
	})
}
