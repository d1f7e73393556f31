package query

import (
	"slices"

	"github.com/sqlc-dev/oliphant/ast"
	"google.golang.org/protobuf/proto"

	"spate/internal/sql/failure"
	"spate/internal/sql/plpgsql"
	"spate/internal/sql/types"
)

// An inner query is that of CREATE TABLE AS, SELECT INTO or COPY. It is compiled when its statement runs.

// innerQueryScope holds the variables and the parameters of the statement around an inner query.
type innerQueryScope struct {
	// variables is set in a routine, and text and parameterTypes in a client's statement.
	text           string
	variables      plpgsql.Scope
	parameterTypes []*types.Type
	values         []types.Value
}

// findInnerQuery returns the query of CREATE TABLE AS or SELECT INTO, or nil for another schema change.
func findInnerQuery(node *ast.Node) *ast.Node {
	if node.GetSelectStmt() != nil {
		query := proto.CloneOf(node)
		query.GetSelectStmt().IntoClause = nil
		return query
	}
	if statement := node.GetCreateTableAsStmt(); statement.GetObjtype() == ast.ObjectType_OBJECT_TABLE {
		return statement.Query
	}
	return nil
}

// declareInnerQuery makes the variables and the parameters that the inner query of node uses those of the statement. The result
// lacks the values.
func (c *compiler) declareInnerQuery(node *ast.Node) innerQueryScope {
	query := findInnerQuery(node)
	if query == nil {
		return innerQueryScope{}
	}
	c.ParameterTypes = c.previewInnerQuery(query).ParameterTypes
	return innerQueryScope{text: c.Text, variables: c.Variables, parameterTypes: c.ParameterTypes}
}

// previewInnerQuery compiles query with its statement, for the properties of the result. That is never run.
func (c *compiler) previewInnerQuery(query *ast.Node) *Program {
	return failure.Must(c.runtime.compile(c.Namespace, func(inner *compiler, p *Program) {
		inner.Context, inner.Text, inner.Variables = c.Context, c.Text, c.Variables
		inner.InfersParameters, inner.ParameterTypes = c.InfersParameters, c.ParameterTypes
		inner.compileQuery(p, inner.BindRoot(query), nil)
	}))
}

// enterInnerQueryScope gives inner queries scope, with values, until leave is called.
func (r *Runtime) enterInnerQueryScope(scope innerQueryScope, values []types.Value) (leave func()) {
	enclosing := r.innerQueryScope
	scope.values = values
	r.innerQueryScope = scope
	return func() { r.innerQueryScope = enclosing }
}

func (r *Runtime) compileInnerQuery(node *ast.Node) (*Program, error) {
	return r.compile(nil, func(c *compiler, p *Program) {
		c.Context, c.Text, p.mayWrite = r.getCompilationContext(), r.innerQueryScope.text, true
		c.Variables, c.ParameterTypes = r.innerQueryScope.variables, slices.Clone(r.innerQueryScope.parameterTypes)
		c.InfersParameters = len(c.ParameterTypes) > 0
		c.compileQuery(p, c.BindRoot(node), nil)
	})
}

// DescribeQuery implements ddl.Host.
func (r *Runtime) DescribeQuery(node *ast.Node) ([]types.Field, error) {
	p, err := r.compileInnerQuery(node)
	if err != nil {
		return nil, err
	}
	return p.Columns, nil
}

// RunQuery implements ddl.Host.
func (r *Runtime) RunQuery(node *ast.Node, emit func(row []types.Value) error) error {
	p, err := r.compileInnerQuery(node)
	if err == nil {
		_, err = p.Run(r, r.innerQueryScope.values, functionSink(emit))
	}
	return err
}
