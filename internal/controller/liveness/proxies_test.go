package liveness

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLocalProxyConfirmsLossOnlyWithoutRemoteProxies(t *testing.T) {
	silent := []uint64{1, 2}
	for name, test := range map[string]struct {
		proxyCount        int
		connectedDuration time.Duration
		report, expected  []uint64
	}{
		"only proxy":               {1, 5 * time.Second, silent, silent},
		"proxy reaches the nodes":  {1, 5 * time.Second, nil, nil},
		"remote proxy is cut off":  {2, 5 * time.Second, silent, nil},
		"term starts during a cut": {1, 0, silent, nil},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(3)
			s.localProxyCount, s.proxyReports = 1, make([][]uint64, test.proxyCount)
			s.advanceTime(test.connectedDuration)
			s.setProbeResult(SlotFound)
			s.proxyReports = [][]uint64{test.report}
			require.Empty(t, s.advanceSilently(5*time.Second, len(silent)), "a standby may still take over")
			s.now = s.now.Add(time.Second) // A pause discards the reports of all proxies.
			require.Equal(t, test.expected, s.advanceSilently(7*time.Second, len(silent)))
			require.Empty(t, s.advanceSilently(time.Minute, len(silent)))
		})
	}
}

// This test passes while the bug shows: no proxy reaches nodes 1 and 2, so the expected result is their seal.
// See journal/bug-cut-off-nodes-never-replaced-with-local-proxy.md.
func TestKnownBugTermStartedDuringCutNeverSealsWithOnlyLocalProxy(t *testing.T) {
	s := newScript(3)
	s.localProxyCount, s.proxyReports = 1, [][]uint64{{1, 2}}
	s.setProbeResult(SlotFound)
	require.Empty(t, s.advanceSilently(2*proxyMemory, 2), "the bug is fixed; require the seals of nodes 1 and 2")
	s.proxyReports = append(s.proxyReports, []uint64{1, 2})
	require.Equal(t, []uint64{1, 2}, s.advanceSilently(2*time.Second, 2), "a proxy on another machine confirms the loss")
}
