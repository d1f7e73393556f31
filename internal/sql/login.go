package sql

import (
	"cmp"
	"context"
	"time"

	"spate/internal/kv"
	"spate/internal/sql/catalog"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

// Login is what a proxy needs to admit a role.
type Login struct {
	*catalog.Role
	// IsExpired is set if the password is no longer valid.
	IsExpired  bool
	CanConnect bool
	// DatabaseOID is 0 if the database does not exist.
	DatabaseOID types.OID
}

// FindLogin returns the login of the role called name, or nil, as of every schema change acknowledged so far.
func (e *Engine) FindLogin(ctx context.Context, db kv.DB, name, databaseName string) (*Login, error) {
	txn, err := db.Begin(ctx, kv.Options{})
	if err != nil {
		return nil, err
	}
	defer txn.Rollback()
	version, err := e.queries.LoadCatalog(txn)
	if err == nil {
		err = txn.Confirm(ctx)
	}
	if err != nil {
		return nil, err
	}
	role := version.FindRole(name)
	if role == nil {
		return nil, nil
	}
	login := &Login{Role: role, IsExpired: role.ValidUntil != nil && *role.ValidUntil < types.NewTimestamp(time.Now()).Int()}
	// A proxy of catalog version 1 sends no name.
	if database := version.FindDatabase(cmp.Or(databaseName, catalog.DefaultDatabaseName)); database != nil {
		login.DatabaseOID, login.CanConnect = database.OID, version.GetAccess(role.OID).HasAny(database, catalog.Connect)
	}
	return login, nil
}

// DropTemporarySchema drops the temporary schema called name with its objects, if it exists.
func (e *Engine) DropTemporarySchema(ctx context.Context, database types.OID, name string) (err error) {
	defer sqlerr.RecoverPanic(&err)
	return e.queries.DropTemporarySchema(ctx, database, name)
}

// DropUnfinishedIndex drops the index with oid, if CREATE INDEX CONCURRENTLY has not finished it.
func (e *Engine) DropUnfinishedIndex(ctx context.Context, database, oid types.OID) (err error) {
	defer sqlerr.RecoverPanic(&err)
	return e.queries.DropUnfinishedIndex(ctx, database, oid)
}
