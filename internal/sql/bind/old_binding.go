package bind

import (
	"slices"

	"spate/internal/sql/builtin"
	"spate/internal/sql/catalog"
)

// usesOldBinding reports whether the current text was stored by a release up to 0.5.0. It keeps the types and the overloads of that
// release, with which its index entries and its column values were computed. See journal/decisions/binding-versions.md.
func (b *Binder) usesOldBinding() bool {
	if b.Stored != nil {
		return b.Stored.BindingVersion == 0
	}
	return b.Variables != nil && b.Variables.HasOldBinding()
}

// isValueTable reports whether owner, which may be nil, stands for the VALUE of a domain.
func (b *Binder) isValueTable(owner *catalog.Table) bool {
	if owner == nil {
		return false
	}
	_, isDomain := b.Namespace.Catalog.GetObject(owner.OID).(*catalog.Domain)
	return isDomain
}

// hasStoredResults reports whether definition, a scalar expression, is that of an index or a generated column.
func (b *Binder) hasStoredResults(definition catalog.Definition) bool {
	return definition.Table != nil && definition.Kind != catalog.ConditionDefinition && !b.isValueTable(definition.Table) &&
		!slices.ContainsFunc(definition.Table.Checks, func(check *catalog.Check) bool { return &check.Expression == definition.Expression })
}

// keepImmutable returns function, or its immutable form in an index or a generated column that an earlier release has accepted.
func (b *Binder) keepImmutable(function *builtin.Function) *builtin.Function {
	if !function.WasImmutable || !b.usesOldBinding() || b.Stored == nil || b.Stored != b.storedWithResults || b.isInferringArbiters {
		return function
	}
	if b.Bindings != nil && function.FormatsInterval() {
		b.Bindings.FormatsInterval = true
	}
	return function.AsImmutable()
}
