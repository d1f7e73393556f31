package participant

import (
	"cmp"
	"time"

	"spate/internal/engine/vote"
	"spate/internal/rpc"
	"spate/internal/txn/wire"
)

// probeHistoryLifetime is the least time for which a node remembers that it has forwarded a probe.
const probeHistoryLifetime = 5 * time.Second

// Deadlocks are found by edge chasing. A waiter follows waits-for edges through older transactions only,
// across nodes where needed. If it reaches itself it is the youngest of a cycle, and aborts. So exactly one
// transaction of a cycle aborts, and none aborts merely for holding a lock that an older one wants. A node forwards
// a probe over each edge once, so its messages are bounded by the edges, not by the paths.

// probeEdge is a Probe message without its number, and its destination.
type probeEdge struct {
	initiator, target   vote.TransactionID
	origin, destination uint64
}

// probeHistory holds the number of the latest probe that this node has sent over each edge. The central mutex guards it.
type probeHistory struct {
	current, previous map[probeEdge]uint64
	rotatedAt         time.Time
	// startedCount is the Probe.Number of the latest probe that this node has started.
	startedCount uint64
}

// addProbe returns false if the probe with number, or a later one, has been sent over edge.
func (h *probeHistory) addProbe(edge probeEdge, number uint64) bool {
	if max(h.current[edge], h.previous[edge]) >= number {
		return false
	}
	if h.current == nil {
		h.current = map[probeEdge]uint64{}
	}
	h.current[edge] = number
	return true
}

func (h *probeHistory) dropExpiredEdges() {
	if time.Since(h.rotatedAt) >= probeHistoryLifetime {
		h.previous = h.current
		h.current = nil
		h.rotatedAt = time.Now()
	}
}

func (p *participant) startProbe() {
	mayHaveDeclaredWaiters := p.local == nil || p.isChild || p.engine.declarationCount.Load() > 0
	if !p.mayBlockOthers() && !mayHaveDeclaredWaiters {
		return // only younger transactions can wait for p
	}
	p.engine.mu.latchAllShards() // the probe inspects other participants
	p.engine.probes.startedCount++
	probe := &wire.Probe{
		InitiatorCoordinator: p.id.Coordinator, InitiatorStart: p.id.Start, InitiatorPriority: p.owner.Priority,
		Origin: p.engine.Node, WaitNumber: p.waitNumber, Number: p.engine.probes.startedCount,
	}
	if p.followWaits(probe, map[*participant]bool{}) {
		p.abortDeadlock(probe)
	}
}

func (p *participant) abortDeadlock(probe *wire.Probe) {
	if p.waitNumber == probe.WaitNumber && p.isOpen() && !p.overtakeReaders() {
		p.engine.Statistics.Deadlocks.Add(1)
		p.end(wire.ErrDeadlock)
	}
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

// followWaits reports whether p waits for the initiator of probe through this node alone, and forwards
// probe wherever the chain leaves the node.
func (p *participant) followWaits(probe *wire.Probe, visited map[*participant]bool) bool {
	blockers := p.listBlockers()
	if len(blockers) > 0 && p.blocker.entry != nil {
		blockers = append(blockers, p.listOtherAdvisoryHolders()...)
	}
	if p.blocker.entry != nil && p.isBlockedByReaders() {
		blockers = append(blockers, p.listBlockingReaders()...)
	}
	for _, next := range blockers {
		next = next.findInnermostChild()
		age := cmp.Or(cmp.Compare(next.owner.Priority, probe.InitiatorPriority),
			cmp.Compare(next.id.Coordinator, probe.InitiatorCoordinator), cmp.Compare(next.id.Start, probe.InitiatorStart))
		switch {
		case !next.isOpen() && !next.isChild || age > 0 || visited[next]: // the parent of an aborted child keeps its locks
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
		case next.local == nil:
			visited[next] = true
			p.engine.forwardProbe(probe, next.id, next.id.Coordinator)
		default:
			visited[next] = true
			next.local.forwardProbeToCalledNodes(probe)
		}
	}
	return false
}

func (l *Local) forwardProbeToCalledNodes(probe *wire.Probe) {
	for _, peer := range l.peers {
		if peer.IsCalled.Load() {
			l.engine.forwardProbe(probe, l.id, peer.Node)
		}
	}
}

func (e *Engine) forwardProbe(probe *wire.Probe, target vote.TransactionID, node uint64) {
	initiator := vote.TransactionID{Coordinator: probe.InitiatorCoordinator, Start: probe.InitiatorStart}
	isNew := e.probes.addProbe(probeEdge{initiator, target, probe.Origin, node}, probe.Number)
	if isNew {
		forwarded := probe.CloneVT()
		forwarded.Coordinator = target.Coordinator
		forwarded.Start = target.Start
		e.Statistics.ProbeMessages.Add(1)
		e.SendMessage(node, wire.MethodProbe, forwarded)
	}
}

func (e *Engine) handleProbe(_ rpc.Request, probe *wire.Probe) {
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
	case !p.isRunning && p.local != nil:
		p.local.forwardProbeToCalledNodes(probe)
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
