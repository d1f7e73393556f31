package sql

import (
	"context"
	"time"

	"spate/internal/kv"
	"spate/internal/sql/catalog"
	"spate/internal/sql/types"
)

// Login is what a proxy needs to admit a role.
type Login struct {
	*catalog.Role
	// IsExpired is set if the password is no longer valid.
	IsExpired  bool
	CanConnect bool
}

// FindLogin returns the login of the role called name, or nil, as of every schema change acknowledged so far.
func (e *Engine) FindLogin(ctx context.Context, db kv.DB, name string) (*Login, error) {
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
	return &Login{
		Role: role, IsExpired: role.ValidUntil != nil && *role.ValidUntil < types.NewTimestamp(time.Now()).Int(),
		CanConnect: version.GetAccess(role.OID).HasAny(version.GetObject(catalog.DatabaseOID), catalog.Connect),
	}, nil
}
