package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// These tests are expected to fail: each passes while its bug shows.

// See journal/bug-controller-cut-from-nodes-blocks-failover.md.
func TestKnownBugControllerWithoutStandbyAndProxiesKeepsTerm(t *testing.T) {
	options := getScenarioOptions()
	options.OmitsWitnesses = true
	runScenarioWithOptions(t, options, func(t *testing.T, s *scenario) {
		others := []*Process{s.getStandby(), s.StartProxy().Process}
		time.Sleep(time.Second)
		term := s.getView().Term
		s.setFirewall([]*Process{s.getActiveController()}, others, true)
		time.Sleep(20 * time.Second)
		require.Equal(t, term, s.getView().Term)
		status, err := s.Admin.GetStatus(s.ctx)
		require.NoError(t, err)
		require.Empty(t, status.Proxies)
	})
}

// See journal/bug-proxy-without-storage-misses-takeover.md.
func TestKnownBugProxyWithoutStorageStaysBehindDeltaHistory(t *testing.T) {
	const deltaHistoryLength = 256
	runSQLScenario(t, func(_ *testing.T, s *sqlScenario) {
		session, version := s.openSession(), s.getView().Version
		s.proxy.SetCutFromStorage(true)
		s.proxy.SetTwoWayCuts(s.ListControllers(), true)
		for moveCount := 0; s.getView().Version < version+deltaHistoryLength+16; moveCount++ {
			s.move(encodeRoute(0), s.nodes[moveCount%2])
		}
		s.proxy.SetTwoWayCuts(s.ListControllers(), false)
		s.KillNodes()
		s.requireAmounts(0, 0, 0)
		time.Sleep(5 * time.Second)
		session.requireSQLState("40001", "SELECT total FROM counters WHERE id = 0")
		s.proxy.SetCutFromStorage(false)
		time.Sleep(5 * time.Second)
		session.requireRows("SELECT total FROM counters WHERE id = 0")
	})
}
