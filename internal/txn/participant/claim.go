package participant

import (
	"spate/internal/kv"
	"spate/internal/kv/keys"
	"spate/internal/kv/row"
	"spate/internal/txn/locktable"
	"spate/internal/txn/wire"
)

var claimRequest = locktable.Request{Mode: locktable.Exclusive, Origin: locktable.Claimed, Preempts: true}

func (p *participant) claimKeys(op *request, result *wire.Result) blocker {
	for ; int(result.DoneCount) < len(op.Keys) && result.Count < int64(op.Limit); result.DoneCount++ {
		key := op.Keys[result.DoneCount]
		if p.mustYieldToRelease(key) {
			return blocker{isStall: true}
		}
		value, next := p.getKey(op, key, result)
		if !next.isZero() || result.Status != wire.Result_OK {
			return next
		}
		if !row.Matches(value, op.RowConditions) {
			value = nil
		} else if value != nil {
			p.grantLock(p.shard.locks.Find(key), key, claimRequest)
			result.Count++
		}
		result.Values = append(result.Values, value)
	}
	return blocker{}
}

// unlockKeys implements kv.Txn.Unlock and, with op.DiscardsReads, kv.Txn.DiscardRead.
func (p *participant) unlockKeys(op *request, result *wire.Result) {
	result.DoneCount = uint32(len(op.Keys))
	isReleased := map[*locktable.Lock]bool{}
	for _, key := range op.Keys {
		lock := p.owner.FindLock(p.engine.findEntry(key))
		if lock != nil && lock.GetOrigin() == locktable.Claimed {
			if isReleased[lock] = true; !lock.IsOnlyClaimed() {
				p.trackFormerLock(key, row.AllColumns, 0)
			}
		} else if columns := lock.DemoteSingleRead(kv.ReadMode(op.Mode) == kv.Exclusive); columns != 0 && keys.GetIndex(key) < keys.FirstUserID {
			isReleased[lock] = true
		} else if columns != 0 && !op.DiscardsReads {
			p.trackFormerLock(key, columns, op.Position)
		}
	}
	if len(isReleased) > 0 {
		p.engine.locks.ReleaseKeys(&p.owner, func(lock *locktable.Lock) bool { return isReleased[lock] })
		p.memoryBytes -= int64(len(isReleased)) * LockOverheadBytes
		p.removeUnlockedPins()
	}
}
