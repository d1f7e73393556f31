package query

import (
	"slices"

	"spate/internal/base/collect"
	"spate/internal/kv"
	"spate/internal/sql/bind"
	"spate/internal/sql/builtin"
	"spate/internal/sql/catalog"
	"spate/internal/sql/exec"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/table"
	"spate/internal/sql/types"
)

// withParameterChecks returns run, preceded by the domain constraints of parameterTypes, which holds nil for a parameter to skip.
func withParameterChecks(parameterTypes []*types.Type, run exec.Step) exec.Step {
	for index, parameterType := range slices.Backward(parameterTypes) {
		if next := run; parameterType != nil && (parameterType.HasDomain() || parameterType.HasDomainField()) {
			run = func(f *exec.Frame) error {
				if err := builtin.CheckDomain(getRuntime(f), parameterType, f.Parameters[index]); err != nil {
					return err
				}
				if err := builtin.CheckDomainFields(getRuntime(f), parameterType, f.Parameters[index]); err != nil {
					return err
				}
				return next(f)
			}
		}
	}
	return run
}

// domainValue identifies a value of a domain, or of an array of one.
type domainValue struct {
	declaredOID types.OID
	encoding    string
}

func newDomainValue(t *types.Type, value types.Value) domainValue {
	return domainValue{t.GetDeclaredOID(), string(t.AppendField(nil, 1, value))}
}

// addParameterChecks makes p begin with the checks of declaredTypes, which holds nil for an inferred type, and of the domains that
// Program.ParameterCheck omits. Those are volatile, so that of an inferred type replaces the first check of the same value by a cast,
// a call or a writer. That of a declared type replaces none: the statement may not check such a parameter again.
func (c *compiler) addParameterChecks(p *Program, declaredTypes []*types.Type) {
	parameterTypes, run := slices.Clone(c.ParameterTypes), p.run
	checkedTypes := make([]*types.Type, max(len(declaredTypes), len(parameterTypes)))
	copy(checkedTypes, declaredTypes)
	var volatileIndexes []int
	for index, t := range parameterTypes {
		if t == nil || !t.HasDomain() && !t.HasDomainField() || !bind.HasVolatileCheck(c.runtime, c.Namespace.Catalog, t) {
			continue
		}
		c.CallsVolatileRoutine = c.CallsVolatileRoutine || c.Namespace.Catalog.TypeHasVolatileAccess(t)
		checkedTypes[index], volatileIndexes = t, append(volatileIndexes, index)
	}
	if volatileIndexes != nil {
		p.run = func(f *exec.Frame) error {
			f.AwaitedStatistics = nil // A restart would repeat the checks.
			r := getRuntime(f)
			r.checkedParameters = map[domainValue]int{}
			for _, index := range volatileIndexes {
				if index >= len(declaredTypes) || declaredTypes[index] == nil {
					r.checkedParameters[newDomainValue(parameterTypes[index], f.Parameters[index])]++
				}
			}
			err := run(f)
			r.checkedParameters = nil
			return err
		}
	}
	p.run = withParameterChecks(checkedTypes, p.run)
}

// consumeParameterCheck reports whether the check of a parameter replaces one of value as t. Each replaces one at most, and none in a routine.
func (r *Runtime) consumeParameterCheck(t *types.Type, value types.Value) bool {
	if len(r.checkedParameters) == 0 || r.callDepth > 0 {
		return false
	}
	key := newDomainValue(t, value)
	count := r.checkedParameters[key]
	if count > 1 {
		r.checkedParameters[key]--
	} else {
		delete(r.checkedParameters, key)
	}
	return count > 0
}

// compileParameterCheck returns Program.ParameterCheck for p. The execution of p can repeat a check, so that leaves the domains
// whose constraints can call a volatile function to addParameterChecks.
func (r *Runtime) compileParameterCheck(p *Program) (*Program, error) {
	checkedTypes := collect.Map(p.ParameterTypes, func(t *types.Type) *types.Type {
		if !t.HasDomain() && !t.HasDomainField() || bind.HasVolatileCheck(r, p.namespace.Catalog, t) {
			return nil
		}
		return t
	})
	if !slices.ContainsFunc(checkedTypes, func(t *types.Type) bool { return t != nil }) {
		return nil, nil
	}
	return r.compile(p.namespace, func(c *compiler, check *Program) {
		c.ParameterTypes, check.run = p.ParameterTypes, withParameterChecks(checkedTypes, func(*exec.Frame) error { return nil })
	})
}

type (
	domainCheckKey   types.OID
	domainObjectsKey types.OID
)

// RunWithoutDomainChecks implements table.Host.
func (r *Runtime) RunWithoutDomainChecks(run func() error) error {
	defer func(enclosing int) { r.uncheckedDepth, r.areBodiesUnchecked = enclosing, false }(r.uncheckedDepth)
	r.uncheckedDepth, r.areBodiesUnchecked = r.callDepth+1, true
	return run()
}

// CheckDomain implements builtin.DomainChecker.
func (r *Runtime) CheckDomain(t *types.Type, value types.Value) error {
	if r.areBodiesUnchecked || r.uncheckedDepth == r.callDepth+1 || r.consumeParameterCheck(t, value) {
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
		r.Txn.UseCatalog(objects)
		if domain.NotNullName != "" && value.IsNull() {
			return withDomainName(sqlerr.New(sqlerr.NotNullViolation, "domain %s does not allow null values", version.FormatName(r.GetSearchPath(), domains[0])), version, domains[0])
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
				return withDomainName(violation, version, domains[0])
			}
		}
	}
	return nil
}

// withDomainName sets the fields of violation that name domain.
func withDomainName(violation *sqlerr.Error, version *catalog.Catalog, domain *catalog.Domain) error {
	violation.Schema, violation.DataType = version.GetSchemaName(domain.Schema), domain.Name
	return violation
}

// addDomainChecks makes a routine check its arguments as argumentTypes, and its results, if any of them has a domain. NULL is
// checked only where it is converted.
func addDomainChecks(function *builtin.Function, argumentTypes []*types.Type) {
	results := []*types.Type{function.Result}
	isComposite := function.Result.Fields != nil
	if isComposite {
		results = collect.Map(function.Result.Fields, func(field types.Field) *types.Type { return field.Type })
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
