package query

import (
	"context"

	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/base/collect"
	"spate/internal/kv"
	"spate/internal/kv/row"
	"spate/internal/sql/bind"
	"spate/internal/sql/catalog"
	"spate/internal/sql/exec"
	"spate/internal/sql/failure"
	"spate/internal/sql/parser"
	"spate/internal/sql/plpgsql"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/tree"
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
	if version, loadErr := r.LoadCatalog(); err != nil && loadErr == nil {
		r.declareCompilationError(version)
	}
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
	resolved, err := names.ResolveType(syntax)
	if err != nil {
		return nil, err
	}
	if owner := names.Catalog.GetTypeOwner(resolved); owner != nil {
		schema, _ := catalog.SplitName(parser.GetNames(syntax.Names))
		r.addDependency(names, schema, owner)
	}
	return resolved, nil
}

func (r *typeResolver) FindRowType(qualifiedName []string) (*types.Type, error) {
	names, err := r.getNamespace()
	if err != nil {
		return nil, err
	}
	schema, name := catalog.SplitName(qualifiedName)
	if err := names.Access.CheckSchemaName(names.Catalog, names.Path, schema); err != nil {
		return nil, err
	}
	owner := names.Catalog.FindRelation(names.Path, schema, name)
	if owner == nil {
		if named := names.Catalog.FindType(names.Path, schema, name); named != nil && named.Category == types.CategoryComposite {
			owner = names.Catalog.GetTypeOwner(named)
		}
	}
	if owner == nil {
		return nil, nil
	}
	r.addDependency(names, schema, owner)
	return catalog.GetDefinedType(owner), names.CheckTypeLimits(schema, owner)
}

// addDependency records that a name with the qualifier schema, which may be empty, has resolved to owner.
func (r *typeResolver) addDependency(names *bind.Namespace, schema string, owner catalog.Object) {
	objects := append(names.ListNamesOf(schema, owner), owner.GetHeader().GetObjectID())
	r.Txn.UseCatalog(objects)
	r.dependencies = collect.AppendMissing(r.dependencies, objects...)
}

// GetCurrentType implements plpgsql.Host.
func (r *Runtime) GetCurrentType(t *types.Type) (*types.Type, error) {
	names, err := r.getNamespace()
	if err != nil {
		return nil, err
	}
	if current := names.Catalog.GetType(t.GetDeclaredOID()); current != nil {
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
	if owner, isTable := names.Catalog.GetObject(field.OriginTable).(*catalog.Table); isTable {
		if column := owner.FindColumn(field.Name); column != nil && uint16(column.ID) == field.OriginColumn {
			missing.Decode(column.Missing)
		}
	}
	return field.Type.DecodeField(&missing)
}

// CompileExpression implements plpgsql.Host.
func (r *Runtime) CompileExpression(text string, variables plpgsql.Scope) (plpgsql.Expression, error) {
	p, err := r.compileWithVariables(variables, func(c *compiler, p *Program) {
		p.value, p.setsRowCount = c.BindRoutineExpression(failure.Must(c.runtime.parseOne("SELECT " + text)).GetSelectStmt())
	})
	if err != nil {
		return nil, err
	}
	return p, nil
}

// SetsRowCount implements plpgsql.Expression.
func (p *Program) SetsRowCount() bool { return p.setsRowCount }

// CompileStatement implements plpgsql.Host.
func (r *Runtime) CompileStatement(text string, variables plpgsql.Scope, usage plpgsql.RowUsage) (plpgsql.Statement, error) {
	release, err := r.ReserveWorkingMemory(estimateStatementMemory(text, syntaxExpansion))
	if err != nil {
		return nil, err
	}
	defer release()
	p, err := r.compileWithVariables(variables, func(c *compiler, p *Program) {
		c.rowUsage = usage
		c.compileNestedStatement(p, failure.Must(c.runtime.parseOne(text)))
	})
	if err != nil {
		return nil, err
	}
	return p, nil
}

// compileNestedStatement compiles a statement of a routine. node is nil for an empty one.
func (c *compiler) compileNestedStatement(p *Program, node *ast.Node) {
	if node == nil {
		p.run = func(*exec.Frame) error { return nil }
		return
	}
	c.compileStatement(p, node)
	if p.IsStandalone {
		panic(failure.New(sqlerr.ActiveSQLTransaction, "this statement cannot be executed from a function"))
	}
	if p.Copy != nil {
		panic(failure.New(sqlerr.FeatureNotSupported, "cannot COPY to or from the client in a function"))
	}
}

// functionSink is a plpgsql.RowSink that takes every row.
type functionSink func(row []types.Value) error

func (s functionSink) AddRow(row []types.Value) (hasCapacity bool, err error) { return true, s(row) }

// GetTemporarySchema implements bind.Host.
func (r *Runtime) GetTemporarySchema() string { return r.session.GetTemporarySchema() }

// ParseStoredText implements bind.Host.
func (r *Runtime) ParseStoredText(ctx context.Context, text string) ([]parser.Statement, error) {
	return r.engine.parseStoredText(ctx, text)
}

// EvaluateConstant implements bind.Host.
func (r *Runtime) EvaluateConstant(e *tree.Expression) (_ types.Value, isValid bool) {
	r.usesZoneAbbreviations = false // AT TIME ZONE is immutable, but sessions share the plan.
	wereUnchecked := r.areBodiesUnchecked
	r.areBodiesUnchecked = false // The plan also serves later statements.
	value, err := (&exec.Frame{Execution: &r.Execution, IsFolding: true}).Evaluate(e)
	r.areBodiesUnchecked = wereUnchecked
	return value, err == nil && !r.usesZoneAbbreviations
}
