package txn

import (
	"cmp"

	"spate/internal/engine/vote"
	"spate/internal/rpc"
)

// maxProbeHops ends a probe that circles in a cycle which does not contain its initiator.
const maxProbeHops = 32

// Deadlocks are found by edge chasing. A waiter follows waits-for edges through older transactions only,
// across nodes where needed. If it reaches itself it is the youngest of a cycle, and aborts. So exactly one
// transaction of a cycle aborts, and none aborts merely for holding a lock that an older one wants.

func (p *participant) startProbe() {
	mayHaveDeclaredWaiters := p.txn == nil || p.isChild || p.engine.declarationCount.Load() > 0
	if !p.mayBlockOthers() && !mayHaveDeclaredWaiters {
		return // only younger transactions can wait for p
	}
	p.engine.mu.latchAllShards() // the probe inspects other participants
	probe := &Probe{
		InitiatorCoordinator: p.id.Coordinator, InitiatorStart: p.id.Start, InitiatorPriority: p.owner.Priority,
		Origin: p.engine.Node, WaitNumber: p.waitNumber,
	}
	if p.followWaits(probe, map[*participant]bool{}) {
		p.abortDeadlock(probe)
	}
}

func (p *participant) abortDeadlock(probe *Probe) {
	if p.waitNumber == probe.WaitNumber && p.isOpen() {
		p.engine.Statistics.Deadlocks.Add(1)
		p.end(errDeadlock)
	}
}

func (p *participant) listBlockers() (blockers []*participant) {
	if p.blocker.other != nil {
		return append(blockers, p.blocker.other)
	}
	for _, other := range p.engine.locks.ListBlockers(&p.owner) {
		blockers = append(blockers, getParticipant(other))
	}
	return blockers
}

// followWaits reports whether p waits for the initiator of probe through this node alone, and forwards
// probe wherever the chain leaves the node.
func (p *participant) followWaits(probe *Probe, visited map[*participant]bool) bool {
	for _, next := range p.listBlockers() {
		next = next.findInnermostChild()
		age := cmp.Or(cmp.Compare(next.owner.Priority, probe.InitiatorPriority),
			cmp.Compare(next.id.Coordinator, probe.InitiatorCoordinator), cmp.Compare(next.id.Start, probe.InitiatorStart))
		switch {
		case !next.isOpen() || age > 0 || visited[next]:
		case age == 0:
			return true
		case next.awaited != nil:
			visited[next] = true
			if next.awaited.Priority <= probe.InitiatorPriority {
				p.engine.forwardProbe(probe, vote.TransactionID{Coordinator: next.awaited.Coordinator, Start: next.awaited.Start}, next.awaited.Coordinator)
			}
		case next.isRunning:
			visited[next] = true
			if next.followWaits(probe, visited) {
				return true
			}
		case next.txn == nil:
			visited[next] = true
			p.engine.forwardProbe(probe, next.id, next.id.Coordinator)
		default:
			visited[next] = true
			p.engine.forwardProbe(probe, next.id, next.txn.calledNode.Load())
		}
	}
	return false
}

func (e *Engine) forwardProbe(probe *Probe, target vote.TransactionID, node uint64) {
	if node != 0 && probe.HopCount < maxProbeHops {
		forwarded := probe.CloneVT()
		forwarded.Coordinator = target.Coordinator
		forwarded.Start = target.Start
		forwarded.HopCount = probe.HopCount + 1
		e.sendMessage(node, methodProbe, forwarded)
	}
}

func (e *Engine) handleProbe(_ rpc.Request, probe *Probe) {
	e.mu.Lock()
	defer e.mu.Unlock()
	target := vote.TransactionID{Coordinator: probe.Coordinator, Start: probe.Start}
	p := e.distributed[target]
	// Through kv.DB, a probe can reach a transaction that has no remote participant.
	if p == nil && target.Coordinator == e.Node && (e.declarationCount.Load() > 0 || len(e.children) > 0) {
		p = e.findActive(func(candidate *participant) bool { return candidate.id == target })
	}
	if p == nil {
		return
	}
	initiator := vote.TransactionID{Coordinator: probe.InitiatorCoordinator, Start: probe.InitiatorStart}
	p = p.findInnermostChild()
	switch {
	case p.id == initiator && probe.Origin == e.Node:
		p.abortDeadlock(probe)
	case p.id == initiator:
		e.forwardProbe(probe, initiator, probe.Origin)
	case !p.isRunning && p.txn != nil:
		e.forwardProbe(probe, p.id, p.txn.calledNode.Load())
	case !p.followWaits(probe, map[*participant]bool{}):
	case probe.Origin != e.Node:
		e.forwardProbe(probe, initiator, probe.Origin)
	default:
		for _, candidate := range e.listActive() {
			if candidate.id == initiator {
				candidate.abortDeadlock(probe)
				break
			}
		}
	}
}
