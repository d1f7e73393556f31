package ddl

import (
	"cmp"
	"slices"

	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/sql/catalog"
	"spate/internal/sql/parser"
	"spate/internal/sql/pgcatalog"
	"spate/internal/sql/types"
)

// Stored text keeps its overloads through its dependencies. This file keeps them in text that is resolved again without those.

// listOverloads returns the functions that have the schema and the name of function, itself included.
func listOverloads(schema *catalog.Catalog, function *catalog.Function) []*catalog.Function {
	return schema.FindFunctions(nil, schema.GetSchemaName(function.Schema), function.Name)
}

// castArguments makes each call of an overloaded function in bindings match its signature exactly. A nameWriter must follow, which
// supplies the names of user-defined types.
func castArguments(schema *catalog.Catalog, bindings *catalog.Bindings) (err error) {
	for call, function := range bindings.Calls {
		// Without an exact match, PostgreSQL takes a call for a cast to the type of that name.
		if len(listOverloads(schema, function)) < 2 && schema.FindType(nil, schema.GetSchemaName(function.Schema), function.Name) == nil {
			continue
		}
		for _, node := range call.Args {
			node = cmp.Or(node.GetNamedArgExpr().GetArg(), node)
			declared := bindings.Conversions[node]
			if declared == nil {
				continue
			}
			name := &ast.TypeName{Typemod: types.NoModifier}
			if schema.GetTypeOwner(declared) == nil {
				if name, err = parser.ParseTypeName(pgcatalog.Resolver{Catalog: schema}.FormatLiteralType(declared)); err != nil {
					return err
				}
			}
			bindings.Types[name], node.Node = declared, newCastNode(&ast.Node{Node: node.Node}, name).Node
		}
		packVariadicArguments(call, function)
	}
	return nil
}

// packVariadicArguments rewrites the trailing arguments of call as VARIADIC ARRAY[...], if function is variadic.
func packVariadicArguments(call *ast.FuncCall, function *catalog.Function) {
	declared := slices.DeleteFunc(slices.Clone(function.Arguments), func(argument *catalog.Argument) bool { return !argument.IsInput() && !function.IsProcedure })
	index := slices.IndexFunc(declared, func(argument *catalog.Argument) bool { return argument.Mode == catalog.Variadic })
	if call.FuncVariadic || index < 0 || index >= len(call.Args) {
		return
	}
	array := &ast.Node{Node: &ast.Node_AArrayExpr{AArrayExpr: &ast.A_ArrayExpr{Elements: slices.Clone(call.Args[index:])}}}
	call.Args, call.FuncVariadic = append(call.Args[:index], array), true
}
