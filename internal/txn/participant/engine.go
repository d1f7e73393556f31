// Package participant runs the operations of transactions on the partitions that a node owns. An operation consists of steps, each of
// which is atomic for the partitions that it uses (locking.go). A step that needs a lock or a cold block waits without any mutex or
// latch, and starts again.
package participant

import (
	"math/rand/v2"
	"sync/atomic"
	"time"

	"golang.org/x/sys/cpu"

	"spate/internal/base/hlc"
	"spate/internal/engine/nodestate"
	"spate/internal/engine/vote"
	"spate/internal/txn/catalog"
	"spate/internal/txn/host"
	"spate/internal/txn/locktable"
	"spate/internal/txn/waitgraph"
	"spate/internal/txn/wire"
)

// Engine holds the partitions of a node, and the participants that use them.
type Engine struct {
	// Every operation reads the first group of fields, so paddings separate it from those that change often.
	*host.Host
	// directory is a copy of state.Directory that needs no lock. It and the next two fields change at the exclusive level.
	directory atomic.Pointer[nodestate.Directory]
	// spilling holds the participants that have writes in files.
	spilling []*participant
	// closing holds the routes that are being released.
	closing []*closingRoutes
	locks   *locktable.Table
	// isFlushOverdue is set while unflushedBytes exceeds MaxUnflushedBytes. It is cleared at the exclusive level.
	isFlushOverdue atomic.Bool
	// catalogUnchangedSince is catalog.lastChange, or hlc.Max while catalogWriter is set. Below that, a latch suffices
	// to read catalog.
	catalogUnchangedSince atomic.Uint64
	// catalogGates is nil or an immutable list, with a gate for each database whose schema change is committing. Some may have opened.
	catalogGates atomic.Pointer[[]*catalogGate]
	// tableExclusions is nil if there are none. The holder of the central mutex replaces it.
	tableExclusions atomic.Pointer[[]tableExclusion]
	// earlierExclusions is nil until LoadEarlierExclusions has succeeded. The holder of the central mutex then replaces it.
	earlierExclusions atomic.Pointer[[]*wire.TableExclusion]
	_                 cpu.CacheLinePad
	// refusedHeapExcess is the result of MeasureHeapExcess for which checkHeap has last refused a transaction.
	refusedHeapExcess atomic.Int64
	// referenceHolderCount counts the participants with isReferenceHolder.
	referenceHolderCount atomic.Int64
	// openBytes is the sum of participant.countedBytes.
	openBytes atomic.Int64

	shards         [locktable.ShardCount]shard
	unflushedBytes atomic.Int64
	// supersededBytes sums historyEstimate.getSupersededBytes over the logged transactions, and the results of countRetainedDrops.
	supersededBytes atomic.Int64
	_               cpu.CacheLinePad

	resolver    vote.Resolver
	flushNeeded chan struct{}
	hasDecided  chan struct{}

	_ cpu.CacheLinePad

	// The central mutex guards the remaining fields.
	mu    engineMutex
	state *nodestate.State
	// lastRecord is the stamp of the latest record other than a latch-only commit.
	lastRecord hlc.Timestamp
	// outcomeRecord is reused, because the state does not retain it.
	outcomeRecord nodestate.Record

	priorityWrites []priorityWrite
	retention      retentionState
	deadlocks      waitgraph.Detector

	centralActive activeList
	// distributed holds the participants that other nodes know.
	distributed map[vote.TransactionID]*participant
	// aborted holds those that have ended without the coordinator, until its Outcome arrives or its connection closes.
	aborted map[vote.TransactionID]abortedParticipant
	// children holds, by priority and from the outermost, the transactions for which another one waits.
	children map[uint64][]*participant
	// longWaiters holds the participants whose current operation has waited activity.LongLockWait for locks.
	longWaiters map[*participant]bool
	// declarationCount counts the calls of DeclareWaiters that are in effect.
	declarationCount atomic.Int32
	// inDoubt holds the participants with isInDoubt.
	inDoubt []*participant
	// undurableOutcomes holds, in log order, the outcome records that may not be durable yet.
	undurableOutcomes []loggedOutcome
	// decided holds the deferred commits that runCompletions has yet to complete.
	decided []completion
	// resolvedAt is the clock at the last GetResolvedBefore.
	resolvedAt hlc.Timestamp
	// lastOrderedStarts holds, by coordinator, the start of the transaction whose ordered prepare arrived last.
	lastOrderedStarts map[uint64]hlc.Timestamp
	// refusedThrough is at or above the start of every transaction for which a vote query got a refusal.
	refusedThrough hlc.Timestamp
	// polledIndexes is the kv.IndexSet whose inserts allow no early reply.
	polledIndexes atomic.Uint64

	catalog catalog.State
	// catalogWriter has announced catalog changes and not yet ended.
	catalogWriter *participant
	copies        copyTable
	readLeases    readLeaseTable
	// stalled holds the participants that wait for a release, a flush or the catalog.
	stalled []*participant
	// failedRows needs no lock.
	failedRows failedRowList
	// prefetchCount counts the fetches that Txn.Prefetch has started and that still run.
	prefetchCount atomic.Int32
	// The central mutex guards relatedReads.
	relatedReads map[missSource]*relatedRead
}

// NewEngine returns an engine that owns nothing.
func NewEngine(h *host.Host) *Engine {
	e := &Engine{
		Host: h, flushNeeded: make(chan struct{}, 1), hasDecided: make(chan struct{}, 1),
		state:       nodestate.NewState(h.Node, h.Files),
		retention:   retentionState{startedAt: time.Now(), byCoordinator: map[uint64]receivedRetention{}},
		distributed: map[vote.TransactionID]*participant{}, catalog: catalog.NewState(),
		copies: copyTable{byID: map[uint64]*rowCopy{}, byKey: map[string]*rowCopy{}}, readLeases: readLeaseTable{countByHolder: map[uint64]int{}},
		lastOrderedStarts: map[uint64]hlc.Timestamp{}, aborted: map[vote.TransactionID]abortedParticipant{},
		children: map[uint64][]*participant{}, longWaiters: map[*participant]bool{},
	}
	e.mu.engine = e
	e.deadlocks = waitgraph.Detector{Node: h.Node, SendProbe: e.sendProbe}
	e.locks = locktable.New(e.mu.latchShards)
	e.directory.Store(e.state.Clone())
	for index := range e.shards {
		e.shards[index].index = index
		e.shards[index].locks = locktable.NewShard(index)
		e.shards[index].random = rand.New(rand.NewPCG(h.Seed+uint64(index), h.Node))
	}
	e.resolver = vote.Resolver{Pool: h.Pool, GetView: h.Cluster.GetView, QuerySealed: e.querySealedVote}
	go e.runCompletions()
	return e
}

// appendRecord logs a record and applies it. It requires the central mutex and the latches of the keys that the record's
// transaction writes.
func (e *Engine) appendRecord(record *nodestate.Record) (stamp hlc.Timestamp) {
	e.mu.assertCentral()
	if record.Kind == nodestate.Record_OUTCOME {
		stamp = e.Log.AppendLazily(record) // GetResolvedBefore bounds the delay
	} else {
		stamp = e.Log.Append(record)
	}
	e.lastRecord = stamp
	e.reportRecord(stamp, record)
	changes, err := e.state.ApplyWithoutChanges(stamp, record)
	if err != nil {
		e.Fail(err)
	}
	e.mu.addChanges(&changes)
	return stamp
}

func (e *Engine) reportRecord(stamp hlc.Timestamp, record *nodestate.Record) {
	if e.ObserveRecord != nil {
		e.ObserveRecord(stamp, record)
	}
}
