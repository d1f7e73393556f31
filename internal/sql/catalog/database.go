package catalog

import "spate/internal/sql/sqlerr"

// DefaultDatabaseName is the name of the database that every cluster has.
const DefaultDatabaseName = "spate"

// NewUndefinedDatabaseError returns the error for a database name that the cluster does not have.
func NewUndefinedDatabaseError(name string) error {
	return sqlerr.New(sqlerr.InvalidCatalogName, `database "%s" does not exist`, name).
		WithHint(`The default database of a cluster is "` + DefaultDatabaseName + `".`)
}
