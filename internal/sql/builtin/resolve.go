package builtin

import (
	"slices"
	"strings"

	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

// candidate is an overload with one declared type per argument of the call.
type candidate struct {
	function *Function
	declared []*sqlType
}

// ResolveFunction chooses among the built-in functions and aggregates called name and the additional
// candidates (user-defined or catalog functions), and returns a copy with concrete types. Pass
// types.Unknown for a quoted literal, NULL or an untyped parameter. Errors are 42883 and 42725, or 0A000
// for a function of PostgreSQL that is not built in.
func ResolveFunction(name string, arguments []*types.Type, candidates ...*Function) (*Function, error) {
	builtins := overloads[name]
	if isOperatorName(name) {
		builtins = nil
	}
	matches := selectCandidates(expandOverloads(builtins, candidates, len(arguments)), arguments)
	if len(matches) == 1 {
		return matches[0].instantiate(arguments)
	}
	if function := resolveCastFunction(name, arguments); function != nil {
		return function, nil
	}
	names := make([]string, len(arguments))
	for index, argument := range arguments {
		names[index] = argument.GetSQLName()
	}
	call := name + "(" + strings.Join(names, ", ") + ")"
	switch {
	case len(matches) > 1:
		return nil, sqlerr.New(sqlerr.AmbiguousFunction, "function %s is not unique", call).
			WithHint("Could not choose a best candidate function. You might need to add explicit type casts.")
	case isUnimplemented(name, arguments, len(candidates) > 0), len(arguments) == 1 && types.IsUnimplemented("", name):
		return nil, sqlerr.NewUnsupported("function %s", call)
	}
	return nil, sqlerr.New(sqlerr.UndefinedFunction, "function %s does not exist", call).
		WithHint("No function matches the given name and argument types. You might need to add explicit type casts.")
}

// resolveCastFunction resolves a cast written as a call, such as date(created_at), or returns nil.
func resolveCastFunction(name string, arguments []*sqlType) *Function {
	target := types.LookupName(name)
	if target == nil || len(arguments) != 1 || arguments[0].Kind == types.KindRecord {
		return nil
	}
	cast, err := ResolveCast(arguments[0], target, Explicit)
	if err != nil {
		return nil
	}
	function := &Function{Name: name, Arguments: slices.Clone(arguments), Result: target, Strict: true, Volatility: cast.Volatility, WasImmutable: cast.WasImmutable}
	function.setImplementation(cast.Apply)
	return function
}

// ResolveOperator is ResolveFunction for an operator. left is nil for a prefix operator.
// LIKE is ~~, ILIKE is ~~*, and their negations start with !.
func ResolveOperator(name string, left, right *types.Type) (*Function, error) {
	arguments, assumed, operation := []*sqlType{right}, []*sqlType{right}, name+" "+right.GetSQLName()
	if left != nil {
		arguments, assumed, operation = []*sqlType{left, right}, []*sqlType{left, right}, left.GetSQLName()+" "+operation
		// An unknown operand is first assumed to have the type of the other one.
		if left.Is(types.Unknown) {
			assumed[0] = right
		} else if right.Is(types.Unknown) {
			assumed[1] = left
		}
	}
	candidates := expandOverloads(overloads[name], nil, len(arguments))
	matches := filterExact(candidates, assumed)
	if len(matches) == 0 {
		matches = selectCandidates(candidates, arguments)
	}
	switch {
	case len(matches) == 1:
		return matches[0].instantiate(arguments)
	case len(matches) > 1:
		return nil, sqlerr.New(sqlerr.AmbiguousFunction, "operator is not unique: %s", operation).
			WithHint("Could not choose a best candidate operator. You might need to add explicit type casts.")
	case isUnimplemented(name, arguments, false):
		return nil, sqlerr.NewUnsupported("operator %s", operation)
	}
	return nil, sqlerr.New(sqlerr.UndefinedFunction, "operator does not exist: %s", operation).
		WithHint("No operator matches the given name and argument types. You might need to add explicit type casts.")
}

// expandOverloads returns the overloads that accept argumentCount arguments. Among overloads with equal
// types, a built-in one hides the others unless they have HidesBuiltin, and a fixed one hides a variadic one.
func expandOverloads(builtins, additional []*Function, argumentCount int) []candidate {
	var candidates []candidate
	for index, function := range slices.Concat(builtins, additional) {
		declared := function.Arguments
		for function.Variadic && len(declared) < argumentCount {
			declared = append(slices.Clip(declared), declared[len(declared)-1])
		}
		if argumentCount > len(declared) || argumentCount < len(declared)-function.DefaultCount {
			continue
		}
		current := candidate{function, declared[:argumentCount]}
		duplicate := -1
		if index >= len(builtins) {
			duplicate = slices.IndexFunc(candidates, func(other candidate) bool {
				return other.hasTypes(current.declared) && !other.hasDomain() && !current.hasDomain()
			})
		}
		if duplicate >= 0 {
			other := candidates[duplicate].function
			isBuiltin := slices.Contains(builtins, other) || other.Definition == nil && function.Definition != nil
			switch {
			case isBuiltin && !function.HidesBuiltin, !isBuiltin && function.Variadic && !other.Variadic:
				continue
			case isBuiltin, other.Variadic && !function.Variadic:
				candidates = slices.Delete(candidates, duplicate, duplicate+1)
			}
		}
		candidates = append(candidates, current)
	}
	return candidates
}

func (c candidate) hasTypes(arguments []*sqlType) bool {
	return slices.EqualFunc(c.declared, arguments, (*sqlType).Is)
}

// isDomainAt reports whether the argument at index is declared as a domain. That is neither the base type of a value nor a preferred type.
func (c candidate) isDomainAt(index int) bool {
	return !c.function.IgnoresDomains && c.declared[index].Domain != 0
}

func (c candidate) isPreferredAt(index int) bool {
	return c.declared[index].Preferred && !c.isDomainAt(index)
}

// hasDomain reports whether c is declared with a domain, which matches only a value of that domain exactly.
func (c candidate) hasDomain() bool {
	return !c.function.IgnoresDomains && slices.ContainsFunc(c.declared, (*sqlType).HasDomain)
}

// HaveSameDeclaredType is Type.Is that tells a domain from its base type.
func HaveSameDeclaredType(a, b *types.Type) bool { return a.GetDeclaredOID() == b.GetDeclaredOID() }

func filterCandidates(candidates []candidate, accepts func(candidate) bool) (accepted []candidate) {
	for _, c := range candidates {
		if accepts(c) {
			accepted = append(accepted, c)
		}
	}
	return accepted
}

func filterExact(candidates []candidate, arguments []*sqlType) []candidate {
	exact := filterCandidates(candidates, func(c candidate) bool {
		return c.hasDomain() && slices.EqualFunc(c.declared, arguments, HaveSameDeclaredType)
	})
	if len(exact) > 0 {
		return exact
	}
	return filterCandidates(candidates, func(c candidate) bool { return c.hasTypes(arguments) && !c.hasDomain() })
}

// selectCandidates applies the rules of the section "Type Conversion" of the PostgreSQL manual.
// Several results mean that the call is ambiguous.
func selectCandidates(candidates []candidate, arguments []*sqlType) []candidate {
	if exact := filterExact(candidates, arguments); len(exact) > 0 {
		return exact
	}
	candidates = filterCandidates(candidates, func(c candidate) bool { return c.accepts(arguments) })
	candidates = keepHighestScores(candidates, arguments, (*sqlType).Is)
	candidates = keepHighestScores(candidates, arguments, func(declared, actual *sqlType) bool {
		return declared.Is(actual) || declared.Preferred && declared.Category == actual.Category
	})
	if len(candidates) > 1 {
		candidates = filterByUnknownCategories(candidates, arguments)
	}
	known := slices.DeleteFunc(slices.Clone(arguments), types.Unknown.Is)
	if len(candidates) > 1 && len(slices.CompactFunc(known, (*sqlType).Is)) == 1 {
		assumed := slices.Repeat(known[:1], len(arguments))
		if accepted := filterCandidates(candidates, func(c candidate) bool { return c.accepts(assumed) }); len(accepted) == 1 {
			return accepted
		}
	}
	return candidates
}

// keepHighestScores keeps the candidates with the most known arguments that satisfy isMatch.
func keepHighestScores(candidates []candidate, arguments []*sqlType, isMatch func(declared, actual *sqlType) bool) (best []candidate) {
	bestScore := 0
	for _, c := range candidates {
		score := 0
		for index, actual := range arguments {
			if !actual.Is(types.Unknown) && !c.isDomainAt(index) && isMatch(c.declared[index], actual) {
				score++
			}
		}
		if score > bestScore {
			best, bestScore = nil, score
		}
		if score == bestScore {
			best = append(best, c)
		}
	}
	return best
}

// filterByUnknownCategories chooses a category for each unknown argument: string if any candidate takes
// one there, else the category that all candidates share. It then favours the preferred type.
func filterByUnknownCategories(candidates []candidate, arguments []*sqlType) []candidate {
	remaining := candidates
	for index, actual := range arguments {
		if !actual.Is(types.Unknown) {
			continue
		}
		category := candidates[0].declared[index].Category
		if slices.ContainsFunc(candidates, func(c candidate) bool { return c.declared[index].Category == types.CategoryString }) {
			category = types.CategoryString
		} else if slices.ContainsFunc(candidates, func(c candidate) bool { return c.declared[index].Category != category }) {
			return candidates
		}
		hasPreferred := slices.ContainsFunc(candidates, func(c candidate) bool {
			return c.declared[index].Category == category && c.isPreferredAt(index)
		})
		remaining = filterCandidates(remaining, func(c candidate) bool {
			return c.declared[index].Category == category && c.isPreferredAt(index) == hasPreferred
		})
	}
	if len(remaining) == 0 {
		return candidates
	}
	return remaining
}

// accepts reports whether implicit casts can convert arguments to the declared types.
func (c candidate) accepts(arguments []*sqlType) bool {
	for index, declared := range c.declared {
		if !declared.IsPolymorphic() && !declared.Is(types.Any) && !CanCast(arguments[index], declared, Implicit) {
			return false
		}
	}
	_, ok := c.inferTypes(arguments)
	return ok
}

// typeBindings holds what the two families of polymorphic types stand for. element is nil if only unknown
// arguments could determine it.
type typeBindings struct{ element, compatible *sqlType }

func (c candidate) inferTypes(arguments []*sqlType) (bindings typeBindings, ok bool) {
	var compatibles []*sqlType
	for index, declared := range c.declared {
		actual := arguments[index]
		if !declared.IsPolymorphic() || actual.Is(types.Unknown) {
			continue
		}
		if declared.Is(types.AnyArray) || declared.Is(types.AnyCompatibleArray) {
			if actual = actual.Element; actual == nil {
				return bindings, false
			}
		}
		switch {
		case declared.Is(types.AnyCompatible) || declared.Is(types.AnyCompatibleArray):
			compatibles = append(compatibles, actual)
		case bindings.element == nil:
			bindings.element = actual.WithoutOwnModifier()
		case !bindings.element.Is(actual):
			return bindings, false
		}
	}
	element := bindings.element
	if slices.Contains(c.declared, types.AnyNonArray) && element != nil && element.Element != nil ||
		slices.Contains(c.declared, types.AnyEnum) && (element == nil || element.Category != types.CategoryEnum) {
		return bindings, false
	}
	compatible, err := ResolveCommonType("", compatibles)
	if err != nil {
		return bindings, false
	}
	if len(compatibles) > 0 && !slices.ContainsFunc(compatibles, func(t *sqlType) bool { return t.Domain == 0 || t.Domain != compatibles[0].Domain }) {
		compatible = compatibles[0]
	}
	bindings.compatible = compatible.WithoutOwnModifier()
	return bindings, true
}

// withDomain returns the bindings that parse the unknown arguments. If all other polymorphic ones have one domain, its modifier applies.
func (c candidate) withDomain(bindings typeBindings, arguments []*sqlType) typeBindings {
	var domain *sqlType
	for index, declared := range c.declared {
		actual := arguments[index]
		if !declared.IsPolymorphic() || actual.Is(types.Unknown) {
			continue
		}
		if declared.Is(types.AnyArray) || declared.Is(types.AnyCompatibleArray) {
			actual = actual.Element
		}
		if actual.Domain == 0 || actual.Element != nil || domain != nil && domain.GetDeclaredOID() != actual.GetDeclaredOID() {
			return bindings
		}
		domain = actual
	}
	if domain == nil {
		return bindings
	}
	return typeBindings{domain, domain}
}

func (b typeBindings) substitute(declared *sqlType) (*sqlType, error) {
	concrete := b.element
	switch {
	case !declared.IsPolymorphic():
		return declared, nil
	case declared.Is(types.AnyCompatible) || declared.Is(types.AnyCompatibleArray):
		concrete = b.compatible
	case concrete == nil:
		return nil, sqlerr.New(sqlerr.DatatypeMismatch, "could not determine polymorphic type because input has type unknown")
	}
	if !declared.Is(types.AnyArray) && !declared.Is(types.AnyCompatibleArray) {
		return concrete, nil
	}
	if concrete.GetArrayType() == nil {
		return nil, sqlerr.New(sqlerr.UndefinedObject, "could not find array type for data type %s", concrete.GetSQLName())
	}
	return concrete.GetArrayType(), nil
}

// instantiate returns a copy of the function with concrete types and its implementation.
func (c candidate) instantiate(arguments []*sqlType) (*Function, error) {
	resolved := *c.function
	resolved.Arguments, resolved.Columns = slices.Clone(arguments), slices.Clone(resolved.Columns)
	bindings, _ := c.inferTypes(arguments)
	var err error
	for index, declared := range c.declared {
		switch isUnknown := arguments[index].Is(types.Unknown); {
		case declared.Is(types.Any) && isUnknown:
			resolved.Arguments[index] = types.Text
		case (declared.Is(types.Any) || declared.Is(types.AnyRecord)) && !isUnknown:
		case isUnknown && declared.Is(types.AnyEnum): // Any label of the enum can be compared with a value of its domain.
			resolved.Arguments[index] = bindings.element.WithoutDomain()
		case isUnknown && declared.IsPolymorphic():
			if resolved.Arguments[index], err = c.withDomain(bindings, arguments).substitute(declared); err != nil {
				return nil, err
			}
		default:
			if resolved.Arguments[index], err = bindings.substitute(declared); err != nil {
				return nil, err
			}
		}
	}
	for index, column := range resolved.Columns {
		if resolved.Columns[index].Type, err = bindings.substitute(column.Type); err != nil {
			return nil, err
		}
	}
	if resolved.Result, err = bindings.substitute(resolved.Result); err != nil {
		return nil, err
	}
	if len(resolved.Columns) > 0 && resolved.Result == types.AnyRecord {
		resolved.Result = types.NewRecordType(resolved.Columns)
	}
	if resolved.needsOrder && !resolved.Arguments[0].IsOrdered() {
		return nil, sqlerr.New(sqlerr.UndefinedFunction, "could not identify a comparison function for type %s", resolved.Arguments[0].GetSQLName())
	}
	if resolved.bind != nil {
		implementation := resolved.bind(&resolved)
		if err, ok := implementation.(error); ok {
			return nil, err
		}
		resolved.setImplementation(implementation)
	}
	return &resolved, nil
}

// ResolveCommonType returns the type of a CASE, UNION, VALUES, COALESCE, ARRAY or IN list with the given
// inputs. construct names it in the error. All-unknown inputs give text.
func ResolveCommonType(construct string, inputs []*types.Type) (*types.Type, error) {
	common := types.Unknown
	for _, input := range inputs {
		switch {
		case input.Is(types.Unknown) || input.Is(common):
		case common.Is(types.Unknown):
			common = input
		case input.Category != common.Category:
			return nil, sqlerr.New(sqlerr.DatatypeMismatch, "%s types %s and %s cannot be matched", construct, common.GetSQLName(), input.GetSQLName())
		case !common.Preferred && CanCast(common, input, Implicit) && !CanCast(input, common, Implicit):
			common = input
		}
	}
	if common.Is(types.Unknown) {
		return types.Text, nil
	}
	common = common.WithoutDomain()
	for _, input := range inputs {
		if !CanCast(input, common, Implicit) {
			return nil, sqlerr.New(sqlerr.CannotCoerce, "%s could not convert type %s to %s", construct, input.GetSQLName(), common.GetSQLName())
		}
		if !input.Is(common) || input.Modifier != common.Modifier {
			common = common.WithModifier(types.NoModifier)
		}
	}
	return common, nil
}
