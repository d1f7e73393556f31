package query

import (
	"slices"
	"strconv"

	"spate/internal/kv"
	"spate/internal/sql/builtin"
	"spate/internal/sql/catalog"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/table"
	"spate/internal/sql/types"
)

// A value of a domain has the base type, so operators need not know domains. Their constraints are checked wherever a
// value is stored, assigned, passed, returned or explicitly cast.

// withDomainCheck returns e, whose type is target, followed by the constraints of the domain of target, if any.
func (c *compiler) withDomainCheck(e *expression, target *types.Type) *expression {
	if !target.HasDomain() {
		return withoutDomain(e)
	}
	return c.newDomainCheck(e, target, builtin.CheckDomain)
}

func (c *compiler) newDomainCheck(e *expression, target *types.Type, check func(builtin.Session, *types.Type, types.Value) error) *expression {
	evaluate := e.evaluate
	c.callsVolatileRoutine = c.callsVolatileRoutine || c.namespace.catalog.TypeHasVolatileAccess(target)
	checked := newExpression(callKind, "domain "+strconv.Itoa(int(target.GetDeclaredOID())), target, func(f *frame) (types.Value, error) {
		value, err := evaluate(f)
		if err != nil {
			return types.Null, err
		}
		return callLimits{}.runCall(f, value.GetSize(), func() (types.Value, error) { return value, check(f.runtime, target, value) })
	}, e)
	checked.volatility = max(checked.volatility, builtin.Stable) // ALTER DOMAIN can change the outcome, but not the value.
	return checked
}

// mayBeInferred reports whether e is a client's parameter, which can take a domain from its context without a check.
func (c *compiler) mayBeInferred(e *expression) bool {
	return e.kind == parameterKind && c.variables == nil
}

// withNullCheck returns converted, which is source as a value of target, followed by the constraints of its domain for NULL. A NULL
// that has the domain already, as from an outer join, is accepted.
func (c *compiler) withNullCheck(converted, source *expression, target *types.Type) *expression {
	if target.Domain == 0 || source.valueType.Domain == target.Domain && !c.mayBeInferred(source) || converted.kind == constantKind && !converted.value.IsNull() {
		return converted
	}
	return newExpression(callKind, "null of domain "+strconv.Itoa(int(target.Domain)), converted.valueType, func(f *frame) (types.Value, error) {
		value, err := converted.evaluate(f)
		if err == nil && value.IsNull() {
			err = f.runtime.CheckDomain(target, value)
		}
		return value, err
	}, converted)
}

// withUnvalidatedCheck returns converted, which was of type source, followed by the constraints of the domain of target if one is
// NOT VALID. The writer of a table checks only the values that change.
func (c *compiler) withUnvalidatedCheck(converted *expression, source, target *types.Type) *expression {
	if source.GetDeclaredOID() == target.GetDeclaredOID() && !c.mayBeInferred(converted) || !c.namespace.catalog.HasUnvalidatedCheck(target) {
		return converted
	}
	return c.withDomainCheck(converted, target)
}

// castExplicitly returns e as a value of target and its domain, if any.
func (c *compiler) castExplicitly(e *expression, target *types.Type) *expression {
	converted := c.coerce(e, target, builtin.Explicit)
	if c.namespace.catalog.HasUnvalidatedCheck(target) && c.isColumnOfType(e, target) {
		return converted
	}
	return c.withDomainCheck(converted, target)
}

// isColumnOfType reports whether e is a table column that is declared as target. Its value belongs to that domain even if
// it violates a NOT VALID check.
func (c *compiler) isColumnOfType(e *expression, target *types.Type) bool {
	return e.valueType.GetDeclaredOID() == target.GetDeclaredOID() && slices.ContainsFunc(c.tableSources, func(source *tableSource) bool {
		origin := source.getColumn(e)
		return origin != nil && origin.Type.GetDeclaredOID() == target.GetDeclaredOID()
	})
}

// omitChecksOfCopies exempts from a domain with a NOT VALID check the columns that rows and m.assignments fill only from columns
// of that domain, unless a trigger can assign them.
func (m *modification) omitChecksOfCopies(rows [][]*expression) {
	if slices.ContainsFunc(m.writer.Table.Triggers, func(trigger *catalog.RowTrigger) bool { return trigger.IsBefore && trigger.Events != catalog.OnDelete }) {
		return
	}
	for position, target := range m.writer.Table.Columns {
		if target.Generated != nil || !m.namespace.catalog.HasUnvalidatedCheck(target.Type) {
			continue
		}
		if allItems(rows, func(row []*expression) bool { return m.isColumnOfType(row[position], target.Type) }) &&
			allItems(m.assignments, func(a assignment) bool {
				return a.slot != m.after.slots[position] || m.isColumnOfType(a.value, target.Type)
			}) {
			m.writer = m.writer.WithoutDomainCheck(target)
		}
	}
}

func withoutDomain(e *expression) *expression {
	if !e.valueType.HasDomain() {
		return e
	}
	return e.withType(e.valueType.WithoutDomain())
}

// withParameterChecks returns run, preceded by the domain constraints of the parameter types that the client has declared.
// declared holds nil for a type that is inferred.
func withParameterChecks(declared []*types.Type, run step) step {
	for index, parameterType := range slices.Backward(declared) {
		if next := run; parameterType != nil && (parameterType.HasDomain() || parameterType.HasDomainField()) {
			run = func(f *frame) error {
				if err := builtin.CheckDomain(f.runtime, parameterType, f.parameters[index]); err != nil {
					return err
				}
				if err := builtin.CheckDomainFields(f.runtime, parameterType, f.parameters[index]); err != nil {
					return err
				}
				return next(f)
			}
		}
	}
	return run
}

type (
	domainCheckKey   types.OID
	domainObjectsKey types.OID
)

type domainHandlerKey struct{ *catalog.Function }

// mayCatchDomainViolation reports whether index can call a routine that catches the violation of a domain. ALTER DOMAIN changes the
// results of such a routine, so a later write computes another key for the old row, and leaves its entry.
func mayCatchDomainViolation(version *catalog.Catalog, index *catalog.Index) bool {
	mayCheckDomain := func(source any) bool {
		_, isDomain := source.(*catalog.Domain)
		text, isText := source.(string)
		return isDomain || isText && version.MayRunDynamicSQL(text) && len(catalog.List[*catalog.Domain](version)) > 0
	}
	return slices.ContainsFunc(listCatchingRoutines(version, index), func(function *catalog.Function) bool {
		isFound, _ := catalog.Memoize(version, domainHandlerKey{function}, func() (bool, error) {
			return slices.ContainsFunc(version.ListReachable(types.QuoteIdentifier(function.Name)+"()"), mayCheckDomain), nil
		})
		return isFound
	})
}

// RunWithoutDomainChecks implements table.Host.
func (r *Runtime) RunWithoutDomainChecks(run func() error) error {
	defer func(enclosing int) { r.uncheckedDepth, r.areBodiesUnchecked = enclosing, false }(r.uncheckedDepth)
	r.uncheckedDepth, r.areBodiesUnchecked = r.callDepth+1, true
	return run()
}

// CheckDomain implements builtin.DomainChecker.
func (r *Runtime) CheckDomain(t *types.Type, value types.Value) error {
	if r.areBodiesUnchecked || r.uncheckedDepth == r.callDepth+1 {
		return nil
	}
	if t.Element != nil && t.Element.HasDomain() && !value.IsNull() {
		for _, element := range value.Elements() {
			if err := r.CheckDomain(t.Element, element); err != nil {
				return err
			}
		}
	}
	version, err := r.LoadCatalog()
	if err != nil {
		return err
	}
	domains := version.ListDomains(t)
	for _, domain := range slices.Backward(domains) {
		objects, _ := catalog.Memoize(version, domainObjectsKey(domain.OID), func() ([]kv.ObjectID, error) { return []kv.ObjectID{domain.GetObjectID()}, nil })
		r.txn.UseCatalog(objects)
		if domain.NotNullName != "" && value.IsNull() {
			return sqlerr.New(sqlerr.NotNullViolation, "domain %s does not allow null values", version.FormatName(r.GetSearchPath(), domains[0]))
		}
		for _, check := range domain.Checks {
			compiled, err := catalog.Memoize(version, domainCheckKey(check.OID), func() (table.Expression, error) {
				return r.CompileStoredExpression(version, domain.GetValueTable(), &check.Expression, types.Bool)
			})
			if err != nil {
				return err
			}
			result, err := compiled.Evaluate(r, []types.Value{value})
			if err != nil {
				return err
			}
			if !result.IsNull() && !result.Bool() {
				violation := sqlerr.New(sqlerr.CheckViolation, `value for domain %s violates check constraint "%s"`,
					version.FormatName(r.GetSearchPath(), domains[0]), check.Name)
				violation.Constraint = check.Name
				return violation
			}
		}
	}
	return nil
}

// omitChecksOfColumns returns the function that calls t. It exempts from a domain with a NOT VALID check each argument whose
// entry in sources is a column of that domain. An entry may be nil.
func (c *compiler) omitChecksOfColumns(t *routine, sources []*expression) *builtin.Function {
	checkedTypes := slices.Clone(t.function.Arguments)
	for index, declared := range checkedTypes {
		if sources[index] != nil && c.namespace.catalog.HasUnvalidatedCheck(declared) && c.isColumnOfType(sources[index], declared) {
			checkedTypes[index] = declared.WithoutDomain()
		}
	}
	if slices.Equal(checkedTypes, t.function.Arguments) {
		return t.function
	}
	function := t.unchecked
	addDomainChecks(&function, checkedTypes)
	return &function
}

// addDomainChecks makes a routine check its arguments as argumentTypes, and its results, if any of them has a domain. NULL is
// checked only where it is converted.
func addDomainChecks(function *builtin.Function, argumentTypes []*types.Type) {
	results := []*types.Type{function.Result}
	isComposite := function.Result.Fields != nil
	if isComposite {
		results = mapItems(function.Result.Fields, func(field types.Field) *types.Type { return field.Type })
	}
	if !slices.ContainsFunc(slices.Concat(argumentTypes, results), (*types.Type).HasDomain) {
		return
	}
	if callSet := function.CallSet; callSet != nil {
		function.CallSet = func(session builtin.Session, arguments []types.Value, emit func(row []types.Value) error) error {
			if err := checkDomains(session, argumentTypes, arguments); err != nil {
				return err
			}
			return callSet(session, arguments, func(row []types.Value) error {
				if err := checkDomains(session, results, row); err != nil {
					return err
				}
				return emit(row)
			})
		}
		return
	}
	call := function.Call
	function.Call = func(session builtin.Session, arguments []types.Value) (types.Value, error) {
		if err := checkDomains(session, argumentTypes, arguments); err != nil {
			return types.Null, err
		}
		result, err := call(session, arguments)
		switch {
		case err != nil:
			return types.Null, err
		case isComposite:
			return result, checkDomains(session, results, result.Elements())
		}
		return result, checkDomains(session, results, []types.Value{result})
	}
}

func checkDomains(session builtin.Session, valueTypes []*types.Type, values []types.Value) error {
	for index, value := range values {
		if value.IsNull() {
			continue
		}
		if err := builtin.CheckDomain(session, valueTypes[index], value); err != nil {
			return err
		}
	}
	return nil
}
