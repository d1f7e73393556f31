package participant

import (
	"slices"
	"time"

	"spate/internal/txn/wire"
)

// A transaction is stalled while it waits for an idle one, directly or through others. An implicit lock waits for neither. The state
// spreads against the edges of the wait graph, one per sweep, and between the nodes of a transaction through its coordinator.

// stallLifetime is how long a participant counts as stalled after the last evidence. The evidence is renewed after half of that.
const stallLifetime = 8 * wire.SweepInterval

func (p *participant) isStalled() bool { return p.isOpen() && time.Now().Before(p.stalledUntil) }

// detectStall must be called once per SweepInterval, at the exclusive level.
func (p *participant) detectStall() {
	if !p.isOpen() || !p.blocker.isTransactionWait() || time.Until(p.stalledUntil) > stallLifetime/2 || !p.mayBlockOthers() && p.blockedWrite == nil {
		return
	}
	if slices.ContainsFunc(p.listBlockers(), func(other *participant) bool { return other.isIdle() || other.isStalled() }) {
		if p.markStalled(); p.conn != nil {
			p.conn.Send(wire.MethodReportIdle, p.newStallReport())
		}
	}
}

// markStalled also tells the other participants, if p is that of the coordinator and they are not the source of the evidence.
func (p *participant) markStalled() {
	p.stalledUntil = time.Now().Add(stallLifetime)
	if p.local == nil {
		return
	}
	for _, peer := range p.local.peers {
		if !peer.IsCalled.Load() {
			peer.Conn.Send(wire.MethodReportIdle, p.newStallReport())
		}
	}
}

func (p *participant) newStallReport() *wire.IdleReport {
	return &wire.IdleReport{Coordinator: p.id.Coordinator, Start: p.id.Start, IsStalled: true}
}
