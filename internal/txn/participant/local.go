package participant

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"spate/internal/engine/nodestate"
	"spate/internal/engine/vote"
	"spate/internal/engine/wal"
	"spate/internal/kv"
	"spate/internal/rpc"
	"spate/internal/txn/catalog"
	"spate/internal/txn/clockround"
	"spate/internal/txn/host"
	"spate/internal/txn/wire"
)

// Coordinator is all that a participant calls at its coordinator.
type Coordinator interface {
	// RecordOutcome follows the outcome of a prepared participant, before its locks are released. It must not use the Engine.
	RecordOutcome(hasCommitted bool)
	// CompleteCommit receives the argument of Local.NotifyOutcome. It must not block.
	CompleteCommit(done func(error))
}

// Local is the participant on the coordinator's node. Besides running operations, it stands for the whole transaction: it validates
// the catalog objects and the read copies, counts the votes, and knows the other participants. One goroutine at a time calls its
// methods, without a lock.
type Local struct {
	participant
	coordinator Coordinator
	catalog     *catalog.Use
	tableUses   tableUses
	// isShortLived is kv.Options.IsRerunnable. Unlike participant.isRerunnable, any goroutine may read it.
	isShortLived bool
	// The central mutex guards the next five.
	peers      []*Peer
	copyUses   []copyUse
	round      *clockround.Round
	completion func(error)
	// With a fixed snapshot, RecordOperation sets hasNewOperation, from which the sweeper derives lastOperationAt.
	lastOperationAt time.Time
	hasNewOperation atomic.Bool
	peerBuffer      [2]*Peer
}

// Peer is a participant on another node.
type Peer struct {
	Node uint64
	Conn *rpc.Conn
	// IsCalled is set from a request until its reply. Deadlock probes follow it.
	IsCalled atomic.Bool
	// reportedIdleDuration, which the sweeper keeps, is at least the participant's idleDuration.
	reportedIdleDuration time.Duration
}

// Scratch is memory for the calls of a Local. Other transactions may use it between calls.
type Scratch struct {
	request      request
	commitRecord nodestate.Record
	// These two describe the partition that the previous transaction used last.
	lastShardIndex int
	lastCursor     nodestate.Cursor
}

// SaveHints lets the next transaction with scratch start at the partition that l used last.
func (l *Local) SaveHints(scratch *Scratch) {
	if l.shard != nil {
		scratch.lastShardIndex = l.shard.index
	}
	scratch.lastCursor = l.cursor
}

// Start registers a zero l, and sets use to the node's catalog. If that is not current, a READ_CATALOG must precede its use.
func (l *Local) Start(e *Engine, coordinator Coordinator, use *catalog.Use, options *kv.Options, scratch *Scratch) (isCatalogCurrent bool) {
	defer host.ExitOnPanic()
	l.engine, l.local = e, l
	l.coordinator, l.catalog, l.isShortLived = coordinator, use, options.IsRerunnable
	l.cursor = scratch.lastCursor
	l.lockForStart(scratch.lastShardIndex)
	l.start()
	l.allowLatchOnlySteps()
	l.snapshot = l.observedTimestamp
	l.id = vote.TransactionID{Coordinator: e.Node, Start: l.observedTimestamp}
	l.owner.IsInternal, l.sessionID = options.IsInternal, options.SessionID
	l.owner.Priority = cmp.Or(options.Priority, l.observedTimestamp)
	isCatalogCurrent = e.isCatalogCurrent()
	use.AdvanceTo(&e.catalog, l.observedTimestamp)
	l.unlockAfterStart()
	return isCatalogCurrent
}

// GetID returns the transaction's ID, whose Start is its first snapshot.
func (l *Local) GetID() vote.TransactionID { return l.id }

// GetPriority is kv.Txn.GetPriority.
func (l *Local) GetPriority() uint64 { return l.owner.Priority }

// GetBarrier returns what must be satisfied before a client sees what l has served.
func (l *Local) GetBarrier() wal.Barrier { return l.getBarrier() }

// RunOperation runs op. A PREPARE, into which a COMMIT with dependencies turns, sets op.ChainId for the other participants.
func (l *Local) RunOperation(ctx context.Context, op *wire.Request, result *wire.Result, scratch *Scratch) error {
	scratch.request = request{Request: *op, commitRecord: &scratch.commitRecord}
	return l.runLocalOperation(ctx, &scratch.request, result)
}

// RecordOperation must precede each operation on any node. isSent is false if no participant receives it.
func (l *Local) RecordOperation(isSent bool) {
	if l.round != nil {
		l.hasNewOperation.Store(true)
	}
	if isSent {
		l.hasOperatedElsewhere.Store(true)
	}
}

// AddPeer must precede the first operation at peer.
func (l *Local) AddPeer(peer *Peer) {
	l.engine.runLocked(func() {
		l.engine.distributed[l.id] = &l.participant
		l.mayBeReferenced = true
		if l.peers == nil {
			l.peers = l.peerBuffer[:0]
		}
		l.peers = append(l.peers, peer)
	})
}

// RemovePeer reverses AddPeer, with nil for all peers. Until the last is removed, deadlock probes find l even if it has ended.
func (l *Local) RemovePeer(peer *Peer) {
	l.engine.runLocked(func() {
		l.peers = slices.DeleteFunc(l.peers, func(other *Peer) bool { return peer == nil || other == peer })
		if len(l.peers) == 0 {
			delete(l.engine.distributed, l.id)
			if l.isChild && l.hasEnded() {
				l.engine.removeChild(&l.participant)
			}
		}
	})
}

// End releases the locks of l, which must not be prepared.
func (l *Local) End() {
	if l.hadEnded {
		return
	}
	l.engine.runLocked(func() {
		l.mayRunLatchOnly = false
		l.end(nil)
	})
}

// CountLockWaiters returns the length of the longest queue for a lock of l.
func (l *Local) CountLockWaiters() (count int) {
	l.engine.runLocked(func() {
		l.engine.mu.latchShards(l.owner.ListShards())
		for _, lock := range l.owner.ListLocks() {
			count = max(count, lock.GetEntry().CountWaiters())
		}
	})
	return count
}

// HasTableUses reports whether the transaction holds a weak table lock, which ends with this node.
func (l *Local) HasTableUses() bool { return len(l.tableUses.locks) > 0 }
