package coordinator

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"time"

	"spate/internal/base/delay"
	"spate/internal/kv"
	"spate/internal/kv/keys"
	"spate/internal/txn/wire"
)

// nodeCall is one of the operations that callAll runs.
type nodeCall struct {
	node   uint64
	op     wire.Request
	result wire.Result
	// err is the failure of a remote call.
	err error
	// elapsed is the duration of a remote call.
	elapsed time.Duration
}

// callAll runs operations, each on another node, at the same time. An unreachable node that is not a participant yet
// responds with NOT_OWNER.
func (t *Txn) callAll(ctx context.Context, calls []*nodeCall) error {
	if t.isFinished {
		return errFinished
	} else if err := cmp.Or(t.failure, t.conflict); err != nil {
		return err
	}
	remotes, done, pendingCount := make([]*remote, len(calls)), make(chan error, len(calls)), 0
	sentAt := time.Now()
	for index, call := range calls {
		if call.node == t.db.Node {
			continue
		}
		remotes[index] = t.findRemote(ctx, call.node)
		if remotes[index] == nil {
			call.result.Status = wire.Result_NOT_OWNER
			continue
		}
		t.fillHeader(&call.op)
		call.op.IsParallel = len(calls) > 1
		t.recordReadNode(call.node, &call.op)
		call.op.ObservedTimestamp = t.round.GetObservedTimestamp(call.node)
		call.op.Encode()
		remotes[index].send(&call.op, &call.result, func(err error) {
			call.err, call.elapsed = err, time.Since(sentAt)
			done <- nil
		})
		pendingCount++
	}
	var operationErr error
	if index := slices.IndexFunc(calls, func(call *nodeCall) bool { return call.node == t.db.Node }); index >= 0 {
		operationErr = t.callParticipant(ctx, t.db.Node, &calls[index].op, &calls[index].result)
	}
	var wait delay.Span
	if pendingCount > 0 {
		wait = delay.StartSpan(ctx)
	}
	for range pendingCount {
		if err := t.waitForReply(ctx, done); err != nil {
			t.failure = wire.ErrNodeLost // operations may still be running
			return context.Cause(ctx)
		}
	}
	if pendingCount > 0 {
		wait.EndRemote(slices.MaxFunc(calls, func(a, b *nodeCall) int { return cmp.Compare(a.elapsed, b.elapsed) }).result.GetDelays())
	}
	for index, r := range remotes {
		if call := calls[index]; r != nil && call.err == nil {
			call.result.RestoreAbsentRows()
			t.interceptors.RecordReply(call.node, &call.op, &call.result)
			t.recordReply(r, wire.IsAccess(call.op.Kind), &call.result)
			t.recordResult(&call.result)
		}
	}
	for index, call := range calls {
		if call.err != nil {
			if err := t.handleLostCall(ctx, remotes[index], sentAt); err != nil {
				return err
			}
			call.result = wire.Result{Status: wire.Result_NOT_OWNER}
		} else if call.result.Status == wire.Result_CANCELLED {
			operationErr = context.Cause(ctx)
		}
	}
	return operationErr
}

// callAllWithCredits is callAll for operations that are new work on their nodes.
func (t *Txn) callAllWithCredits(ctx context.Context, calls []*nodeCall) error {
	for _, call := range calls {
		if call.node == t.db.Node || t.isFinished {
			continue
		}
		if r := t.findRemote(ctx, call.node); r != nil {
			if err := t.acquireCredit(ctx, r); err != nil {
				return err
			}
		}
	}
	return t.callAll(ctx, calls)
}

func newNodeCalls(nodes []uint64, op *wire.Operation) []*nodeCall {
	calls := make([]*nodeCall, len(nodes))
	for index, node := range nodes {
		calls[index] = &nodeCall{node: node, op: wire.Request{Operation: op.CloneVT()}}
	}
	return calls
}

// runOnNodes runs op on all of nodes at once, and returns the first error that one reports.
func (t *Txn) runOnNodes(ctx context.Context, nodes []uint64, op *wire.Operation) ([]*nodeCall, error) {
	calls := newNodeCalls(nodes, op)
	return calls, t.runCalls(ctx, calls)
}

func (t *Txn) runCalls(ctx context.Context, calls []*nodeCall) error {
	err := t.callAll(ctx, calls)
	for index := 0; err == nil && index < len(calls); index++ {
		err = t.convertStatus(&calls[index].result)
	}
	return err
}

// joinNodes makes each of nodes that can be reached a participant.
func (t *Txn) joinNodes(ctx context.Context, nodes []uint64) error {
	if err := t.flushBufferedOperations(ctx); err != nil {
		return err
	}
	return t.callAll(ctx, newNodeCalls(nodes, &wire.Operation{Kind: wire.Operation_JOIN}))
}

// ownerSpans holds the ascending parts of a scan that one node owns.
type ownerSpans struct {
	node  uint64
	spans []keys.Span
}

// divideSpans assigns the parts of spans to their owners.
func (t *Txn) divideSpans(spans ...keys.Span) (owners []ownerSpans) {
	indexes := map[uint64]int{}
	for _, rest := range spans {
		for !rest.IsEmpty() {
			located, part := t.db.Cluster.Locate(keys.GetRoute(rest.Start)), rest
			if bytes.Compare(keys.GetRoute(rest.End), located.End) > 0 {
				part.End = keys.Join(keys.GetIndex(rest.End), located.End)
			}
			index, isKnown := indexes[located.Owner]
			if !isKnown {
				index = len(owners)
				indexes[located.Owner] = len(owners)
				owners = append(owners, ownerSpans{node: located.Owner})
			}
			// Adjacent parts stay together, so that their owner can read ahead from one into the next.
			if parts := owners[index].spans; isKnown && bytes.Equal(parts[len(parts)-1].End, part.Start) {
				parts[len(parts)-1].End = part.End
			} else {
				owners[index].spans = append(owners[index].spans, part)
			}
			rest.Start = part.End
		}
	}
	return owners
}

// isWideScan reports whether scan reads all of a span that crosses partitions at the snapshot, and is not about to
// be redirected.
func (t *Txn) isWideScan(scan *kv.ScanRequest) bool {
	if scan.Limit > 0 || scan.Mode != kv.Snapshot || !wire.IsValidSpan(scan.Span) ||
		t.chooseImplicitLock(&scan.ReadOptions, scan.Span) != wire.Operation_NO_LOCK {
		return false
	}
	isRedirected := t.isRedirectedTo(t.locateOwner(keys.GetRoute(scan.Span.Start)))
	return !isRedirected && bytes.Compare(keys.GetRoute(scan.Span.End), t.located.End) > 0
}

// joinOwners takes the observed timestamp (I10) of every node that a long scan will reach. A node first contacted in its middle
// would find every version since the start uncertain, so on a busy table the scan would never complete. If nothing
// has been read yet, the snapshot moves above these observed timestamps, and no version is uncertain at all.
func (t *Txn) joinOwners(ctx context.Context, span keys.Span) error {
	if t.round != nil && len(t.round.MissingNodes) == 0 || t.joinedIndex == keys.GetIndex(span.Start) {
		return nil
	}
	t.joinedIndex = keys.GetIndex(span.Start)
	var nodes []uint64
	for _, owner := range t.divideSpans(span) {
		if owner.node != t.db.Node && !slices.ContainsFunc(t.remotes, func(r *remote) bool { return r.Node == owner.node && r.lockEpoch == t.lockEpoch.number }) {
			nodes = append(nodes, owner.node)
		}
	}
	if len(nodes) == 0 {
		return nil
	}
	if err := t.joinNodes(ctx, nodes); err != nil || t.hasOperated {
		return err
	}
	return t.advanceSnapshot(ctx, t.db.Clock.Now())
}

// ScanParallel implements kv.Txn. It reads in rounds of one batch per node, so that visit runs while no
// operation does.
func (t *Txn) ScanParallel(ctx context.Context, scan *kv.ScanRequest, reduction *kv.Reduction, visit func([]kv.Entry) error) (err error) {
	var encoded []byte
	if reduction != nil {
		encoded = reduction.Encode()
	}
	var entries []kv.Entry
	scanNext := func(part *kv.ScanRequest) (err error) {
		entries, err = t.scanBatch(ctx, part, encoded, entries[:0])
		if err != nil {
			return err
		}
		return visit(entries)
	}
	if scan.Reverse || !t.isWideScan(scan) {
		for err == nil && !scan.Span.IsEmpty() {
			err = scanNext(scan)
		}
		return err
	}
	t.recordAnchor(keys.GetRoute(scan.Span.Start), false)
	if err := t.joinOwners(ctx, scan.Span); err != nil {
		return err
	}
	t.hasOperated = true
	end := scan.Span.End
	defer func() { scan.Span = keys.Span{Start: end, End: end} }()
	for owners := t.divideSpans(scan.Span); len(owners) > 0; {
		calls, err := t.scanRound(ctx, scan, encoded, owners)
		if err != nil {
			return err
		}
		var misrouted []keys.Span
		for index, call := range calls {
			owner := &owners[index]
			scan.Span = owner.spans[0]
			if call.result.Status == wire.Result_OK {
				entries = collectEntries(scan, &call.result, entries[:0])
				err = visit(entries)
			} else {
				err = scanNext(scan) // it waits for a new owner, or advances the snapshot
			}
			if err != nil {
				return err
			}
			owner.spans[0] = scan.Span
			if call.result.Status != wire.Result_OK {
				misrouted = append(misrouted, owner.spans...)
				owner.spans = nil
			} else if scan.Span.IsEmpty() {
				owner.spans = owner.spans[1:]
			}
		}
		owners = slices.DeleteFunc(owners, func(owner ownerSpans) bool { return len(owner.spans) == 0 })
		if misrouted != nil {
			for _, owner := range owners {
				misrouted = append(misrouted, owner.spans...)
			}
			slices.SortFunc(misrouted, func(a, b keys.Span) int { return bytes.Compare(a.Start, b.Start) })
			owners = t.divideSpans(misrouted...)
		}
	}
	return nil
}

// scanRound reads one batch from each of owners. A result that is not OK has read nothing and can be tried again.
func (t *Txn) scanRound(ctx context.Context, scan *kv.ScanRequest, reduction []byte, owners []ownerSpans) ([]*nodeCall, error) {
	if err := t.flushBufferedOperations(ctx); err != nil {
		return nil, err
	}
	calls := make([]*nodeCall, len(owners))
	for index, owner := range owners {
		scan.Span = owner.spans[0]
		op := t.newScanRequest(scan, reduction)
		op.ReadAheadEnd = owner.spans[len(owner.spans)-1].End
		calls[index] = newReadCall(owner.node, op)
	}
	return calls, t.runReadRound(ctx, calls)
}
