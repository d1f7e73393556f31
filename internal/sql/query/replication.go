package query

import (
	"spate/internal/kv"
	"spate/internal/sql/pgcatalog"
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
