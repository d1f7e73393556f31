package query

import (
	"spate/internal/kv"
	"spate/internal/sql/catalog"
	"spate/internal/sql/types"
)

// CompileRoutine returns the errors of the statements and expressions in the body of the routine with oid.
func (e *Engine) CompileRoutine(txn kv.Txn, session *Session, oid types.OID) (failures []error) {
	r := e.acquireRuntime(foldingContext, txn, session)
	defer e.releaseRuntime(r)
	version, err := r.LoadCatalog()
	if err != nil {
		return []error{err}
	}
	t := newUnboundRoutine(version.GetObject(oid).(*catalog.Function))
	caller, err := t.enter(r)
	defer t.leave(r, caller)
	if err != nil {
		return []error{err}
	}
	if t.definition.Language == "plpgsql" {
		body, err := t.getProcedural(r)
		if err != nil {
			return []error{err}
		}
		return body.CompileEmbedded(r)
	}
	statements, err := t.getStatements()
	if err != nil {
		return []error{err}
	}
	for _, statement := range statements {
		if _, err := t.getProgram(r, statement, false); err != nil {
			failures = append(failures, err)
		}
	}
	return failures
}

// newUnboundRoutine is newRoutine, also for a trigger function whose table is unknown.
func newUnboundRoutine(definition *catalog.Function) *routine {
	if definition.Result.Type.Is(types.Trigger) {
		return newTriggerRoutine(*definition, types.AnyRecord)
	}
	return newRoutine(definition)
}
