package liveness

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLocalProxyConfirmsLossOnlyIfNoProxyReachesTheNodes(t *testing.T) {
	unresponsive := []uint64{1, 2}
	for name, test := range map[string]struct {
		proxyCount        int
		connectedDuration time.Duration
		// With a sequenceStep of 0, the isolation reports are from an earlier cut.
		sequenceStep     uint64
		report, expected []uint64
	}{
		"only proxy":                                  {1, 5 * time.Second, 1, unresponsive, unresponsive},
		"proxy reaches the nodes":                     {1, 5 * time.Second, 1, nil, nil},
		"remote proxy is cut off with the nodes":      {2, 5 * time.Second, 0, unresponsive, nil},
		"remote proxy has exited":                     {2, 5 * time.Second, 1, unresponsive, unresponsive},
		"term starts during a cut":                    {1, 0, 1, unresponsive, unresponsive},
		"term starts during a cut that hides a proxy": {1, 0, 0, unresponsive, nil},
	} {
		t.Run(name, func(t *testing.T) {
			s, sequence := newScript(3), uint64(1)
			s.localProxyCount, s.proxyReports = 1, make([][]uint64, test.proxyCount)
			s.advanceTime(test.connectedDuration)
			s.getProbeResult = func(probe Probe) ProbeResult {
				require.True(t, probe.NeedsIsolationReport)
				sequence += test.sequenceStep
				s.ObserveIsolationReport(s.now, probe.Node, sequence)
				return SlotFound
			}
			s.proxyReports = [][]uint64{test.report}
			require.Empty(t, s.advanceWithoutHeartbeats(longHeartbeatTimeout, len(unresponsive)), "a standby may still take over")
			s.now = s.now.Add(time.Second) // A pause discards the reports of all proxies.
			require.Equal(t, test.expected, s.advanceWithoutHeartbeats(maxHeartbeatGap+tickInterval, len(unresponsive)))
			require.Empty(t, s.advanceWithoutHeartbeats(2*proxyMemory, len(unresponsive)))
		})
	}
}
