package replica

import "spate/internal/base/ctxtime"

// Status describes a node.
type Status struct {
	NodeIndex int `json:"node_index"`
	// Serving is true when the node can reach a leader for each shard that it replicates.
	Serving  bool          `json:"serving"`
	DiskFull bool          `json:"disk_full"`
	Shards   []ShardStatus `json:"shards"`

	ForwardedRequests int64 `json:"forwarded_requests"`
	CorruptBodies     int64 `json:"corrupt_bodies"`
	RepairedBodies    int64 `json:"repaired_bodies"`
}

// ShardStatus describes one replica.
type ShardStatus struct {
	Index int `json:"index"`
	// Leader is a node index, or -1.
	Leader       int    `json:"leader"`
	Term         uint64 `json:"term"`
	AppliedIndex uint64 `json:"applied_index"`
	// Recovering is true until the replica has heard from both others and has caught up.
	Recovering    bool  `json:"recovering"`
	ObjectCount   int   `json:"object_count"`
	ObjectBytes   int64 `json:"object_bytes"`
	MissingBodies int   `json:"missing_bodies"`
}

// GetStatus returns the node's current status.
func (n *Node) GetStatus() Status {
	n.mu.Lock()
	defer n.mu.Unlock()
	status := Status{
		NodeIndex: n.options.NodeIndex, Serving: n.ctx.Err() == nil, DiskFull: n.isFull,
		ForwardedRequests: n.forwardedRequests.Load(), CorruptBodies: n.corruptBodies.Load(), RepairedBodies: n.repairedBodies.Load(),
	}
	for _, s := range n.localShards {
		status.Serving = status.Serving && s.leader != noLeader && s.hasQuorum()
		status.Shards = append(status.Shards, ShardStatus{
			Index: s.index, Leader: s.leader, Term: s.hardState.term, AppliedIndex: s.applied.index,
			Recovering:  s.reports != nil,
			ObjectCount: s.objects.Len(), ObjectBytes: s.objectBytes, MissingBodies: len(s.missing),
		})
	}
	return status
}

// IsRebuilt reports whether the node holds a full copy of its shards, so that another node may be replaced.
func (s Status) IsRebuilt() bool {
	for _, shard := range s.Shards {
		if shard.Recovering || shard.MissingBodies > 0 {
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
