package bind

import (
	"slices"

	"spate/internal/sql/builtin"
	"spate/internal/sql/catalog"
	"spate/internal/sql/tree"
	"spate/internal/sql/types"
)

// A value of a domain has the base type, so operators need not know domains. Their constraints are checked wherever a
// value is stored, assigned, passed, returned or explicitly cast.

// withDomainCheck returns e, whose type is target, followed by the constraints of the domain of target, if any.
func (b *Binder) withDomainCheck(e *tree.Expression, target *types.Type) *tree.Expression {
	if !target.HasDomain() {
		return withoutDomain(e)
	}
	return b.newDomainCheck(tree.DomainCheckKind, e, target)
}

func (b *Binder) newDomainCheck(kind tree.ExpressionKind, e *tree.Expression, target *types.Type) *tree.Expression {
	b.CallsVolatileRoutine = b.CallsVolatileRoutine || b.Namespace.Catalog.TypeHasVolatileAccess(target)
	return tree.NewExpression(tree.Expression{Kind: kind, Index: int(target.GetDeclaredOID()), Target: target, ValueType: target, Arguments: []*tree.Expression{e}})
}

// HasVolatileCheck reports whether the domain constraints of t can call a volatile function, so that they must not be repeated.
func HasVolatileCheck(host Host, version *catalog.Catalog, t *types.Type) bool {
	return version.TypeHasVolatileCall(t, func(name string) bool {
		return builtin.HasVolatileOverload(name) ||
			slices.ContainsFunc(host.FindSystemFunctions("", name), func(function *builtin.Function) bool { return function.Volatility == builtin.Volatile })
	})
}

// mayBeInferred reports whether e is a client's parameter, which can take a domain from its context without a check.
func (b *Binder) mayBeInferred(e *tree.Expression) bool {
	return e.Kind == tree.ParameterKind && b.Variables == nil
}

// withNullCheck returns converted, which is source as a value of target, followed by the constraints of its domain for NULL. A NULL
// that has the domain already, as from an outer join, is accepted.
func (b *Binder) withNullCheck(converted, source *tree.Expression, target *types.Type) *tree.Expression {
	if target.Domain == 0 || source.ValueType.Domain == target.Domain && !b.mayBeInferred(source) || converted.Kind == tree.ConstantKind && !converted.Value.IsNull() {
		return converted
	}
	return tree.NewExpression(tree.Expression{
		Kind: tree.NullDomainCheckKind, Index: int(target.Domain), Target: target, ValueType: converted.ValueType, Arguments: []*tree.Expression{converted},
	})
}

// withUnvalidatedCheck returns converted, which was of type source, followed by the constraints of the domain of target if one is
// NOT VALID. The writer of a table checks only the values that change.
func (b *Binder) withUnvalidatedCheck(converted *tree.Expression, source, target *types.Type) *tree.Expression {
	if source.GetDeclaredOID() == target.GetDeclaredOID() && !b.mayBeInferred(converted) || !b.Namespace.Catalog.HasUnvalidatedCheck(target) {
		return converted
	}
	return b.withDomainCheck(converted, target)
}

// castExplicitly returns e as a value of target and its domain, if any.
func (b *Binder) castExplicitly(e *tree.Expression, target *types.Type) *tree.Expression {
	converted := b.coerce(e, target, builtin.Explicit)
	if b.Namespace.Catalog.HasUnvalidatedCheck(target) && b.isColumnOfType(e, target) {
		return converted
	}
	return b.withDomainCheck(converted, target)
}

// isColumnOfType reports whether e is a table column that is declared as target. Its value belongs to that domain even if
// it violates a NOT VALID check.
func (b *Binder) isColumnOfType(e *tree.Expression, target *types.Type) bool {
	return e.ValueType.GetDeclaredOID() == target.GetDeclaredOID() && slices.ContainsFunc(b.tableSources, func(source *tree.TableSource) bool {
		origin := source.GetColumn(e)
		return origin != nil && origin.Type.GetDeclaredOID() == target.GetDeclaredOID()
	})
}

func withoutDomain(e *tree.Expression) *tree.Expression {
	if !e.ValueType.HasDomain() {
		return e
	}
	return e.WithType(e.ValueType.WithoutDomain())
}

// omitChecksOfColumns returns the function that calls definition. It exempts from a domain with a NOT VALID check each argument whose
// entry in sources is a column of that domain. An entry may be nil. In PL/pgSQL, a record argument takes the named row type of its entry.
func (b *Binder) omitChecksOfColumns(definition *catalog.Function, sources []*tree.Expression) *builtin.Function {
	checkedTypes := slices.Clone(definition.GetInputTypes())
	for index, declared := range checkedTypes {
		if sources[index] != nil && b.Namespace.Catalog.HasUnvalidatedCheck(declared) && b.isColumnOfType(sources[index], declared) {
			checkedTypes[index] = declared.WithoutDomain()
		}
		if sources[index] != nil && declared.Is(types.AnyRecord) && sources[index].ValueType.Category == types.CategoryComposite && definition.Language == "plpgsql" &&
			!b.usesOldBinding() {
			checkedTypes[index] = sources[index].ValueType
		}
	}
	return b.host.GetRoutine(b.Namespace, definition, checkedTypes)
}

// getBaseType returns the type of a result that has lost the domain of t, if any. The modifier of the base type goes with the domain.
func (b *Binder) getBaseType(t *types.Type) *types.Type {
	if b.usesOldBinding() {
		return t.WithoutDomain()
	} else if t.Domain == 0 {
		return t
	}
	return t.WithoutDomain().WithModifier(types.NoModifier)
}

// resetValueCollation gives value, the VALUE of a check, the collation of the base type. The COLLATE clause of its domain does not apply.
func (b *Binder) resetValueCollation(value *tree.Column) {
	if declared := value.Value.ValueType; declared.Collation != types.DefaultCollation {
		value.Value = value.Value.WithType(declared.WithCollation(b.Namespace.Catalog.GetType(declared.GetDeclaredOID()).Collation))
	}
}

// isSubarray reports whether a value of t adds a dimension to an array that it is put in.
func (b *Binder) isSubarray(t *types.Type) bool {
	return isTrueArray(t) && (t.Domain == 0 || b.usesOldBinding())
}

// parsesAsDomain reports whether an untyped value for t takes the modifier of its domain. That rounds it, limits its length or decides
// the unit of an interval.
func (b *Binder) parsesAsDomain(t *types.Type) bool {
	return t.HasIntervalDomain() || t.HasDomain() && !b.usesOldBinding()
}
