package controller

import (
	"context"
	"maps"
	"time"

	"spate/internal/cluster"
	"spate/internal/controller/draft"
	"spate/internal/controller/gc"
	"spate/internal/history"
	"spate/internal/objstore"
)

// retentionInterval is the period of the update that records checkpoints and truncation points.
const retentionInterval = time.Second

// replayPoint is a replay slot and the time since which the cluster state has held it.
type replayPoint struct {
	slot  uint64
	since time.Time
}

// retention decides when logs are truncated and nodes removed (I3). The cluster state holds the start
// of each delay, or controllers whose terms are shorter than LogRetention would never collect anything.
type retention struct {
	*leader
	// points holds, for each live node, the recorded replay slots above its truncation point, oldest first.
	points      map[uint64][]replayPoint
	recoveredAt map[uint64]time.Time
}

func (l *leader) runRetention() {
	r := &retention{leader: l, points: map[uint64][]replayPoint{}, recoveredAt: map[uint64]time.Time{}}
	runPeriodically(l.ctx, retentionInterval, func() { l.mustUpdate(r.advanceTruncation) })
}

func (r *retention) advanceTruncation(d *draft.Draft) {
	now := time.Now()
	var expired []*cluster.Node
	for _, node := range d.Nodes {
		if node.IsLive() {
			r.advanceLive(d, node, now)
		} else if node.State == cluster.NodeState_RECOVERED {
			if r.recoveredAt[node.Id].IsZero() {
				r.recoveredAt[node.Id] = resumeDelay(now, node.RecoveredUnixNanos)
			}
			if node.RecoveredUnixNanos == 0 {
				d.EditNode(node.Id, func(edited *cluster.Node) bool { edited.RecoveredUnixNanos = now.UnixNano(); return true })
			}
			if now.Sub(r.recoveredAt[node.Id]) >= r.LogRetention && r.monitor.getResolvedBefore() > node.Checkpoint.GetTimestamp() {
				expired = append(expired, node)
			}
		}
	}
	if len(expired) > 0 {
		r.retireNodes(d, expired)
	}
	maps.DeleteFunc(r.points, func(id uint64, _ []replayPoint) bool { return d.IsFenced(id) })
	maps.DeleteFunc(r.recoveredAt, func(id uint64, _ time.Time) bool { return d.GetNode(id) == nil })
}

func (r *retention) advanceLive(d *draft.Draft, node *cluster.Node, now time.Time) {
	checkpoint, truncated := node.Checkpoint, node.TruncatedSlot
	reported := r.monitor.getHealth(node.Id).checkpoint
	if reported != nil && (checkpoint == nil || reported.Sequence > checkpoint.Sequence) && reported.ReplaySlot >= checkpoint.GetReplaySlot() {
		checkpoint = reported
	}
	points, isKnown := r.points[node.Id]
	if !isKnown && node.NextTruncatedSlot > truncated {
		points = []replayPoint{{node.NextTruncatedSlot, resumeDelay(now, node.NextTruncatedSinceUnixNanos)}}
	}
	for ; len(points) > 0 && now.Sub(points[0].since) >= r.LogRetention; points = points[1:] {
		truncated = points[0].slot
	}
	if slot := checkpoint.GetReplaySlot(); slot > truncated && (len(points) == 0 || slot > points[len(points)-1].slot) {
		points = append(points, replayPoint{slot, now})
	}
	r.points[node.Id] = points
	if checkpoint != node.Checkpoint || truncated != node.TruncatedSlot {
		d.EditNode(node.Id, func(edited *cluster.Node) bool {
			edited.Checkpoint = checkpoint
			edited.TruncatedSlot = truncated
			if len(points) > 0 {
				edited.NextTruncatedSlot = points[0].slot
				edited.NextTruncatedSinceUnixNanos = points[0].since.UnixNano()
			}
			return true
		})
	}
}

// resumeDelay converts the recorded start of a delay, or 0, to the monotonic clock.
func resumeDelay(now time.Time, startUnixNanos int64) time.Time {
	if startUnixNanos == 0 {
		return now
	}
	return now.Add(-max(0, now.Sub(time.Unix(0, startUnixNanos))))
}

// retireNodes truncates the whole log of each node that nothing names, and removes the node once the collector
// has deleted that log. So the end of a log is known for as long as there is something to delete.
func (r *retention) retireNodes(d *draft.Draft, nodes []*cluster.Node) {
	isReferenced := draft.GetReferencedNodes(d.State)
	for _, node := range nodes {
		switch {
		case isReferenced[node.Id]:
		case node.CollectedSlot >= node.EndSlot:
			d.RemoveNode(node.Id)
		case node.TruncatedSlot < node.EndSlot:
			d.EditNode(node.Id, func(edited *cluster.Node) bool { edited.TruncatedSlot = edited.EndSlot; return true })
		}
	}
}

func (l *leader) newCollectorConfig() gc.Config {
	return gc.Config{
		Store: l.Store, GetView: l.client.GetView, GetUsage: l.usage.getTotal, Interval: l.LogRetention / 4, Logger: l.Logger,
		History:       history.Config{Period: l.HistoryPeriod, BaseLogBytes: l.BaseLogBytes, RefreshView: l.client.Refresh},
		IsSpaceLow:    objstore.NewReliable(l.Store).IsSpaceLow,
		ReportHistory: func(status gc.HistoryStatus) { l.reports.history.Store(&status) },
		RecordCollected: func(ctx context.Context, slots map[uint64]uint64) error {
			return l.updateState(ctx, func(d *draft.Draft) error {
				for id, slot := range slots {
					d.EditNode(id, func(edited *cluster.Node) bool { edited.CollectedSlot = slot; return true })
				}
				return nil
			})
		},
	}
}
