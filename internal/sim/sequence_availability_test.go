package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFirstNextvalAfterMoveNeedsNeitherControllerNorUnrelatedNode(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		session := s.openSession("CREATE SEQUENCE numbers", formatNextval(0))
		s.move(allocatorRoute, s.nodes[1])
		time.Sleep(time.Second)
		session.requireRows("BEGIN; SELECT FROM counters WHERE id = 0")
		defer s.pauseWithoutFailover()()
		require.Greater(t, session.requireInteger(formatNextval(0)), int64(1))
		session.requireRows("COMMIT")
	})
}

func TestNextvalWaitsAtMostTwoSecondsForAnnouncement(t *testing.T) {
	for _, cutDuration := range []time.Duration{0, 700 * time.Millisecond, 1200 * time.Millisecond} {
		runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
			session := s.openSession("CREATE SEQUENCE numbers", formatNextval(0))
			defer s.holdViews(s.nodes[0].Process).release()
			s.move(allocatorRoute, s.nodes[1])
			session.requireRows("BEGIN; SELECT FROM counters WHERE id = 2")
			s.pauseAllControllers()
			s.nodes[2].Process.SetCut(s.nodes[1].Process, true)
			time.AfterFunc(cutDuration, func() { s.nodes[2].Process.SetCut(s.nodes[1].Process, false) })
			startedAt := time.Now()
			session.requireSQLState("40001", formatNextval(2))
			require.Less(t, time.Since(startedAt), 2*time.Second, "cutDuration=%v", cutDuration)
		})
	}
}
