package participant

import (
	"slices"

	"spate/internal/txn/wire"
)

// A node has an outage if it has been unreachable for longer than a request may wait, and no controller has sealed it. Requests
// that need it then fail at once, or they would occupy every pooled connection of the clients (I12). See journal/decisions/lasting-outage.md.

// markInDoubt sets participant.isInDoubt for the current outages. It requires the exclusive level.
func (e *Engine) markInDoubt() {
	e.mu.assertExclusive()
	for _, p := range e.inDoubt {
		p.isInDoubt = false
	}
	e.inDoubt = nil
	if !e.HasAnyOutage() {
		return
	}
	var pending []*participant
	for _, p := range e.listActive() {
		if p.isPrepared() && slices.ContainsFunc(e.state.Prepared[p.id].Record.Participants, e.HasOutage) {
			pending = append(pending, p)
		}
	}
	for ; len(pending) > 0; pending = pending[1:] {
		switch p := pending[0]; {
		case p.isOpen():
			p.end(wire.ErrOutage)
		case p.isPrepared() && !p.isInDoubt:
			p.isInDoubt = true
			p.owner.RefuseFollowers() // once prepared, they could not abort either
			e.inDoubt = append(e.inDoubt, p)
			for _, edge := range p.dependents {
				pending = append(pending, edge.participant)
			}
		}
	}
}

// hasBlockerInDoubt reports whether p waits for a transaction or a read copy that needs a node with an outage. It requires the central mutex.
func (p *participant) hasBlockerInDoubt() bool {
	if lease := p.blocker.other; lease != nil && lease.readLease != nil {
		return p.engine.HasOutage(lease.id.Coordinator)
	}
	return len(p.engine.inDoubt) > 0 && slices.ContainsFunc(p.listBlockers(), func(other *participant) bool { return other.isInDoubt })
}
