package proxy

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/subtle"
	"errors"
	"log/slog"
	mathrand "math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"spate/internal/base/epoll"
	"spate/internal/base/quota"
	"spate/internal/base/scramverifier"
	"spate/internal/objstore"
)

const (
	acceptBackoff = 20 * time.Millisecond
	// shutdownTimeout is how long requests in progress may take once the proxy is stopping.
	shutdownTimeout = 2 * time.Second
	// shutdownCancelTimeout is how long their nodes may then take to confirm a cancellation, which makes the outcome known.
	shutdownCancelTimeout = 750 * time.Millisecond
)

// proxy is the state that client connections share.
type proxy struct {
	Config
	// id is activity.SessionReport.ProxyId.
	id uint64
	// completeListingCount counts the session commands with MustBeComplete.
	completeListingCount atomic.Uint64
	// stopping ends when the proxy should stop.
	stopping context.Context
	// isShutdownOverdue is set shutdownTimeout after stopping has ended.
	isShutdownOverdue atomic.Bool
	queries           *queryCache
	router            *router
	notifications     notificationFeed
	lostLocks         lostLockQueue
	// reliableStore is Store with retries.
	reliableStore *objstore.Reliable
	// poller is nil if clients wait for their messages in Read.
	poller *epoll.Poller
	pacer  pacer
	tasks  *taskQueue
	logins *loginQueue
	budget memoryBudget
	// messageMemory bounds the sum of the clients' accounts.
	messageMemory *quota.Pool
	// admittedBytes is the sum of messageMemory.admittedBytes.
	admittedBytes  atomic.Int64
	blockers       blockerCache
	retainedMemory *retainedMemory
	// connections counts the entries of clients.
	connections      sync.WaitGroup
	parserSemaphores parserSemaphores

	// checkedVerifiers is the cache of isOfEmptyPassword, a set of strings.
	checkedVerifiers     sync.Map
	checkedVerifierCount atomic.Int64

	mu sync.Mutex
	// clients is keyed by the process ID of BackendKeyData.
	clients       map[uint32]*client
	lastProcessID uint32
	// abandonedCount counts the clients whose socket closeAbandonedSockets has closed.
	abandonedCount, maxSocketCount int
}

// Run serves clients until ctx ends. It returns an error only if config is invalid.
func Run(ctx context.Context, config Config) error {
	defer config.Listener.Close()
	if _, err := scramverifier.Parse(config.Verifier); err != nil {
		return err
	}
	config.MaxConnections = cmp.Or(config.MaxConnections, DefaultMaxConnections)
	config.Logger = cmp.Or(config.Logger, slog.Default())
	config.Counters = cmp.Or(config.Counters, &Counters{})
	if config.GetMemoryUsage == nil {
		config.GetMemoryUsage = func() float64 { return 0 }
	}
	p := &proxy{Config: config, stopping: ctx, budget: newMemoryBudget(config.MemoryBytes), tasks: newTaskQueue(), clients: map[uint32]*client{}}
	p.reliableStore = objstore.NewReliable(config.Store)
	p.setConnectionLimits()
	p.logins = newLoginQueue(getLoginSlotCount())
	p.queries = newQueryCache(p.budget.cacheBytes)
	p.messageMemory = quota.NewBoundedThrottle(p.budget.messageBytes, p.getMaxMessageMemory)
	p.retainedMemory = newRetainedMemory(config, p.budget.rowBytes)
	p.parserSemaphores = newParserSemaphores()
	p.id = mathrand.Uint64()
	p.lastProcessID = mathrand.Uint32() // Different proxies should use different IDs.

	routerCtx, stopRouter := context.WithCancel(context.WithoutCancel(ctx))
	p.router = newRouter(routerCtx, config)
	p.notifications.router = p.router
	p.router.proxyID, p.router.serveLink = p.id, p.serveSessionCommands
	var background sync.WaitGroup
	background.Go(p.router.run)
	background.Go(p.watchStorage)
	background.Go(p.closeAbandonedSockets)
	background.Go(p.retainLostSnapshots)
	context.AfterFunc(ctx, func() { _ = config.Listener.Close() })
	p.startPoller(&background)
	p.acceptClients()

	p.forEachClient(func(c *client) { _ = c.socket.SetReadDeadline(time.Now()) })
	cancelTimer := time.AfterFunc(shutdownTimeout, func() {
		p.isShutdownOverdue.Store(true)
		p.forEachClient(func(c *client) { go c.cancelRequest() })
	})
	defer cancelTimer.Stop()
	timer := time.AfterFunc(shutdownTimeout+shutdownCancelTimeout, func() {
		stopRouter()
		p.forEachClient(func(c *client) { _ = c.socket.SetDeadline(time.Now()) })
	})
	p.connections.Wait()
	p.tasks.close()
	if p.poller != nil {
		p.poller.Close()
	}
	timer.Stop()
	stopRouter()
	background.Wait()
	return nil
}

func (p *proxy) acceptClients() {
	acceptor := p.logins.newTask()
	for p.stopping.Err() == nil {
		// While logins queue, this accepts one connection per step of theirs.
		acceptor.acquireSlot()
		acceptor.releaseSlot()
		socket, err := p.Listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			<-p.stopping.Done()
		} else if err != nil {
			p.Logger.Warn("cannot accept a client", "error", err)
			time.Sleep(acceptBackoff)
		} else if c := p.addClient(socket); c != nil {
			p.tasks.submit(c)
		}
	}
}

func (p *proxy) addClient(socket net.Conn) *client {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.canAddClient() {
		p.Counters.RefusedConnections.Add(1)
		_ = socket.Close()
		return nil
	}
	c := newClient(p, socket)
	c.adoptSocket()
	p.connections.Add(1)
	for c.processID == 0 || p.clients[c.processID] != nil {
		p.lastProcessID = (p.lastProcessID + 1) & (1<<31 - 1)
		c.processID = p.lastProcessID
	}
	rand.Read(c.secretKey[:])
	p.clients[c.processID] = c
	_ = c.socket.SetDeadline(time.Now().Add(loginTimeout))
	return c
}

func (p *proxy) removeClient(c *client) {
	p.mu.Lock()
	defer p.mu.Unlock()
	delete(p.clients, c.processID)
	if c.isAbandoned {
		p.abandonedCount--
	}
	p.connections.Done()
}

func (p *proxy) forEachClient(visit func(*client)) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, c := range p.clients {
		visit(c)
	}
}

// cancelRequest serves a CancelRequest message.
func (p *proxy) cancelRequest(processID uint32, secretKey []byte) {
	p.mu.Lock()
	target := p.clients[processID]
	p.mu.Unlock()
	if target != nil && subtle.ConstantTimeCompare(secretKey, target.secretKey[:]) == 1 {
		target.cancelRequest()
	}
}
