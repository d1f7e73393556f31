package participant

import (
	"bytes"
	"spate/internal/engine/vote"
	"spate/internal/kv/keys"
	"spate/internal/rpc"
	"spate/internal/txn/waitgraph"
	"spate/internal/txn/wire"
)

// GetTransaction implements waitgraph.Vertex.
func (p *participant) GetTransaction() waitgraph.Transaction {
	return waitgraph.Transaction{ID: p.id, Priority: p.owner.Priority}
}

// ListEdges implements waitgraph.Vertex. Every kind of wait must appear here, unless it has a timeout like that at a catalogGate.
// It requires the exclusive level.
func (p *participant) ListEdges() (local []waitgraph.Vertex, remote []waitgraph.RemoteVertex) {
	blockers := p.listBlockers()
	if len(blockers) > 0 && p.blocker.entry != nil {
		blockers = append(blockers, p.listOtherAdvisoryHolders()...)
	}
	if p.blocker.entry != nil && p.isBlockedByReaders() {
		blockers = append(blockers, p.listBlockingReaders()...)
	}
	for _, next := range blockers {
		if next = next.findInnermostChild(); next.isOpen() || next.isChild { // the parent of an aborted child keeps its locks
			local = append(local, next)
		}
	}
	return local, p.listRemoteEdges()
}

// listRemoteEdges returns what the transaction of p waits for besides the operation of p.
func (p *participant) listRemoteEdges() (remote []waitgraph.RemoteVertex) {
	switch {
	case p.awaited != nil:
		awaited := waitgraph.Transaction{ID: vote.TransactionID{Coordinator: p.awaited.Coordinator, Start: p.awaited.Start}, Priority: p.awaited.Priority}
		remote = append(remote, waitgraph.RemoteVertex{Transaction: awaited, Node: p.awaited.Coordinator})
	case p.local != nil:
		for _, peer := range p.local.peers {
			if peer.IsCalled.Load() {
				remote = append(remote, waitgraph.RemoteVertex{Transaction: p.GetTransaction(), Node: peer.Node})
			}
		}
	case !p.isRunning || p.isParallel:
		remote = append(remote, waitgraph.RemoteVertex{Transaction: p.GetTransaction(), Node: p.id.Coordinator})
	}
	return remote
}

// listBlockers returns every transaction that p waits for, although a step reports only the first. An idle one must not hide a deadlock.
func (p *participant) listBlockers() (blockers []*participant) {
	switch {
	case p.blocker.awaitsReaders:
		return p.listBlockingReaders()
	case p.blocker.catalogWait.GetGateNanos() > 0:
		return nil // The gate's timeout ends this wait, so no transaction needs to abort.
	case p.blocker.catalogWait != nil:
		return p.listAwaitedTransactions(p.blocker.catalogWait)
	case p.blocker.other != nil:
		return append(blockers, p.blocker.other)
	}
	for _, other := range p.engine.locks.ListBlockers(&p.owner) {
		blockers = append(blockers, getParticipant(other))
	}
	return blockers
}

func (p *participant) startProbe() {
	mayHaveDeclaredWaiters := p.local == nil || p.isChild || p.engine.declarationCount.Load() > 0
	if !p.mayBlockOthers() && !mayHaveDeclaredWaiters {
		return // only younger transactions can wait for p
	}
	p.engine.mu.latchAllShards()
	if p.engine.deadlocks.StartProbe(p, p.waitNumber) {
		p.resolveDeadlock()
	}
}

func (p *participant) resolveDeadlock() {
	if p.isOpen() && !p.bypassReaders() {
		p.engine.Statistics.Deadlocks.Add(1)
		failure := *wire.ErrDeadlock
		if entry := p.blocker.entry; entry != nil && keys.GetIndex(entry.GetKey()) >= keys.FirstUserID {
			failure.Key = bytes.Clone(entry.GetKey())
		}
		p.end(&failure)
	}
}

func (e *Engine) sendProbe(node uint64, probe *wire.Probe) {
	e.Statistics.ProbeMessages.Add(1)
	e.SendMessage(node, wire.MethodProbe, probe)
}

func (e *Engine) handleProbe(_ rpc.Request, probe *wire.Probe) {
	e.mu.Lock()
	defer e.mu.Unlock()
	id := vote.TransactionID{Coordinator: probe.Coordinator, Start: probe.Start}
	// Through kv.DB, a probe can reach a transaction that has no remote participant.
	target := e.findParticipant(id, e.declarationCount.Load() > 0 || len(e.children) > 0)
	if target == nil || !e.deadlocks.HandleProbe(probe, target.findInnermostChild()) {
		return
	}
	if initiator := e.findParticipant(waitgraph.GetInitiator(probe).ID, true); initiator != nil && initiator.waitNumber == probe.WaitNumber {
		initiator.resolveDeadlock()
	}
}

// findParticipant returns nil if there is none with id. It finds one that other nodes do not know only with searchesAll.
func (e *Engine) findParticipant(id vote.TransactionID, searchesAll bool) *participant {
	if p := e.distributed[id]; p != nil || id.Coordinator != e.Node || !searchesAll {
		return p
	}
	return e.findActive(func(candidate *participant) bool { return candidate.id == id })
}
