package query

import (
	"context"

	"spate/internal/kv"
	"spate/internal/sql/bind"
	"spate/internal/sql/builtin"
	"spate/internal/sql/pgcatalog"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

// catalogReader is the transaction of a read that is repeated in another catalog. Such a read uses no other method.
type catalogReader struct {
	kv.Txn
	catalog *kv.Catalog
}

func (r catalogReader) GetCatalog() *kv.Catalog { return r.catalog }

func (catalogReader) UseCatalog([]kv.ObjectID) {}

func (catalogReader) ValidateOverdueReads(context.Context) error { return nil }

// UseCatalogResult implements pgcatalog.Host.
func (r *Runtime) UseCatalogResult(isUnchanged func(later pgcatalog.Host) bool) {
	names, err := r.getNamespace()
	if err != nil {
		r.UseWholeCatalog()
		return
	}
	engine, path, role, current := r.engine, names.DeclaredPath, names.Access.Role.OID, r.session
	session := &Session{User: current.User, UserOID: current.UserOID, Database: current.Database, DatabaseOID: current.DatabaseOID, ProcessID: current.ProcessID}
	session.fixedIntervalStyle, _ = current.GetSetting(builtin.IntervalStyleSetting)
	r.Txn.UseCatalogResult(r.listWholeCatalog(), func(ctx context.Context, source *kv.Catalog) bool {
		defer sqlerr.RecoverPanic(new(error)) // a commit calls this, and ends the process on a panic
		later := engine.acquireRuntime(ctx, catalogReader{catalog: source}, session)
		defer engine.releaseRuntime(later)
		version, err := later.LoadCatalog()
		if err != nil {
			return false
		}
		later.namespace, later.catalogSource = bind.GetNamespace(version, path, version.GetAccess(role), types.NoConflict), source
		// The end of ctx fails the filters of the read, which can make different results look equal.
		return isUnchanged(later) && ctx.Err() == nil
	})
}
