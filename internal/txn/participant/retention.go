package participant

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"spate/internal/base/hlc"
	"spate/internal/cluster"
	"spate/internal/rpc"
	"spate/internal/txn/clockround"
	"spate/internal/txn/wire"
)

const (
	// A coordinator asks every node to keep the versions of a fixed snapshot from retentionDelay after it was taken, which
	// is well within versionRetention. It repeats that every retentionInterval, and a request lasts for retentionLifetime.
	retentionDelay    = 200 * time.Millisecond
	retentionInterval = time.Second
	retentionLifetime = 3 * retentionInterval
)

// retentionState holds the snapshots that this node keeps for others, and has asked others to keep. The central mutex guards it.
type retentionState struct {
	startedAt     time.Time
	byCoordinator map[uint64]receivedRetention
	// historyMarks ascend. See getIdleCutoff.
	historyMarks []historyMark
	// The last requests were sent at sentAt, for sentSnapshot, to the nodes below sentNextNode.
	sentAt       time.Time
	sentSnapshot hlc.Timestamp
	sentNextNode uint64
}

type receivedRetention struct {
	snapshots  []*wire.RetainedSnapshot
	receivedAt time.Time
}

// retainFixedSnapshots keeps the fixed snapshots of this node's transactions readable wherever their partitions are or
// go. It also verifies their rounds while the cluster is unlikely to have changed. It requires the exclusive level.
func (e *Engine) retainFixedSnapshots(view *cluster.View) {
	e.mu.assertExclusive()
	state, now, oldest := &e.retention, time.Now(), hlc.Max
	maps.DeleteFunc(state.byCoordinator, func(_ uint64, retained receivedRetention) bool {
		return now.Sub(retained.receivedAt) > retentionLifetime
	})
	var snapshots []*wire.RetainedSnapshot
	for _, p := range e.listActive() {
		if p.local == nil || p.local.round == nil {
			continue
		}
		age := now.Sub(p.local.round.EndedAt)
		if age >= wire.SweepInterval {
			p.local.round.StartVerification()
		}
		hasNewOperation := p.local.hasNewOperation.Swap(false)
		if hasNewOperation || p.local.lastOperationAt.IsZero() {
			p.local.lastOperationAt = now
		}
		if age >= retentionDelay {
			oldest = min(oldest, p.snapshot)
			snapshots = append(snapshots, &wire.RetainedSnapshot{Snapshot: p.snapshot, IdleSeconds: uint64(now.Sub(p.local.lastOperationAt).Seconds())})
		}
	}
	isDue := now.Sub(state.sentAt) >= retentionInterval || view.NextNodeId != state.sentNextNode || oldest < state.sentSnapshot
	if oldest == hlc.Max || !isDue {
		return
	}
	state.sentAt = now
	state.sentSnapshot = oldest
	state.sentNextNode = view.NextNodeId
	snapshots = removeCoveredSnapshots(snapshots)
	state.byCoordinator[e.Node] = receivedRetention{snapshots, now}
	for _, node := range view.Nodes {
		if node.Id != e.Node && node.IsLive() {
			e.SendMessage(node.Id, wire.MethodRetainVersions, &wire.Retention{Coordinator: e.Node, Snapshots: snapshots})
		}
	}
}

// FixSnapshot makes all nodes retain the versions of the transaction's snapshot, unless round is nil.
func (l *Local) FixSnapshot(snapshot hlc.Timestamp, round *clockround.Round) {
	l.engine.runLocked(func() { l.snapshot, l.round = snapshot, round })
}

// ListGlobalSnapshots returns the fixed snapshots of this node's transactions whose rounds are verified, by kv.Options.SessionID.
func (e *Engine) ListGlobalSnapshots() map[uint64]hlc.Timestamp {
	e.mu.Lock()
	defer e.mu.Unlock()
	snapshots := map[uint64]hlc.Timestamp{}
	for _, p := range e.listActive() {
		if p.local == nil || p.local.round == nil {
			continue
		}
		select {
		case <-p.local.round.VerificationDone:
			if p.local.round.IsVerified {
				snapshots[p.sessionID] = p.snapshot
			}
		default:
		}
	}
	return snapshots
}

// removeCoveredSnapshots keeps a snapshot only if every older one has been idle for longer.
func removeCoveredSnapshots(snapshots []*wire.RetainedSnapshot) []*wire.RetainedSnapshot {
	slices.SortFunc(snapshots, func(a, b *wire.RetainedSnapshot) int { return cmp.Compare(a.Snapshot, b.Snapshot) })
	kept := snapshots[:1]
	for _, next := range snapshots[1:] {
		if next.IdleSeconds < kept[len(kept)-1].IdleSeconds {
			kept = append(kept, next)
		}
	}
	return kept
}

func (e *Engine) handleRetention(_ rpc.Request, retention *wire.Retention) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.retention.byCoordinator[retention.Coordinator] = receivedRetention{retention.Snapshots, time.Now()}
}

// RetainSnapshot keeps the versions of snapshot for retentionLifetime, in place of the previous one of the proxy with the random proxyID.
func (e *Engine) RetainSnapshot(proxyID uint64, snapshot *wire.RetainedSnapshot) {
	e.handleRetention(rpc.Request{}, &wire.Retention{Coordinator: proxyID, Snapshots: []*wire.RetainedSnapshot{snapshot}})
}

// getRetainedSnapshot returns the oldest snapshot of a coordinator that was used after idleCutoff, or hlc.Max.
// It requires the exclusive level.
func (e *Engine) getRetainedSnapshot(idleCutoff time.Time) hlc.Timestamp {
	if time.Since(e.retention.startedAt) < retentionLifetime {
		return 0 // a coordinator may not know this node yet
	}
	oldest := hlc.Max
	for _, retained := range e.retention.byCoordinator {
		for _, next := range retained.snapshots {
			if retained.receivedAt.Add(-time.Duration(next.IdleSeconds) * time.Second).After(idleCutoff) {
				oldest = min(oldest, next.Snapshot)
			}
		}
	}
	return oldest
}
