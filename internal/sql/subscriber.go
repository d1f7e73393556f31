package sql

import (
	"context"

	"spate/internal/kv"
	"spate/internal/sql/catalog"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/table"
	"spate/internal/sql/types"
)

// LoadCatalog returns the catalog of txn, with the objects of all databases.
func (e *Engine) LoadCatalog(txn kv.Txn) (*catalog.Catalog, error) { return e.queries.LoadCatalog(txn) }

// RunWithHost lets run change rows through package table, like one statement of txn in database.
func (e *Engine) RunWithHost(ctx context.Context, txn kv.Txn, database types.OID, run func(table.Host) error) (err error) {
	defer sqlerr.RecoverPanic(&err)
	return e.queries.RunWithHost(ctx, txn, database, run)
}

// GetMemoryLimit returns the bytes that one statement may use for buffered rows.
func (e *Engine) GetMemoryLimit() int64 { return e.queries.GetMemoryLimit() }
