package query

import (
	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/kv"
	"spate/internal/kv/row"
	"spate/internal/sql/catalog"
	"spate/internal/sql/parser"
	"spate/internal/sql/plpgsql"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

// This file holds the compilation services of Runtime for other packages.

// ResolveType implements plpgsql.Host.
func (r *Runtime) ResolveType(text string) (*types.Type, error) {
	return (&typeResolver{Runtime: r}).ResolveType(text)
}

// compileProcedural also returns the catalog objects on which the declarations of the body depend.
func (r *Runtime) compileProcedural(definition plpgsql.Definition) (*plpgsql.Routine, []kv.ObjectID, error) {
	resolver := &typeResolver{Runtime: r}
	body, err := plpgsql.Compile(definition, resolver)
	return body, resolver.dependencies, err
}

// typeResolver declares the catalog objects on which its results depend, and collects them for later transactions.
type typeResolver struct {
	*Runtime
	dependencies []kv.ObjectID
}

func (r *typeResolver) ResolveType(text string) (*types.Type, error) {
	syntax, err := parser.ParseTypeName(text)
	if err != nil {
		return nil, err
	}
	names, err := r.getNamespace()
	if err != nil {
		return nil, err
	}
	resolved, err := names.access.ResolveType(names.catalog, names.path, syntax)
	if err != nil {
		return nil, err
	}
	if owner := names.catalog.GetTypeOwner(resolved); owner != nil {
		schema, _ := catalog.SplitName(parser.GetNames(syntax.Names))
		objects := append(names.listNamesOf(schema, owner), owner.GetHeader().GetObjectID())
		r.txn.UseCatalog(objects)
		r.dependencies = appendMissing(r.dependencies, objects...)
	}
	return resolved, nil
}

// GetCurrentType implements plpgsql.Host.
func (r *Runtime) GetCurrentType(t *types.Type) (*types.Type, error) {
	names, err := r.getNamespace()
	if err != nil {
		return nil, err
	}
	if current := names.catalog.GetType(t.GetDeclaredOID()); current != nil {
		return current, nil
	}
	return t, nil
}

// GetMissingValue implements plpgsql.Host.
func (r *Runtime) GetMissingValue(field types.Field) (types.Value, error) {
	names, err := r.getNamespace()
	if err != nil {
		return types.Null, err
	}
	var missing row.Field
	if owner, isTable := names.catalog.GetObject(field.OriginTable).(*catalog.Table); isTable {
		if column := owner.FindColumn(field.Name); column != nil && uint16(column.ID) == field.OriginColumn {
			missing.Decode(column.Missing)
		}
	}
	return field.Type.DecodeField(&missing)
}

// CompileExpression implements plpgsql.Host.
func (r *Runtime) CompileExpression(text string, variables plpgsql.Scope) (plpgsql.Expression, error) {
	p, err := r.compileWithVariables(variables, func(c *compiler, p *Program) {
		statement := must(r.parseOne("SELECT " + text)).GetSelectStmt()
		q := c.newRootScope().bindSelect(statement)
		if len(q.columns) != 1 {
			panic(newFailure(sqlerr.SyntaxError, "query returned %d columns", len(q.columns)))
		}
		isScalar := q.from.kind == innerJoin && len(q.from.children)+len(q.from.conditions)+len(q.level.derived)+len(q.sortValues) == 0 &&
			!q.isGrouped && q.limit == nil && q.offset == nil
		if p.value = q.columns[0].value; !isScalar {
			p.value = c.newSingleRowSubquery(q, c.resolveUnknown(p.value))
		}
		if c.modificationCount > 0 {
			panic(newUnsupported("a data-modifying WITH query in an expression"))
		}
	})
	if err != nil {
		return nil, err
	}
	return p, nil
}

// CompileStatement implements plpgsql.Host.
func (r *Runtime) CompileStatement(text string, variables plpgsql.Scope, usage plpgsql.RowUsage) (plpgsql.Statement, error) {
	release, err := r.reserveWorkingMemory(estimateStatementMemory(text, syntaxExpansion))
	if err != nil {
		return nil, err
	}
	defer release()
	p, err := r.compileWithVariables(variables, func(c *compiler, p *Program) {
		c.rowUsage = usage
		c.compileNestedStatement(p, must(r.parseOne(text)))
	})
	if err != nil {
		return nil, err
	}
	return p, nil
}

// compileNestedStatement compiles a statement of a routine. node is nil for an empty one.
func (c *compiler) compileNestedStatement(p *Program, node *ast.Node) {
	if node == nil {
		p.run = func(*frame) error { return nil }
		return
	}
	c.compileStatement(p, node)
	if p.IsStandalone {
		panic(newFailure(sqlerr.ActiveSQLTransaction, "this statement cannot be executed from a function"))
	}
	if p.Copy != nil {
		panic(newFailure(sqlerr.FeatureNotSupported, "cannot COPY to or from the client in a function"))
	}
}

func (r *Runtime) compileInnerQuery(node *ast.Node) (*Program, error) {
	return r.compile(nil, func(c *compiler, p *Program) {
		c.ctx, p.mayWrite = r.getCompilationContext(), true
		c.compileQuery(p, c.newRootScope().bindStatement(node), nil)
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
		_, err = p.Run(r, nil, functionSink(emit))
	}
	return err
}

// functionSink is a plpgsql.RowSink that takes every row.
type functionSink func(row []types.Value) error

func (s functionSink) AddRow(row []types.Value) (hasCapacity bool, err error) { return true, s(row) }

// newParameterRelation returns a row of owner whose columns are the parameters of the program.
func (c *compiler) newParameterRelation(owner *catalog.Table) *relation {
	return &relation{
		name: owner.Name, schema: c.namespace.catalog.GetSchemaName(owner.Schema), rowType: owner.RowType,
		columns: mapItems(owner.GetVisibleColumns(), func(source *catalog.Column) column {
			return column{source.Name, newParameter(source.Position, source.Type)}
		}),
	}
}
