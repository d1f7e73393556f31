package query

import (
	"context"

	"github.com/sqlc-dev/oliphant/ast"
	"google.golang.org/protobuf/proto"

	"spate/internal/kv"
	"spate/internal/sql/catalog"
	"spate/internal/sql/exec"
	"spate/internal/sql/types"
)

// CompileRoutine returns the errors of the statements and expressions in the body of the routine with oid.
func (e *Engine) CompileRoutine(ctx context.Context, txn kv.Txn, session *Session, oid types.OID) (failures []error) {
	r := e.acquireRuntime(ctx, txn, session)
	defer e.releaseRuntime(r)
	version, err := r.LoadCatalog()
	if err != nil {
		return []error{err}
	}
	t := newUnboundRoutine(version.GetObject(oid).(*catalog.Function))
	caller, err := t.enterRoutine(r)
	defer t.leaveRoutine(r, caller)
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
	statements, err := t.getStatements(r)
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

// ParseRoutine returns the syntax of the statements and expressions in the body of the routine with oid.
func (e *Engine) ParseRoutine(txn kv.Txn, session *Session, oid types.OID) (nodes []*ast.Node, err error) {
	r := e.acquireRuntime(exec.FoldingContext, txn, session)
	defer e.releaseRuntime(r)
	version, err := r.LoadCatalog()
	if err != nil {
		return nil, err
	}
	t := newUnboundRoutine(version.GetObject(oid).(*catalog.Function))
	if t.definition.Language == "plpgsql" {
		body, err := t.getProcedural(r)
		if err != nil {
			return nil, err
		}
		return body.ParseEmbedded()
	}
	statements, err := t.getStatements(r)
	for _, statement := range statements {
		nodes = append(nodes, proto.CloneOf(statement.node))
	}
	return nodes, err
}

// newUnboundRoutine is newRoutine, also for a trigger function whose table is unknown.
func newUnboundRoutine(definition *catalog.Function) *routine {
	if definition.Result.Type.Is(types.Trigger) {
		return newTriggerRoutine(*definition, types.AnyRecord, false)
	}
	return newRoutine(definition)
}
