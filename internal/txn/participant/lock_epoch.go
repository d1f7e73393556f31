package participant

import (
	"spate/internal/kv"
	"spate/internal/txn/wire"
)

// enterLockEpoch may run latch-only. A participant with locks needs no proof before a read, because the commit proves those.
// Neither does one whose lease covers op.LockClock, because a successor commits only above that lease.
func (p *participant) enterLockEpoch(op *request) {
	if op.LockEpoch != p.lockEpoch {
		p.lockEpoch = op.LockEpoch
		p.observedTimestamp = max(p.observedTimestamp, p.engine.Clock.GetLatest())
	}
	if op.LockClock != 0 {
		if op.LockClock > p.lockClock {
			p.lockClock = op.LockClock
			p.engine.Clock.Observe(op.LockClock)
		}
		return
	}
	mode := kv.ReadMode(op.Mode)
	isUnlockedRead := (op.Kind == wire.Operation_GET || op.Kind == wire.Operation_SCAN) && (mode == kv.Snapshot || mode == kv.Unlocked)
	if p.provedLockEpoch != p.lockEpoch && isUnlockedRead && !p.hasLocks() {
		p.provedLockEpoch, p.proofStart = p.lockEpoch, p.engine.Log.StartRead()
	}
}
