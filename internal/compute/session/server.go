// Package session runs the requests of proxies on a compute node: it admits them, executes their
// statements, retries conflicts that the client has not seen, and releases no result before it is
// durable and fresh (I1, I5).
package session

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"spate/internal/admission"
	"spate/internal/admission/credit"
	"spate/internal/base/quota"
	"spate/internal/cluster"
	"spate/internal/cluster/activity"
	"spate/internal/kv"
	"spate/internal/kv/tuning"
	"spate/internal/protocol"
	"spate/internal/rpc"
	"spate/internal/sql"
	"spate/internal/sql/types"
)

// Node is the compute node on which a Server runs. Its methods must not block.
type Node interface {
	// Locate returns the best known range that contains route, or nil. isLocal reports whether this node
	// serves it.
	Locate(route []byte) (r *cluster.Range, isLocal bool)
	// GetRoutesChanged returns a channel that is closed when a result of Locate may have changed.
	GetRoutesChanged() <-chan struct{}
	// CountArrival is called once for each first request that has a route and is not redirected at once, also if its
	// proxy holds or refuses it.
	CountArrival(rangeID uint64, route []byte)
	// GetDurableSlot returns a slot below which every slot of the node's log is durable.
	GetDurableSlot() uint64
	// IsReady reports whether the node can coordinate transactions without waiting.
	IsReady() bool
	// IsDraining reports whether the node is about to stop.
	IsDraining() bool
}

// Config configures a Server.
type Config struct {
	DB        kv.DB
	Engine    *sql.Engine
	Node      Node
	Scheduler *admission.Scheduler
	// SlowLog and Proxies may be nil.
	SlowLog *activity.SlowLog
	Proxies *activity.ProxyDirectory
	// ObserveCommit, which is for tests and may be nil, precedes each attempt to commit a client's transaction.
	ObserveCommit func(sessionPID uint32, requestID []byte)
	// Switches is for tests.
	Switches tuning.Switches
}

// Counters holds the metrics of a server. They only rise.
type Counters struct {
	// Requests counts the requests that ran.
	Requests atomic.Int64
	// Refusals counts the requests refused for overload, here or by their senders, up to the last TakeLoad.
	Refusals atomic.Int64
	// Retries counts the transactions and statements that ran again after a conflict or a move.
	Retries atomic.Int64
}

// Server runs the requests of proxies.
type Server struct {
	// watchedLocks is the set of the *protocol.AdvisoryLock that proxies watch.
	watchedLocks sync.Map
	Counters     Counters

	config Config
	// workers holds idle *worker values.
	workers sync.Pool
	// links maps *rpc.Conn to *link. A link stays until its last transaction has ended.
	links sync.Map
	// requestMemory holds the large requests of all links, from before they are sent until their proxies have the replies.
	requestMemory *quota.Pool
	// maxRequestBytes is 0 if the process has no memory limit.
	maxRequestBytes int64
}

// maxRequestPercent of the heap bounds one request, of which a node holds two copies.
const maxRequestPercent = 40

var errNoLink = errors.New("connection has no open link")

// NewServer returns a server. Its goroutines end with the connections of its proxies.
func NewServer(config Config) *Server {
	// Requests that are being compiled are not stalled, and the heap does not show their memory yet.
	hasFreeMemory := func() bool { return config.Engine.HasWorkingMemory() && types.HasMemoryForRequest() }
	return &Server{
		config: config, requestMemory: quota.NewMessageThrottle(int64(types.GetMaxValueSize()), hasFreeMemory),
		maxRequestBytes: types.GetMaxHeapSize() * maxRequestPercent / 100,
	}
}

// Register adds the methods of the server to handlers.
func (s *Server) Register(handlers *rpc.Handlers) {
	credit.RegisterReceiver(handlers, s.config.Scheduler, s.countHeldArrival)
	rpc.HandleInline(handlers, protocol.MethodOpen, s.openLink)
	rpc.Handle(handlers, protocol.MethodFindLogin, s.findLogin)
	rpc.Handle(handlers, protocol.MethodDropTemporarySchema, s.dropTemporarySchema)
	rpc.Handle(handlers, protocol.MethodFindNotificationEnd, s.findNotificationEnd)
	rpc.Handle(handlers, protocol.MethodAwaitNotifications, s.awaitNotifications)
	rpc.Handle(handlers, protocol.MethodReleaseLostLocks, s.releaseLostLocks)
	rpc.Handle(handlers, protocol.MethodFence, s.fenceLink)
	rpc.HandleInline(handlers, protocol.MethodPing, bindToLink(s, func(_ *link, call rpc.Request, _ *cluster.Empty) { call.Reply(s.getStatus()) }))
	rpc.HandleEncoded(handlers, protocol.MethodRun, bindToLink(s, (*link).receiveRequest))
	rpc.HandleInline(handlers, protocol.MethodContinue, bindToLink(s, (*link).receiveContinuation))
	rpc.HandleInline(handlers, protocol.MethodCancel, bindToLink(s, (*link).receiveCancel))
	rpc.HandleInline(handlers, protocol.MethodRollback, bindToLink(s, (*link).receiveRollback))
	rpc.HandleInline(handlers, protocol.MethodWatchLock, bindToLink(s, (*link).receiveWatchLock))
	rpc.HandleInline(handlers, protocol.MethodUnlock, bindToLink(s, (*link).receiveUnlock))
	rpc.HandleInline(handlers, protocol.MethodReserveMemory, bindToLink(s, (*link).receiveReservation))
	rpc.HandleInline(handlers, protocol.MethodReleaseMemory, bindToLink(s, (*link).receiveRelease))
}

func bindToLink[M any](s *Server, handle func(*link, rpc.Request, M)) func(rpc.Request, M) {
	return func(call rpc.Request, message M) {
		value, found := s.links.Load(call.Conn)
		if !found {
			call.Fail(errNoLink)
			return
		}
		l := value.(*link)
		if l.unresponsiveIntervals.Load() != 0 { // a store would take the cache line from the workers
			l.unresponsiveIntervals.Store(0)
		}
		handle(l, call, message)
	}
}

// GetTransactionCount returns the number of transactions in progress, except abandoned ones. A draining node waits for 0.
func (s *Server) GetTransactionCount() int {
	count := 0
	for _, value := range s.links.Range {
		count += value.(*link).countTransactions()
	}
	return count
}

func (s *Server) isRestricted() bool { return s.config.Node.IsDraining() || !s.config.Node.IsReady() }

func (s *Server) getStatus() *protocol.Status {
	return &protocol.Status{DurableSlot: s.config.Node.GetDurableSlot(), IsRestricted: s.isRestricted()}
}

func (s *Server) addStatus(reply *protocol.Reply) *protocol.Reply {
	reply.DurableSlot = s.config.Node.GetDurableSlot()
	reply.IsRestricted = s.isRestricted()
	return reply
}

func (s *Server) sendReply(call rpc.Request, reply *protocol.Reply) { call.Reply(s.addStatus(reply)) }

// newRedirect returns the reply to a request that should run elsewhere. located may be nil.
func newRedirect(route []byte, located *cluster.Range) *protocol.Reply {
	encoded, _ := located.MarshalVT() // proto3 marshalling cannot fail
	return &protocol.Reply{State: protocol.Reply_REDIRECTED, Route: route, Range: encoded}
}

func (s *Server) openLink(call rpc.Request, id *protocol.LinkID) {
	l := newLink(s, call.Conn, id.Id)
	_, exists := s.links.LoadOrStore(call.Conn, l)
	if exists {
		call.Fail(errors.New("connection already has a link"))
		return
	}
	go func() {
		l.run()
		s.links.Delete(call.Conn)
	}()
	call.Reply(s.getStatus())
}

// fenceLink finds no link only if the link has ended: a proxy uses a link after MethodOpen has returned.
func (s *Server) fenceLink(ctx context.Context, id *protocol.LinkID) (*cluster.Empty, error) {
	for _, value := range s.links.Range {
		if l := value.(*link); l.id == id.Id {
			l.conn.Close()
			select {
			case <-l.ended:
			case <-ctx.Done():
				return nil, context.Cause(ctx)
			}
		}
	}
	return &cluster.Empty{}, nil
}
