package ddl

import (
	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/sql/table"
)

// lockScope says which other schema changes a statement excludes until its transaction ends.
type lockScope uint8

const (
	// noScope is for a statement that leaves the catalog alone, or locks it itself.
	noScope lockScope = iota
	// databaseScope excludes those of the same database, and those with clusterScope.
	databaseScope
	// clusterScope excludes all. It is for a change of a role or a database.
	clusterScope
)

// getLockScope returns the scope of a statement that locks the catalog.
func getLockScope(statement *ast.Node) lockScope {
	var kind ast.ObjectType
	switch node := statement.GetNode().(type) {
	case *ast.Node_GrantStmt:
		kind = node.GrantStmt.Objtype
	case *ast.Node_CommentStmt:
		kind = node.CommentStmt.Objtype
	case *ast.Node_RenameStmt:
		kind = node.RenameStmt.RenameType
	case *ast.Node_AlterOwnerStmt:
		kind = node.AlterOwnerStmt.ObjectType
	case *ast.Node_AlterDefaultPrivilegesStmt: // It locks the roles that store them.
	default:
		if findClusterHandler(statement) != nil {
			return clusterScope
		}
	}
	if kind == ast.ObjectType_OBJECT_ROLE || kind == ast.ObjectType_OBJECT_DATABASE {
		return clusterScope
	}
	return databaseScope
}

func lockCatalog(host Host, scope lockScope) error {
	if err := table.LockDatabaseCatalog(host); err != nil {
		return err
	} else if scope == clusterScope {
		return host.GetTransaction().LockCatalog(host.GetContext())
	}
	return host.GetTransaction().LockCatalogShared(host.GetContext())
}
