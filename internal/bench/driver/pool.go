package driver

import (
	"context"
	"sync"
	"time"

	"spate/internal/bench/pgclient"
)

// connection is one of the pool's connections. Conn is replaced when it breaks.
type connection struct {
	*pgclient.Conn
	index int
	// deadline is the I/O deadline of Conn, from the start of the run.
	deadline time.Duration
}

// queueEntry waits for a connection. It is an arrival, or a retry that receives the connection from grant.
type queueEntry struct {
	arrival Arrival
	grant   chan *connection
}

// pool gives connections to arrivals and retries in FIFO order, as an application's pool does.
//
// The goroutine that has a connection takes the next entry itself, so a queued arrival needs no goroutine. A
// request that backs off keeps its goroutine and session, and starts another goroutine for the connection.
type pool struct {
	run      *run
	workload Workload
	queue    chan queueEntry
	// discard records an arrival as never sent.
	discard func(Arrival)
	// releaseConnection lets conn serve the queue.
	releaseConnection func(conn *connection)
	// requests counts the arrivals that are queued or running.
	requests sync.WaitGroup
	// connections counts those that can still serve the queue.
	connections sync.WaitGroup

	mutex        sync.Mutex
	idleSessions []*Session
	sessionCount int
}

func newPool(r *run, workload Workload) *pool {
	const maxQueueLength = 1 << 22
	options := r.options
	queueLength := options.Profile.PeakRate / float64(options.ShardCount) * (2*options.QueueTimeout + options.Timeout).Seconds()
	return &pool{run: r, workload: workload, queue: make(chan queueEntry, int(min(queueLength+1024, maxQueueLength)))}
}

// start serves requests on connections. finishRequests must follow the last addArrival, and returns once all have ended.
func (p *pool) start(ctx context.Context, connections []*connection) (finishRequests func()) {
	reconnectCtx, stopReconnecting := context.WithCancel(context.WithoutCancel(ctx))
	p.releaseConnection = func(conn *connection) { go p.serveQueue(ctx, reconnectCtx, p.takeSession(conn)) }
	p.connections.Add(len(connections))
	for _, conn := range connections {
		p.releaseConnection(conn)
	}
	p.discard = p.takeSession(nil).handle
	return func() {
		defer stopReconnecting()
		defer time.AfterFunc(p.run.options.QueueTimeout, stopReconnecting).Stop()
		go func() {
			p.requests.Wait()
			close(p.queue)
		}()
		p.connections.Wait()
		for entry := range p.queue {
			if entry.grant != nil {
				entry.grant <- nil
			} else {
				p.discard(entry.arrival)
				p.requests.Done()
			}
		}
	}
}

// addArrival discards an arrival that finds the queue full.
func (p *pool) addArrival(arrival Arrival) {
	p.requests.Add(1)
	select {
	case p.queue <- queueEntry{arrival: arrival}:
	default:
		p.discard(arrival)
		p.requests.Done()
	}
}

// acquireConnection waits behind the queued entries. It returns nil if the queue is full or no connection remains.
func (p *pool) acquireConnection() *connection {
	grant := make(chan *connection, 1)
	select {
	case p.queue <- queueEntry{grant: grant}:
		return <-grant
	default:
		return nil
	}
}

func (p *pool) takeSession(conn *connection) *Session {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if last := len(p.idleSessions) - 1; last >= 0 {
		session := p.idleSessions[last]
		p.idleSessions, session.conn = p.idleSessions[:last], conn
		return session
	}
	p.sessionCount++
	session := &Session{run: p.run, conn: conn, Random: p.run.options.NewRandom(p.sessionCount)}
	session.handle = p.workload.NewHandler(session)
	return session
}

// grantConnection passes the connection of session to a retry, and makes session idle.
func (p *pool) grantConnection(session *Session, grant chan<- *connection) {
	grant <- session.conn
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.idleSessions = append(p.idleSessions, session)
}

// serveQueue runs requests on session until it has no connection or the run ends.
func (p *pool) serveQueue(ctx, reconnectCtx context.Context, session *Session) {
	for p.ensureConnected(reconnectCtx, session.conn) {
		entry, ok := p.takeEntry(ctx)
		if !ok {
			break
		}
		if entry.grant != nil {
			p.grantConnection(session, entry.grant)
			return
		}
		session.handle(entry.arrival)
		if !p.run.options.IsClosedLoop {
			p.requests.Done()
		}
		if session.conn == nil {
			return
		}
	}
	p.connections.Done()
}

func (p *pool) takeEntry(ctx context.Context) (queueEntry, bool) {
	r := p.run
	if !r.options.IsClosedLoop {
		entry, ok := <-p.queue
		return entry, ok
	}
	offset := time.Since(r.start)
	if offset >= r.options.Profile.GetDuration() || ctx.Err() != nil {
		return queueEntry{}, false
	}
	return queueEntry{arrival: Arrival{r.sequence.Add(1), offset}}, true
}

// ensureConnected replaces a broken connection. It returns false if ctx ends first.
func (p *pool) ensureConnected(ctx context.Context, conn *connection) bool {
	if !conn.IsClosed() {
		return true
	}
	p.run.monitor.addDroppedConnection()
	for retryCount := 0; ctx.Err() == nil; retryCount++ {
		if replacement, err := p.run.endpoints.Connect(ctx, conn.index, p.run.statements...); err == nil {
			conn.Conn, conn.deadline = replacement, 0
			return true
		}
		time.Sleep(4 * pgclient.GetBackoff(retryCount+4))
	}
	return false
}
