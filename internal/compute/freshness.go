package compute

import (
	"context"

	"spate/internal/engine/wal"
)

// freshnessProver asks the witnesses if the cluster has any, and otherwise reads the head of the log.
type freshnessProver struct {
	node *Node
	head *wal.HeadWitness
}

func (p freshnessProver) chooseWitnesses() wal.Witnesses {
	if p.node.cluster.GetView().Witnesses != nil {
		return p.node.witnesses
	}
	return p.head
}

func (p freshnessProver) WaitForRateLimit() { p.chooseWitnesses().WaitForRateLimit() }

func (p freshnessProver) Confirm(ctx context.Context) bool { return p.chooseWitnesses().Confirm(ctx) }
