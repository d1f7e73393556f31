// Package host holds what the packages of the transaction layer share on one node: its configuration, its counters and its
// connections to other nodes.
package host

import (
	"context"
	sync "sync"
	"sync/atomic"

	"golang.org/x/sys/cpu"

	"spate/internal/admission"
	"spate/internal/base/hlc"
	"spate/internal/cluster"
	"spate/internal/engine/lsm"
	"spate/internal/engine/nodestate"
	"spate/internal/engine/wal"
	"spate/internal/kv/tuning"
	"spate/internal/objstore"
	"spate/internal/rpc"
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
	// MeasureHeapExcess, which may be nil, returns by how much the memory of the process exceeds its limit, or 0.
	MeasureHeapExcess func() int64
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

// Host is what the parts of the transaction layer share on one node.
type Host struct {
	Config
	// Context ends when the node stops or its log fails.
	Context context.Context
	// highestPeer is ClockReading.HighestPeer.
	highestPeer atomic.Uint64
	outages     atomic.Pointer[[]uint64]
	_           cpu.CacheLinePad
	Statistics  Statistics
	_           cpu.CacheLinePad

	mu sync.Mutex
	// watchedConns holds the arguments of WatchConnection.
	watchedConns map[uint64]*rpc.Conn
}

// NewHost returns a Host with the Context ctx.
func NewHost(ctx context.Context, config Config) *Host {
	return &Host{Config: config, Context: ctx, watchedConns: map[uint64]*rpc.Conn{}}
}
