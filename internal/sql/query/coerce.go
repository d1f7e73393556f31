package query

import (
	"cmp"
	"slices"
	"strconv"
	"time"

	"spate/internal/kv"
	"spate/internal/sql/builtin"
	"spate/internal/sql/catalog"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

// coerce converts e to target, the modifier of target included.
func (c *compiler) coerce(e *expression, target *types.Type, context builtin.CastContext) *expression {
	converted := c.convertValue(e, target, context)
	if !e.valueType.Is(target) && target.HasDomainField() {
		return c.newDomainCheck(converted, target, builtin.CheckDomainFields)
	}
	return converted
}

func (c *compiler) convertValue(e *expression, target *types.Type, context builtin.CastContext) *expression {
	target = inheritCollation(target, e)
	switch {
	case target.Kind == types.KindNull: // A pseudo-type accepts the value as it is.
		return e
	case e.kind == parameterKind && e.isUnknown():
		e = c.inferParameter(e, target)
	case e.kind == rowKind && target.Fields != nil && !e.valueType.Is(target):
		return c.coerceRow(e, target, context)
	}
	switch {
	case e.valueType.Is(target) && (target.Modifier == types.NoModifier || target.Modifier == e.valueType.Modifier):
		if context == builtin.Explicit && target.Modifier != e.valueType.Modifier {
			return e.withType(target)
		}
		return e
	case e.isUnknown() && e.isNullConstant():
		return e.withType(target)
	case target.Is(types.AnyRecord) && e.valueType.Kind == types.KindRecord:
		return e
	}
	cast := must(builtin.ResolveCast(e.valueType, target, context))
	if cast.Convert == nil {
		return e.withType(target)
	}
	if c.template != nil && e.kind == parameterKind && e.isUnknown() && e.index < len(c.template.literals) {
		return c.template.convertLiteral(e, target, context, cast.Convert)
	}
	evaluate, convert := e.evaluate, c.withLabelCheck(cast.Convert, target)
	limits := newCallLimits(target, e)
	converted := c.addVolatility(newExpression(castKind, target.String(), target, func(f *frame) (types.Value, error) {
		value, err := evaluate(f)
		if err != nil || value.IsNull() {
			return types.Null, err
		}
		return limits.runCall(f, value.GetSize(), func() (types.Value, error) { return convert(f.runtime, value) })
	}, e), cast.Volatility)
	if e.kind != constantKind || !e.isUnknown() {
		return c.fold(converted)
	}
	// An invalid literal is an error even if it is never evaluated. A literal such as 'now' is converted
	// again in each execution, because sessions share the plan.
	probe := &environmentProbe{Runtime: c.runtime, namespace: c.namespace, isStored: c.stored != nil}
	value := must(convert(probe, e.value))
	if c.bindings != nil && e.literal != nil {
		c.bindings.Literals[e.literal] = catalog.Literal{Type: target, Value: value}
	}
	if probe.isUsed {
		if c.pinsLiterals && e.literal != nil {
			e.literal.Sval = target.FormatText(value, nil)
		}
		if names := c.namespace; c.text != "" {
			converted.evaluate = func(f *frame) (types.Value, error) {
				return convert(&environmentProbe{Runtime: f.runtime, namespace: names}, e.value)
			}
		}
		return c.cacheValue(c.addVolatility(converted, builtin.Stable))
	}
	c.dependencies = appendMissing(c.dependencies, probe.dependencies...)
	if target.Is(types.RegClass) {
		c.addDependency(c.namespace.catalog.GetObject(types.OID(value.Int())))
	}
	return newConstant(value, target)
}

// environmentProbe is the environment of a literal. It records whether the conversion depends on the session.
type environmentProbe struct {
	*Runtime
	namespace *namespace
	isUsed    bool
	isStored  bool
	// dependencies holds the catalog objects of the names that the conversion has looked up.
	dependencies []kv.ObjectID
}

func (p *environmentProbe) GetTimeZone() *time.Location {
	p.isUsed = true
	if name := p.session.LiteralTimeZone; name != "" {
		if location, err := types.LoadTimeZone(name); err == nil {
			return location
		}
	}
	return p.Runtime.GetTimeZone()
}

func (p *environmentProbe) GetAbbreviationZone() *time.Location {
	if p.isStored { // Formats up to 3 keep abbreviations of the default set in literals.
		return time.UTC
	}
	return p.GetTimeZone()
}

func (p *environmentProbe) GetTransactionTime() time.Time {
	p.isUsed = true
	return p.Runtime.GetTransactionTime()
}

func (p *environmentProbe) LookupObjectID(aliasType *types.Type, name string) (types.OID, error) {
	oid, err := p.namespace.getResolver().LookupObjectID(aliasType, name)
	p.dependencies = append(p.dependencies, p.namespace.listAliasDependencies(aliasType, oid)...)
	return oid, err
}

func (c *compiler) inferParameter(e *expression, target *types.Type) *expression {
	if target.Is(types.Unknown) || !c.infersParameters {
		return e
	}
	if !target.HasDomain() || !cmp.Or(target.Element, target).Is(types.Interval) { // Those fields decide the unit of a number.
		target = target.WithModifier(types.NoModifier)
	}
	if earlier := c.parameterTypes[e.index]; earlier != nil && (!earlier.Is(target) || earlier.Modifier != target.Modifier) {
		panic(compileFailure{sqlerr.New(sqlerr.AmbiguousParameter, "inconsistent types deduced for parameter $%d", e.index+1).
			WithDetail("%s versus %s", earlier.GetSQLName(), target.GetSQLName())})
	}
	c.parameterTypes[e.index] = target.WithCollation(types.DefaultCollation)
	return e.withType(target)
}

func (c *compiler) coerceRow(e *expression, target *types.Type, context builtin.CastContext) *expression {
	if len(e.arguments) != len(target.Fields) {
		panic(newFailure(sqlerr.CannotCoerce, "cannot cast type record to %s", target.GetSQLName()))
	}
	fields := make([]*expression, len(e.arguments))
	for index, argument := range e.arguments {
		fields[index] = c.coerce(argument, target.Fields[index].Type, context)
	}
	return c.newRow(target, fields)
}

// newRow returns a row constructor. A nil rowType gives an anonymous record.
func (c *compiler) newRow(rowType *types.Type, fields []*expression) *expression {
	if rowType == nil {
		descriptions := make([]types.Field, len(fields))
		for index, field := range fields {
			descriptions[index] = types.Field{Name: "f" + strconv.Itoa(index+1), Type: field.valueType}
		}
		rowType = types.NewRecordType(descriptions)
	}
	e := c.newCall("ROW", rowType, func(_ *frame, values []types.Value) (types.Value, error) {
		return types.NewRecord(rowType, slices.Clone(values)), nil
	}, fields...)
	e.kind = rowKind
	return e
}

// resolveUnknown gives a quoted literal or an untyped parameter the type text.
func (c *compiler) resolveUnknown(e *expression) *expression {
	if e.isUnknown() {
		return c.coerce(e, types.Text, builtin.Implicit)
	}
	return e
}

// coerceArgument converts the argument of a construct such as WHERE or LIMIT to target.
func (c *compiler) coerceArgument(e *expression, target *types.Type, construct string) *expression {
	if !e.isUnknown() && !builtin.CanCast(e.valueType, target, builtin.Assignment) {
		panic(newFailure(sqlerr.DatatypeMismatch, "argument of %s must be type %s, not type %s",
			construct, target.GetSQLName(), e.valueType.GetSQLName()))
	}
	return c.coerce(e, target, builtin.Assignment)
}

// coerceAssignment converts a value for storage in a column.
func (c *compiler) coerceAssignment(e *expression, target *types.Type, columnName string) *expression {
	if !e.isUnknown() && e.kind != rowKind && !builtin.CanCast(e.valueType, target, builtin.Assignment) {
		panic(compileFailure{sqlerr.New(sqlerr.DatatypeMismatch, `column "%s" is of type %s but expression is of type %s`,
			columnName, target.GetSQLName(), e.valueType.GetSQLName()).WithHint("You will need to rewrite or cast the expression.")})
	}
	return c.coerce(e, target, builtin.Assignment)
}

// coerceToCommonType converts the branches of construct to one type, which keeps a modifier that they all have.
func (c *compiler) coerceToCommonType(construct string, branches []*expression) ([]*expression, *types.Type) {
	branches = c.parseIntervalArrays(branches)
	common := must(builtin.ResolveCommonType(construct, getTypes(branches))).WithModifier(types.NoModifier)
	first := branches[0].valueType
	if !slices.ContainsFunc(branches, func(e *expression) bool { return !e.valueType.Is(common) || e.valueType.Modifier != first.Modifier }) {
		common = first
	}
	if common.Is(types.AnyRecord) && slices.ContainsFunc(branches, func(e *expression) bool { return !e.isUnknown() && !haveSameFields(e.valueType, common) }) {
		common = types.AnyRecord
	}
	if slices.ContainsFunc(branches, func(e *expression) bool { return e.valueType.GetDeclaredOID() != common.GetDeclaredOID() }) {
		common = common.WithoutDomain()
	}
	common = inheritCollation(common, branches...)
	return c.coerceAll(branches, common, builtin.Implicit), common
}

// parseIntervalArrays converts the untyped ones of branches, if all others are arrays of one domain over interval.
func (c *compiler) parseIntervalArrays(branches []*expression) []*expression {
	index := slices.IndexFunc(branches, func(e *expression) bool { return e.valueType.Domain == 0 && e.valueType.HasIntervalDomain() })
	if index < 0 || slices.ContainsFunc(branches, func(e *expression) bool {
		return !e.isUnknown() && e.valueType.GetDeclaredOID() != branches[index].valueType.GetDeclaredOID()
	}) {
		return branches
	}
	return mapItems(branches, func(e *expression) *expression {
		if e.isUnknown() {
			return c.castExplicitly(e, branches[index].valueType)
		}
		return e
	})
}

func haveSameFields(left, right *types.Type) bool {
	return slices.EqualFunc(left.Fields, right.Fields, func(a, b types.Field) bool { return a.Type.Is(b.Type) && haveSameFields(a.Type, b.Type) })
}

func (c *compiler) coerceAll(expressions []*expression, target *types.Type, context builtin.CastContext) []*expression {
	return mapItems(expressions, func(e *expression) *expression { return c.coerce(e, target, context) })
}
