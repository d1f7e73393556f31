package bind

import (
	"slices"

	"spate/internal/base/collect"
	"spate/internal/sql/builtin"
	"spate/internal/sql/types"
)

// listCandidates returns the user-defined overloads that a call with the argument names can mean. Among those that take the same types
// after defaults, variadic and named arguments are applied, an earlier schema hides a later one, and then a plain function a variadic one.
func (b *Binder) listCandidates(schema, name string, names []string, passesArray bool) []*builtin.Function {
	definitions, isSameType := b.findFunctions(schema, name), builtin.HaveSameDeclaredType
	// The dependencies of stored text decide between schemas.
	ranksSchemas := b.Stored == nil && !b.usesOldBinding()
	if ranksSchemas {
		definitions = b.Namespace.Catalog.ListFunctions(b.Namespace.Path, schema, name)
	} else if b.usesOldBinding() {
		isSameType = (*types.Type).Is
	}
	var candidates []*builtin.Function
	for _, definition := range definitions {
		if candidate := newCandidate(definition, names, passesArray); candidate != nil {
			candidate.HidesBuiltin = slices.Contains(b.Namespace.Path.BeforeSystemSchema(), b.Namespace.Catalog.GetSchemaName(definition.Schema))
			candidate.IgnoresDomains = b.usesOldBinding()
			candidates = append(candidates, candidate)
		}
	}
	getRank := func(f *builtin.Function) int {
		mapping, rank := f.Definition.(*argumentMapping), 0
		if ranksSchemas {
			rank = 2 * slices.Index(b.Namespace.Path, b.Namespace.Catalog.GetSchemaName(mapping.definition.Schema))
		}
		if mapping.isPacked {
			rank++
		}
		return rank
	}
	b.AddWork(len(candidates) * len(candidates))
	return collect.Filter(candidates, func(f *builtin.Function) bool {
		return !slices.ContainsFunc(candidates, func(other *builtin.Function) bool {
			return slices.EqualFunc(f.Arguments, other.Arguments, isSameType) && getRank(other) < getRank(f)
		})
	})
}

// resolveOverload chooses among the built-in functions called name, system and the user-defined candidates. One of those does not
// replace a function of PostgreSQL that is not implemented, except in stored text, whose choice is made.
func (b *Binder) resolveOverload(name string, arguments []*types.Type, system, candidates []*builtin.Function) (*builtin.Function, error) {
	function, err := builtin.ResolveFunction(name, arguments, slices.Concat(system, candidates)...)
	if err != nil || b.Stored != nil || b.usesOldBinding() {
		return function, err
	}
	if _, isUserDefined := function.Definition.(*argumentMapping); isUserDefined && builtin.YieldsToPostgresFunction(name, arguments, candidates) {
		return builtin.ResolveFunction(name, arguments, system...)
	}
	return function, nil
}
