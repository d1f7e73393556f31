package txn

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/tidwall/btree"

	"spate/internal/cluster"
	"spate/internal/hlc"
	"spate/internal/keys"
	"spate/internal/kv"
	"spate/internal/nodestate"
	"spate/internal/partition"
	"spate/internal/row"
	"spate/internal/rpc"
	"spate/internal/vote"
	"spate/internal/wal"
)

// Estimates of bookkeeping memory, for the limits in Config.
const (
	holdOverheadBytes     = 200
	writeOverheadBytes    = 56
	readOverheadBytes     = 64
	memtableOverheadBytes = 100
)

// request is an Operation in progress.
type request struct {
	*Operation
	conditions    []row.Condition
	keyConditions []kv.KeyCondition
	deltas        []kv.Delta
	receipt       kv.Receipt
	// expectedCount is the number of keys or writes of an operation that may be sent speculatively.
	expectedCount int
	// preceding holds the buffered operations that have yet to run before this one.
	preceding []precedingOperation
}

// trackedRead is a snapshot read that must still hold when the snapshot advances or the transaction commits.
type trackedRead struct {
	// span.End is nil for the single key span.Start.
	span     keys.Span
	columns  row.Mask
	position uint32
}

// participant is the state of one transaction on one node. Engine.mu guards it.
type participant struct {
	engine   *Engine
	id       vote.TransactionID
	priority uint64
	// txn is set on the coordinator's node, conn elsewhere.
	txn  *Txn
	conn *rpc.Conn

	snapshot hlc.Timestamp
	// reading is this node's clock at first contact (I10).
	reading hlc.Timestamp
	// proofStart is the time after which the node must prove that it was unfenced (I5).
	proofStart hlc.Timestamp
	// observedStamp is at or above the stamp of every record that the transaction has observed.
	observedStamp hlc.Timestamp

	holds      []*hold
	rangeLocks []*rangeLock
	reads      []trackedRead
	// pinnedKeys holds the keys that were locked with kv.ReadOptions.IsPinned.
	pinnedKeys [][]byte
	// undo names the hold of each write, in order.
	undo []*hold
	// ordered holds the holds of undo[:orderedCount], for scans.
	ordered      *btree.Map[string, *hold]
	orderedCount int
	// writtenIndexes has bit (ID mod 64) set for each index written.
	writtenIndexes uint64
	spill          *spill
	catalogChanges []*CatalogChange
	arena          []byte
	memoryBytes    int64

	// proposal is nonzero once the participant is prepared.
	proposal    hlc.Timestamp
	preparedAt  time.Time
	isResolving bool
	hasEnded    bool
	commit      hlc.Timestamp
	// failure says why the participant ended without committing.
	failure     *kv.RetryError
	activeIndex int

	commitOrder
	// outcomeCallbacks run under Engine.mu once a prepared participant has ended.
	outcomeCallbacks []func()
	// loan is set if the participant stands for a read copy on another node.
	loan *loan

	isRunning bool
	// scanNanos is the time that the scans of a remote coordinator have taken.
	scanNanos atomic.Int64
	// isChild and awaited are set through kv.DB.
	isChild bool
	awaited *WaitDeclaration
	read    partition.Read
	blocker blocker
	// waitNumber identifies the current wait for deadlock probes.
	waitNumber uint64
	wake       chan struct{}
	// waiters wait for this participant to end.
	waiters []*participant

	lastUsed *nodestate.Owned
	sample   *cluster.Access
}

// start registers p, whose engine and ID are set, and starts its freshness proof (I5).
func (p *participant) start() {
	e := p.engine
	p.reading = e.Log.StartRead()
	p.proofStart = p.reading
	p.observedStamp, p.activeIndex = e.catalog.lastChange, len(e.active)
	e.active = append(e.active, p)
}

// end releases p. It does nothing if p has ended.
func (p *participant) end(failure *kv.RetryError) {
	if p.hasEnded {
		return
	}
	e := p.engine
	p.hasEnded, p.failure = true, failure
	p.releaseLocks()
	p.releaseSpill()
	last := len(e.active) - 1
	e.active[p.activeIndex], e.active[last].activeIndex = e.active[last], p.activeIndex
	e.active[last], e.active = nil, e.active[:last]
	if p.txn == nil {
		delete(e.distributed, p.id)
	}
	if p.isChild {
		e.removeChild(p)
	}
	if e.catalog.writer == p {
		e.catalog.writer = nil
	}
	p.signal()
	for _, waiter := range p.waiters {
		waiter.signal()
	}
	p.reads, p.waiters, p.arena, p.lastUsed, p.sample = nil, nil, nil, nil, nil
}

func (p *participant) hasLocks() bool { return len(p.holds) > 0 || len(p.rangeLocks) > 0 }

func (p *participant) getBarrier() wal.Barrier {
	return wal.Barrier{Stamp: p.observedStamp, Snapshot: p.snapshot, Arrival: p.proofStart}
}

// retain returns a copy of data that never changes.
func (p *participant) retain(data []byte) []byte {
	if len(data) > cap(p.arena)-len(p.arena) {
		p.arena = make([]byte, 0, max(len(data), min(2*cap(p.arena), 64<<10), 128))
	}
	offset := len(p.arena)
	p.arena = append(p.arena, data...)
	p.memoryBytes += int64(len(data))
	return p.arena[offset:len(p.arena):len(p.arena)]
}

func (p *participant) beginOperation(op *request) {
	p.engine.Clock.Observe(op.Snapshot)
	p.snapshot, p.isRunning = op.Snapshot, true
}

func (p *participant) finishOperation(result *Result) {
	p.isRunning, p.read = false, partition.Read{}
	result.HasLocks = p.hasLocks()
	result.HasReads, result.HasDependencies = len(p.reads) > 0, len(p.dependencies) > 0 || p.dependencyCommit > p.snapshot
}

// runOperation repeats step until the operation is complete. It requires Engine.mu, and releases it
// while it waits. It returns an error if ctx ends or storage fails.
func (p *participant) runOperation(ctx context.Context, op *request, result *Result) (err error) {
	var wait waitState
	for err == nil {
		next := p.stepPreceding(op, result)
		if next == (blocker{}) {
			break
		}
		err = p.waitFor(ctx, next, op.getRunning(), result, &wait)
	}
	p.stopWaiting(&wait)
	return err
}

// step makes as much progress as it can without waiting, and returns what it must wait for.
func (p *participant) step(op *request, result *Result) blocker {
	switch {
	case result.Status != Result_OK:
		return blocker{}
	case p.hasEnded:
		return result.fail(p.failure)
	case op.IsLarge && p.spill == nil:
		p.ensureSpill()
		return p.step(op, result)
	case p.memoryBytes > p.engine.MaxTransactionBytes && op.Kind <= Operation_ADD:
		result.Status, result.Count = Result_TOO_LARGE, p.engine.MaxTransactionBytes
		return blocker{}
	}
	switch op.Kind {
	case Operation_GET:
		return p.get(op, result)
	case Operation_SCAN:
		return p.scan(op, result)
	case Operation_WRITE:
		return p.write(op, result)
	case Operation_ADD:
		return p.add(op, result)
	case Operation_VALIDATE:
		p.engine.Clock.Observe(op.Target)
		return p.validate(op.Target, result)
	case Operation_ROLLBACK_TO:
		p.rollBackTo(op.Before, op.ForgetsReads)
	case Operation_CONFIRM:
		if op.ProvesLocks && p.hasLocks() {
			p.proofStart = p.engine.Log.StartRead()
		}
		return p.validateCatalog(p.snapshot, result)
	case Operation_WAIT_FOR_DEPENDENCIES:
		return p.waitForDependencies(result)
	case Operation_JOIN:
	case Operation_CHANGE_CATALOG:
		return p.announceCatalogChanges(op.CatalogChanges)
	case Operation_READ_CATALOG:
		return p.readCatalog(result)
	case Operation_PREPARE, Operation_COMMIT:
		return p.logWrites(op, result)
	}
	return blocker{}
}

// fail completes an operation with a retryable error.
func (r *Result) fail(err *kv.RetryError) blocker {
	if err == nil {
		err = errEnded
	}
	r.Status, r.Cause, r.Detail = Result_RETRY, uint32(err.Cause), err.Detail
	return blocker{}
}

var (
	errEnded           = &kv.RetryError{Cause: kv.Move, Detail: "a node that the transaction used has ended it"}
	errConflict        = &kv.RetryError{Cause: kv.Conflict, Detail: "a concurrent transaction changed data that this one read"}
	errPrepareConflict = &kv.RetryError{Cause: kv.Conflict, Detail: "a concurrent transaction is committing on the same data"}
	errSnapshotTooOld  = &kv.RetryError{Cause: kv.Conflict, Detail: "the versions that the transaction read are no longer retained"}
	errDeadlock        = &kv.RetryError{Cause: kv.Deadlock, Detail: "the transaction was the youngest in a cycle of lock waits"}
	errMoved           = &kv.RetryError{Cause: kv.Move, Detail: "a partition that the transaction used has moved"}
	errNodeLost        = &kv.RetryError{Cause: kv.Move, Detail: "the connection to a node that the transaction used was lost"}
	errUnavailable     = &kv.RetryError{Cause: kv.Move, Detail: fmt.Sprintf("a partition had no reachable owner for %v", unavailableTimeout)}
	errSchemaChanged   = &kv.RetryError{Cause: kv.SchemaChange, Detail: "a concurrent transaction changed an object that this one used"}
)

// findOwned returns the partition of key, or nil after completing the operation with NOT_OWNER.
func (p *participant) findOwned(key []byte, result *Result) *nodestate.Owned {
	route := keys.GetRoute(key)
	return p.useOwned(p.engine.state.Find(route), route, result)
}

func (p *participant) useOwned(owned *nodestate.Owned, route []byte, result *Result) *nodestate.Owned {
	if owned == nil {
		result.Status, result.Hint = Result_NOT_OWNER, p.engine.Cluster.Locate(route)
		return nil
	}
	p.observedStamp = max(p.observedStamp, owned.AcquiredAt)
	p.countUse(owned, route, result)
	return owned
}
