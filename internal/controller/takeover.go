package controller

import (
	"bytes"
	"slices"
	"time"

	"spate/internal/base/ctxtime"
	"spate/internal/cluster"
)

// Takeover describes the nodes that were staged for an upgrade. Losing it costs only their warm caches.
type Takeover struct {
	// SuccessorTokens maps a sealed node to the cluster.Node.Token of the one that has cached its files.
	SuccessorTokens map[uint64][]byte
	SwitchedAt      time.Time
}

// stagedRegistrationTimeout is how long a takeover waits for the staged nodes. Until then, no instance is started or stopped.
const stagedRegistrationTimeout = 1500 * time.Millisecond

func (t *Takeover) isAwaitingNodes() bool {
	return time.Since(t.SwitchedAt) < stagedRegistrationTimeout
}

// findStagedSuccessor returns 0 unless the staged successor of node can take its ranges.
func (l *leader) findStagedSuccessor(state *cluster.State, node uint64) uint64 {
	token := l.Takeover.SuccessorTokens[node]
	index := slices.IndexFunc(state.Nodes, func(candidate *cluster.Node) bool {
		return token != nil && bytes.Equal(candidate.Token, token) && candidate.State == cluster.NodeState_SERVING && l.monitor.isHealthy(candidate.Id)
	})
	if index < 0 {
		return 0
	}
	return state.Nodes[index].Id
}

func (l *leader) waitForStagedSuccessor(node uint64) {
	for l.Takeover.SuccessorTokens[node] != nil && l.Takeover.isAwaitingNodes() {
		if l.findStagedSuccessor(l.client.GetView().State, node) != 0 || !ctxtime.Sleep(l.ctx, tickInterval) {
			return
		}
	}
}
