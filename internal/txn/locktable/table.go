// Package locktable holds the locks, the lock queues and the uncommitted writes of one node. It does no I/O and reads no
// clock. The entries of single keys are divided among shards, which different goroutines may use at the same time. The methods
// of Shard, Entry and Lock require the caller's latch of that shard. An owner may read its own writes without it.
//
// One rule covers every pair of modes (I13). A request that conflicts with an open transaction waits. One that conflicts
// only with prepared transactions is granted, and its transaction must commit after those, its predecessors. See
// spec/ordering.pml.
package locktable

import (
	"fmt"
	"slices"

	"spate/internal/base/hlc"
	"spate/internal/kv/keys"
)

// Table holds the range locks of a node, and performs the changes that concern several shards or owners. Unless a method says
// otherwise, the caller must serialize its calls.
type Table struct {
	latchShards func(ShardSet)
	ranges      map[keys.IndexID]*indexRanges
	rangeCounts [rangeCounterCount]rangeCounter
}

// New returns an empty table. Before a method uses shards, it calls latchShards, which must exclude their other users
// until the method has returned.
func New(latchShards func(ShardSet)) *Table {
	return &Table{latchShards: latchShards, ranges: map[keys.IndexID]*indexRanges{}}
}

// State is the state of an Owner. Open can become any other state, and every state can become Ended.
type State uint8

// States.
const (
	// Open owners take locks, wait, and can be aborted.
	Open State = iota
	// Prepared owners have logged a vote, and end only with their outcome.
	Prepared
	// Leased owners hold read locks for another node, and end only once that node has given them up.
	Leased
	// Ended owners hold nothing.
	Ended
)

func (s State) String() string { return [...]string{"open", "prepared", "leased", "ended"}[s] }

// Transaction is what an Owner stands for.
type Transaction interface {
	// Wake says that a request for which the transaction waits may now be granted. It must not use the table.
	Wake()
}

// Owner is a transaction's state in a Table.
type Owner struct {
	Transaction Transaction
	// Priority is lower for an older transaction.
	Priority uint64
	// Position is the latest savepoint before the owner's next request.
	Position uint32
	// IsInternal says that no client has requested the owner's locks. It must not change while the owner has one.
	IsInternal bool

	// upgradePosition is the highest Position at which a lock from an earlier one has gained a mode or a reservation.
	upgradePosition uint32
	state           State
	preparation     Preparation
	locks           []*Lock
	rangeLocks      []*rangeLock
	// waitingAt is the entry in whose queue request is, or nil.
	waitingAt     *Entry
	request       Request
	refusesBypass bool
	// rangeRequests holds the owner's elements of the queues of range requests.
	rangeRequests []*queuedRange
}

// Preparation describes the vote of an owner.
type Preparation struct {
	// Proposal is the node's timestamp of the vote.
	Proposal hlc.Timestamp
	// Rank is the same on every node. A transaction follows only those of lower rank, so commit dependencies form no
	// cycle. With hlc.Max, every conflicting request waits for the outcome.
	Rank hlc.Timestamp
}

// GetState returns the state of o.
func (o *Owner) GetState() State { return o.state }

// GetRank returns Preparation.Rank of prepared o.
func (o *Owner) GetRank() hlc.Timestamp { return o.preparation.Rank }

// ListLocks returns the locks of o on single keys. The caller must not change the slice.
func (o *Owner) ListLocks() []*Lock { return o.locks }

// SetLockBuffer gives o, which has no locks, memory for its list of them. o uses it until it ends.
func (o *Owner) SetLockBuffer(buffer []*Lock) { o.locks = buffer }

// ListShards returns the shards in which o has locks.
func (o *Owner) ListShards() (shards ShardSet) {
	for _, lock := range o.locks {
		shards |= lock.entry.GetShardSet()
	}
	return shards
}

// HasLocks reports whether o has locked a key or a range.
func (o *Owner) HasLocks() bool { return len(o.locks) > 0 || len(o.rangeLocks) > 0 }

// HasImplicitLocks reports whether Table.ReleaseImplicitLocks would release something of open o.
func (o *Owner) HasImplicitLocks() bool {
	return slices.ContainsFunc(o.locks, (*Lock).hasImplicitMode) ||
		slices.ContainsFunc(o.rangeLocks, func(lock *rangeLock) bool { return lock.IsImplicit() })
}

// HasExplicitLocks reports whether Table.ReleaseImplicitLocks would leave something to open o.
func (o *Owner) HasExplicitLocks() bool {
	return slices.ContainsFunc(o.locks, func(lock *Lock) bool { return !lock.origin.IsImplicit() }) ||
		slices.ContainsFunc(o.rangeLocks, func(lock *rangeLock) bool { return !lock.IsImplicit() })
}

// CanPrecede reports whether a request with rankLimit may follow o instead of waiting for it.
func (o *Owner) CanPrecede(rankLimit hlc.Timestamp) bool {
	return o.state == Prepared && o.preparation.Rank < rankLimit
}

// RefuseFollowers makes further conflicting requests wait for prepared o, which must not precede an owner that accepts them.
func (o *Owner) RefuseFollowers() {
	o.assertState(Prepared, "RefuseFollowers")
	o.preparation.Rank = hlc.Max
}

func (o *Owner) assertState(expected State, action string) {
	if o.state != expected {
		panic(fmt.Sprintf("locktable: %s requires an owner in state %v, but it is %v", action, expected, o.state))
	}
}

// Lease makes open owner Leased.
func (t *Table) Lease(owner *Owner) {
	owner.assertState(Open, "Lease")
	t.latchShards(owner.ListShards())
	owner.state = Leased
}

// End releases the locks of owner for good. If it is queued, the caller must still call Dequeue.
func (t *Table) End(owner *Owner) {
	t.latchShards(owner.ListShards())
	for _, lock := range owner.rangeLocks {
		t.removeRangeLock(lock)
	}
	t.DequeueRange(owner)
	owner.rangeLocks = nil
	owner.EndWithoutTable()
}

// CanEndWithoutTable reports whether the end of open o concerns only its own shards, whose latches it requires.
func (o *Owner) CanEndWithoutTable() bool {
	return len(o.rangeLocks) == 0 && len(o.rangeRequests) == 0 &&
		!slices.ContainsFunc(o.locks, func(lock *Lock) bool { return len(lock.entry.waiters) > 0 })
}

// EndWithoutTable is Table.End if CanEndWithoutTable is true.
func (o *Owner) EndWithoutTable() {
	for _, lock := range o.locks {
		lock.remove()
	}
	o.locks = nil
	o.state = Ended
}

// ReleaseKeys releases the locks of open owner on single keys for which isReleased returns true.
func (t *Table) ReleaseKeys(owner *Owner, isReleased func(*Lock) bool) {
	t.releaseKeysSince(owner, 0, isReleased)
}

// releaseKeysSince is ReleaseKeys, and may omit the locks that have not changed from position on.
func (t *Table) releaseKeysSince(owner *Owner, position uint32, isReleased func(*Lock) bool) {
	owner.assertState(Open, "ReleaseKeys")
	first, shards := len(owner.locks), ShardSet(0)
	for first > 0 && max(owner.upgradePosition, owner.locks[first-1].firstPosition) >= position {
		first--
		shards |= owner.locks[first].entry.GetShardSet()
	}
	t.latchShards(shards)
	kept := slices.DeleteFunc(owner.locks[first:], func(lock *Lock) bool {
		if !isReleased(lock) {
			return false
		}
		lock.remove()
		return true
	})
	owner.locks = owner.locks[:first+len(kept)]
}

// ReleaseRanges releases the range locks of open owner for which isReleased returns true.
func (t *Table) ReleaseRanges(owner *Owner, isReleased func(*Range) bool) {
	owner.assertState(Open, "ReleaseRanges")
	owner.rangeLocks = slices.DeleteFunc(owner.rangeLocks, func(lock *rangeLock) bool {
		if !isReleased(&lock.Range) {
			return false
		}
		t.removeRangeLock(lock)
		return true
	})
}
