package query

import (
	"cmp"
	"slices"

	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/sql/builtin"
	"spate/internal/sql/catalog"
	"spate/internal/sql/ddl"
	"spate/internal/sql/parser"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

// call is a resolved function with its converted arguments.
type call struct {
	function  *builtin.Function
	arguments []*expression
}

func (c call) isEqual(other call) bool {
	return c.function.Volatility != builtin.Volatile && c.hasEqualSyntax(other)
}

func (c call) hasEqualSyntax(other call) bool {
	return c.function.Name == other.function.Name && slices.EqualFunc(c.arguments, other.arguments, (*expression).isEqualArgument)
}

func (s *scope) bindCall(syntax *ast.FuncCall) *expression {
	schema, name := s.splitCallName(syntax)
	switch {
	case syntax.AggWithinGroup:
		syntax = convertOrderedSetCall(syntax, name)
	case isSystemSchema(schema) && builtin.IsOrderedSet(name) && len(s.findFunctions(schema, name)) == 0:
		panic(newFailure(sqlerr.WrongObjectType, "WITHIN GROUP is required for ordered-set aggregate %s", name))
	case syntax.Over != nil:
		return s.bindWindowCall(syntax, name)
	case isSystemSchema(schema) && windowFunctions[name] != nil && len(s.findFunctions(schema, name)) == 0:
		panic(newFailure(sqlerr.WrongObjectType, "window function %s requires an OVER clause", name))
	}
	argumentScope, references := s, s.level.references
	if isSystemSchema(schema) && builtin.IsAggregate(name) {
		argumentScope = s.inClause("aggregate function calls", 0)
	}
	resolved := argumentScope.resolveCall(syntax, false)
	if resolved.function.NewAggregator != nil {
		if builtin.IsOrderedSet(name) && len(getInputs(resolved.arguments[1:]...)) > 0 {
			panic(newUnsupported("a column in the direct argument of %s", name))
		}
		return s.bindAggregate(syntax, resolved, references)
	}
	checkPlainCall(syntax, name)
	if resolved.function.Call == nil {
		return s.addSetCall(resolved)
	}
	return s.newFunctionCall(resolved)
}

// convertOrderedSetCall rewrites f(a) WITHIN GROUP (ORDER BY b) as f(b, a ORDER BY b).
func convertOrderedSetCall(syntax *ast.FuncCall, name string) *ast.FuncCall {
	if !builtin.IsOrderedSet(name) || len(syntax.AggOrder) != 1 || syntax.Over != nil {
		panic(newUnsupported("this use of WITHIN GROUP"))
	}
	return &ast.FuncCall{
		Funcname: syntax.Funcname, Args: slices.Concat([]*ast.Node{syntax.AggOrder[0].GetSortBy().Node}, syntax.Args),
		AggOrder: syntax.AggOrder, AggFilter: syntax.AggFilter, Location: syntax.Location,
	}
}

func isSystemSchema(schema string) bool { return schema == "" || schema == "pg_catalog" }

func checkPlainCall(syntax *ast.FuncCall, name string) {
	if syntax.AggStar || syntax.AggDistinct || syntax.AggFilter != nil || len(syntax.AggOrder) > 0 {
		panic(newFailure(sqlerr.WrongObjectType, "*, DISTINCT, ORDER BY or FILTER specified, but %s is not an aggregate function", name))
	}
}

// bindArguments returns the arguments of a call and their names, which are empty in positional notation.
func (s *scope) bindArguments(syntax *ast.FuncCall) (arguments []*expression, names []string) {
	for _, node := range syntax.Args {
		name := node.GetNamedArgExpr().GetName()
		switch {
		case name != "" && slices.Contains(names, name):
			panic(newFailure(sqlerr.SyntaxError, `argument name "%s" used more than once`, name))
		case name != "":
			node = node.GetNamedArgExpr().Arg
		case hasNamedArguments(names):
			panic(newFailure(sqlerr.SyntaxError, "positional argument cannot follow named argument"))
		}
		// JDBC passes each output of a function as a parameter of type void.
		if argument := s.bind(node); argument.kind != parameterKind || !s.infersParameters || !argument.valueType.Is(types.Void) {
			arguments, names = append(arguments, argument), append(names, name)
		}
	}
	return arguments, names
}

func hasNamedArguments(names []string) bool { return len(names) > 0 && names[len(names)-1] != "" }

// resolveCall chooses the function that syntax means.
func (s *scope) resolveCall(syntax *ast.FuncCall, isProcedure bool) call {
	schema, name := s.splitCallName(syntax)
	arguments, names := s.bindArguments(syntax)
	if name == "make_interval" && isSystemSchema(schema) && hasNamedArguments(names) {
		arguments, names = arrangeIntervalArguments(arguments, names), nil
	}
	s.checkAt(syntax.Location, s.namespace.access.CheckSchemaName(s.namespace.catalog, s.namespace.path, schema))
	// A parameter gets the type citext from its first such call.
	startsWithParameter := len(arguments) > 0 && s.infersParameters && arguments[0].kind == parameterKind
	isCaseless := builtin.SelectsCaselessOverload(name, getTypes(arguments)) && (startsWithParameter || arguments[0].isUnknown())
	if isCaseless && schema == getCitextSchema(s.namespace.catalog) && len(s.findFunctions(schema, name)) == 0 {
		schema = ""
	}
	var candidates []*builtin.Function
	for _, definition := range s.findFunctions(schema, name) {
		if candidate := newCandidate(definition, names, syntax.FuncVariadic); candidate != nil {
			candidate.HidesBuiltin = slices.Contains(s.namespace.path.BeforeSystemSchema(), s.namespace.catalog.GetSchemaName(definition.Schema))
			candidates = append(candidates, candidate)
		}
	}
	// A variadic function yields to a plain one with the same argument types.
	variadic, plain := partitionItems(candidates, func(f *builtin.Function) bool { return f.Definition.(*argumentMapping).isPacked })
	candidates = slices.Concat(plain, filterItems(variadic, func(f *builtin.Function) bool {
		return !slices.ContainsFunc(plain, func(other *builtin.Function) bool {
			return slices.EqualFunc(f.Arguments, other.Arguments, (*types.Type).Is)
		})
	}))
	lookupName := name
	switch isPositional := !hasNamedArguments(names) && !syntax.FuncVariadic; {
	case !isPositional && len(s.findFunctions(schema, name)) == 0 && isSystemSchema(schema) && ddl.IsSystemFunctionName(name):
		panic(newUnsupported("named or VARIADIC notation for function %s", name))
	case !isPositional || !isSystemSchema(schema):
		// A qualified name matches no built-in function.
		lookupName = cmp.Or(schema, "public") + "." + name
	}
	function, err := builtin.ResolveFunction(lookupName, getTypes(arguments), slices.Concat(findSystemFunctions(schema, name), candidates)...)
	if err != nil {
		err = cmp.Or(ddl.CheckSchemaExists(s.namespace.catalog, schema), err)
	}
	s.checkAt(syntax.Location, err)
	mapping, isStored := function.Definition.(*argumentMapping)
	if !isStored && schema == "" && s.stored == nil && !startsWithParameter { // Text of formats up to 4 keeps the overload that computed its stored values.
		s.checkAt(syntax.Location, builtin.CheckCaselessOverload(name, getTypes(arguments)))
	}
	if !isStored && isCaseless && schema == "" {
		s.inferCitextParameters(arguments[:builtin.CountCaselessArguments(name)])
	}
	resolved := s.newResolvedCall(function, arguments)
	switch {
	case isProcedure && (!isStored || !mapping.definition.IsProcedure):
		panic(newFailure(sqlerr.WrongObjectType, "%s is not a procedure", name))
	case isStored && !isProcedure && mapping.definition.IsProcedure:
		panic(compileFailure{sqlerr.New(sqlerr.WrongObjectType, "%s is a procedure", name).WithHint("To call a procedure, use CALL.")})
	case isStored:
		s.recordCall(syntax, mapping.definition, arguments, function.Arguments)
		return s.bindRoutineCall(mapping, resolved, arguments)
	case isCitextAggregate(name):
		s.recordOperand(syntax.Location, function.Result)
	case isCaseless && schema == "":
		resolved.function = s.newCaselessFunction(syntax, function, deriveCollation(resolved.arguments...))
	}
	return resolved
}

// arrangeIntervalArguments rewrites named notation for the one built-in function that is usually called so.
func arrangeIntervalArguments(arguments []*expression, names []string) []*expression {
	declared := []string{"years", "months", "weeks", "days", "hours", "mins", "secs"}
	arranged := slices.Repeat([]*expression{newConstant(types.NewInt(0), types.Int4)}, len(declared))
	positionalCount := slices.IndexFunc(names, func(name string) bool { return name != "" })
	copy(arranged, arguments[:positionalCount])
	for index, name := range names[positionalCount:] {
		position := slices.Index(declared, name)
		if position < positionalCount {
			panic(newFailure(sqlerr.UndefinedFunction, "function make_interval with argument %s does not exist", name))
		}
		arranged[position] = arguments[positionalCount+index]
	}
	return arranged
}

func (c *compiler) newResolvedCall(function *builtin.Function, arguments []*expression) call {
	converted := make([]*expression, len(arguments))
	for index, argument := range arguments {
		converted[index] = c.coerceOperand(c.refreshParameter(argument), function.Arguments[index])
	}
	return call{function.WithCollation(deriveCollation(converted...)), converted}
}

func (c *compiler) callBuiltin(name string, arguments ...*expression) *expression {
	function := must(builtin.ResolveFunction(name, getTypes(arguments), findSystemFunctions("", name)...))
	return c.applyFunction(function, arguments)
}

func (c *compiler) applyFunction(function *builtin.Function, arguments []*expression) *expression {
	return c.newFunctionCall(c.newResolvedCall(function, arguments))
}

// newFunctionCall compiles the call of a scalar function.
func (c *compiler) newFunctionCall(resolved call) *expression {
	function, arguments, isStrict := resolved.function, resolved.arguments, resolved.function.Strict
	limits := newCallLimits(function.Result, arguments...)
	_, isStored := function.Definition.(*routine)
	var e *expression
	switch {
	case function.Call1 != nil && len(arguments) == 1:
		evaluate, call1 := arguments[0].evaluate, function.Call1
		e = newExpression(callKind, function.Name, function.Result, func(f *frame) (types.Value, error) {
			value, err := evaluate(f)
			if err != nil || isStrict && value.IsNull() {
				return types.Null, err
			}
			return limits.runCall(f, value.GetSize(), func() (types.Value, error) { return call1(f.runtime, value) })
		}, arguments...)
	case function.Call2 != nil && len(arguments) == 2:
		evaluateLeft, evaluateRight, call2 := arguments[0].evaluate, arguments[1].evaluate, function.Call2
		e = newExpression(callKind, function.Name, function.Result, func(f *frame) (types.Value, error) {
			left, err := evaluateLeft(f)
			if err != nil {
				return types.Null, err
			}
			right, err := evaluateRight(f)
			if err != nil || isStrict && (left.IsNull() || right.IsNull()) {
				return types.Null, err
			}
			return limits.runCall(f, left.GetSize()+right.GetSize(), func() (types.Value, error) { return call2(f.runtime, left, right) })
		}, arguments...)
	default:
		limits.parsesDocuments = limits.parsesDocuments && !isStored
		e = c.newLimitedCall(function.Name, function.Result, limits, func(f *frame, values []types.Value) (types.Value, error) {
			if isStrict && slices.ContainsFunc(values, types.Value.IsNull) {
				return types.Null, nil
			}
			return function.Call(f.runtime, values)
		}, arguments...)
	}
	if isStored {
		e.isCostly = true
	}
	c.callsSetConfig = c.callsSetConfig || function.Name == "set_config"
	e.hasSideEffects = c.recordSideEffects(function) || e.hasSideEffects
	if function.IsRandom {
		c.randomCount++
	}
	if c.addVolatility(e, function.Volatility); isStrict {
		return c.foldStrict(e)
	}
	return c.fold(e)
}

// argumentMapping relates the arguments of a call to those of a stored routine.
type argumentMapping struct {
	definition *catalog.Function
	// declared lists the arguments that a call can pass, and positions has an index into it for each
	// argument of the call.
	declared  []*catalog.Argument
	positions []int
	// isPacked is set if the trailing arguments of the call form the variadic array.
	isPacked bool
}

// newCandidate presents definition as an overload whose arguments are in the order of a call, or
// returns nil if the call cannot mean it.
func newCandidate(definition *catalog.Function, names []string, passesArray bool) *builtin.Function {
	declared := filterItems(definition.Arguments, func(a *catalog.Argument) bool { return a.IsInput() || definition.IsProcedure })
	last := len(declared) - 1
	mapping := &argumentMapping{definition: definition, declared: declared}
	mapping.isPacked = last >= 0 && declared[last].Mode == catalog.Variadic && declared[last].Type.Element != nil && !passesArray
	candidate := &builtin.Function{Name: definition.Name, Result: definition.Result.Type, Definition: mapping}
	for position, name := range names {
		switch {
		case name != "":
			position = slices.IndexFunc(declared, func(a *catalog.Argument) bool { return a.Name == name })
			if position < 0 || slices.Contains(mapping.positions, position) || mapping.isPacked && position == last {
				return nil
			}
		case mapping.isPacked:
			position = min(position, last)
		case position > last:
			return nil
		}
		argumentType := declared[position].Type
		if mapping.isPacked && position == last {
			argumentType = argumentType.Element
		}
		mapping.positions, candidate.Arguments = append(mapping.positions, position), append(candidate.Arguments, argumentType)
	}
	for position, argument := range declared {
		if argument.Default == nil && !slices.Contains(mapping.positions, position) {
			return nil
		}
	}
	return candidate
}

// bindRoutineCall arranges the arguments of a stored routine, and supplies defaults. sources holds them before their conversion.
func (c *compiler) bindRoutineCall(mapping *argumentMapping, resolved call, sources []*expression) call {
	definition := mapping.definition
	if definition.Result.Type.Is(types.Trigger) {
		panic(newFailure(sqlerr.FeatureNotSupported, "trigger functions can only be called as triggers"))
	}
	c.addDependency(definition)
	c.holdRowType(definition.Result.Type)
	c.requirePrivilege(c.namespace.access, definition, catalog.Execute)
	if definition.Volatility == builtin.Volatile || c.namespace.catalog.HasVolatileAccess(definition) {
		c.callsVolatileRoutine = true
	}
	var arguments []*expression
	unconverted := make([]*expression, len(mapping.declared))
	for position, declared := range mapping.declared {
		index := slices.Index(mapping.positions, position)
		switch {
		case !declared.IsInput():
		case index < 0:
			c.withStoredNames(declared.Default, func() {
				value := c.newRootScope().inClause("DEFAULT expressions", 0).bind(must(parser.ParseExpression(declared.Default.Text)))
				arguments = append(arguments, c.withNullCheck(c.coerce(value, declared.Type, builtin.Assignment), value, declared.Type))
			})
		case declared.Mode == catalog.Variadic && mapping.isPacked:
			arguments = append(arguments, c.newArray(declared.Type, c.coerceAll(resolved.arguments[index:], declared.Type.Element.WithoutOwnModifier(), builtin.Implicit)))
		default: // A domain has the modifier of its base type.
			converted := c.coerce(resolved.arguments[index], declared.Type.WithoutOwnModifier(), builtin.Implicit)
			unconverted[len(arguments)] = sources[index]
			arguments = append(arguments, c.withNullCheck(converted, sources[index], declared.Type))
		}
	}
	return call{c.omitChecksOfColumns(c.namespace.getRoutine(definition), unconverted), arguments}
}

// rowSource calls a function in FROM, or a set-returning function.
type rowSource func(f *frame, emit func(row []types.Value) error) error

// newRowSource returns a source whose rows have one value per entry of Function.Columns, or else one value.
func (c *compiler) newRowSource(resolved call) rowSource {
	function := resolved.function
	if c.recordSideEffects(function); function.Volatility == builtin.Volatile {
		c.volatileCount++
	}
	parsesDocuments := newCallLimits(types.Void, resolved.arguments...).parsesDocuments
	evaluators, first := getEvaluators(resolved.arguments), c.allocateSlots(len(resolved.arguments))
	return func(f *frame, emit func(row []types.Value) error) error {
		values := f.slots[first : first+len(evaluators)]
		if err := f.evaluateAll(evaluators, values); err != nil || function.Strict && slices.ContainsFunc(values, types.Value.IsNull) {
			return err
		}
		if parsesDocuments {
			if err := f.runtime.reserveDocumentMemory(getRowSize(values)); err != nil {
				return err
			}
		}
		return function.CallSet(f.runtime, values, emit)
	}
}

// setCall is a set-returning function in a select list.
type setCall struct {
	call
	source rowSource
	result *expression
}

func (s *scope) addSetCall(resolved call) *expression {
	if s.features&allowsSetCalls == 0 {
		panic(newFailure(sqlerr.FeatureNotSupported, "set-returning functions are not allowed in %s", s.clause))
	}
	for _, earlier := range s.level.setCalls {
		if earlier.isEqual(resolved) || s.features&reusesSetCalls != 0 && earlier.hasEqualSyntax(resolved) {
			return earlier.result
		}
		if getInputs(resolved.arguments...).contains(earlier.result.index) {
			panic(newUnsupported("a set-returning function in the arguments of another"))
		}
	}
	added := &setCall{resolved, s.newRowSource(resolved), s.addDerivedSlot(resolved.function.Result, resolved.arguments)}
	s.level.setCalls = append(s.level.setCalls, added)
	return added.result
}

// addDerivedSlot allocates the slot of an aggregate, a window function or a set-returning call.
func (s *scope) addDerivedSlot(valueType *types.Type, evaluatedAfterGrouping []*expression) *expression {
	result := newSlot(s.allocateSlots(1), valueType)
	if s.level.derived == nil {
		s.level.derived = map[int][]*expression{}
	}
	s.level.derived[result.index] = evaluatedAfterGrouping
	checkColumnCount(len(s.level.derived))
	return result
}

func (c *setCall) getValue(row []types.Value) types.Value {
	if len(row) < len(c.function.Columns) {
		return types.Null
	}
	if c.function.Columns != nil && c.function.Result.Kind == types.KindRecord {
		return types.NewRecord(c.function.Result, slices.Clone(row))
	}
	return row[0]
}

// planSetCalls repeats each input row for the results of calls, which advance together. If there are none, it evaluates emptyValues.
func (c *compiler) planSetCalls(input *plan, calls []*setCall, emptyValues []*expression) *plan {
	if len(calls) == 0 {
		return input
	}
	results := getInputs(mapItems(calls, func(call *setCall) *expression { return call.result })...)
	sources := mapItems(calls, func(call *setCall) rowSource {
		return func(f *frame, emit func(row []types.Value) error) error {
			return call.source(f, func(row []types.Value) error {
				f.slots[call.result.index] = call.getValue(row)
				return emit(f.slots[call.result.index : call.result.index+1])
			})
		}
	})
	targets := mapItems(calls, func(call *setCall) slotSet { return call.result.inputs })
	return newPlan("ProjectSet", input.provides.union(results), func(next step) step {
		if len(emptyValues) == 0 {
			return c.build(input, c.zipSources(sources, targets, next))
		}
		hasRow, discard := newState[bool](c), c.newDiscardingStep(emptyValues)
		run := c.zipSources(sources, targets, func(f *frame) error {
			*hasRow.get(f) = true
			return next(f)
		})
		return c.build(input, func(f *frame) error {
			*hasRow.get(f) = false
			if err := run(f); err != nil || *hasRow.get(f) {
				return err
			}
			return discard(f)
		})
	}, input)
}

// zipSources stores the first row of each source in its targets and calls next, then the second row,
// and so on. A source that has ended yields NULL. Only the first source streams.
func (c *compiler) zipSources(sources []rowSource, targets []slotSet, next step) step {
	keys := mapItems(sources[1:], func(rowSource) stateKey[rowBuffer] { return newState[rowBuffer](c) })
	return func(f *frame) error {
		rowCount, bufferedCount := 0, 0
		for index, key := range keys {
			buffer := key.get(f)
			buffer.reset(f)
			if err := sources[index+1](f, func(row []types.Value) error { return buffer.addRow(f, row) }); err != nil {
				return err
			}
			bufferedCount = max(bufferedCount, buffer.rowCount)
		}
		emitRow := func(row []types.Value) error {
			if row == nil {
				f.clearSlots(targets[0])
			} else {
				f.restoreSlots(targets[0], row)
			}
			for index, key := range keys {
				if buffer := key.get(f); rowCount < buffer.rowCount {
					f.restoreSlots(targets[index+1], buffer.getRow(rowCount))
				} else {
					f.clearSlots(targets[index+1])
				}
			}
			rowCount++
			return f.emit(next)
		}
		err := sources[0](f, emitRow)
		for err == nil && rowCount < bufferedCount {
			err = emitRow(nil)
		}
		return err
	}
}
