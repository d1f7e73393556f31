package participant

import (
	"sync/atomic"
	"time"

	"github.com/tidwall/btree"

	"spate/internal/base/hlc"
	"spate/internal/base/slab"
	"spate/internal/engine/lsm"
	"spate/internal/engine/nodestate"
	"spate/internal/engine/vote"
	"spate/internal/engine/wal"
	"spate/internal/kv"
	"spate/internal/rpc"
	"spate/internal/txn/locktable"
	"spate/internal/txn/wire"
)

// Estimates of bookkeeping memory, for the limits in Config.
const (
	LockOverheadBytes     = 200
	writeOverheadBytes    = 56
	readOverheadBytes     = 100
	memtableOverheadBytes = 100
)

// request is an Operation in progress.
type request struct {
	wire.Request
	// hasScannedFirstSpan is set while a scan is at its further spans.
	hasScannedFirstSpan bool
	// keepsLatch is set once a scan without the latch had to start again.
	keepsLatch bool
	// preempts is locktable.Request.Preempts. It is set once the lock timeout has expired.
	preempts bool
	// followsPreparedDeletion is set once an insert has met a prepared change of its key's existence.
	followsPreparedDeletion bool
	// payloadBytes is the size of the allocation that holds Writes.
	payloadBytes int
	// commitRecord is the memory for the record of a COMMIT.
	commitRecord *nodestate.Record
	// preceding holds the buffered operations that have yet to run before this one.
	preceding []precedingOperation
	// predecessor, which may be nil, must prepare or end before the operation runs.
	predecessor *participant
}

// participant is the state of one transaction on one node. The central mutex guards it, but while mayRunLatchOnly is
// set, a latch suffices for its own operation. Others may then use only its identity, its state and the fields for waits, unless
// they call excludeLatchOnlySteps.
type participant struct {
	engine *Engine
	id     vote.TransactionID
	// owner holds the locks and the state: open, then prepared or not, then ended.
	owner locktable.Owner
	// local is set on the coordinator's node, conn elsewhere.
	local *Local
	conn  *rpc.Conn
	// sessionID is kv.Options.SessionID.
	sessionID uint64

	snapshot hlc.Timestamp
	// observedTimestamp is this node's clock at the first contact in lockEpoch (I10).
	observedTimestamp hlc.Timestamp
	// provedLockEpoch is the lockEpoch of proofStart.
	lockEpoch, provedLockEpoch uint32
	// proofStart is the time after which the node must prove that it was unfenced (I5).
	proofStart hlc.Timestamp
	// lockClock is the highest wire.Operation.LockClock.
	lockClock hlc.Timestamp
	// observedStamp is at or above the stamp of every record that the transaction has observed.
	observedStamp hlc.Timestamp

	reads     []trackedRead
	readIndex readIndex
	// skippingScans holds the latest SKIP LOCKED query of each slot.
	skippingScans []*skippingScan
	// hasUndoneReservations is set once locktable.Table.UndoReservations has returned true.
	hasUndoneReservations bool
	// pinnedKeys holds the keys that were locked with kv.ReadOptions.IsPinned.
	pinnedKeys [][]byte
	// undo names the lock of each write, in order.
	undo []*locktable.Lock
	// ordered holds the locks of undo[:orderedCount], for scans.
	ordered        *btree.Map[string, *locktable.Lock]
	orderedCount   int
	writtenIndexes kv.IndexSet
	spill          *spill
	history        historyEstimate
	catalogChanges []*wire.CatalogChange
	catalogGate    *catalogGate
	slab           slab.Slab
	memoryBytes    int64
	// deltaBytes is at least the size of the keys and values of the deltas.
	deltaBytes int
	// referenceLockCount counts the keys that grantReferenceLock has locked.
	referenceLockCount int
	// isReferenceHolder is set while checkHeap applies to the participant and has not refused it.
	isReferenceHolder bool
	// memoryShare counts memoryBytes.
	memoryShare memoryShare
	// hasTableExclusions is set while p is a holder in Engine.tableExclusions.
	hasTableExclusions bool

	// proposal is nonzero once the participant is prepared.
	proposal   hlc.Timestamp
	preparedAt time.Time
	// allowsEarlyReply is set at the prepare if the client may observe the commit before this participant does.
	allowsEarlyReply bool
	isResolving      bool
	commit           hlc.Timestamp
	// failure says why the participant ended without committing.
	failure *kv.RetryError
	// activeIndex is the position in the activeList of anchorShard, or else of the engine.
	activeIndex int
	anchorShard *shard
	buffers     *participantBuffers
	// mayBeReferenced is set once code under the central mutex may have kept a pointer to p. isUnreferenced is set if p has ended
	// before that.
	mayBeReferenced, isUnreferenced bool

	commitOrder
	prepareNotices
	// outcomeCallbacks run under the central mutex once a prepared participant has ended.
	outcomeCallbacks []func()
	// pendingQueries holds the vote queries that wait for the running operation.
	pendingQueries []rpc.Request
	// readLease is set if the participant stands for a read copy on another node.
	readLease *readLease

	isRunning, isParallel, isRerunnable, hasFixedSnapshot bool
	// Only the participant's own operations change mayRunLatchOnly, under the central mutex.
	mayRunLatchOnly bool
	// The coordinator uses these two without a lock. They describe the end of its latest operation.
	hadReads, hadEnded bool
	// isLatchOnly is set while the operation holds the latches of shard and furtherShards, and no other lock. Another
	// goroutine may read it only after excludeLatchOnlySteps, when it is false.
	isLatchOnly   bool
	furtherShards locktable.ShardSet
	// shard is that of the partition which the current step uses.
	shard  *shard
	cursor nodestate.Cursor
	// scanNanos is the time that the scans of a remote coordinator have taken.
	scanNanos atomic.Int64
	// lastAcquiredAt is the highest AcquiredAt of the partitions that the running operation has used.
	lastAcquiredAt hlc.Timestamp
	// idleDuration is the time since the transaction's last operation, as the sweeper counts it, and lockedDuration that since
	// the participant's first lock. adaptiveLockDuration is the part of that with hasAdaptiveLocks.
	idleDuration, lockedDuration, adaptiveLockDuration time.Duration
	// hasOperatedElsewhere is set by the coordinator for an operation on any node, and cleared by the sweeper.
	hasOperatedElsewhere atomic.Bool
	hasAdaptiveLocks     bool
	idleSince            time.Time
	// stalledUntil is set by markStalled.
	stalledUntil time.Time
	// keepsReadLocks is kv.Options.KeepsReadLocks.
	keepsReadLocks bool
	// moveProtection is kv.Options.MoveProtection.
	moveProtection time.Duration
	// rankLimit is locktable.Request.RankLimit. It and the next four are set by each operation.
	rankLimit                                                                hlc.Timestamp
	hasLocksElsewhere, readsLatest, isProvisional, defersProof, isOneRequest bool
	isContended                                                              bool
	// isChild and awaited are set through kv.DB.
	isChild   bool
	awaited   *wire.WaitDeclaration
	read      lsm.Read
	firstMiss *firstMiss
	blocker   blocker
	// blockedWrite is the argument of the last enqueueWrite.
	blockedWrite *keyWrite
	// yieldsLocks is Operation.YieldsLocks. bypassedReaders holds the transactions that bypassReaders has chosen.
	yieldsLocks     bool
	bypassedReaders []vote.TransactionID
	// cancelFetch is set while the operation waits for blocks.
	cancelFetch func()
	// isCancelled is set once the coordinator has cancelled the running operation.
	isCancelled bool
	// waitNumber identifies the current wait for one key, whatever its blockers, for deadlock probes.
	waitNumber uint64
	wake       chan struct{}
	// waiters wait for this participant to prepare, to release a lock or to end.
	waiters []*participant

	firstUsed, lastUsed *nodestate.Owned
	// lastUsedCount is the number of consecutive operations in lastUsed.
	lastUsedCount int
	// sampleIndex is a position in lastUsed.Load.Samples.
	sampleIndex int
}

func (p *participant) isOpen() bool { return p.owner.GetState() == locktable.Open }

func (p *participant) isPrepared() bool { return p.owner.GetState() == locktable.Prepared }

func (p *participant) hasEnded() bool { return p.owner.GetState() == locktable.Ended }

// start registers p, whose engine and ID are set, and starts its freshness proof (I5). It may run latch-only.
func (p *participant) start() {
	e := p.engine
	p.owner.Transaction = p
	p.acquireBuffers()
	e.RecordPeer(p.id.Coordinator)
	p.observedTimestamp = e.Log.StartRead()
	p.proofStart = p.observedTimestamp
	p.observedStamp = e.catalog.LastChange
	if p.isLatchOnly {
		p.anchorShard = p.shard
		p.anchorShard.active.add(p)
	} else {
		e.centralActive.add(p)
	}
}

// end releases p, whose operation may be running on another goroutine. It does nothing if p has ended.
func (p *participant) end(failure *kv.RetryError) {
	p.engine.mu.assertCentral()
	p.excludeLatchOnlySteps()
	if !p.hasEnded() {
		p.release(failure)
	}
}

// release is end for the operation of p itself, or for a prepared p. It may run latch-only after latchWholeTransaction.
func (p *participant) release(failure *kv.RetryError) {
	e := p.engine
	p.recordForeignHolder()
	if p.isLatchOnly {
		p.owner.EndWithoutTable()
		p.isUnreferenced = !p.mayBeReferenced
	} else {
		e.locks.End(&p.owner)
	}
	p.failure = failure
	p.releaseSpill()
	p.memoryShare.setSize(p.engine, 0)
	if p.isReferenceHolder {
		p.isReferenceHolder = false
		e.referenceHolderCount.Add(-1)
	}
	if p.cancelFetch != nil {
		p.cancelFetch()
	}
	if p.anchorShard != nil {
		p.latchShards(p.anchorShard.locks.GetShardSet())
		p.anchorShard.active.remove(p)
	} else {
		e.centralActive.remove(p)
	}
	if p.local == nil {
		delete(e.distributed, p.id)
	}
	if p.conn != nil && failure != nil {
		e.aborted[p.id] = abortedParticipant{p.conn, failure}
	}
	if p.isChild && len(p.local.peers) == 0 { // otherwise it can still wait on another node
		e.removeChild(p)
	}
	if p.catalogGate != nil {
		p.catalogGate.open()
	}
	p.releaseTableExclusions(0)
	if e.catalogWriter == p {
		e.catalogWriter = nil
		e.catalogUnchangedSince.Store(e.catalog.LastChange)
	}
	p.Wake()
	p.wakeWaiters()
	p.undo = nil
	p.ordered = nil
	p.dependencies = nil
	p.readIndex = readIndex{}
	p.reads = nil
	p.skippingScans = nil
	p.waiters = nil
	p.lastUsed = nil
	p.firstUsed = nil
	p.releaseBuffers()
}

func (p *participant) getBarrier() wal.Barrier {
	barrier := wal.Barrier{Stamp: p.observedStamp, Snapshot: max(p.snapshot, p.lockClock), Arrival: p.proofStart}
	if p.isProvisional {
		barrier.Stamp = 0
	}
	if p.defersProof {
		barrier.Arrival = 0
	}
	return barrier
}

// retainBytes returns a copy of data that never changes.
func (p *participant) retainBytes(data []byte) []byte {
	p.memoryBytes += int64(len(data))
	return p.slab.Clone(data)
}
