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
	// silent maps the ID of each proxy that has stopped sending, and has no link, to the time.Time at which that was noticed.
	silent sync.Map
}

// silentProxyTimeout is how long a silent proxy is taken to be paused or cut off, and so to have sessions.
const silentProxyTimeout = 15 * time.Minute

// MarkSilent must precede the closing of the connection with ctx because its proxy has stopped sending.
func (d *ProxyDirectory) MarkSilent(ctx context.Context) {
	if entry, found := d.proxies.LoadAndDelete(ctx); found {
		d.silent.Store(entry.(*proxyEntry).id, time.Now())
	}
}

type proxyEntry struct {
	id      uint64
	queries chan proxyQuery
	// current is the query that the proxy is answering. Only the proxy's one pending call uses it.
	current atomic.Pointer[proxyQuery]
}

type proxyQuery struct {
	command *SessionCommand
	// report has room for the answer.
	report chan *SessionReport
}

func (d *ProxyDirectory) awaitCommand(ctx context.Context, report *SessionReport) (*SessionCommand, error) {
	value, isKnown := d.proxies.LoadOrStore(ctx, &proxyEntry{id: report.ProxyId, queries: make(chan proxyQuery)})
	if !isKnown {
		d.silent.Delete(report.ProxyId)
		context.AfterFunc(ctx, func() { d.proxies.Delete(ctx) })
	}
	entry := value.(*proxyEntry)
	if answered := entry.current.Swap(nil); answered != nil {
		answered.report <- report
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
func (s *Service) QueryProxies(ctx context.Context, command *SessionCommand) (sessions []*Session, silentCount int) {
	isSilent := map[uint64]bool{}
	if command.MustBeComplete {
		ctx, cancel := context.WithTimeout(ctx, reportTimeout)
		defer cancel()
		registered := &ProxyIDs{}
		if s.Cluster.CallController(ctx, methodListProxies, &cluster.Empty{}, registered) != nil {
			silentCount++
		}
		for _, id := range registered.Ids {
			isSilent[id] = true
		}
	}
	sessions = s.queryLinkedProxies(ctx, command, isSilent)
	return sessions, silentCount + len(isSilent)
}

// queryLinkedProxies removes the proxies that answer from isSilent, and adds the others.
func (d *ProxyDirectory) queryLinkedProxies(ctx context.Context, command *SessionCommand, isSilent map[uint64]bool) (sessions []*Session) {
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	for id, noticedAt := range d.silent.Range {
		if time.Since(noticedAt.(time.Time)) < silentProxyTimeout {
			isSilent[id.(uint64)] = true
		} else {
			d.silent.CompareAndDelete(id, noticedAt)
		}
	}
	reports, proxyCount := make(chan *SessionReport), 0
	for _, entry := range d.proxies.Range {
		proxyCount++
		isSilent[entry.(*proxyEntry).id] = true
		go func() { reports <- entry.(*proxyEntry).send(ctx, command) }()
	}
	for range proxyCount {
		if report := <-reports; report != nil {
			sessions = append(sessions, report.Sessions...)
			delete(isSilent, report.ProxyId)
		}
	}
	return sessions
}
