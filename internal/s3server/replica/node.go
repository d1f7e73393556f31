// Package replica is one node of the built-in store: its replicas of some Raft groups, their storage and
// repair, and the routing of any request to the leader of its shard.
//
// There are as many shards as nodes. Shard i has its replicas on node i and two others, which lead
// it in that order of preference. One lock guards all protocol state. Whichever goroutine has an input takes
// it, steps Raft and queues the resulting I/O, so a request crosses few goroutines.
package replica

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"spate/internal/base/placement"
	"spate/internal/s3server/disk"
)

// Options configures a Node. s3server.Config documents the fields.
type Options struct {
	NodeIndex     int
	PeerAddresses []string
	Zone          string
	// PeerToken authenticates peer requests, in addition to PeerTLS.
	PeerToken string
	PeerTLS   *tls.Config

	FileSystem                vfs.FS
	DataDirectory             string
	TrustDisk                 bool
	MinFreeBytes              int64
	SegmentBytes              int64
	MaxWriteRate, MaxReadRate float64
	Logger                    *slog.Logger

	// joinedID is the nextStoreID of the previous run.
	joinedID storeID
}

// Node is one run of a storage node. After a failure it is closed, and a new Node recovers from the disk.
type Node struct {
	isSpaceLow atomic.Bool
	freeBytes  atomic.Int64

	options Options
	logger  *slog.Logger
	handler http.Handler
	// handshakeTransport reuses no connection, which could lead to a machine that has lost its name.
	handshakeTransport *http.Transport

	runID, directoryID uint64
	// cachedHistory is the result of getHistory at historyReadAt.
	cachedHistory history
	historyReadAt time.Time
	// checkpointMu is held while a checkpoint or a copy of a body is written. It precedes mu.
	checkpointMu sync.Mutex
	// storeID changes under both checkpointMu and mu.
	storeID storeID
	// nextStoreID is set when the run ends with ErrShardMapChanged.
	nextStoreID storeID
	shardMap    placement.ShardMap // nil for the ring. It does not change during a run.

	rootDirectory, journalDirectory, bodyDirectory *disk.Directory
	journal                                        *disk.Journal

	ctx        context.Context
	stop       context.CancelCauseFunc
	goroutines sync.WaitGroup

	leaderHints                                      []atomic.Int32 // By shard: the rank of the replica to try first.
	forwardedRequests, corruptBodies, repairedBodies atomic.Int64

	diskReadCount         atomic.Int32 // Reads of bodies in progress.
	throttle              throttle
	sendWindow            sendWindow
	writeLimit, readLimit *rate.Limiter

	batchMu   sync.Mutex
	openBatch *batch // nil if no submission waits.

	mu          sync.Mutex
	shards      []*shard // By shard index; nil for a shard without a replica here.
	localShards []*shard
	peers       []*peer // By node index; nil for this node.

	lastRequestID  uint64
	syncedPosition int64
	afterSync      []syncCallback
	isFlushNeeded  bool // The current update must start an fsync.
	stalledTicks   int  // Ticks since the journal last made progress on a waiting write.
	space          spaceLevel
	slowdown       slowdown
	markerPeer     *peer
	suspicionCount int64

	liveBytes     map[uint32]int64 // By journal segment.
	obsoleteFiles []string
}

type syncCallback struct {
	position int64
	run      func()
}

var errClosed = errors.New("the node is closed")

// Open recovers the node's state from its disk and starts it.
func Open(options Options) (*Node, error) {
	nodeCount := len(options.PeerAddresses)
	n := &Node{
		options: options, logger: options.Logger, sendWindow: sendWindow{limit: minSendWindow},
		shards: make([]*shard, nodeCount), peers: make([]*peer, nodeCount), leaderHints: make([]atomic.Int32, nodeCount),
		runID: generateID(), directoryID: generateID(), handshakeTransport: newHandshakeTransport(options.PeerTLS),
		lastRequestID: rand.Uint64(), liveBytes: map[uint32]int64{}, slowdown: slowdown{startedAt: time.Now()},
		throttle:   throttle{limit: 4 * minBytesPerTick},
		writeLimit: newRateLimit(options.MaxWriteRate / float64(nodeCount)), readLimit: newRateLimit(options.MaxReadRate / float64(nodeCount)),
	}
	n.ctx, n.stop = context.WithCancelCause(context.Background())
	n.handler = n.newPeerHandler()
	if err := n.start(); err != nil {
		n.Close()
		return nil, err
	}
	return n, nil
}

func (n *Node) start() error {
	if err := n.loadFromDisk(); err != nil {
		return err
	}
	n.spawn(func() { n.stopOnError(n.journal.Run(n.ctx, n.finishSync)) })
	// The replayed journal may end in a partial record, so a new checkpoint must lead past it.
	checkpoint, err := n.writeCheckpoint()
	if err != nil {
		return err
	}
	n.runUnderLock(func() {
		for _, s := range n.localShards {
			if n.options.TrustDisk {
				s.recovery = recovery{}
				s.startRaft()
			}
		}
	})
	n.checkFreeSpace()
	for _, p := range n.peers {
		if p != nil {
			n.spawn(p.runDialer)
		}
	}
	n.spawn(func() { n.runPeriodically(tickInterval, func() { n.runUnderLock(n.tick) }) })
	reclaimer := &reclaimer{node: n, checkpoint: checkpoint}
	n.spawn(func() { n.runPeriodically(reclaimInterval, func() { n.stopOnError(reclaimer.reclaimSpace()) }) })
	n.spawn(func() { n.runPeriodically(repairInterval, n.repairBodies) })
	n.spawn(n.runScrubber)
	n.spawn(n.logWhenRebuilt)
	return nil
}

// Done is closed when the node has failed or been closed.
func (n *Node) Done() <-chan struct{} { return n.ctx.Done() }

// Err returns the reason that Done is closed.
func (n *Node) Err() error { return context.Cause(n.ctx) }

// Close stops the node without flushing anything, as a crash would.
func (n *Node) Close() {
	n.mu.Lock()
	n.stop(errClosed)
	n.mu.Unlock()
	n.goroutines.Wait()
	for _, directory := range []*disk.Directory{n.rootDirectory, n.journalDirectory, n.bodyDirectory} {
		if directory != nil {
			_ = directory.Close()
		}
	}
}

// spawn runs task on a goroutine that Close waits for. The caller is starting the node, or holds its lock.
func (n *Node) spawn(task func()) { n.goroutines.Go(task) }

func (n *Node) stopOnError(err error) {
	if err != nil {
		n.stop(err)
	}
}

// runPeriodically starts at a multiple of tickInterval on the clock, so that its wake-ups and packets
// coincide with those of other nodes.
func (n *Node) runPeriodically(interval time.Duration, task func()) {
	time.Sleep(tickInterval - time.Duration(time.Now().UnixNano())%tickInterval)
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
			task()
		case <-n.ctx.Done():
			return
		}
	}
}

// runUnderLock runs change under the lock and then starts the I/O that it caused. It reports false if the node
// has stopped. Raft panics on a message that breaks its invariants; that stops this Node, not the process.
func (n *Node) runUnderLock(change func()) (isRunning bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.ctx.Err() != nil {
		return false
	}
	defer func() {
		if cause := recover(); cause != nil {
			n.stop(fmt.Errorf("panic: %v\n%s", cause, debug.Stack()))
		}
	}()
	change()
	for _, s := range n.localShards {
		s.processReady()
	}
	for _, s := range n.localShards {
		for _, p := range s.getPeers() {
			p.flush()
		}
	}
	if n.isFlushNeeded && len(n.afterSync) > 0 {
		n.journal.Flush()
	}
	n.isFlushNeeded = false
	return true
}

// runAfterSync calls run, under the lock, once everything appended to the journal so far is durable.
func (n *Node) runAfterSync(run func()) {
	n.isFlushNeeded = true
	n.runAfterNextSync(run)
}

// runAfterNextSync is runAfterSync, but leaves the fsync to another record or to a tick.
func (n *Node) runAfterNextSync(run func()) {
	if position := n.journal.GetPosition(); position > n.syncedPosition || len(n.afterSync) > 0 {
		n.afterSync = append(n.afterSync, syncCallback{position, run})
	} else {
		run()
	}
}

func (n *Node) finishSync(position int64, duration time.Duration) {
	n.runUnderLock(func() {
		n.slowdown.recordSync(duration)
		n.syncedPosition, n.stalledTicks = position, 0
		for len(n.afterSync) > 0 && n.afterSync[0].position <= position {
			run := n.afterSync[0].run
			n.afterSync[0] = syncCallback{}
			n.afterSync = n.afterSync[1:]
			run()
		}
	})
}

// updateDurably runs change like update, and waits until its journal records are durable.
func (n *Node) updateDurably(change func()) error {
	synced := make(chan struct{})
	n.runUnderLock(func() {
		change()
		n.runAfterSync(func() { close(synced) })
	})
	select {
	case <-synced:
		return nil
	case <-n.ctx.Done():
		return n.Err()
	}
}

func (n *Node) tick() {
	if len(n.afterSync) > 0 {
		n.stalledTicks++
		n.isFlushNeeded = n.stalledTicks > 1
	}
	n.detectSlowdown()
	n.tickSendWindow()
	for _, p := range n.peers {
		if p != nil {
			p.tick()
		}
	}
	isCommitSlow := false
	for _, s := range n.localShards {
		s.tick()
		isCommitSlow = isCommitSlow || s.isSlow
	}
	n.throttle.tick(isCommitSlow)
}
