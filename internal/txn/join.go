package txn

import (
	"context"
	"slices"
)

// JoinNewNodes makes the nodes that have registered since a Deferrable transaction began keep the versions
// of its snapshot too. Otherwise a partition that moves to one soon loses them, and reading it is a conflict.
// A node that cannot be reached is left for the next call.
func (t *Txn) JoinNewNodes(ctx context.Context) error {
	for _, node := range t.engine.Cluster.GetView().Nodes {
		isParticipant := node.Id == t.engine.Node || slices.ContainsFunc(t.remotes, func(r *remote) bool { return r.node == node.Id })
		if node.IsLive() && !isParticipant {
			if err := t.call(ctx, node.Id, t.newRequest(Operation_JOIN), t.newResult()); err != nil {
				return err
			}
		}
	}
	return nil
}
