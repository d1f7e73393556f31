package replica

import (
	"time"

	"spate/internal/base/ctxtime"
)

const (
	// maxLag is the age of the oldest committed entry that a ready replica may lack.
	maxLag = 2 * time.Second
	// hungDiskTicks is the duration of one fsync after which a node stops serving.
	hungDiskTicks = int(2 * time.Second / tickInterval)
)

// lag measures how far a replica is behind its leader.
type lag struct {
	// targetIndex was the commit index at targetAt. It is 0 if no measurement is in progress.
	targetIndex uint64
	// The replica has synced and applied everything that was committed at currentAt.
	targetAt, currentAt time.Time
}

// measureLag takes the commit index in a ping of nodeIndex.
func (s *shard) measureLag(nodeIndex int, commit uint64) {
	if nodeIndex != s.leader && !s.isLeader() || s.applied.index < s.targetIndex {
		return
	}
	s.lag = lag{targetIndex: max(commit, s.hardState.commit), targetAt: time.Now(), currentAt: s.targetAt}
}

func (s *shard) isLagging() bool { return time.Since(s.currentAt) > maxLag }

func (n *Node) isDiskHung() bool { return n.stalledTicks >= hungDiskTicks }

// Status describes a node.
type Status struct {
	NodeIndex int `json:"node_index"`
	// Serving is true when the node can reach a leader for each shard that it replicates, and its disk is not hung.
	Serving  bool `json:"serving"`
	DiskFull bool `json:"disk_full"`
	// Slow is true while the node avoids leadership because its disk or links are much slower than those of the other replicas.
	Slow   bool          `json:"slow"`
	Shards []ShardStatus `json:"shards"`

	ForwardedRequests int64 `json:"forwarded_requests"`
	CorruptBodies     int64 `json:"corrupt_bodies"`
	RepairedBodies    int64 `json:"repaired_bodies"`
	// Suspicions counts how often a live peer became unresponsive or disconnected.
	Suspicions int64 `json:"suspicions"`
}

// ShardStatus describes one replica.
type ShardStatus struct {
	Index int `json:"index"`
	// Leader is a node index, or -1.
	Leader       int    `json:"leader"`
	Term         uint64 `json:"term"`
	AppliedIndex uint64 `json:"applied_index"`
	// Recovering is true until the replica has received from both others and has caught up.
	Recovering bool `json:"recovering"`
	// Lagging is true unless the replica is known to hold every write that was acknowledged 2 s ago.
	Lagging bool `json:"lagging"`
	// Scrubbing is true until the node has read every body once since its start.
	Scrubbing     bool  `json:"scrubbing"`
	ObjectCount   int   `json:"object_count"`
	ObjectBytes   int64 `json:"object_bytes"`
	MissingBodies int   `json:"missing_bodies"`
}

// GetStatus returns the node's current status.
func (n *Node) GetStatus() Status {
	n.mu.Lock()
	defer n.mu.Unlock()
	status := Status{
		NodeIndex: n.options.NodeIndex, Serving: n.ctx.Err() == nil && !n.isDiskHung(), DiskFull: n.space.isFull(), Slow: n.slowdown.IsSlow(),
		ForwardedRequests: n.forwardedRequests.Load(), CorruptBodies: n.corruptBodies.Load(), RepairedBodies: n.repairedBodies.Load(),
		Suspicions: n.suspicionCount,
	}
	for _, s := range n.localShards {
		status.Serving = status.Serving && s.leader != noLeader && s.hasQuorum()
		status.Shards = append(status.Shards, ShardStatus{
			Index: s.index, Leader: s.leader, Term: s.hardState.term, AppliedIndex: s.applied.index,
			Recovering: s.reports != nil, Lagging: s.isLagging(), Scrubbing: !s.isScrubbed,
			ObjectCount: s.objects.Len(), ObjectBytes: s.objectBytes, MissingBodies: len(s.missing),
		})
	}
	return status
}

// IsRebuilt reports whether the node holds a verified, current copy of its shards, so that another node may be replaced.
func (s Status) IsRebuilt() bool {
	for _, shard := range s.Shards {
		if shard.Recovering || shard.Lagging || shard.Scrubbing || shard.MissingBodies > 0 {
			return false
		}
	}
	return s.Serving
}

// logWhenRebuilt tells an operator when the next node may be restarted or replaced.
func (n *Node) logWhenRebuilt() {
	for ctxtime.Sleep(n.ctx, repairInterval) {
		if status := n.GetStatus(); status.IsRebuilt() {
			n.logger.Info("the node has caught up", "repaired_bodies", status.RepairedBodies)
			return
		}
	}
}
