package participant

import (
	"bytes"

	"spate/internal/cluster/activity"
)

// ListLockWaits returns one entry for each transaction that waits on this node and each one that blocks it.
func (e *Engine) ListLockWaits(isLongOnly bool) (waits []*activity.LockWait) {
	if isLongOnly && !e.hasLongWaiters() {
		return nil
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, p := range e.listActive() {
		if isLongOnly && !e.longWaiters[p] {
			continue
		}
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

func (e *Engine) hasLongWaiters() bool {
	e.mu.LockCentral()
	defer e.mu.Unlock()
	return len(e.longWaiters) > 0
}

func (p *participant) getIdentity() *activity.Transaction {
	if p.awaited != nil {
		return &activity.Transaction{Coordinator: p.awaited.Coordinator, Priority: p.awaited.Priority}
	}
	return &activity.Transaction{Coordinator: p.id.Coordinator, Priority: p.owner.Priority}
}
