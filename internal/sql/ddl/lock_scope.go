package ddl

import (
	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/kv"
	"spate/internal/sql/catalog"
	"spate/internal/sql/table"
)

// lockScope says which other schema changes a statement excludes until its transaction ends.
type lockScope uint8

const (
	// noScope is for a statement that leaves the catalog alone, or locks it itself.
	noScope lockScope = iota
	// databaseScope excludes those of the same database, and those with clusterScope.
	databaseScope
	// sharedObjectScope also excludes those with the same scope. It is for a change of a role or a database that leaves the
	// open schema changes of other databases valid. A transaction without the shared lock cannot deadlock with those, so it waits for them
	// as with clusterScope, and fails none that has read system tables.
	sharedObjectScope
	// clusterScope excludes all. It is for any other change of a role or a database.
	clusterScope
)

// getLockScope returns the scope of a statement that locks the catalog.
func getLockScope(statement *ast.Node) lockScope {
	chooseByKind := func(kind ast.ObjectType, scope lockScope) lockScope {
		if kind == ast.ObjectType_OBJECT_ROLE || kind == ast.ObjectType_OBJECT_DATABASE {
			return scope
		}
		return databaseScope
	}
	switch node := statement.GetNode().(type) {
	case *ast.Node_GrantStmt:
		return chooseByKind(node.GrantStmt.Objtype, sharedObjectScope)
	case *ast.Node_CommentStmt:
		return chooseByKind(node.CommentStmt.Objtype, sharedObjectScope)
	case *ast.Node_RenameStmt:
		return chooseByKind(node.RenameStmt.RenameType, clusterScope)
	case *ast.Node_AlterOwnerStmt:
		return chooseByKind(node.AlterOwnerStmt.ObjectType, clusterScope)
	case *ast.Node_AlterDefaultPrivilegesStmt: // A role stores them, but they belong to one database.
		return databaseScope
	case *ast.Node_CreateRoleStmt:
		return sharedObjectScope
	case *ast.Node_GrantRoleStmt:
		if isAdditiveGrant(node.GrantRoleStmt) {
			return sharedObjectScope
		}
	}
	if findClusterHandler(statement) != nil {
		return clusterScope
	}
	return databaseScope
}

// isAdditiveGrant reports whether statement can take no privilege away.
func isAdditiveGrant(statement *ast.GrantRoleStmt) bool {
	return statement.IsGrant && len(statement.Opt) == 0
}

func lockCatalog(host Host, scope lockScope) error {
	txn, ctx := host.GetTransaction(), host.GetContext()
	if err := table.LockDatabaseCatalog(host); err != nil {
		return err
	} else if scope == clusterScope || scope == sharedObjectScope && !txn.HasSharedCatalogLock() {
		return txn.LockCatalog(ctx)
	} else if err := txn.LockCatalogShared(ctx); err != nil || scope == databaseScope {
		return err
	}
	return txn.LockDatabaseCatalog(ctx, kv.WholeCatalog)
}

// lockSharedObject must precede an update of object, which may be nil, and renews c.schema. Other databases can change the default
// privileges in a role, and the open schema change of a database relies on the privileges on that.
func (c *change) lockSharedObject(object catalog.Object) (err error) {
	_, isRole := object.(*catalog.Role)
	_, isDatabase := object.(*catalog.Database)
	if c.scope == clusterScope || !isRole && (!isDatabase || c.isAdditive) {
		return nil
	}
	if err = c.host.GetTransaction().LockDatabaseCatalog(c.host.GetContext(), object.GetHeader().GetObjectID()); err == nil {
		c.schema, err = c.host.LoadCatalog()
	}
	return err
}
