package builtin

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"spate/internal/sql/types"
)

// Short names for the two types that every implementation mentions.
type (
	value   = types.Value
	sqlType = types.Type
)

var null = types.Null

// binder returns the implementation of a resolved function, in any form that define accepts, or an error.
type binder = func(resolved *Function) any

// overloads holds functions, aggregates and operators by name. It is written only during initialization.
var overloads = map[string][]*Function{}

// define registers an overload. signature is "name(argument, ...) result attribute...", with the type
// names of pg_type. A last argument that ends in "..." is variadic. The attributes are nonstrict, stable,
// volatile, random, set (needed only with a binder), aggregate (likewise) and column:type for each output column.
//
// implementation is a Unary, Binary, Nary, SetFunction, aggregator constructor or binder.
func define(signature string, implementation any) *Function {
	name, rest, _ := strings.Cut(signature, "(")
	argumentList, rest, _ := strings.Cut(rest, ")")
	function := &Function{Name: name, Strict: true}
	argumentList, function.Variadic = strings.CutSuffix(argumentList, "...")
	for typeName := range strings.FieldsSeq(strings.ReplaceAll(argumentList, ",", " ")) {
		function.Arguments = append(function.Arguments, getTypeByName(typeName))
	}
	words := strings.Fields(rest)
	function.Result = getTypeByName(words[0])
	for _, attribute := range words[1:] {
		switch attribute {
		case "nonstrict":
			function.Strict = false
		case "stable":
			function.Volatility = Stable
		case "volatile":
			function.Volatility = Volatile
		case "random":
			function.Volatility, function.IsRandom = Volatile, true
		case "set":
			function.isSet = true
		case "aggregate":
			function.isAggregate = true
		default:
			column, typeName, _ := strings.Cut(attribute, ":")
			function.Columns = append(function.Columns, types.Field{Name: column, Type: getTypeByName(typeName)})
		}
	}
	function.setImplementation(implementation)
	overloads[name] = append(overloads[name], function)
	return function
}

// defineEach calls define once for each word of typeNames, which replaces every T in signature.
func defineEach(typeNames, signature string, implementation any) {
	for typeName := range strings.FieldsSeq(typeNames) {
		define(strings.ReplaceAll(signature, "T", typeName), implementation)
	}
}

// defineAlias gives every overload of name a second name.
func defineAlias(alias, name string) {
	for _, function := range overloads[name] {
		duplicate := *function
		duplicate.Name = alias
		overloads[alias] = append(overloads[alias], &duplicate)
	}
}

func getTypeByName(name string) *sqlType {
	t := types.LookupName(name)
	if t == nil {
		panic(fmt.Sprintf("signature of a built-in function names the undefined type %q", name))
	}
	return t
}

func (f *Function) setImplementation(implementation any) {
	switch call := implementation.(type) {
	case Unary:
		f.Call1 = call
		f.Call = func(session Session, arguments []value) (value, error) { return call(session, arguments[0]) }
	case Binary:
		f.Call2 = call
		f.Call = func(session Session, arguments []value) (value, error) {
			return call(session, arguments[0], arguments[1])
		}
	case Nary:
		f.Call = call
	case SetFunction:
		f.CallSet, f.isSet = call, true
	case func() Aggregator:
		f.NewAggregator, f.isAggregate = call, true
	case binder:
		f.bind = call
	default:
		panic(fmt.Sprintf("implementation of %s has the unsupported type %T", f.Name, implementation))
	}
}

// swapOperands returns the commutator of operator.
func swapOperands(operator Binary) Binary {
	return func(session Session, left, right value) (value, error) { return operator(session, right, left) }
}

// getOptional returns arguments[index], or defaultValue if the call has fewer arguments.
func getOptional(arguments []value, index int, defaultValue value) value {
	if index < len(arguments) {
		return arguments[index]
	}
	return defaultValue
}

func returnArgument(_ Session, argument value) (value, error) { return argument, nil }

func newInt(number int) value { return types.NewInt(int64(number)) }

// IsAggregate reports whether name is a built-in aggregate.
func IsAggregate(name string) bool {
	return len(overloads[name]) > 0 && overloads[name][0].isAggregate
}

// IsSetReturning reports whether name is a built-in set-returning function.
func IsSetReturning(name string) bool { return len(overloads[name]) > 0 && overloads[name][0].isSet }

// HasVolatileOverload reports whether a built-in function with name is volatile.
func HasVolatileOverload(name string) bool {
	return slices.ContainsFunc(overloads[name], func(function *Function) bool { return function.Volatility == Volatile })
}

// ListFunctions returns the unresolved overloads of all built-in functions, ordered by name.
func ListFunctions() []*Function {
	return slices.DeleteFunc(listOverloads(), func(function *Function) bool { return isOperatorName(function.Name) })
}

func listOverloads() (functions []*Function) {
	for _, name := range slices.Sorted(maps.Keys(overloads)) {
		functions = append(functions, overloads[name]...)
	}
	return functions
}

func isOperatorName(name string) bool { return strings.Trim(name, "+-*/<>=~!@#%^&|`?") == "" }

// defineOptional is define for a signature whose arguments after "[" may be omitted, as in
// "lpad(text, int4 [text]) text".
func defineOptional(signature string, implementation any) {
	required, rest, _ := strings.Cut(signature, "[")
	optional, suffix, _ := strings.Cut(rest, "]")
	define(required+suffix, implementation)
	for argument := range strings.SplitSeq(optional, ",") {
		required += "," + argument
		define(required+suffix, implementation)
	}
}
