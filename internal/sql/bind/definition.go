package bind

import (
	"slices"

	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/base/collect"
	"spate/internal/sql/builtin"
	"spate/internal/sql/catalog"
	"spate/internal/sql/ddl"
	"spate/internal/sql/failure"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/tree"
	"spate/internal/sql/types"
)

func (b *Binder) BindStoredExpression(definition catalog.Definition, root *ast.Node) *tree.Expression {
	s := b.newRootScope().inClause("a default, constraint, index expression or trigger condition", 0)
	if s.isStored = true; b.hasStoredResults(definition) {
		b.storedWithResults = definition.Expression
	}
	if owner := definition.Table; definition.Kind == catalog.ConditionDefinition {
		s.relations = []*relation{newRecordRelation("new", tree.NewParameter(0, owner.RowType)), newRecordRelation("old", tree.NewParameter(1, owner.RowType))}
	} else if owner != nil {
		s.relations = []*relation{b.newParameterRelation(owner)}
		if s.isDomainCheck = b.isValueTable(owner); s.isDomainCheck && !b.usesOldBinding() {
			b.resetValueCollation(&s.relations[0].columns[0])
		}
	}
	value, target := s.bind(root), definition.Type
	switch {
	case target == nil:
		return b.resolveUnknown(value)
	case value.IsUnknown() || value.Kind == tree.RowKind || builtin.CanCast(value.ValueType, target, builtin.Assignment):
		return b.coerce(value, target, builtin.Assignment)
	}
	text := failure.Must(catalog.DeparseExpression(root))
	panic(failure.New(sqlerr.DatatypeMismatch, "expression %s must be of type %s, not type %s", text, target.GetSQLName(), value.ValueType.GetSQLName()))
}

// newRecordRelation returns a row whose columns are the fields of record.
func newRecordRelation(name string, record *tree.Expression) *relation {
	result := &relation{name: name, rowType: record.ValueType}
	for index, field := range record.ValueType.Fields {
		result.columns = append(result.columns, tree.Column{Name: field.Name, Value: tree.NewFieldSelection(record, index)})
	}
	return result
}

// newParameterRelation returns a row of owner whose columns are the parameters of the program.
func (b *Binder) newParameterRelation(owner *catalog.Table) *relation {
	return &relation{
		name: owner.Name, schema: b.Namespace.Catalog.GetSchemaName(owner.Schema), rowType: owner.RowType,
		columns: collect.Map(owner.GetVisibleColumns(), func(source *catalog.Column) tree.Column {
			return tree.Column{Name: source.Name, Value: tree.NewParameter(source.Position, source.Type)}
		}),
	}
}

func GetStoredNamespace(version *catalog.Catalog, stored *catalog.Expression) *Namespace {
	return GetNamespace(version, stored.GetSearchPath(), nil, types.NoConflict)
}

// WithStoredNames runs bind in the context of the text of stored.
func (b *Binder) WithStoredNames(stored *catalog.Expression, bind func()) {
	if stored.IsUncertain && !b.IsInspecting {
		panic(failure.Failure{Err: NewUncertainError(b.Namespace.Catalog, stored)})
	}
	names, text, variables, infersParameters, enclosing, bindings := b.Namespace, b.Text, b.Variables, b.InfersParameters, b.Stored, b.Bindings
	b.Namespace, b.Text, b.Variables, b.InfersParameters, b.Stored, b.Bindings = GetStoredNamespace(names.Catalog, stored), "", nil, false, stored, nil
	bind()
	b.Namespace, b.Text, b.Variables, b.InfersParameters, b.Stored, b.Bindings = names, text, variables, infersParameters, enclosing, bindings
}

// findFunctions returns the user-defined functions that a call can mean. Stored text can call only those that it depends on, so
// that no later overload takes over.
func (b *Binder) findFunctions(schema, name string) []*catalog.Function {
	b.Dependencies = collect.AppendMissing(b.Dependencies, b.Namespace.listSearchedNames(schema, name, nil)...)
	functions := b.Namespace.findFunctions(schema, name)
	if b.Stored == nil || len(functions) == 0 {
		return functions
	}
	bound := collect.Filter(functions, func(function *catalog.Function) bool { return slices.Contains(b.Stored.Dependencies, function.OID) })
	// Formats up to 3 miss a function with the name of a sequence function, and a replacement for one that a domain calls.
	isSequenceFunction := slices.Contains([]string{"nextval", "currval", "setval"}, name)
	if len(bound) == 0 && !b.Stored.HasExactDependencies && (schema != "" || isSequenceFunction || !ddl.IsSystemFunctionName(name)) {
		return functions
	}
	return bound
}

// DescribeOwner returns the kind and the name of the object that stored belongs to.
func DescribeOwner(version *catalog.Catalog, stored *catalog.Expression) (description string) {
	for _, object := range catalog.List[catalog.Object](version) {
		if index, isIndex := object.(*catalog.Index); isIndex && slices.Contains(index.ListExpressions(), stored) {
			return "index " + version.FormatName(nil, index)
		} else if slices.ContainsFunc(catalog.ListDefinitions(object), func(definition catalog.Definition) bool { return definition.Expression == stored }) {
			description = object.GetKind() + " " + version.FormatName(nil, object)
		}
	}
	return description
}

func NewUncertainError(version *catalog.Catalog, stored *catalog.Expression) *sqlerr.Error {
	return sqlerr.New(sqlerr.ObjectNotInPrerequisiteState, "%s must be created again", DescribeOwner(version, stored)).
		WithDetail("An earlier version created it, and the whole row of a join in it may have gained columns since. Its query was:\n%s", stored.Text).
		WithHint("Check the columns of that row, then run CREATE OR REPLACE VIEW.")
}
