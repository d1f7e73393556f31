package participant

import (
	"slices"
	"time"

	"spate/internal/engine/lsm"
	"spate/internal/kv"
	"spate/internal/kv/keys"
	"spate/internal/kv/row"
	"spate/internal/kv/tuning"
	"spate/internal/txn/locktable"
	"spate/internal/txn/wire"
)

// A participant that only inserts rows and checks foreign keys lets its coordinator reply to the client before the outcome has arrived.
// Its locks can then outlive the acknowledgement, so kv.NoWait, kv.Skip and the lock timeout wait for it instead of reporting them (I16).
// See journal/decisions/steady-tail.md.

// mayAllowEarlyReply requires that op is the prepare of p.
func (p *participant) mayAllowEarlyReply(op *request) bool {
	e := p.engine
	if p.conn == nil || !op.IsFirst || len(op.Preceding) == 0 || p.spill != nil || p.catalogChanges != nil ||
		uint64(p.writtenIndexes)&e.polledIndexes.Load() != 0 || !e.Switches.IsEnabled(tuning.EarlyReply) {
		return false
	}
	requestsLock := func(buffered *wire.Operation) bool {
		return buffered.Kind != wire.Operation_WRITE && (buffered.Kind != wire.Operation_GET || kv.ReadMode(buffered.Mode) != kv.Snapshot && !buffered.IsReferenceCheck())
	}
	isOtherWrite := func(lock *locktable.Lock) bool {
		write := lock.GetWrite()
		return write != nil && (write.Kind != lsm.Put || write.Columns&row.Existence == 0 || keys.GetIndex(lock.GetKey()) < keys.FirstUserID)
	}
	return !slices.ContainsFunc(op.Preceding, requestsLock) && !slices.ContainsFunc(p.owner.ListLocks(), isOtherWrite)
}

// stopEarlyReplies follows a nonblocking read that must wait for p. Later inserts into its indexes, probably those of a queue, delay none.
func (p *participant) stopEarlyReplies() {
	if p.allowsEarlyReply {
		p.engine.polledIndexes.Or(uint64(p.writtenIndexes))
	}
}

// findEarlyReplier returns a transaction with allowsEarlyReply that inserts into span, which lies in p.shard, or nil. It ignores
// those for which a coordinator would have stopped waiting too.
func (p *participant) findEarlyReplier(span keys.Span) (found *participant) {
	visitEntry := func(entry *locktable.Entry) bool {
		for owner := range entry.ListOwners {
			if holder := getParticipant(owner); holder.isEarlyReplier() && holder.owner.FindLock(entry).GetWrite() != nil {
				found = holder
			}
		}
		return found == nil
	}
	if span.End == nil {
		visitEntry(p.shard.locks.Find(span.Start))
	} else {
		p.shard.locks.VisitPreparedEntries(span, false, visitEntry)
	}
	return found
}

// isEarlyReplier requires the latch of any lock of p.
func (p *participant) isEarlyReplier() bool {
	return p.isPrepared() && p.allowsEarlyReply && time.Since(p.preparedAt) < wire.ReleaseTimeout
}
