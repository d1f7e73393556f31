package query

import (
	"slices"
	"strings"

	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/kv/tuning"
	"spate/internal/sql/bind"
	"spate/internal/sql/catalog"
	"spate/internal/sql/ddl"
	"spate/internal/sql/failure"
	"spate/internal/sql/rewrite"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/table"
	"spate/internal/sql/types"
)

// This file compiles the SQL text of the catalog.

// CompileStoredExpression implements table.Compiler.
func (r *Runtime) CompileStoredExpression(version *catalog.Catalog, owner *catalog.Table, stored *catalog.Expression, target *types.Type) (table.Expression, error) {
	return r.compileDefinition(version, catalog.Definition{Expression: stored, Table: owner, Type: target})
}

// compileDefinition compiles a stored expression or trigger condition.
func (r *Runtime) compileDefinition(version *catalog.Catalog, definition catalog.Definition) (table.Expression, error) {
	root, err := definition.ParseText()
	if err != nil {
		return nil, err
	}
	p, err := r.compile(bind.GetStoredNamespace(version, definition.Expression), func(c *compiler, p *Program) {
		c.Stored = definition.Expression
		p.value = c.BindStoredExpression(definition, root)
	})
	if err != nil {
		return nil, err
	}
	return rowExpression{p}, nil
}

// BindDefinition implements ddl.Host and pgcatalog.Host.
func (r *Runtime) BindDefinition(version *catalog.Catalog, definition catalog.Definition, root *ast.Node) (*catalog.Bindings, error) {
	bindings, err := r.bindDefinition(version, definition, root, true)
	// ADD COLUMN can leave a body with too few columns for its result. As in PostgreSQL, only its calls fail, not its dump and restore.
	if sqlerr.GetCode(err) == sqlerr.InvalidFunctionDefinition && (definition.Expression != nil || !ddl.ChecksFunctionBodies(r)) {
		bindings, err = r.bindDefinition(version, definition, root, false)
	}
	return bindings, r.raiseCancellation(err)
}

func (r *Runtime) bindDefinition(version *catalog.Catalog, definition catalog.Definition, root *ast.Node, convertsResult bool) (*catalog.Bindings, error) {
	var names *bind.Namespace
	if definition.Expression != nil {
		names = bind.GetStoredNamespace(version, definition.Expression)
	}
	bindings, parts := catalog.NewBindings(), []*ast.Node{root}
	if definition.Kind == catalog.BodyDefinition {
		parts = root.GetList().GetItems()
	}
	for index, part := range parts {
		if _, err := r.compile(names, func(c *compiler, p *Program) {
			c.Stored, c.Bindings, c.PinsLiterals, c.IsInspecting = definition.Expression, bindings, names == nil, names != nil
			if names == nil || len(r.running) > 0 {
				c.Context = r.getCompilationContext()
			}
			switch definition.Kind {
			case catalog.QueryDefinition:
				c.compileQuery(p, c.BindRoot(part), nil)
				bindings.Outputs = p.Columns
			case catalog.BodyDefinition:
				newRoutine(definition.Function).compileStatement(c, p, part, convertsResult && index == len(parts)-1 && !definition.Function.Result.Type.Is(types.Void))
			default:
				c.BindStoredExpression(definition, part)
			}
		}); err != nil {
			return nil, err
		}
	}
	return bindings, nil
}

// DescribeMeaning implements ddl.Host. It adds no dependency to the transaction, and plans nothing.
func (r *Runtime) DescribeMeaning(version *catalog.Catalog, definition catalog.Definition) (meaning catalog.Meaning, _ error) {
	root, err := definition.ParseText()
	if err != nil {
		return meaning, err
	}
	current, err := r.LoadCatalog()
	if err != nil {
		return meaning, err
	}
	newBinder := func() *bind.Binder {
		b := bind.NewBinder(r, bind.GetStoredNamespace(version, definition.Expression))
		// These rewrites depend on the volatility of routines, and folding also on the clock.
		b.Rewriter = rewrite.NewRewriter(tuning.DisableAll(), r)
		b.Stored, b.Bindings, b.IsInspecting, b.ComparedCatalog = definition.Expression, catalog.NewBindings(), true, current
		if len(r.running) > 0 {
			b.Context = r.getCompilationContext()
		}
		return &b
	}
	err = failure.Catch(func() {
		switch b := newBinder(); definition.Kind {
		case catalog.QueryDefinition:
			q := b.BindRoot(root)
			meaning = catalog.Meaning{Statements: b.DescribeQuery(q), Result: b.DescribeColumns(q)}
		case catalog.BodyDefinition:
			statements := root.GetList().GetItems()
			for index, statement := range statements {
				b = newBinder()
				b.DeclareArguments(definition.Function)
				if call := statement.GetCallStmt(); call != nil {
					meaning.Statements += b.DescribeExpression(definition, b.BindProcedureCall(call.Funccall))
					continue
				}
				q := b.BindRoot(statement)
				meaning.Statements += b.DescribeQuery(q)
				if index < len(statements)-1 || definition.Function.Result.Type.Is(types.Void) {
					continue
				}
				if meaning.UnconvertedResult = b.DescribeColumns(q); failure.Catch(func() { b.CoerceResult(definition.Function, q) }) == nil {
					meaning.Result = b.DescribeColumns(q)
				}
			}
		default:
			meaning.Statements = b.DescribeExpression(definition, b.BindStoredExpression(definition, root))
		}
	})
	return meaning, r.raiseCancellation(err)
}

// QualifyNames implements pgcatalog.Host.
func (r *Runtime) QualifyNames(version *catalog.Catalog, definition catalog.Definition) string {
	if path := r.GetSearchPath().WithoutTemporarySchema(); len(path) > 0 && slices.Equal(path[:1], definition.GetSearchPath()) && !definition.IsUncertain &&
		(!strings.Contains(definition.Text, catalog.ProjectionAlias) || !strings.Contains(definition.Text, "GROUP BY")) && // A key does not group a subquery.
		ddl.ReplaceAliasedSelections(r, version, ddl.ExpandRowStars(r, version, definition)).Text == definition.Text {
		return definition.Text
	}
	text, err := ddl.PrintDefinition(r, version, definition, r.GetSearchPath())
	if err == nil {
		err = ddl.CheckCurrentRules(r, version, definition, text)
	}
	if err != nil { // Only an earlier version can have stored definition.
		cause := sqlerr.Convert(err)
		r.SendNotice(sqlerr.NewWarning(cause.Code, "a dump cannot restore %s: %s", bind.DescribeOwner(version, definition.Expression), cause.Message).WithHint("%s", cause.Hint))
	}
	if definition.IsUncertain { // The restored view is refused too.
		return "SELECT * FROM (" + text + ") uncertain WHERE concat(" + types.QuoteLiteral(bind.NewUncertainError(version, definition.Expression).Message) + ")::boolean"
	}
	return text
}
