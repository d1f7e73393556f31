// Package txn implements serializable transactions over the partitions of a cluster (I9, I10).
//
// A Txn coordinates. It has one participant on each node that it uses, its own included, and drives each
// through the same Operation messages. An operation consists of steps, each of which is atomic for the
// partitions that it uses (locking.go). A step that needs a lock or a cold block waits without any mutex or
// latch, and starts again.
package txn

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/cpu"

	"spate/internal/admission"
	"spate/internal/admission/credit"
	"spate/internal/base/hlc"
	"spate/internal/cluster"
	"spate/internal/engine/lsm"
	"spate/internal/engine/nodestate"
	"spate/internal/engine/vote"
	"spate/internal/engine/wal"
	"spate/internal/kv/tuning"
	"spate/internal/objstore"
	"spate/internal/rpc"
	"spate/internal/txn/locktable"
)

const (
	methodOperate        rpc.Method = vote.MethodQuery + 1 + iota // Operation, Result
	methodOutcome                                                 // Outcome
	methodProbe                                                   // Probe
	methodDeclareWaiters                                          // WaitDeclaration
	methodReadLease                                               // ReadLeaseRequest, Grant
	methodReportIdle                                              // IdleReport
	methodPrefetch                                                // Prefetch
	methodReadClock                                               // ClockReading, ClockReading
	methodRetainVersions                                          // Retention
	methodCallProcedure                                           // ProcedureCall, ProcedureCall
	methodCancel                                                  // Cancellation
	methodCallInTenure                                            // TenureCall, TenureReply
	methodAnnounceTenure                                          // TenureAnnouncement
)

// Config holds the parts of a compute node that the engine uses.
type Config struct {
	Node    uint64
	Clock   *hlc.Clock
	Log     *wal.Log
	Files   *lsm.Store
	Store   objstore.Store
	Cluster *cluster.Client
	Pool    *rpc.Pool
	// Scheduler admits the operations of other nodes.
	Scheduler *admission.Scheduler
	// Seed seeds the sampling of load.
	Seed uint64
	// MaxTransactionBytes bounds the memory of one transaction on this node.
	MaxTransactionBytes int64
	// MaxUnflushedBytes bounds committed data that is not in files yet. Writes wait above it.
	MaxUnflushedBytes int64
	// MaxIdleHistoryBytes bounds the superseded versions that storage keeps for an idle transaction.
	MaxIdleHistoryBytes int64
	// Fail stops the node after a violated invariant, which leaves its log to recovery.
	Fail func(error)
	// Switches is for tests.
	Switches tuning.Switches
	// ObserveRecord, which is for tests and may be nil, sees each record as it is logged. It must not block or retain the record.
	ObserveRecord func(stamp hlc.Timestamp, record *nodestate.Record)
}

// Statistics counts events since the node started.
type Statistics struct {
	SingleNodeCommits, MultiNodeCommits, Conflicts, Deadlocks, RefusedPrepares, Resolutions atomic.Uint64
	FailedSpeculations, SnapshotAdvances, LockWaits, StorageReads, MoveAborts               atomic.Uint64
	LockTakeovers, CascadingAborts, CopyReads, CopyRevocations, PredictedReads              atomic.Uint64
	// WaitPolls counts the timers that have woken a waiting transaction.
	WaitPolls atomic.Uint64
	// ProbeMessages counts the messages that deadlock detection has sent.
	ProbeMessages atomic.Uint64
}

// Engine is the transaction layer of one compute node. It implements kv.DB.
type Engine struct {
	// Every operation reads the first group of fields, so paddings separate it from those that change often.
	Config
	// directory is a copy of state.Directory that needs no lock. It and the next two fields change at the exclusive level.
	directory atomic.Pointer[nodestate.Directory]
	// spilling holds the participants that have writes in files.
	spilling []*participant
	// closing holds the routes that are being released.
	closing []*closingRoutes
	locks   *locktable.Table
	// isFlushOverdue is set while unflushedBytes exceeds MaxUnflushedBytes. It is cleared at the exclusive level.
	isFlushOverdue atomic.Bool
	// catalogUnchangedSince is catalog.lastChange, or hlc.Max while catalog.writer is set. Below that, a latch suffices
	// to read catalog.
	catalogUnchangedSince atomic.Uint64
	// catalogGate is the latest gate, or nil. It may have opened.
	catalogGate atomic.Pointer[catalogGate]
	sampler     transactionSampler
	_           cpu.CacheLinePad
	// openBytes is the sum of participant.countedBytes.
	openBytes atomic.Int64

	shards         [locktable.ShardCount]shard
	unflushedBytes atomic.Int64
	// supersededBytes sums historyEstimate.getSupersededBytes over the logged transactions.
	supersededBytes atomic.Int64
	Statistics      Statistics
	_               cpu.CacheLinePad

	ctx         context.Context
	resolver    vote.Resolver
	senders     credit.Senders
	flushNeeded chan struct{}
	hasDecided  chan struct{}
	sites       siteTable
	counters    counterTable
	sharedRows  sharedRowTable
	predictions predictionCache
	clockRounds clockRounds
	// procedures maps keys.IndexID to kv.Procedure.
	procedures sync.Map
	tenures    tenureState
	// undeliveredRequests holds the request IDs of IsDeliveringOutcome.
	undeliveredRequests sync.Map
	lastHashedCatalog   atomic.Pointer[hashedCatalog]
	// storedCommit is the commit timestamp that storedOutcomeRead has last found.
	storedCommit      atomic.Uint64
	storedOutcomeRead *cluster.SharedRead
	// highestPeer is ClockReading.HighestPeer. It changes under the central mutex.
	highestPeer atomic.Uint64
	outages     atomic.Pointer[[]uint64]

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
	probes         probeHistory

	centralActive activeList
	// distributed holds the participants that other nodes know.
	distributed map[vote.TransactionID]*participant
	// aborted holds those that have ended without the coordinator, until its Outcome arrives or its connection closes.
	aborted map[vote.TransactionID]abortedParticipant
	// children holds, by priority and from the outermost, the transactions for which another one waits.
	children map[uint64][]*participant
	// declarationCount counts the calls of DeclareWaiters that are in effect.
	declarationCount atomic.Int32
	// participantConns holds the connections over which this node has coordinated transactions.
	participantConns map[uint64]*rpc.Conn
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

	catalog    catalogState
	copies     copyTable
	readLeases readLeaseTable
	// stalled holds the participants that wait for a release, a flush or the catalog.
	stalled []*participant
	// releaseWaiterCount counts the transactions in waitForOwner that this node itself has refused.
	releaseWaiterCount atomic.Int32
	// prefetchCount counts the fetches that Txn.Prefetch has started and that still run.
	prefetchCount atomic.Int32
}

// NewEngine returns an engine that owns nothing. ctx must end when the node stops or its log fails.
func NewEngine(ctx context.Context, config Config) *Engine {
	e := &Engine{
		Config: config, ctx: ctx, flushNeeded: make(chan struct{}, 1), hasDecided: make(chan struct{}, 1),
		state:       nodestate.NewState(config.Node, config.Files),
		retention:   retentionState{startedAt: time.Now(), byCoordinator: map[uint64]receivedRetention{}},
		distributed: map[vote.TransactionID]*participant{}, catalog: newCatalogState(),
		copies: copyTable{byID: map[uint64]*rowCopy{}, byKey: map[string]*rowCopy{}}, readLeases: readLeaseTable{countByHolder: map[uint64]int{}},
		lastOrderedStarts: map[uint64]hlc.Timestamp{}, aborted: map[vote.TransactionID]abortedParticipant{},
		participantConns: map[uint64]*rpc.Conn{}, children: map[uint64][]*participant{},
	}
	e.mu.engine = e
	e.locks = locktable.New(e.mu.latchShards)
	e.directory.Store(e.state.Clone())
	e.tenures.announcement = cluster.NewSharedRead()
	e.storedOutcomeRead = cluster.NewSharedRead()
	for index := range e.shards {
		e.shards[index].index = index
		e.shards[index].locks = locktable.NewShard(index)
		e.shards[index].random = rand.New(rand.NewPCG(config.Seed+uint64(index), config.Node))
	}
	e.resolver = vote.Resolver{Pool: config.Pool, GetView: config.Cluster.GetView, QuerySealed: e.querySealedVote}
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

// sendMessage delivers a message that has no reply, if node can be reached.
func (e *Engine) sendMessage(node uint64, method rpc.Method, message rpc.Message) {
	go func() {
		if conn, err := e.connectToNode(e.ctx, node); err == nil {
			conn.Send(method, message)
		}
	}()
}

// connectTimeout keeps a dial to a paused node from adding to unavailableTimeout. Callers try again.
const connectTimeout = 40 * time.Millisecond

func (e *Engine) connectToNode(ctx context.Context, id uint64) (*rpc.Conn, error) {
	peer, err := e.Cluster.GetView().FindLivePeer(id)
	if err != nil {
		return nil, err
	}
	return e.Pool.ConnectWithin(ctx, peer, connectTimeout)
}
