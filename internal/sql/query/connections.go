package query

import (
	"context"
	"time"

	"spate/internal/base/collect"
	"spate/internal/base/ctxtime"
	"spate/internal/cluster/activity"
	"spate/internal/kv"
	"spate/internal/sql/catalog"
	"spate/internal/sql/ddl"
	"spate/internal/sql/pgcatalog"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

// This file holds what a schema change needs to know of the cluster's sessions.

const (
	// drainTimeout is how long DROP DATABASE waits for sessions that are ending.
	drainTimeout      = 5 * time.Second
	drainPollInterval = 100 * time.Millisecond
)

// GetProcessID implements ddl.Host and pgcatalog.Host.
func (r *Runtime) GetProcessID() uint32 { return r.session.ProcessID }

// ListCursors implements pgcatalog.Host.
func (r *Runtime) ListCursors() ([]pgcatalog.Cursor, error) {
	if r.session.Portals == nil {
		return nil, nil
	}
	return r.session.Portals.ListCursors()
}

// ListProcessIDs implements ddl.Host.
func (r *Runtime) ListProcessIDs() (processIDs []uint32, isComplete bool) {
	if r.engine.Activity == nil {
		return nil, false
	}
	sessions, unresponsiveCount := r.engine.Activity.QueryProxies(r.Context, &activity.SessionCommand{MustBeComplete: true})
	return collect.Map(sessions, (*activity.Session).GetProcessId), unresponsiveCount == 0
}

// DrainSessions implements ddl.Host.
func (r *Runtime) DrainSessions(database *catalog.Database, isForced bool) error {
	for deadline := time.Now().Add(drainTimeout); r.engine.Activity != nil; {
		sessions, unresponsiveCount := r.engine.Activity.QueryProxies(r.Context, &activity.SessionCommand{MustBeComplete: !isForced})
		sessions = collect.Filter(sessions, func(session *activity.Session) bool { return session.DatabaseId == database.OID })
		if len(sessions) == 0 && (unresponsiveCount == 0 || isForced) {
			break
		} else if time.Now().After(deadline) {
			return sqlerr.New(sqlerr.ObjectInUse, `database "%s" is being accessed by other users`, database.Name).
				WithDetail("Sessions using the database: %d. Proxies that did not respond, which FORCE ignores: %d.", len(sessions), unresponsiveCount)
		}
		for index := 0; isForced && index < len(sessions); index++ {
			if err := pgcatalog.SignalSession(r, sessions[index], activity.Signal_TERMINATE); err != nil {
				return err
			}
		}
		if !ctxtime.Sleep(r.Context, drainPollInterval) {
			return r.Context.Err()
		}
	}
	return nil
}

// SetTemporarySchema implements ddl.Host.
func (r *Runtime) SetTemporarySchema(name string) error {
	if r.session.Settings == nil {
		return sqlerr.NewUnsupported("a temporary object outside a client's session")
	}
	r.namespace = nil
	return r.session.Settings.SetTemporarySchema(name)
}

// DropTemporarySchema drops the temporary schema of a session that has ended.
func (e *Engine) DropTemporarySchema(ctx context.Context, database types.OID, name string) error {
	return e.commitCleanup(ctx, database, func(host ddl.Host) error { return ddl.DropTemporarySchema(host, name) })
}

// DropUnfinishedIndex drops the index with oid, if CREATE INDEX CONCURRENTLY has not finished it.
func (e *Engine) DropUnfinishedIndex(ctx context.Context, database, oid types.OID) error {
	return e.commitCleanup(ctx, database, func(host ddl.Host) error { return ddl.DropUnfinishedIndex(host, oid) })
}

// commitCleanup runs dropObjects in a transaction of its own, unless database no longer exists. The upgrade comes first, because it
// would skip an object that has been stored in the current version.
func (e *Engine) commitCleanup(ctx context.Context, database types.OID, dropObjects func(ddl.Host) error) error {
	txn, err := e.db.Begin(ctx, kv.Options{})
	if err != nil {
		return err
	}
	defer txn.Rollback()
	if err := e.requireUpgraded(ctx, txn); err != nil {
		return err
	}
	r := e.acquireRuntime(ctx, txn, &Session{DatabaseOID: database})
	defer e.releaseRuntime(r)
	switch err := dropObjects(r); {
	case sqlerr.GetCode(err) == sqlerr.InvalidCatalogName:
		return nil
	case err != nil:
		return err
	}
	return txn.Commit(ctx, kv.RequestRecord{})
}
