package interceptor

import (
	"context"

	"spate/internal/kv"
	"spate/internal/kv/tuning"
	"spate/internal/txn/host"
	"spate/internal/txn/wire"
)

// copyReader serves plain reads by key, and the speculated checks of foreign keys, from the node's read copies.
type copyReader struct {
	// requiredNodes holds the nodes that no copy can stand for. The transaction's own writes are there, so a copy never hides one.
	requiredNodes host.NodeSet
}

func (*copyReader) getOptimization() tuning.Optimization { return tuning.ReadCopies }

func (r *copyReader) interceptOperation(_ context.Context, c *Chain, node uint64, op *wire.Request, result *wire.Result) (bool, error) {
	if op.IsReferenceCheck() && !c.maySpeculate() {
		return false, nil
	} else if op.Kind != wire.Operation_GET || kv.ReadMode(op.Mode) != kv.Snapshot && !op.IsReferenceCheck() || op.ImplicitLock != wire.Operation_NO_LOCK {
		r.requiredNodes.Add(node)
	}
	return !r.requiredNodes.Contains(node) && !op.IsTrackingOnly && c.transaction.ReadCopies(node, r.requiredNodes, op, result), nil
}

func (r *copyReader) recordReply(_ *Chain, node uint64, op *wire.Request, _ *wire.Result) {
	if op.Kind == wire.Operation_WRITE { // parallel writes are not intercepted
		r.requiredNodes.Add(node)
	}
}

func (*copyReader) prepareUnlock([]byte) bool { return true }
