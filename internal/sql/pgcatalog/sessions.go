package pgcatalog

import (
	"net/netip"
	"slices"
	"time"

	"spate/internal/cluster/activity"
	"spate/internal/sql/builtin"
	"spate/internal/sql/catalog"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

// requireLatestRole must accompany each use of the cluster's activity, which is later than any snapshot.
func requireLatestRole(host Host) {
	if host.GetSessionRole() != catalog.BootstrapRoleOID {
		host.GetTransaction().UseCatalog(host.GetAccess().Dependencies)
		host.GetTransaction().RequireLatestCatalog()
	}
}

func listSessions(host Host) []*activity.Session {
	if host.GetActivity() == nil {
		return nil
	}
	requireLatestRole(host)
	sessions, unresponsiveCount := host.GetActivity().QueryProxies(host.GetContext(), &activity.SessionCommand{})
	if unresponsiveCount > 0 {
		host.SendNotice(sqlerr.NewWarning(sqlerr.Warning, "the sessions of %d proxies are missing, because those did not respond", unresponsiveCount))
	}
	return sessions
}

func convertTime(microseconds int64) any {
	return chooseValue(microseconds != 0, types.NewTimestamp(time.UnixMicro(microseconds)), nil)
}

func (b *builder) fillSessions() {
	blockers := mapBlockers(b.host)
	for _, session := range listSessions(b.host) {
		statement := session.Statement
		details := columns{"query": hiddenText}
		if b.Access.Inherits(statement.RoleId) {
			details = columns{
				"query": statement.Text, "state": session.State, "backend_start": convertTime(session.ConnectedAt), "backend_type": "client backend",
				"xact_start": convertTime(statement.TransactionStartedAt), "query_start": convertTime(statement.StartedAt),
				"state_change": convertTime(session.StateChangedAt),
			}
			if address, err := netip.ParseAddrPort(session.ClientAddress); err == nil {
				details["client_addr"], _ = types.Inet.ParseText(address.Addr().WithZone("").String(), nil)
				details["client_port"] = address.Port()
			}
			if session.State != activity.ActiveState {
				details["wait_event_type"], details["wait_event"] = "Client", "ClientRead"
			} else if blockers[session.ProcessId] != nil {
				details["wait_event_type"], details["wait_event"] = "Lock", "transactionid"
			}
		}
		b.addRow(b.getNullColumns(), details, columns{
			"datid": session.DatabaseId, "datname": session.Database, "pid": session.ProcessId, "usesysid": statement.RoleId,
			"usename": statement.RoleName, "application_name": statement.Application,
		})
	}
}

// mapBlockers returns the sessions for which each waiting session waits. 0 stands for a transaction without a session.
func mapBlockers(host Host) map[uint32][]uint32 {
	blockers := map[uint32][]uint32{}
	if host.GetActivity() == nil {
		return blockers
	}
	waits, _ := host.GetActivity().CollectLockWaits(host.GetContext())
	for _, wait := range waits {
		waiter, blocker := wait.Waiter.Statement.GetProcessId(), wait.Blocker.Statement.GetProcessId()
		if !slices.Contains(blockers[waiter], blocker) {
			blockers[waiter] = append(blockers[waiter], blocker)
		}
	}
	return blockers
}

// SignalSession cancels the statement of target or ends it, if the current role may.
func SignalSession(host Host, target *activity.Session, signal activity.Signal) error {
	schema, err := host.LoadCatalog()
	if err != nil {
		return err
	}
	access, role := host.GetAccess(), target.Statement.RoleId
	if !access.Inherits(role) || !access.IsSuperuser() && schema.GetAccess(role).IsSuperuser() {
		return sqlerr.New(sqlerr.InsufficientPrivilege, `permission denied to signal a session of role "%s"`, target.Statement.RoleName)
	}
	requireLatestRole(host)
	if err := host.PrepareIrreversibleEffect(); err != nil {
		return err
	}
	host.GetActivity().QueryProxies(host.GetContext(), &activity.SessionCommand{Signal: signal, ProcessId: target.ProcessId, ConnectedAt: target.ConnectedAt})
	return nil
}

func (c call) signalProcess(signal activity.Signal) any {
	processID := c.arguments[0].Int()
	targets := slices.DeleteFunc(listSessions(c.host), func(session *activity.Session) bool { return int64(session.ProcessId) != processID })
	switch {
	case len(targets) == 0:
		c.host.SendNotice(sqlerr.NewWarning(sqlerr.Warning, "PID %d is not a PostgreSQL backend process", processID))
		return false
	case len(targets) > 1:
		return sqlerr.New(sqlerr.ObjectNotInPrerequisiteState, "sessions of %d proxies have PID %d", len(targets), processID)
	}
	if err := SignalSession(c.host, targets[0], signal); err != nil {
		return err
	}
	return true
}

// Cursor is a row of pg_cursors.
type Cursor struct {
	Name, Statement string
	IsHoldable      bool
	// CreatedAt is in Unix microseconds.
	CreatedAt int64
}

func (b *builder) fillCursors() {
	var cursors []Cursor
	cursors, b.err = b.host.ListCursors()
	for _, cursor := range cursors {
		b.addRow(columns{
			"name": cursor.Name, "statement": cursor.Statement, "is_holdable": cursor.IsHoldable, "is_binary": false, "is_scrollable": false,
			"creation_time": convertTime(cursor.CreatedAt),
		})
	}
}

func (r registry) defineSessionFunctions() {
	r.define("pg_backend_pid", types.Int4, func(c call) any { return c.host.GetProcessID() }, "")
	r.defineUnrepeatable("pg_cancel_backend", types.Bool, func(c call) any { return c.signalProcess(activity.Signal_CANCEL) }, "int4")
	r.defineUnrepeatable("pg_terminate_backend", types.Bool, func(c call) any { return c.signalProcess(activity.Signal_TERMINATE) }, "int4")
	r.defineUnrepeatable("pg_blocking_pids", types.Int4.GetArrayType(), func(c call) any {
		blockers := mapBlockers(c.host)[uint32(c.arguments[0].Int())]
		return chooseValue(blockers == nil, types.NewArray(nil), blockers)
	}, "int4")
	for _, name := range []string{"pg_cancel_backend", "pg_terminate_backend", "pg_blocking_pids"} {
		r[name][0].Volatility = builtin.Volatile
	}
}
