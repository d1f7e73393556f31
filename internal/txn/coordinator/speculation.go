package coordinator

import (
	"cmp"
	"context"

	"spate/internal/txn/wire"
)

// Speculate implements kv.Txn.
func (t *Txn) Speculate(isAllowed bool) {
	t.interceptors.AllowSpeculation(isAllowed && (t.options.Priority == 0 || t.options.MaySpeculate))
}

// addBufferedRemotes makes the node of each buffered operation a participant.
func (t *Txn) addBufferedRemotes(ctx context.Context) error {
	if err := cmp.Or(t.failure, t.conflict); err != nil {
		return err
	}
	for node := range t.interceptors.ListBufferedNodes {
		r := t.findRemote(ctx, node)
		if r == nil {
			t.conflict = wire.ErrSpeculation
			t.located = nil
			return cmp.Or(context.Cause(ctx), t.conflict)
		}
		if err := t.acquireCredit(ctx, r); err != nil {
			return err
		}
	}
	return nil
}

// flushBufferedOperations runs the buffered operations, on all their nodes at once, and dooms the transaction unless each has
// its expected result.
func (t *Txn) flushBufferedOperations(ctx context.Context) error {
	if !t.interceptors.HasBuffered() {
		return nil
	} else if t.isFinished {
		return errFinished
	} else if err := t.addBufferedRemotes(ctx); err != nil {
		return err
	}
	var calls []*nodeCall
	for _, r := range t.remotes {
		if buffered := t.interceptors.TakeBuffered(r.Node); buffered != nil {
			calls = append(calls, &nodeCall{node: r.Node, op: wire.Request{Operation: &wire.Operation{Kind: wire.Operation_JOIN, Preceding: buffered}}})
			r.hasServed = true
			r.needsConfirm = true
		}
	}
	err := t.callAll(ctx, calls)
	advanceTo := t.snapshot
	for _, call := range calls {
		if t.failure != nil {
			return err // replies may be missing
		}
		advanceTo = max(advanceTo, call.result.AdvanceTo)
		switch call.result.Status {
		case wire.Result_OK:
		case wire.Result_CANCELLED:
			t.requireRollback(call.op.Preceding)
		case wire.Result_RETRY:
			t.conflict = t.convertStatus(&call.result)
		default:
			t.conflict = wire.ErrSpeculation
		}
	}
	return cmp.Or(err, t.conflict, t.advanceSnapshot(ctx, advanceTo))
}
