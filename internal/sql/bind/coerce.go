package bind

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"spate/internal/base/collect"
	"spate/internal/sql/builtin"
	"spate/internal/sql/catalog"
	"spate/internal/sql/failure"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/tree"
	"spate/internal/sql/types"
)

// coerce converts e to target, the modifier of target included.
func (b *Binder) coerce(e *tree.Expression, target *types.Type, context builtin.CastContext) *tree.Expression {
	if b.Bindings != nil && context == builtin.Implicit {
		b.recordImplicitCast(e, target)
	}
	converted := b.convertValue(e, target, context)
	if !e.ValueType.Is(target) && target.HasDomainField() {
		return b.newDomainCheck(tree.FieldDomainCheckKind, converted, target)
	}
	return converted
}

func (b *Binder) convertValue(e *tree.Expression, target *types.Type, context builtin.CastContext) *tree.Expression {
	target = tree.InheritCollation(target, e)
	switch {
	case target.Kind == types.KindNull: // A pseudo-type accepts the value as it is.
		return e
	case e.Kind == tree.ParameterKind && e.IsUnknown():
		e = b.inferParameter(e, target)
	case e.Kind == tree.RowKind && target.Fields != nil && !e.ValueType.Is(target):
		return b.coerceRow(e, target, context)
	case e.Kind == tree.WholeRowKind && e.ValueType.Is(types.AnyRecord) && target.Category == types.CategoryComposite && !b.usesOldBinding():
		e = e.Arguments[0] // PostgreSQL builds a row from the columns, also if an outer join has replaced them.
	case target.Element != nil && target.Element.Domain != 0 && target.Modifier != types.NoModifier && !target.HasIntervalDomain() &&
		(e.IsUnknown() || e.ValueType.Category == types.CategoryString) && b.usesOldBinding():
		e = b.convertValue(e, target.WithModifier(types.NoModifier), context) // An explicit cast then truncates the parsed elements.
	}
	switch {
	case e.ValueType.Is(target) && (target.Modifier == types.NoModifier || target.Modifier == e.ValueType.Modifier):
		if context == builtin.Explicit && target.Modifier != e.ValueType.Modifier {
			return e.WithType(target)
		}
		return e
	case e.IsUnknown() && e.IsNullConstant():
		return e.WithType(target)
	case target.Is(types.AnyRecord) && e.ValueType.Kind == types.KindRecord:
		return e
	}
	cast := failure.Must(builtin.ResolveCast(e.ValueType, target, context))
	if cast.Convert == nil {
		return e.WithType(target)
	}
	if b.Template != nil && e.Kind == tree.ParameterKind && e.IsUnknown() && e.Index < len(b.Template.Literals) {
		return b.Template.convertLiteral(e, target, context, cast.Convert)
	}
	function := b.keepImmutable(&builtin.Function{
		Name: target.String(), Arguments: []*types.Type{e.ValueType}, Result: target, Volatility: cast.Volatility, WasImmutable: cast.WasImmutable,
		Strict: true, Call1: b.withLabelCheck(cast.Convert, target),
	})
	converted := tree.Expression{Kind: tree.CastKind, Name: function.Name, Function: function, CastContext: context, ValueType: target, Arguments: []*tree.Expression{e}}
	if e.Kind != tree.ConstantKind || !e.IsUnknown() {
		return b.foldConstants(tree.NewExpression(converted))
	}
	// An invalid literal is an error even if it is never evaluated. A literal such as 'now' is converted
	// again in each execution, because sessions share the plan.
	environment, usage := b.host.NewLiteralEnvironment(b.Namespace, b.Stored != nil)
	value := failure.Must(function.Call1(environment, e.Value))
	if b.Bindings != nil && e.ID > 0 {
		b.Bindings.Literals[b.quotedLiterals[e.ID-1]] = catalog.Literal{Type: target, Value: value}
	}
	if b.PinsLiterals && e.ID > 0 {
		b.pinLiteral(b.quotedLiterals[e.ID-1], catalog.Literal{Type: target, Value: value}, usage.DependsOnSession)
	}
	if usage.DependsOnSession {
		if function.Volatility = max(function.Volatility, builtin.Stable); b.Text != "" || b.IsRoutineCursor {
			converted.Kind = tree.SessionLiteralKind
		}
		return b.CacheValue(tree.NewExpression(converted))
	}
	b.Dependencies = collect.AppendMissing(b.Dependencies, usage.Dependencies...)
	if target.Is(types.RegClass) {
		b.addDependency(b.Namespace.Catalog.GetObject(types.OID(value.Int())))
	}
	b.AddConversion(e.Value, value)
	return tree.NewConstant(value, target)
}

func (b *Binder) inferParameter(e *tree.Expression, target *types.Type) *tree.Expression {
	if target.Is(types.Unknown) || !b.InfersParameters {
		return e
	}
	target = target.WithoutOwnModifier()
	if earlier := b.ParameterTypes[e.Index]; earlier != nil && (!earlier.Is(target) || earlier.Modifier != target.Modifier) {
		panic(failure.Failure{Err: sqlerr.New(sqlerr.AmbiguousParameter, "inconsistent types deduced for parameter $%d", e.Index+1).
			WithDetail("%s versus %s", earlier.GetSQLName(), target.GetSQLName())})
	}
	b.ParameterTypes[e.Index] = target.WithCollation(types.DefaultCollation)
	return e.WithType(target)
}

func (b *Binder) coerceRow(e *tree.Expression, target *types.Type, context builtin.CastContext) *tree.Expression {
	if len(e.Arguments) != len(target.Fields) {
		panic(failure.New(sqlerr.CannotCoerce, "cannot cast type record to %s", target.GetSQLName()))
	}
	fields := make([]*tree.Expression, len(e.Arguments))
	for index, argument := range e.Arguments {
		fields[index] = b.coerce(argument, target.Fields[index].Type, context)
	}
	return b.newRow(target, fields)
}

// newRow returns a row constructor. A nil RowType gives an anonymous record.
func (b *Binder) newRow(rowType *types.Type, fields []*tree.Expression) *tree.Expression {
	if rowType == nil {
		descriptions := make([]types.Field, len(fields))
		for index, field := range fields {
			descriptions[index] = types.Field{Name: "f" + strconv.Itoa(index+1), Type: field.ValueType}
		}
		rowType = types.NewRecordType(descriptions)
	}
	return tree.NewExpression(tree.Expression{Kind: tree.RowKind, Target: rowType, ValueType: rowType, Arguments: fields})
}

// resolveUnknown gives a quoted literal or an untyped parameter the type text.
func (b *Binder) resolveUnknown(e *tree.Expression) *tree.Expression {
	if e.IsUnknown() {
		return b.coerce(e, types.Text, builtin.Implicit)
	}
	return e
}

// coerceArgument converts the argument of a construct such as WHERE or LIMIT to target.
func (b *Binder) coerceArgument(e *tree.Expression, target *types.Type, construct string) *tree.Expression {
	if !e.IsUnknown() && !builtin.CanCast(e.ValueType, target, builtin.Assignment) {
		panic(failure.New(sqlerr.DatatypeMismatch, "argument of %s must be type %s, not type %s",
			construct, target.GetSQLName(), e.ValueType.GetSQLName()))
	}
	return b.coerce(e, target, builtin.Assignment)
}

// coerceAssignment converts a value for storage in a column.
func (b *Binder) coerceAssignment(e *tree.Expression, target *types.Type, columnName string) *tree.Expression {
	if !e.IsUnknown() && e.Kind != tree.RowKind && !builtin.CanCast(e.ValueType, target, builtin.Assignment) {
		panic(failure.Failure{Err: sqlerr.New(sqlerr.DatatypeMismatch, `column "%s" is of type %s but expression is of type %s`,
			columnName, target.GetSQLName(), e.ValueType.GetSQLName()).WithHint("You will need to rewrite or cast the expression.")})
	}
	return b.coerce(e, target, builtin.Assignment)
}

// coerceToCommonType converts the branches of construct to one type, which keeps a modifier that they all have.
func (b *Binder) coerceToCommonType(construct string, branches []*tree.Expression) ([]*tree.Expression, *types.Type) {
	branches = b.parseDomainArrays(branches)
	common := failure.Must(builtin.ResolveCommonType(construct, tree.GetTypes(branches))).WithModifier(types.NoModifier)
	first := branches[0].ValueType
	if !slices.ContainsFunc(branches, func(e *tree.Expression) bool {
		return !e.ValueType.Is(common) || e.ValueType.Modifier != first.Modifier
	}) {
		common = first
	}
	if common.Is(types.AnyRecord) && slices.ContainsFunc(branches, func(e *tree.Expression) bool { return !e.IsUnknown() && !haveSameFields(e.ValueType, common) }) {
		common = types.AnyRecord
	}
	if slices.ContainsFunc(branches, func(e *tree.Expression) bool { return e.ValueType.GetDeclaredOID() != common.GetDeclaredOID() }) {
		if common = common.WithoutDomain(); !b.usesOldBinding() && slices.ContainsFunc(tree.GetTypes(branches), (*types.Type).HasDomain) {
			common = common.WithModifier(types.NoModifier)
		}
	}
	common = tree.InheritCollation(common, branches...)
	return b.coerceAll(branches, common, builtin.Implicit), common
}

// parseDomainArrays converts the untyped ones of branches, if all others are arrays of one domain.
func (b *Binder) parseDomainArrays(branches []*tree.Expression) []*tree.Expression {
	index := slices.IndexFunc(branches, func(e *tree.Expression) bool { return e.ValueType.Domain == 0 && b.parsesAsDomain(e.ValueType) })
	if index < 0 || slices.ContainsFunc(branches, func(e *tree.Expression) bool {
		return !e.IsUnknown() && e.ValueType.GetDeclaredOID() != branches[index].ValueType.GetDeclaredOID()
	}) {
		return branches
	}
	return collect.Map(branches, func(e *tree.Expression) *tree.Expression {
		if e.IsUnknown() {
			return b.castExplicitly(e, branches[index].ValueType)
		}
		return e
	})
}

func haveSameFields(left, right *types.Type) bool {
	return slices.EqualFunc(left.Fields, right.Fields, func(a, b types.Field) bool { return a.Type.Is(b.Type) && haveSameFields(a.Type, b.Type) })
}

func (b *Binder) coerceAll(expressions []*tree.Expression, target *types.Type, context builtin.CastContext) []*tree.Expression {
	return collect.Map(expressions, func(e *tree.Expression) *tree.Expression { return b.coerce(e, target, context) })
}

// withLabelCheck makes convert, a cast to target, refuse a label that the transaction has added to a committed enum.
func (b *Binder) withLabelCheck(convert builtin.Unary, target *types.Type) builtin.Unary {
	enum := cmp.Or(target.Element, target)
	if enum.Category != types.CategoryEnum || !b.Namespace.Catalog.IsUncommitted() {
		return convert
	}
	added := b.host.ListAddedLabels(enum)
	if len(added) == 0 {
		return convert
	}
	return func(session builtin.Session, input types.Value) (types.Value, error) {
		result, err := convert(session, input)
		values := []types.Value{result}
		if target.Element != nil {
			values = result.Elements()
		}
		for _, member := range added {
			if slices.ContainsFunc(values, func(value types.Value) bool { return !value.IsNull() && value.Int() == member.Order }) {
				return types.Null, sqlerr.New(sqlerr.UnsafeNewEnumValueUsage, `unsafe use of new value "%s" of enum type %s`, member.Label, enum.GetSQLName()).
					WithHint("New enum values must be committed before they can be used.")
			}
		}
		return result, err
	}
}

// NamesObjects reports whether t is a type such as regclass, or an array of one.
func NamesObjects(t *types.Type) bool { return strings.HasPrefix(cmp.Or(t.Element, t).Name, "reg") }
