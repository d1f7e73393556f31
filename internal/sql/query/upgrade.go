package query

import (
	"context"
	"sync/atomic"

	"golang.org/x/sync/singleflight"

	"spate/internal/kv"
	"spate/internal/sql/catalog"
	"spate/internal/sql/ddl"
	"spate/internal/sql/types"
)

// upgradeState lets the statements of a node share one run of ddl.Upgrader.
type upgradeState struct {
	// verified is a catalog that needs no upgrade.
	verified atomic.Pointer[kv.Catalog]
	runs     singleflight.Group
	upgrader ddl.Upgrader
}

// SetSearchPath implements ddl.UpgradeHost.
func (r *Runtime) SetSearchPath(path catalog.SearchPath) { r.routinePath, r.namespace = path, nil }

// requireUpgraded returns nil if the catalog of txn needs no upgrade. Otherwise it waits for the upgrade and returns a
// *kv.RetryError. The upgrade outlives ctx, so that statement timeouts cannot keep it from finishing.
func (e *Engine) requireUpgraded(ctx context.Context, txn kv.Txn) error {
	if txn.GetCatalog() == e.upgrade.verified.Load() {
		return nil
	}
	version, err := e.LoadCatalog(txn)
	if err != nil {
		return err
	}
	if !ddl.NeedsUpgrade(version) {
		e.upgrade.verified.Store(txn.GetCatalog())
		return nil
	}
	done := e.upgrade.runs.DoChan("", func() (any, error) {
		// After a retryable error, the retry of a waiting statement continues the upgrade.
		for _, database := range catalog.List[*catalog.Database](version) {
			selected, err := version.SelectDatabase(database.OID)
			if err == nil && ddl.NeedsUpgrade(selected) {
				err = e.upgradeDatabase(database.OID)
			}
			if err != nil {
				return nil, err
			}
		}
		return nil, nil
	})
	select {
	case <-ctx.Done():
		return ctx.Err()
	case result := <-done:
		if result.Err != nil {
			return result.Err
		}
		return &kv.RetryError{Cause: kv.SchemaChange, Detail: "the catalog was upgraded"}
	}
}

func (e *Engine) upgradeDatabase(oid types.OID) error {
	r := e.acquireRuntime(context.Background(), nil, &Session{DatabaseOID: oid})
	defer e.releaseRuntime(r)
	return e.upgrade.upgrader.Run(func(step func(ddl.UpgradeHost) error) error {
		stepTxn, err := e.db.Begin(r.Context, kv.Options{})
		if err != nil {
			return err
		}
		return r.commitStep(stepTxn, func(host ddl.Host) ([]byte, error) { return nil, step(host.(*Runtime)) })
	})
}
