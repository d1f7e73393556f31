package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const scanForLockedRow = "SELECT id FROM counters WHERE id > 0 AND id < 2 LIMIT 1 FOR UPDATE SKIP LOCKED"

func TestLockOfDisconnectedCoordinatorChangesNoResult(t *testing.T) {
	const lockRow = "SELECT id FROM counters WHERE id = 1 FOR UPDATE"
	for _, probe := range []string{
		lockRow + " NOWAIT", lockRow + " SKIP LOCKED", "SET LOCAL lock_timeout = 1; " + lockRow, scanForLockedRow,
	} {
		t.Run(probe, func(t *testing.T) {
			runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
				holder := s.openSession("BEGIN; SELECT FROM counters WHERE id = 0 FOR UPDATE; " + lockRow)
				other := s.openSession("BEGIN; SELECT FROM counters WHERE id = 2")
				s.nodes[0].Process.ResetConnections(s.nodes[1].Process)
				require.Equal(t, "[1]", other.requireRows(probe))
				holder.requireSQLState("40001", "COMMIT")
			})
		})
	}
}

func TestTableLockOfDisconnectedCoordinatorDoesNotFailNowait(t *testing.T) {
	runSQLScenario(t, func(_ *testing.T, s *sqlScenario) {
		s.openSession("BEGIN; SELECT FROM counters WHERE id = 0 FOR UPDATE; LOCK TABLE counters")
		other := s.openSession("BEGIN; SELECT FROM counters WHERE id = 1")
		for _, node := range s.nodes[1:] {
			s.nodes[0].Process.ResetConnections(node.Process)
		}
		other.requireRows("LOCK TABLE counters IN ROW SHARE MODE NOWAIT")
	})
}

func TestSessionDoesNotMeetLocksOfItsEarlierTransaction(t *testing.T) {
	const lockRow = "SELECT id FROM counters WHERE id = 1 FOR UPDATE"
	for _, test := range []struct{ lock, probe, expected string }{
		{lockRow, lockRow + " NOWAIT", "[1]"},
		{lockRow, lockRow + " SKIP LOCKED", "[1]"},
		{lockRow, scanForLockedRow, "[1]"},
		{lockRow, "SET LOCAL lock_timeout = 1; " + lockRow, "[1]"},
		{"LOCK TABLE counters", "LOCK TABLE counters IN ROW SHARE MODE NOWAIT", ""},
	} {
		t.Run(test.probe, func(t *testing.T) {
			runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
				session := s.openSession("BEGIN; SELECT FROM counters WHERE id = 0 FOR UPDATE; " + test.lock)
				s.nodes[0].Process.SetCut(s.nodes[1].Process, true)
				session.requireRows("ROLLBACK")
				time.AfterFunc(200*time.Millisecond, func() { s.nodes[0].Process.SetCut(s.nodes[1].Process, false) })
				session.requireRows("BEGIN; SELECT FROM counters WHERE id = 1")
				require.Equal(t, test.expected, session.requireRows(test.probe))
			})
		})
	}
}
