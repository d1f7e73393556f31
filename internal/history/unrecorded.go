package history

import (
	"context"

	"golang.org/x/sync/errgroup"

	"spate/internal/cluster"
	"spate/internal/engine/nodestate"
	"spate/internal/engine/recovery"
)

// readUnrecordedCheckpoints returns, by node ID, the checkpoints that are far ahead of base, as they are while no controller runs.
// A cut holds every later write in memory. It does not see the handoffs that precede a checkpoint, so it uses one only for a node
// that cannot have lost a range that base expects there.
func (r *cutReader) readUnrecordedCheckpoints(ctx context.Context, base *cluster.State) (map[uint64]*nodestate.Checkpoint, error) {
	if r.instant != Latest {
		return nil, nil
	}
	isSource := map[uint64]bool{}
	for _, current := range base.Ranges {
		if current.IsPending() {
			isSource[current.Source] = true
		}
	}
	for _, intent := range base.Intents {
		isSource[intent.Source] = true
	}
	checkpoints := make([]*nodestate.Checkpoint, len(base.Nodes))
	var group errgroup.Group
	group.SetLimit(readConcurrency)
	for index, node := range base.Nodes {
		if node.State != cluster.NodeState_RECOVERED && !isSource[node.Id] {
			group.Go(func() error {
				checkpoints[index] = recovery.ReadUnrecordedCheckpoint(ctx, r.store, node)
				return nil
			})
		}
	}
	_ = group.Wait()
	byNode := map[uint64]*nodestate.Checkpoint{}
	for index, checkpoint := range checkpoints {
		if checkpoint != nil {
			byNode[base.Nodes[index].Id] = checkpoint
		}
	}
	if len(byNode) == 0 {
		return nil, nil
	}
	// Every intent and grant takes an epoch, and is durable before a node acts on it.
	if view, err := r.client.Refresh(ctx); err != nil || view.NextEpoch != base.NextEpoch {
		return nil, err
	}
	return byNode, nil
}
