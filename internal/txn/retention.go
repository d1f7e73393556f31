package txn

import (
	"maps"
	"time"

	"spate/internal/cluster"
	"spate/internal/hlc"
	"spate/internal/rpc"
)

const (
	// A coordinator asks every node to keep the versions of a fixed snapshot from retentionDelay after it was taken, which
	// is well within versionRetention. It repeats that every retentionInterval, and a request lasts for retentionLifetime.
	retentionDelay    = 200 * time.Millisecond
	retentionInterval = time.Second
	retentionLifetime = 3 * retentionInterval
)

// retentionState holds the snapshots that this node keeps for others, and has asked others to keep. Engine.mu guards it.
type retentionState struct {
	byCoordinator map[uint64]retainedSnapshot
	// The last requests were sent at sentAt, for sentSnapshot, to the nodes below sentNextNode.
	sentAt       time.Time
	sentSnapshot hlc.Timestamp
	sentNextNode uint64
}

type retainedSnapshot struct {
	snapshot  hlc.Timestamp
	expiresAt time.Time
}

// retainFixedSnapshots keeps the fixed snapshots of this node's transactions readable wherever their partitions are or
// go. It also verifies their rounds while the cluster is unlikely to have changed. It requires e.mu.
func (e *Engine) retainFixedSnapshots(view *cluster.View) {
	state, now, oldest := &e.retention, time.Now(), hlc.Max
	maps.DeleteFunc(state.byCoordinator, func(_ uint64, retained retainedSnapshot) bool { return now.After(retained.expiresAt) })
	for _, p := range e.active {
		if p.txn == nil || p.txn.round == nil {
			continue
		}
		age := now.Sub(p.txn.round.endedAt)
		if age >= sweepInterval {
			e.startVerification(p.txn.round)
		}
		if age >= retentionDelay {
			oldest = min(oldest, p.snapshot)
		}
	}
	isDue := now.Sub(state.sentAt) >= retentionInterval || view.NextNodeId != state.sentNextNode || oldest < state.sentSnapshot
	if oldest == hlc.Max || !isDue {
		return
	}
	state.sentAt, state.sentSnapshot, state.sentNextNode = now, oldest, view.NextNodeId
	for _, node := range view.Nodes {
		if node.Id != e.Node && node.IsLive() {
			e.send(node.Id, methodRetainVersions, &Retention{Coordinator: e.Node, Snapshot: oldest})
		}
	}
}

func (e *Engine) handleRetention(_ rpc.Request, retention *Retention) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.retention.byCoordinator[retention.Coordinator] = retainedSnapshot{retention.Snapshot, time.Now().Add(retentionLifetime)}
}

// getRetainedSnapshot returns the oldest snapshot that other nodes need, or hlc.Max. It requires e.mu.
func (e *Engine) getRetainedSnapshot() hlc.Timestamp {
	oldest := hlc.Max
	for _, retained := range e.retention.byCoordinator {
		oldest = min(oldest, retained.snapshot)
	}
	return oldest
}
