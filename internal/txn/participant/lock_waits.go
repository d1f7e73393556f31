package participant

import (
	"bytes"

	"spate/internal/cluster/activity"
)

// ListLockWaits returns one entry for each transaction that waits on this node and each one that blocks it.
func (e *Engine) ListLockWaits() (waits []*activity.LockWait) {
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, p := range e.listActive() {
		for _, other := range p.listBlockers() {
			wait := &activity.LockWait{Node: e.Node, Waiter: p.getIdentity(), Blocker: other.getIdentity()}
			if p.blocker.entry != nil {
				wait.Key = bytes.Clone(p.blocker.entry.GetKey())
			}
			waits = append(waits, wait)
			if len(waits) == activity.MaxLockWaits {
				return waits
			}
		}
	}
	return waits
}

func (p *participant) getIdentity() *activity.Transaction {
	if p.awaited != nil {
		return &activity.Transaction{Coordinator: p.awaited.Coordinator, Priority: p.awaited.Priority}
	}
	return &activity.Transaction{Coordinator: p.id.Coordinator, Priority: p.owner.Priority}
}
