package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"spate/internal/kv"
)

func TestLockOfDisconnectedCoordinatorChangesNoResult(t *testing.T) {
	const lockRow = "SELECT id FROM counters WHERE id = 1 FOR UPDATE"
	for _, probe := range []string{
		lockRow + " NOWAIT", lockRow + " SKIP LOCKED", "SET LOCAL lock_timeout = 1; " + lockRow,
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

// See journal/bugs/locks/lock-of-abandoned-attempt.md.
func TestKnownBugRetrySkipsLockWhoseAbortIsDelayed(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		first := s.begin(s.nodes[0])
		first.read(1, kv.Exclusive)
		s.nodes[0].Process.SetCut(s.nodes[1].Process, true)
		first.Rollback()

		retry := s.beginWith(s.nodes[2], kv.Options{Priority: first.GetPriority()})
		value, err := retry.Get(s.ctx, getAccountKey(1), kv.ReadOptions{Mode: kv.Exclusive, Wait: kv.Skip})
		require.NoError(t, err)
		require.Nil(t, value, "the retry has locked the row, so the bug is fixed")
		s.nodes[0].Process.SetCut(s.nodes[1].Process, false)
	})
}
