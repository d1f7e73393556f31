package sql

import (
	"context"

	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/kv"
	"spate/internal/sql/catalog"
	"spate/internal/sql/types"
)

// ListRoutines returns the user-defined routines.
func (e *Engine) ListRoutines(txn kv.Txn) (oids []types.OID, err error) {
	version, err := e.queries.LoadCatalog(txn)
	if err != nil {
		return nil, err
	}
	for _, function := range catalog.List[*catalog.Function](version) {
		oids = append(oids, function.OID)
	}
	return oids, nil
}

// ParseRoutine returns the syntax of the statements and expressions of a routine, which the caller may modify.
func (e *Engine) ParseRoutine(txn kv.Txn, session *Session, oid types.OID) ([]*ast.Node, error) {
	return e.queries.ParseRoutine(txn, session, oid)
}

// CompileRoutine compiles every statement and expression of a routine without running any, and returns their errors.
func (e *Engine) CompileRoutine(ctx context.Context, txn kv.Txn, session *Session, oid types.OID) []error {
	return e.queries.CompileRoutine(ctx, txn, session, oid)
}
