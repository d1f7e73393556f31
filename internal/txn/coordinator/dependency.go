package coordinator

import (
	"cmp"
	"context"

	"spate/internal/txn/wire"
)

// resolveDependencies waits until every undecided write that the transaction read has committed, and moves the snapshot
// above all that it read. With releasesLocks, the transaction holds no lock meanwhile, and cannot write afterwards.
func (t *Txn) resolveDependencies(ctx context.Context, releasesLocks bool) error {
	t.options.MayTakeOverLocks = false
	if t.hasDependencies {
		nodes := t.listNodes(func(r *remote) bool { return r.hasServed })
		calls, err := t.runOnNodes(ctx, nodes, &wire.Operation{Kind: wire.Operation_WAIT_FOR_DEPENDENCIES, ReleasesLocks: releasesLocks})
		if err != nil {
			return err
		}
		for _, call := range calls {
			t.requiredSnapshot = max(t.requiredSnapshot, call.result.AdvanceTo)
		}
	}
	if err := t.advanceSnapshot(ctx, t.requiredSnapshot); err != nil {
		return err
	}
	t.hasDependencies = false
	return nil
}

// recordReadNode must precede every operation.
func (t *Txn) recordReadNode(node uint64, op *wire.Request) {
	if wire.IsAccess(op.Kind) && op.Kind != wire.Operation_WRITE {
		t.firstReadNode = cmp.Or(t.firstReadNode, node)
		t.hasReadSeveralNodes = t.hasReadSeveralNodes || node != t.firstReadNode
	}
}

// validateProvisionalReads checks that the reads include all or none of the writes of each other transaction. One that is
// prepared on one node may not have reached another yet, so reads on several nodes wait for that first.
func (t *Txn) validateProvisionalReads(ctx context.Context) error {
	switch {
	case !t.hasDependencies:
		return t.advanceSnapshot(ctx, t.requiredSnapshot)
	case !t.hasReadSeveralNodes && !t.local.HasReadCopies():
		return t.validateReads(ctx, t.db.Clock.Now())
	case !t.hasUnvalidatedReads:
		return nil
	}
	nodes := t.listNodes(func(r *remote) bool { return r.hasServed && t.hasPartialDependency })
	_, err := t.runOnNodes(ctx, nodes, &wire.Operation{Kind: wire.Operation_WAIT_FOR_DEPENDENCIES, IsProvisional: true})
	t.hasPartialDependency = err != nil
	if err == nil {
		err = t.replaceRevokedCopies(ctx)
	}
	if err == nil {
		err = t.validateLatestReads(ctx)
	}
	return err
}

// validateLatestReads checks the reads against all that is committed or prepared.
func (t *Txn) validateLatestReads(ctx context.Context) error {
	if t.hasLostReads {
		return wire.ErrSnapshotTooOld
	}
	_, err := t.runOnNodes(ctx, t.listNodes(hasReads), &wire.Operation{Kind: wire.Operation_VALIDATE, IsProvisional: true})
	t.hasUnvalidatedReads = err != nil
	return err
}
