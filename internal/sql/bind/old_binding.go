package bind

import (
	"slices"

	"spate/internal/sql/builtin"
	"spate/internal/sql/catalog"
	"spate/internal/sql/ddl"
	"spate/internal/sql/failure"
	"spate/internal/sql/tree"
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

// rebindArbiterCandidate binds index with the binding version of the conflict target, and with the enum casts that a dump
// has replaced, so that a target with the original text of index matches it. The result is empty if that changes nothing, or is invalid.
func (n *insertionBinder) rebindArbiterCandidate(index *catalog.Index) (candidates []tree.ArbiterCandidate) {
	version := uint8(catalog.CurrentBindingVersion)
	if n.usesOldBinding() {
		version = 0
	}
	expressions := index.ListExpressions()
	if !slices.ContainsFunc(expressions, func(e *catalog.Expression) bool {
		return e.BindingVersion != version || ddl.CollapseEnumCasts(e.Text) != e.Text
	}) {
		return nil
	}
	copyExpression := func(e *catalog.Expression) *catalog.Expression {
		if e != nil {
			e = new(*e)
			e.BindingVersion, e.Text = version, ddl.CollapseEnumCasts(e.Text)
		}
		return e
	}
	copied := *index
	copied.Keys, copied.Predicate = slices.Clone(index.Keys), copyExpression(index.Predicate)
	for position, key := range index.Keys {
		copied.Keys[position] = new(*key)
		copied.Keys[position].Expression = copyExpression(key.Expression)
	}
	n.WithStoredNames(expressions[0], func() { // It restores the context of the statement, which a failure does not.
		var candidate tree.ArbiterCandidate
		if failure.Catch(func() { candidate = n.bindArbiterCandidate(&copied) }) == nil {
			candidate.Index = index
			candidates = append(candidates, candidate)
		}
	})
	return candidates
}
