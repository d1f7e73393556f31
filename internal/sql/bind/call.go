package bind

import (
	"cmp"
	"slices"

	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/base/collect"
	"spate/internal/sql/builtin"
	"spate/internal/sql/catalog"
	"spate/internal/sql/ddl"
	"spate/internal/sql/failure"
	"spate/internal/sql/parser"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/tree"
	"spate/internal/sql/types"
)

func (s *scope) bindCall(syntax *ast.FuncCall) *tree.Expression {
	schema, name := s.splitCallName(syntax)
	switch {
	case syntax.AggWithinGroup:
		syntax = convertOrderedSetCall(syntax, name)
	case IsSystemSchema(schema) && builtin.IsOrderedSet(name) && len(s.findFunctions(schema, name)) == 0:
		panic(failure.New(sqlerr.WrongObjectType, "WITHIN GROUP is required for ordered-set aggregate %s", name))
	case syntax.Over != nil:
		return s.bindWindowCall(syntax, name)
	case IsSystemSchema(schema) && windowFunctions[name] != nil && len(s.findFunctions(schema, name)) == 0:
		panic(failure.New(sqlerr.WrongObjectType, "window function %s requires an OVER clause", name))
	}
	argumentScope, references := s, s.level.references
	if IsSystemSchema(schema) && builtin.IsAggregate(name) {
		argumentScope = s.inClause("aggregate function calls", 0)
	}
	resolved := argumentScope.resolveCall(syntax, false)
	if resolved.Function.NewAggregator != nil {
		if builtin.IsOrderedSet(name) && len(tree.GetInputs(resolved.Arguments[1:]...)) > 0 {
			panic(failure.NewUnsupported("a column in the direct argument of %s", name))
		}
		return s.bindAggregate(syntax, resolved, references)
	}
	checkPlainCall(syntax, name)
	if resolved.Function.Call == nil {
		return s.addSetCall(resolved)
	}
	return s.newFunctionCall(resolved)
}

// convertOrderedSetCall rewrites f(a) WITHIN GROUP (ORDER BY b) as f(b, a ORDER BY b).
func convertOrderedSetCall(syntax *ast.FuncCall, name string) *ast.FuncCall {
	if !builtin.IsOrderedSet(name) || len(syntax.AggOrder) != 1 || syntax.Over != nil {
		panic(failure.NewUnsupported("this use of WITHIN GROUP"))
	}
	return &ast.FuncCall{
		Funcname: syntax.Funcname, Args: slices.Concat([]*ast.Node{syntax.AggOrder[0].GetSortBy().Node}, syntax.Args),
		AggOrder: syntax.AggOrder, AggFilter: syntax.AggFilter, Location: syntax.Location,
	}
}

func IsSystemSchema(schema string) bool { return schema == "" || schema == "pg_catalog" }

func checkPlainCall(syntax *ast.FuncCall, name string) {
	if syntax.AggStar || syntax.AggDistinct || syntax.AggFilter != nil || len(syntax.AggOrder) > 0 {
		panic(failure.New(sqlerr.WrongObjectType, "*, DISTINCT, ORDER BY or FILTER specified, but %s is not an aggregate function", name))
	}
}

// bindArguments returns the arguments of a call and their names, which are empty in positional notation.
func (s *scope) bindArguments(syntax *ast.FuncCall) (arguments []*tree.Expression, names []string) {
	for _, node := range syntax.Args {
		name := node.GetNamedArgExpr().GetName()
		switch {
		case name != "" && slices.Contains(names, name):
			panic(failure.New(sqlerr.SyntaxError, `argument name "%s" used more than once`, name))
		case name != "":
			node = node.GetNamedArgExpr().Arg
		case hasNamedArguments(names):
			panic(failure.New(sqlerr.SyntaxError, "positional argument cannot follow named argument"))
		}
		// JDBC passes each output of a function as a parameter of type void.
		if argument := s.bind(node); argument.Kind != tree.ParameterKind || !s.InfersParameters || !argument.ValueType.Is(types.Void) {
			arguments, names = append(arguments, argument), append(names, name)
		}
	}
	return arguments, names
}

func hasNamedArguments(names []string) bool { return len(names) > 0 && names[len(names)-1] != "" }

// resolveCall chooses the function that syntax means.
func (s *scope) resolveCall(syntax *ast.FuncCall, isProcedure bool) tree.Call {
	schema, name := s.splitCallName(syntax)
	arguments, names := s.bindArguments(syntax)
	if name == "make_interval" && IsSystemSchema(schema) && hasNamedArguments(names) {
		arguments, names = arrangeIntervalArguments(arguments, names), nil
	}
	s.checkAt(syntax.Location, s.Namespace.Access.CheckSchemaName(s.Namespace.Catalog, s.Namespace.Path, schema))
	// A parameter gets the type citext from its first such call.
	startsWithParameter := len(arguments) > 0 && s.InfersParameters && arguments[0].Kind == tree.ParameterKind
	isCaseless := builtin.SelectsCaselessOverload(name, tree.GetTypes(arguments)) && (startsWithParameter || arguments[0].IsUnknown())
	if isCaseless && schema == getCitextSchema(s.Namespace.Catalog) && len(s.listCandidates(schema, name, names, false)) == 0 {
		schema = ""
	}
	candidates := s.listCandidates(schema, name, names, syntax.FuncVariadic)
	lookupName := name
	switch isPositional := !hasNamedArguments(names) && !syntax.FuncVariadic; {
	case syntax.FuncVariadic && name == "pg_get_publication_tables" && IsSystemSchema(schema): // An overload takes the array.
	case !isPositional && len(s.findFunctions(schema, name)) == 0 && IsSystemSchema(schema) && ddl.IsSystemFunctionName(name):
		panic(failure.NewUnsupported("named or VARIADIC notation for function %s", name))
	case !isPositional || !IsSystemSchema(schema):
		// A qualified name matches no built-in function.
		lookupName = cmp.Or(schema, "public") + "." + name
	}
	function, err := s.resolveOverload(lookupName, tree.GetTypes(arguments), s.host.FindSystemFunctions(schema, name), candidates)
	if err != nil {
		err = cmp.Or(ddl.CheckSchemaExists(s.Namespace.Catalog, schema), err)
	}
	s.checkAt(syntax.Location, err)
	mapping, isStored := function.Definition.(*argumentMapping)
	if !isStored && schema == "" && s.Stored == nil && !startsWithParameter { // Text of formats up to 4 keeps the overload that computed its stored values.
		s.checkAt(syntax.Location, builtin.CheckCaselessOverload(name, tree.GetTypes(arguments)))
	}
	if !isStored && isCaseless && schema == "" {
		s.inferCitextParameters(arguments[:builtin.CountCaselessArguments(name)])
	}
	resolved := s.newResolvedCall(function, arguments)
	switch {
	case isProcedure && (!isStored || !mapping.definition.IsProcedure):
		panic(failure.New(sqlerr.WrongObjectType, "%s is not a procedure", name))
	case isStored && !isProcedure && mapping.definition.IsProcedure:
		panic(failure.Failure{Err: sqlerr.New(sqlerr.WrongObjectType, "%s is a procedure", name).WithHint("To call a procedure, use CALL.")})
	case isStored:
		s.checkAt(syntax.Location, s.Namespace.checkLimits(schema, mapping.definition, true))
		s.recordCall(syntax, mapping.definition, arguments, function.Arguments)
		return s.bindRoutineCall(mapping, resolved, arguments)
	case isCitextAggregate(name):
		s.recordOperand(syntax.Location, function.Result)
	case isCaseless && schema == "":
		resolved.Function = s.newCaselessFunction(syntax, function, tree.DeriveCollation(resolved.Arguments...))
	}
	return resolved
}

// arrangeIntervalArguments rewrites named notation for the one built-in function that is usually called so.
func arrangeIntervalArguments(arguments []*tree.Expression, names []string) []*tree.Expression {
	declared := []string{"years", "months", "weeks", "days", "hours", "mins", "secs"}
	arranged := slices.Repeat([]*tree.Expression{tree.NewConstant(types.NewInt(0), types.Int4)}, len(declared))
	positionalCount := slices.IndexFunc(names, func(name string) bool { return name != "" })
	copy(arranged, arguments[:positionalCount])
	for index, name := range names[positionalCount:] {
		position := slices.Index(declared, name)
		if position < positionalCount {
			panic(failure.New(sqlerr.UndefinedFunction, "function make_interval with argument %s does not exist", name))
		}
		arranged[position] = arguments[positionalCount+index]
	}
	return arranged
}

func (b *Binder) newResolvedCall(function *builtin.Function, arguments []*tree.Expression) tree.Call {
	converted := make([]*tree.Expression, len(arguments))
	coerceArgument := b.coerceOperand
	if function.Definition != nil { // A routine checks its own arguments.
		coerceArgument = b.coerceUncheckedOperand
	}
	for index, argument := range arguments {
		converted[index] = coerceArgument(b.refreshParameter(argument), function.Arguments[index])
	}
	if function.Definition == nil && function.Result.HasDomain() && b.usesOldBinding() { // Its untyped arguments lack that modifier.
		function = new(*function)
		function.Result = function.Result.WithModifier(types.NoModifier)
	}
	if function.Definition == nil && b.usesOldBinding() {
		function = function.WithOldJSONStrings()
	}
	return tree.Call{Function: function.WithCollation(tree.DeriveCollation(converted...)), Arguments: converted}
}

func (b *Binder) callBuiltin(name string, arguments ...*tree.Expression) *tree.Expression {
	function := failure.Must(builtin.ResolveFunction(name, tree.GetTypes(arguments), b.host.FindSystemFunctions("", name)...))
	return b.applyFunction(function, arguments)
}

func (b *Binder) applyFunction(function *builtin.Function, arguments []*tree.Expression) *tree.Expression {
	return b.newFunctionCall(b.newResolvedCall(function, arguments))
}

// newFunctionCall returns the call of a scalar function.
func (b *Binder) newFunctionCall(resolved tree.Call) *tree.Expression {
	function := b.keepImmutable(resolved.Function)
	b.CallsSetConfig = b.CallsSetConfig || function.Name == "set_config"
	e := tree.NewCall(tree.CallKind, function, function.Result, resolved.Arguments...)
	if function.Strict {
		return b.foldStrict(e)
	}
	return b.foldConstants(e)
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
	declared := collect.Filter(definition.Arguments, func(a *catalog.Argument) bool { return a.IsInput() || definition.IsProcedure })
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
func (b *Binder) bindRoutineCall(mapping *argumentMapping, resolved tree.Call, sources []*tree.Expression) tree.Call {
	definition := mapping.definition
	if definition.Result.Type.Is(types.Trigger) {
		panic(failure.New(sqlerr.FeatureNotSupported, "trigger functions can only be called as triggers"))
	}
	b.addDependency(definition)
	b.holdRowType(definition.Result.Type)
	b.requirePrivilege(b.Namespace.Access, definition, catalog.Execute)
	if definition.Volatility == builtin.Volatile || b.Namespace.Catalog.HasVolatileAccess(definition) {
		b.CallsVolatileRoutine = true
	}
	var arguments []*tree.Expression
	unconverted := make([]*tree.Expression, len(mapping.declared))
	for position, declared := range mapping.declared {
		index := slices.Index(mapping.positions, position)
		switch {
		case !declared.IsInput():
		case index < 0 && b.ComparedCatalog != nil:
			arguments = append(arguments, tree.NewOperation(tree.DefaultKind, declared.Type))
		case index < 0:
			b.WithStoredNames(declared.Default, func() {
				value := b.newRootScope().inClause("DEFAULT expressions", 0).bind(failure.Must(parser.ParseExpression(declared.Default.Text)))
				arguments = append(arguments, b.withNullCheck(b.coerce(value, declared.Type, builtin.Assignment), value, declared.Type))
			})
		case declared.Mode == catalog.Variadic && mapping.isPacked:
			arguments = append(arguments, b.newArray(declared.Type, b.coerceAll(resolved.Arguments[index:], declared.Type.Element.WithoutOwnModifier(), builtin.Implicit)))
		default: // A domain has the modifier of its base type.
			converted := b.coerce(resolved.Arguments[index], declared.Type.WithoutOwnModifier(), builtin.Implicit)
			unconverted[len(arguments)] = sources[index]
			arguments = append(arguments, b.withNullCheck(converted, sources[index], declared.Type))
		}
	}
	return tree.Call{Function: b.omitChecksOfColumns(definition, unconverted), Arguments: arguments}
}

// canShare reports whether an aggregate, a window function or a set-returning call may take the result of an earlier one with the same
// syntax. operands holds what it evaluates besides its arguments. Only a key means the equal output even if that is volatile.
func (s *scope) canShare(call tree.Call, operands ...*tree.Expression) bool {
	return s.features&reusesVolatileCalls != 0 || !call.IsVolatile() && !slices.ContainsFunc(operands, (*tree.Expression).IsVolatile)
}

func (s *scope) addSetCall(resolved tree.Call) *tree.Expression {
	if s.features&allowsSetCalls == 0 {
		panic(failure.New(sqlerr.FeatureNotSupported, "set-returning functions are not allowed in %s", s.clause))
	}
	for _, earlier := range s.level.SetCalls {
		if earlier.HasEqualSyntax(resolved) && s.canShare(resolved) {
			return earlier.Result
		}
		if tree.GetInputs(resolved.Arguments...).Contains(earlier.Result.Index) {
			panic(failure.NewUnsupported("a set-returning function in the arguments of another"))
		}
	}
	added := &tree.SetCall{Call: resolved, Result: s.addDerivedSlot(resolved.Function.Result, resolved.Arguments)}
	s.level.SetCalls = append(s.level.SetCalls, added)
	return added.Result
}

// addDerivedSlot allocates the slot of an aggregate, a window function or a set-returning call.
func (s *scope) addDerivedSlot(valueType *types.Type, evaluatedAfterGrouping []*tree.Expression) *tree.Expression {
	result := tree.NewSlot(s.AllocateSlots(1), valueType)
	if s.level.Derived == nil {
		s.level.Derived = map[int][]*tree.Expression{}
	}
	s.level.Derived[result.Index] = evaluatedAfterGrouping
	checkColumnCount(len(s.level.Derived))
	return result
}
