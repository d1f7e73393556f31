package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// lockNote is the first statement of a transaction that the node of addCoordinator coordinates.
const lockNote = "BEGIN; SELECT FROM notes WHERE name = 'b' FOR UPDATE"

// addCoordinator starts a node, and gives it the only row of notes.
func (s *sqlScenario) addCoordinator() {
	nodeCount := len(s.ListNodes()) + 1
	require.NoError(s.t, s.Admin.Scale(s.ctx, uint32(nodeCount)))
	WaitUntil(s.t, "another node is live", func() bool { return len(s.ListNodes()) == nodeCount })
	s.client.mustRunScript("CREATE TABLE IF NOT EXISTS notes (name text PRIMARY KEY); INSERT INTO notes VALUES ('b') ON CONFLICT DO NOTHING")
	s.client.mustRunScript("SELECT spate_split('notes', 'a')")
	view, err := s.State.Refresh(s.ctx)
	require.NoError(s.t, err)
	added := s.ListNodes()[nodeCount-1]
	s.move(view.Ranges[len(view.Ranges)-1].Start, added)
	time.Sleep(convergenceDelay)
}

func TestLockTableCoversNewNode(t *testing.T) {
	const lockRow, write, lockWeakly = "SELECT FROM counters WHERE id = 1 FOR UPDATE", "INSERT INTO counters VALUES (7, 0)", "LOCK counters IN ACCESS SHARE MODE"
	for mode, conflictCount := range map[string]int{"SHARE": 1, "EXCLUSIVE": 2, "ACCESS EXCLUSIVE": 3} {
		t.Run(mode, func(t *testing.T) {
			runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
				holder := s.openSession("BEGIN; SAVEPOINT unlocked", "LOCK counters IN "+mode+" MODE")
				s.addCoordinator()
				user := s.openSession("SET lock_timeout = '100ms'")
				for index, statement := range []string{write, lockRow, lockWeakly} {
					if user.requireRows(lockNote); index < conflictCount {
						user.requireSQLState("55P03", statement)
					} else {
						user.requireRows(statement)
					}
					user.requireRows("ROLLBACK")
				}
				user.requireRows("RESET lock_timeout")
				user.requireRows(lockNote)
				user.requireSQLState("55P03", "LOCK counters IN ROW EXCLUSIVE MODE NOWAIT")
				user.requireRows("ROLLBACK")
				user.requireRows(lockNote)
				pending := user.startScript(write)
				pending.requireBlocked(t)
				holder.requireRows("COMMIT")
				require.NoError(t, pending.wait(t))
				user.requireRows("COMMIT")
			})
		})
	}
}

func TestLockTableCoversNodeThatJoinsDuringItsWait(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		writer, holder := s.openSession("BEGIN", "UPDATE counters SET total = 1 WHERE id = 2"), s.openSession("BEGIN")
		lock := holder.startScript("LOCK counters")
		lock.requireBlocked(t)
		s.addCoordinator()
		writer.requireRows("COMMIT")
		require.NoError(t, lock.wait(t))
		s.openSession("SET lock_timeout = '100ms'", lockNote).requireSQLState("55P03", "SELECT FROM counters WHERE id = 1 FOR UPDATE")
	})
}

func TestDeadlockWithEarlierLockTableIsDetected(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		holder := s.openSession("BEGIN", "LOCK counters")
		s.addCoordinator()
		user := s.openSession(lockNote)
		pending := holder.startScript("SELECT FROM notes WHERE name = 'b' FOR UPDATE")
		pending.requireBlocked(t)
		user.requireSQLState("40001", "SELECT FROM counters WHERE id = 1 FOR UPDATE")
		require.NoError(t, pending.wait(t))
	})
}

func TestEarlierLockTableEndsWithItsNodes(t *testing.T) {
	for victim := range 3 {
		t.Run(fmt.Sprint(victim), func(t *testing.T) {
			runSQLScenario(t, func(_ *testing.T, s *sqlScenario) {
				holder := s.openSession("BEGIN", "LOCK counters")
				s.addCoordinator()
				s.nodes[victim].Process.Kill(false)
				s.waitForOwner(int64(victim), s.nodes[victim])
				holder.requireSQLState("40001", "COMMIT")
				s.openSession(lockNote, "SELECT FROM counters WHERE id = 1 FOR UPDATE", "COMMIT")
			})
		})
	}
}
