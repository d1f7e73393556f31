package participant

import (
	"iter"
	"math/bits"
	"math/rand/v2"
	"sync/atomic"

	"golang.org/x/sys/cpu"

	"spate/internal/base/hlc"
	"spate/internal/base/spinlock"
	"spate/internal/engine/nodestate"
	"spate/internal/kv/keys"
	"spate/internal/txn/host"
	"spate/internal/txn/locktable"
)

// An engine has one central mutex, and one latch for each shard of its partitions. Code runs at one of three levels:
//
//   - Latch-only. A step holds the latches of the shards that it uses, and concerns no other transaction (latch_only.go). A
//     transaction on one node that meets no other runs here from its start to its commit, so only the log orders such transactions.
//   - Central (engineMutex.LockCentral). The holder may also use the range locks, the fields of Engine and whatever
//     relates transactions to each other. It latches each shard before its first use and keeps the latch until Unlock, so the
//     critical section is atomic. Waits, prepares and outcomes run here.
//   - Exclusive (engineMutex.Lock): the central mutex and every latch. Only this level changes what latch-only steps read outside
//     their shard, or uses a participant whose latch-only step may be running. Ownership changes, flushes and sweeps run here.
//
// Only the holder of the central mutex waits without a limit for a latch while it holds a lock, so there is no deadlock. The steps that access
// rows (get.go, scan.go, write.go, add.go, claim.go) and what they call may run latch-only. Any other method of participant requires
// the central mutex unless its comment says otherwise. See journal/decisions/engine-latches.md.

// shard is what one latch guards, together with the contents and the Load of the partitions that map to it.
type shard struct {
	// changeCount rises after a latch-only commit, and before the holder of the central mutex releases the latch. It and
	// contention change under the latch.
	changeCount atomic.Uint64
	contention  atomic.Int32
	latch       spinlock.Mutex
	locks       locktable.Shard
	// lastChange is at or above every commit timestamp applied in the shard, and every change of ownership.
	lastChange hlc.Timestamp
	active     activeList
	index      int
	// lastForeignHolder follows every change of ownership, and the prepare or end of each lock holder that another node coordinated.
	lastForeignHolder atomic.Uint64
	// filter is reused by every validation.
	filter versionFilter
	random *rand.Rand
	_      cpu.CacheLinePad
}

// engineMutex is the central mutex together with the latches that its holder has taken.
type engineMutex struct {
	central spinlock.Mutex
	latched locktable.ShardSet
	// unapplied holds the versions of the latest commit, whose shards are latched. Unlock inserts them outside the central mutex.
	unapplied nodestate.Changes
	engine    *Engine
}

// Lock enters the exclusive level.
func (m *engineMutex) Lock() {
	m.central.Lock()
	m.latchAllShards()
}

// LockCentral enters the central level.
func (m *engineMutex) LockCentral() { m.central.Lock() }

// Unlock leaves either level.
func (m *engineMutex) Unlock() {
	e, latched := m.engine, m.latched
	if latched == 0 {
		m.central.Unlock()
		return
	}
	unapplied := m.takeUnapplied()
	m.latched = 0
	m.central.Unlock()
	e.applyChanges(&unapplied)
	for next := range e.listShards(latched) {
		next.changeCount.Add(1)
		next.latch.Unlock()
	}
}

// latchShards requires the central mutex. The latches last until Unlock.
func (m *engineMutex) latchShards(shards locktable.ShardSet) {
	m.assertCentral()
	for missing := range m.engine.listShards(shards &^ m.latched) {
		missing.latch.Lock()
	}
	m.latched |= shards
}

// latchAllShards goes from the central to the exclusive level.
func (m *engineMutex) latchAllShards() {
	m.latchShards(locktable.AllShards)
	m.applyUnapplied()
}

// addChanges makes changes visible to whoever next uses their partitions. It requires the latches of changes.Writes.
func (m *engineMutex) addChanges(changes *nodestate.Changes) {
	if changes.IsEmpty() {
		return
	}
	m.applyUnapplied()
	m.unapplied = *changes
	if len(changes.Ingests) > 0 || m.latched == locktable.AllShards {
		m.latchAllShards()
	}
}

func (m *engineMutex) takeUnapplied() nodestate.Changes {
	unapplied := m.unapplied
	m.unapplied = nodestate.Changes{}
	return unapplied
}

func (m *engineMutex) applyUnapplied() {
	if !m.unapplied.IsEmpty() {
		unapplied := m.takeUnapplied()
		m.engine.applyChanges(&unapplied)
	}
}

func (m *engineMutex) assertCentral() {
	if !m.central.IsLocked() {
		panic("txn: the central mutex is not held")
	}
}

func (m *engineMutex) assertExclusive() {
	if m.latched != locktable.AllShards {
		panic("txn: the latch of some shard is not held")
	}
}

// applyChanges requires the latches of the partitions concerned.
func (e *Engine) applyChanges(changes *nodestate.Changes) {
	if err := e.directory.Load().ApplyChanges(changes); err != nil {
		e.Fail(err)
	}
}

func (e *Engine) listShards(shards locktable.ShardSet) iter.Seq[*shard] {
	return func(yield func(*shard) bool) {
		for rest := shards; rest != 0; rest &= rest - 1 {
			if !yield(&e.shards[bits.TrailingZeros32(uint32(rest))]) {
				return
			}
		}
	}
}

// getLastChange requires the latches of shards.
func (e *Engine) getLastChange(shards locktable.ShardSet) (lastChange hlc.Timestamp) {
	for next := range e.listShards(shards) {
		lastChange = max(lastChange, next.lastChange)
	}
	return lastChange
}

// getShard returns the shard of owned. With nil it returns that of the keys which the node does not own.
func (e *Engine) getShard(owned *nodestate.Owned) *shard {
	if owned == nil {
		return &e.shards[0]
	}
	return &e.shards[owned.Sequence%locktable.ShardCount]
}

// latchPartition lets the holder of the central mutex use owned, which may be nil, and returns its shard.
func (e *Engine) latchPartition(owned *nodestate.Owned) *shard {
	target := e.getShard(owned)
	e.mu.latchShards(target.locks.GetShardSet())
	e.mu.applyUnapplied()
	return target
}

// findEntry returns the lock table's entry of key, or nil. It requires the central mutex.
func (e *Engine) findEntry(key []byte) *locktable.Entry {
	return e.latchPartition(e.state.Find(keys.GetRoute(key))).locks.Find(key)
}

// publishPartitions must follow each change of e.state.Partitions, in the same critical section.
func (e *Engine) publishPartitions() {
	e.mu.assertExclusive()
	e.directory.Store(e.state.Clone())
	now := e.Clock.Now()
	findShard := func(key []byte) *locktable.Shard { return &e.getShard(e.state.Find(keys.GetRoute(key))).locks }
	for index := range e.shards {
		e.shards[index].lastChange = now
		e.shards[index].raiseLastForeignHolder(now)
		e.shards[index].locks.MoveEntries(findShard)
	}
}

// runLocked calls action under the central mutex.
func (e *Engine) runLocked(action func()) {
	defer host.ExitOnPanic()
	e.mu.LockCentral()
	action()
	e.mu.Unlock()
}
