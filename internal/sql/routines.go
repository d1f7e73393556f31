package sql

import (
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

// CompileRoutine compiles every statement and expression of a routine without running any, and returns their errors.
func (e *Engine) CompileRoutine(txn kv.Txn, session *Session, oid types.OID) []error {
	return e.queries.CompileRoutine(txn, session, oid)
}
