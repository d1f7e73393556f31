package proxy

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"spate/internal/cluster"
	"spate/internal/cluster/activity"
	"spate/internal/protocol"
	"spate/internal/protocol/settings"
	"spate/internal/sql/catalog"
	"spate/internal/sql/sqlerr"
)

// dropSchemaTimeout bounds the attempts to drop a temporary schema, which is otherwise dropped as abandoned.
const dropSchemaTimeout = 10 * time.Second

// clientStatus is the part of a client's state that other goroutines may read.
type clientStatus struct {
	mu sync.Mutex
	// settings is nil until the client has logged in.
	settings    *settings.Settings
	state, text string
	// setRoleIDs has the OID of each value of the parameter "role" in the current transaction, and of its value at login.
	setRoleIDs []uint32
	// The times are in Unix microseconds, or 0.
	connectedAt, changedAt, statementStart, transactionStart int64
}

func (c *client) publishStatement(text string) {
	s := &c.status
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.state != activity.ActiveState {
		s.changedAt = time.Now().UnixMicro()
		s.state = activity.ActiveState
		s.statementStart = s.changedAt
		s.transactionStart = cmp.Or(s.transactionStart, s.changedAt)
	}
	s.text = text
}

// addSetRole requires s.mu.
func (s *clientStatus) addSetRole(source *settings.Settings) {
	value, _ := source.Get("role")
	if _, oid := catalog.ParseRoleSetting(value); oid != 0 && !slices.Contains(s.setRoleIDs, oid) {
		s.setRoleIDs = append(s.setRoleIDs, oid)
	}
}

func (c *client) publishSetRole() {
	c.status.mu.Lock()
	defer c.status.mu.Unlock()
	c.status.addSetRole(c.settings.Current)
}

func (c *client) publishIdleState() {
	s := &c.status
	s.mu.Lock()
	defer s.mu.Unlock()
	s.settings = c.settings.Current
	s.changedAt = time.Now().UnixMicro()
	s.connectedAt = cmp.Or(s.connectedAt, s.changedAt)
	if len(s.text) > activity.MaxTextBytes {
		s.text = activity.Redact(s.text) // An idle connection must not retain a large statement.
	}
	switch {
	case c.transaction.isFailed:
		s.state = "idle in transaction (aborted)"
	case c.transaction.isExplicit:
		s.state = "idle in transaction"
	default:
		s.state, s.transactionStart = "idle", 0
		s.setRoleIDs = s.setRoleIDs[:0]
		s.addSetRole(c.initialSettings)
		s.addSetRole(c.settings.Current)
	}
}

// describeSession may be called by any goroutine. It returns nil for a client that has not logged in.
func (c *client) describeSession() *activity.Session {
	s := &c.status
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.settings == nil {
		return nil
	}
	application, _ := s.settings.Get("application_name")
	return &activity.Session{
		ProcessId: c.processID, ConnectedAt: s.connectedAt, DatabaseId: s.settings.DatabaseID, Database: s.settings.Database,
		ClientAddress: c.socket.RemoteAddr().String(), State: s.state, StateChangedAt: s.changedAt, SetRoleIds: slices.Clone(s.setRoleIDs),
		Statement: &activity.Statement{
			RoleId: s.settings.UserID, RoleName: s.settings.User, Application: activity.Redact(application), Text: activity.Redact(s.text),
			StartedAt: s.statementStart, TransactionStartedAt: s.transactionStart,
		},
	}
}

// serveSessionCommands responds to the commands of the node of l until the link ends.
func (p *proxy) serveSessionCommands(ctx context.Context, l *link) {
	report := &activity.SessionReport{ProxyId: p.id}
	for {
		command := &activity.SessionCommand{}
		if l.conn.Call(ctx, activity.MethodAwaitCommand, report, command) != nil {
			return
		}
		report = &activity.SessionReport{ProxyId: p.id}
		if command.Signal != activity.Signal_NONE {
			p.signalClient(command)
			continue
		}
		if command.MustBeComplete {
			p.completeListingCount.Add(1)
		}
		p.forEachClient(func(c *client) {
			if described := c.describeSession(); described != nil {
				report.Sessions = append(report.Sessions, described)
			}
		})
	}
}

func (p *proxy) signalClient(command *activity.SessionCommand) {
	p.mu.Lock()
	target := p.clients[command.ProcessId]
	p.mu.Unlock()
	switch {
	case target == nil || target.describeSession().GetConnectedAt() != command.ConnectedAt:
	case command.Signal == activity.Signal_CANCEL:
		target.cancelRequest()
	default:
		target.terminate(newTerminationError())
	}
}

func newTerminationError() *sqlerr.Error {
	return sqlerr.New(sqlerr.AdminShutdown, "terminating connection due to administrator command")
}

// terminate ends the connection with cause. Any goroutine may call it.
func (c *client) terminate(cause *sqlerr.Error) {
	c.terminationCause.Store(cause)
	_ = c.socket.SetReadDeadline(time.Now())
	_ = c.socket.SetWriteDeadline(time.Now().Add(fatalWriteTimeout))
	go c.cancelRequest()
}

// checkTermination sets fatalErr if terminate was called, and returns fatalErr.
func (c *client) checkTermination() error {
	if cause := c.terminationCause.Load(); cause != nil {
		c.fatalErr = cause
	}
	return c.fatalErr
}

// dropTemporarySchema requires that the client has no transaction.
func (c *client) dropTemporarySchema() {
	if c.committedSettings == nil {
		return
	}
	if name, _ := c.committedSettings.Get(catalog.TemporarySchemaSetting); name != "" {
		ctx, cancel := context.WithTimeout(c.proxy.router.ctx, dropSchemaTimeout)
		defer cancel()
		request := &protocol.TemporarySchema{DatabaseId: c.committedSettings.DatabaseID, Name: name}
		_ = c.proxy.router.callAnyNode(ctx, nil, protocol.MethodDropTemporarySchema, request, &cluster.Empty{})
	}
}
