package activity

import (
	"context"
	sync "sync"
	"sync/atomic"
	"time"

	"spate/internal/cluster"
	"spate/internal/rpc"
)

// MethodAwaitCommand is how a node reaches the proxies, which serve no methods: each keeps one call pending on every link.
const MethodAwaitCommand rpc.Method = 177 // SessionReport, SessionCommand

// ActiveState is the Session.State of a session that is running a statement.
const ActiveState = "active"

// ProxyDirectory queries the proxies that are linked to this node. The zero value is ready.
type ProxyDirectory struct {
	// proxies maps the context of each connection to its *proxyEntry.
	proxies sync.Map
	// unresponsive maps the ID of each proxy that has stopped sending, and has no link, to the time.Time at which that was noticed.
	unresponsive sync.Map
}

// unresponsiveProxyTimeout is how long an unresponsive proxy is taken to be paused or cut off, and so to have sessions.
const unresponsiveProxyTimeout = 15 * time.Minute

// MarkUnresponsive must precede the closing of the connection with ctx because its proxy has stopped sending.
func (d *ProxyDirectory) MarkUnresponsive(ctx context.Context) {
	if entry, found := d.proxies.LoadAndDelete(ctx); found {
		d.unresponsive.Store(entry.(*proxyEntry).id, time.Now())
	}
}

type proxyEntry struct {
	id      uint64
	queries chan proxyQuery
	// current is the query that the proxy is processing. Only the proxy's one pending call uses it.
	current atomic.Pointer[proxyQuery]
}

type proxyQuery struct {
	command *SessionCommand
	// report has room for the response.
	report chan *SessionReport
}

func (d *ProxyDirectory) awaitCommand(ctx context.Context, report *SessionReport) (*SessionCommand, error) {
	value, isKnown := d.proxies.LoadOrStore(ctx, &proxyEntry{id: report.ProxyId, queries: make(chan proxyQuery)})
	if !isKnown {
		d.unresponsive.Delete(report.ProxyId)
		context.AfterFunc(ctx, func() { d.proxies.Delete(ctx) })
	}
	entry := value.(*proxyEntry)
	if pending := entry.current.Swap(nil); pending != nil {
		pending.report <- report
	}
	select {
	case query := <-entry.queries:
		entry.current.Store(&query)
		return query.command, nil
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

// send returns nil if ctx ends first.
func (e *proxyEntry) send(ctx context.Context, command *SessionCommand) *SessionReport {
	query := proxyQuery{command, make(chan *SessionReport, 1)}
	select {
	case e.queries <- query:
	case <-ctx.Done():
	}
	select {
	case report := <-query.report:
		return report
	case <-ctx.Done():
		return nil
	}
}

// QueryProxies sends command to every proxy, and returns the sessions that they report.
func (s *Service) QueryProxies(ctx context.Context, command *SessionCommand) (sessions []*Session, unresponsiveCount int) {
	isUnresponsive := map[uint64]bool{}
	if command.MustBeComplete {
		ctx, cancel := context.WithTimeout(ctx, reportTimeout)
		defer cancel()
		registered := &ProxyIDs{}
		if s.Cluster.CallController(ctx, methodListProxies, &cluster.Empty{}, registered) != nil {
			unresponsiveCount++
		}
		for _, id := range registered.Ids {
			isUnresponsive[id] = true
		}
	}
	sessions = s.queryLinkedProxies(ctx, command, isUnresponsive)
	return sessions, unresponsiveCount + len(isUnresponsive)
}

// queryLinkedProxies removes the proxies that respond from isUnresponsive, and adds the others.
func (d *ProxyDirectory) queryLinkedProxies(ctx context.Context, command *SessionCommand, isUnresponsive map[uint64]bool) (sessions []*Session) {
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	for id, noticedAt := range d.unresponsive.Range {
		if time.Since(noticedAt.(time.Time)) < unresponsiveProxyTimeout {
			isUnresponsive[id.(uint64)] = true
		} else {
			d.unresponsive.CompareAndDelete(id, noticedAt)
		}
	}
	reports, proxyCount := make(chan *SessionReport), 0
	for _, entry := range d.proxies.Range {
		proxyCount++
		isUnresponsive[entry.(*proxyEntry).id] = true
		go func() { reports <- entry.(*proxyEntry).send(ctx, command) }()
	}
	for range proxyCount {
		if report := <-reports; report != nil {
			sessions = append(sessions, report.Sessions...)
			delete(isUnresponsive, report.ProxyId)
		}
	}
	return sessions
}
