package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/cluster"
)

func runLossyNode(t *testing.T, seed uint64, lossProbability float64, test func(*testing.T, *scenario)) {
	Run(t, Options{Seed: seed, NodeCount: 4}, func(t *testing.T, c *Cluster) {
		s := &scenario{Cluster: c, t: t, nodes: c.ListNodes()}
		time.Sleep(2 * time.Second)
		s.nodes[0].Process.DegradeLink(0, lossProbability)
		test(t, s)
	})
}

func TestLossyNodeIsNoticedPromptly(t *testing.T) {
	const runCount = 20
	var totalTime time.Duration
	for seed := range uint64(runCount) {
		runLossyNode(t, seed, 0.1, func(_ *testing.T, s *scenario) {
			start := time.Now()
			s.waitForState(s.nodes[0], cluster.NodeState_DRAINING)
			totalTime += time.Since(start)
		})
	}
	t.Logf("mean time until the drain: %v", totalTime/runCount)
	require.Less(t, totalTime/runCount, 5*time.Second)
}

func TestBriefLossReplacesNoNode(t *testing.T) {
	runLossyNode(t, *firstSeed, 0, func(t *testing.T, s *scenario) {
		for range 5 {
			s.nodes[0].Process.DegradeLink(minRetransmissionTimeout, 0)
			time.Sleep(cluster.HeartbeatInterval)
			s.nodes[0].Process.DegradeLink(0, 0)
			time.Sleep(2 * time.Second)
		}
		require.Equal(t, cluster.NodeState_SERVING, s.getView().GetNode(s.nodes[0].ID).State)
	})
}
