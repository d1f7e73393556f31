package query

import (
	"slices"

	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/sql/builtin"
	"spate/internal/sql/catalog"
	"spate/internal/sql/ddl"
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
	p, err := r.compile(getStoredNamespace(version, definition.Expression), func(c *compiler, p *Program) {
		c.stored = definition.Expression
		p.value = c.bindStoredExpression(definition, root)
	})
	if err != nil {
		return nil, err
	}
	return rowExpression{p}, nil
}

// BindDefinition implements ddl.Host and pgcatalog.Host.
func (r *Runtime) BindDefinition(version *catalog.Catalog, definition catalog.Definition, root *ast.Node) (*catalog.Bindings, error) {
	var names *namespace
	if definition.Expression != nil {
		names = getStoredNamespace(version, definition.Expression)
	}
	bindings, parts := catalog.NewBindings(), []*ast.Node{root}
	if definition.Kind == catalog.BodyDefinition {
		parts = root.GetList().GetItems()
	}
	for index, part := range parts {
		if _, err := r.compile(names, func(c *compiler, p *Program) {
			c.stored, c.bindings, c.pinsLiterals, c.isInspecting = definition.Expression, bindings, names == nil, names != nil
			if names == nil {
				c.ctx = r.getCompilationContext()
			}
			c.slotColumns = map[int]catalog.ColumnUse{}
			switch definition.Kind {
			case catalog.QueryDefinition:
				c.compileQuery(p, c.newRootScope().bindStatement(part), nil)
				bindings.Outputs = p.Columns
			case catalog.BodyDefinition:
				newRoutine(definition.Function).compileStatement(c, p, part, index == len(parts)-1 && !definition.Function.Result.Type.Is(types.Void))
			default:
				c.bindStoredExpression(definition, part)
			}
		}); err != nil {
			return nil, err
		}
	}
	return bindings, nil
}

func (c *compiler) bindStoredExpression(definition catalog.Definition, root *ast.Node) *expression {
	s := c.newRootScope().inClause("a default, constraint, index expression or trigger condition", 0)
	s.isStored = true
	if owner := definition.Table; definition.Kind == catalog.ConditionDefinition {
		s.relations = []*relation{newRecordRelation("new", newParameter(0, owner.RowType)), newRecordRelation("old", newParameter(1, owner.RowType))}
	} else if owner != nil {
		s.relations = []*relation{c.newParameterRelation(owner)}
	}
	value, target := s.bind(root), definition.Type
	switch {
	case target == nil:
		return c.resolveUnknown(value)
	case value.isUnknown() || value.kind == rowKind || builtin.CanCast(value.valueType, target, builtin.Assignment):
		return c.coerce(value, target, builtin.Assignment)
	}
	text := must(catalog.DeparseExpression(root))
	panic(newFailure(sqlerr.DatatypeMismatch, "expression %s must be of type %s, not type %s", text, target.GetSQLName(), value.valueType.GetSQLName()))
}

// newRecordRelation returns a row whose columns are the fields of record.
func newRecordRelation(name string, record *expression) *relation {
	result := &relation{name: name, rowType: record.valueType}
	for index, field := range record.valueType.Fields {
		result.columns = append(result.columns, column{field.Name, newFieldSelection(record, index)})
	}
	return result
}

func getStoredNamespace(version *catalog.Catalog, stored *catalog.Expression) *namespace {
	return getNamespace(version, stored.GetSearchPath(), nil, types.NoConflict)
}

// withStoredNames runs bind in the context of the text of stored.
func (c *compiler) withStoredNames(stored *catalog.Expression, bind func()) {
	if stored.IsUncertain && !c.isInspecting {
		panic(compileFailure{newUncertainError(c.namespace.catalog, stored)})
	}
	names, text, variables, infersParameters, enclosing, bindings := c.namespace, c.text, c.variables, c.infersParameters, c.stored, c.bindings
	c.namespace, c.text, c.variables, c.infersParameters, c.stored, c.bindings = getStoredNamespace(names.catalog, stored), "", nil, false, stored, nil
	bind()
	c.namespace, c.text, c.variables, c.infersParameters, c.stored, c.bindings = names, text, variables, infersParameters, enclosing, bindings
}

// findFunctions returns the user-defined functions that a call can mean. Stored text can call only those that it depends on, so
// that no later overload takes over.
func (c *compiler) findFunctions(schema, name string) []*catalog.Function {
	c.dependencies = appendMissing(c.dependencies, c.namespace.listSearchedNames(schema, name, nil)...)
	functions := c.namespace.findFunctions(schema, name)
	if c.stored == nil || len(functions) == 0 {
		return functions
	}
	bound := filterItems(functions, func(function *catalog.Function) bool { return slices.Contains(c.stored.Dependencies, function.OID) })
	// Formats up to 3 miss a function with the name of a sequence function, and a replacement for one that a domain calls.
	isSequenceFunction := slices.Contains([]string{"nextval", "currval", "setval"}, name)
	if len(bound) == 0 && !c.stored.HasExactDependencies && (schema != "" || isSequenceFunction || !ddl.IsSystemFunctionName(name)) {
		return functions
	}
	return bound
}

// QualifyNames implements pgcatalog.Host.
func (r *Runtime) QualifyNames(version *catalog.Catalog, definition catalog.Definition) string {
	if path := r.GetSearchPath().WithoutTemporarySchema(); len(path) > 0 && slices.Equal(path[:1], definition.GetSearchPath()) && !definition.IsUncertain &&
		ddl.ReplaceAliasedSelections(r, version, ddl.ExpandRowStars(r, version, definition)).Text == definition.Text {
		return definition.Text
	}
	text, err := ddl.PrintDefinition(r, version, definition)
	if err != nil { // Only an earlier version can have stored definition.
		cause := sqlerr.Convert(err)
		r.SendNotice(sqlerr.NewWarning(cause.Code, "a dump cannot restore %s: %s", describeOwner(version, definition.Expression), cause.Message).WithHint("%s", cause.Hint))
	}
	if definition.IsUncertain { // The restored view is refused too.
		return "SELECT * FROM (" + text + ") uncertain WHERE concat(" + types.QuoteLiteral(newUncertainError(version, definition.Expression).Message) + ")::boolean"
	}
	return text
}

// describeOwner returns the kind and the name of the object that stored belongs to.
func describeOwner(version *catalog.Catalog, stored *catalog.Expression) (description string) {
	for _, object := range catalog.List[catalog.Object](version) {
		if index, isIndex := object.(*catalog.Index); isIndex && slices.Contains(index.ListExpressions(), stored) {
			return "index " + version.FormatName(nil, index)
		} else if slices.ContainsFunc(catalog.ListDefinitions(object), func(definition catalog.Definition) bool { return definition.Expression == stored }) {
			description = object.GetKind() + " " + version.FormatName(nil, object)
		}
	}
	return description
}

func newUncertainError(version *catalog.Catalog, stored *catalog.Expression) *sqlerr.Error {
	return sqlerr.New(sqlerr.ObjectNotInPrerequisiteState, "%s must be created again", describeOwner(version, stored)).
		WithDetail("An earlier version created it, and the whole row of a join in it may have gained columns since. Its query was:\n%s", stored.Text).
		WithHint("Check the columns of that row, then run CREATE OR REPLACE VIEW.")
}
