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
// entry in sources is a column of that domain. An entry may be nil.
func (b *Binder) omitChecksOfColumns(definition *catalog.Function, sources []*tree.Expression) *builtin.Function {
	checkedTypes := slices.Clone(definition.GetInputTypes())
	for index, declared := range checkedTypes {
		if sources[index] != nil && b.Namespace.Catalog.HasUnvalidatedCheck(declared) && b.isColumnOfType(sources[index], declared) {
			checkedTypes[index] = declared.WithoutDomain()
		}
	}
	return b.host.GetRoutine(b.Namespace, definition, checkedTypes)
}
