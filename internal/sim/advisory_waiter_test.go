package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWaiterForAdvisoryLockOutlivesScaleInOfItsPartition(t *testing.T) {
	for name, begin := range map[string]string{
		"reader": "BEGIN READ ONLY; SELECT FROM counters WHERE id = 0", "writer": "BEGIN; UPDATE counters SET total = 1 WHERE id = 0",
	} {
		t.Run(name, func(t *testing.T) {
			runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
				require.Equal(t, s.nodes[2].ID, s.getView().Ranges[0].Owner)
				holder, waiter := s.openSession("SELECT pg_advisory_lock(42)"), s.openSession(begin)
				wait := waiter.startScript("SELECT pg_advisory_xact_lock(42)")
				wait.requireBlocked(t)
				startCall(func() error { return s.Admin.MovePartition(s.ctx, s.getView().Ranges[0].Id, s.nodes[1].ID) })
				time.Sleep(10 * time.Second)
				require.Equal(t, s.nodes[1].ID, s.getView().Ranges[0].Owner)
				s.nodes[2].Leave()
				WaitUntil(t, "the node has left", s.nodes[2].Process.IsDead)
				wait.requireBlocked(t)
				require.Equal(t, "[t]", holder.requireRows("SELECT pg_advisory_unlock(42)"))
				require.NoError(t, wait.wait(t))
				require.Equal(t, "[f]", holder.requireRows("SELECT pg_try_advisory_lock(42)"))
				waiter.requireRows("COMMIT")
				require.Equal(t, "[t]", holder.requireRows("SELECT pg_try_advisory_lock(42)"))
			})
		})
	}
}

func TestWaiterForSessionLevelHolderKeepsItsPosition(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		for _, id := range []string{"0", "2"} { // the owner of the lock is another node, then the coordinator
			for _, function := range []string{"pg_advisory_xact_lock", "pg_advisory_xact_lock_shared"} {
				holder, first, second := s.openSession("SELECT pg_advisory_lock(42)"), s.openSession("BEGIN; SELECT FROM counters WHERE id = "+id), s.openSession()
				firstWait := first.startScript("SELECT " + function + "(42)")
				firstWait.requireBlocked(t)
				secondWait := second.startScript("SELECT pg_advisory_lock(42)")
				secondWait.requireBlocked(t)
				holder.requireRows("SELECT pg_advisory_unlock(42)")
				secondWait.requireBlocked(t)
				require.NoError(t, firstWait.wait(t))
				first.requireRows("COMMIT")
				require.NoError(t, secondWait.wait(t))
				second.requireRows("SELECT pg_advisory_unlock(42)")
			}
		}
	})
}

func TestFailedUpgradeKeepsSharedAdvisoryLock(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		holder := s.openSession("SELECT pg_advisory_lock_shared(42)")
		upgrader := s.openSession("SET lock_timeout = '1s'", "BEGIN", "SELECT pg_advisory_xact_lock_shared(42)", "SAVEPOINT nested")
		upgrader.requireSQLState("55P03", "SELECT pg_advisory_xact_lock(42)")
		holder.requireRows("SELECT pg_advisory_unlock_shared(42)")
		require.Equal(t, "[f]", holder.requireRows("SELECT pg_try_advisory_lock(42)"))
	})
}

func TestLostRequestLeavesOnlyEarlierSessionLocks(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		session := s.openSession("SELECT pg_advisory_lock(1)", "BEGIN", "SELECT FROM counters WHERE id = 0")
		lost := session.startScript("SELECT pg_advisory_lock(2), pg_advisory_lock_shared(3), pg_sleep(60)")
		time.Sleep(time.Second)
		other := s.openSession("SELECT pg_advisory_lock(4)")
		s.nodes[0].Process.Kill(false)
		require.Equal(t, "40001", getSQLState(lost.wait(t)))
		time.Sleep(3 * time.Second)
		require.Equal(t, "[f][t][t][f]", s.openSession().requireRows("SELECT pg_try_advisory_lock(generate_series) FROM generate_series(1, 4)"))
		require.Equal(t, "[t]", session.requireRows("ROLLBACK; SELECT pg_advisory_unlock(1)"))
		require.Equal(t, "[t]", other.requireRows("SELECT pg_advisory_unlock(4)"))
	})
}
