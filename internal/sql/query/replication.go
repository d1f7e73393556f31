package query

import (
	"context"
	"slices"
	"time"

	"spate/internal/kv"
	"spate/internal/sql/pgcatalog"
	"spate/internal/sql/subscription"
	"spate/internal/sql/table"
	"spate/internal/sql/types"
)

// GetReplicationSlots implements pgcatalog.Host.
func (r *Runtime) GetReplicationSlots() pgcatalog.ReplicationSlots { return r.engine.ReplicationSlots }

// ReadLatestTimestamp implements pgcatalog.Host.
func (r *Runtime) ReadLatestTimestamp() (uint64, error) {
	txn, err := r.engine.db.Begin(r.Context, kv.Options{})
	if err != nil {
		return 0, err
	}
	defer txn.Rollback()
	snapshot, err := txn.ExportSnapshot(r.Context)
	return snapshot.Timestamp, err
}

// HasSuspendedCursor implements pgcatalog.Host.
func (r *Runtime) HasSuspendedCursor() bool {
	return slices.ContainsFunc(r.getTransactionState().cursors.programs, func(p *Program) bool { return !slices.Contains(r.running, p) })
}

// GetConnector implements ddl.Host.
func (r *Runtime) GetConnector() *subscription.Connector { return r.engine.Connector }

// RunWithHost calls run like one statement of txn in database. It has no role, except within table.Host.RunAsOwner.
func (e *Engine) RunWithHost(ctx context.Context, txn kv.Txn, database types.OID, run func(table.Host) error) error {
	if err := e.requireUpgraded(ctx, txn); err != nil {
		return err
	}
	schema, err := e.LoadCatalog(txn)
	if err == nil {
		schema, err = schema.SelectDatabase(database)
	}
	if err != nil {
		return err
	}
	now := time.Now()
	r := e.acquireRuntime(ctx, txn, &Session{Database: schema.GetDatabase().Name, DatabaseOID: database, TransactionTime: now, StatementTime: now})
	defer r.releaseAccounts() // After a panic the runtime may be inconsistent, so it is not reused.
	defer e.sequences.ReleaseSurplus(ctx, &r.SequenceUsage)
	return run(r)
}

// GetMemoryLimit returns the argument of NewEngine.
func (e *Engine) GetMemoryLimit() int64 { return e.memoryLimit }
