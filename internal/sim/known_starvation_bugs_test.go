package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/kv"
)

// These tests pass while their bugs show.

func TestKnownBugOverloadedNodeAbortsProtectedRetry(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		retry := s.beginWith(s.nodes[1], kv.Options{IsRerunnable: true, MoveProtection: time.Minute}).put(0, 1)
		time.AfterFunc(300*time.Millisecond, s.nodes[0].ReportOverload)
		s.move(encodeRoute(0), s.nodes[2])
		var retryErr *kv.RetryError
		require.ErrorAs(t, retry.commit(), &retryErr)
		require.Equal(t, kv.Move, retryErr.Cause)
	})
}

func TestKnownBugLateReadOnlyAfterChangedReadGetsConflict(t *testing.T) {
	runSQLScenario(t, func(_ *testing.T, s *sqlScenario) {
		reader := s.openSession("BEGIN", "SELECT total FROM counters WHERE id = 0")
		s.openSession("UPDATE counters SET total = 1")
		reader.requireSQLState("40001", "SET TRANSACTION READ ONLY; SELECT total FROM counters WHERE id = 1")
	})
}
