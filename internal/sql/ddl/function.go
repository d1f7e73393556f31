package ddl

import (
	"cmp"
	"slices"
	"strings"

	"github.com/sqlc-dev/oliphant"
	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/sql/builtin"
	"spate/internal/sql/catalog"
	"spate/internal/sql/parser"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

const maxArgumentCount = 100

var argumentModes = map[ast.FunctionParameterMode]catalog.ArgumentMode{
	ast.FunctionParameterMode_FUNC_PARAM_OUT:      catalog.Out,
	ast.FunctionParameterMode_FUNC_PARAM_INOUT:    catalog.InOut,
	ast.FunctionParameterMode_FUNC_PARAM_VARIADIC: catalog.Variadic,
	ast.FunctionParameterMode_FUNC_PARAM_TABLE:    catalog.TableColumn,
}

func newFunctionError(format string, arguments ...any) *sqlerr.Error {
	return sqlerr.New(sqlerr.InvalidFunctionDefinition, format, arguments...)
}

func newDuplicateFunctionError(name string) error {
	return sqlerr.New(sqlerr.DuplicateFunction, `function "%s" already exists with same argument types`, name)
}

func (c *change) defineFunction(statement *ast.CreateFunctionStmt, schema types.OID) (*catalog.Function, error) {
	function := &catalog.Function{
		Header:      catalog.Header{OID: c.allocateOIDs(1), Schema: schema, Name: getLastName(statement.Funcname)},
		IsProcedure: statement.IsProcedure, Volatility: builtin.Volatile,
	}
	if err := c.setFunctionOptions(function, statement); err != nil {
		return nil, err
	}
	for _, node := range statement.Parameters {
		if err := c.appendArgument(function, node.GetFunctionParameter()); err != nil {
			return nil, err
		}
	}
	return function, c.setResultType(function, statement.ReturnType)
}

func (c *change) createFunction(statement *ast.CreateFunctionStmt) error {
	schemaName, name := catalog.SplitName(parser.GetNames(statement.Funcname))
	schema, err := c.resolveCreationSchema(schemaName)
	if err != nil {
		return err
	}
	function, err := c.defineFunction(statement, schema.OID)
	if err != nil {
		return err
	}
	existing := catalog.FindOverload(c.schema.FindFunctions(nil, schema.Name, name), function.GetInputTypes())
	if existing != nil {
		if !haveSameDomains(existing.GetInputTypes(), function.GetInputTypes()) {
			return sqlerr.NewUnsupported("an overload that differs from %s only in a domain and its base type", c.describeObject(existing))
		}
		if !statement.Replace {
			return newDuplicateFunctionError(name)
		}
		if err := cmp.Or(c.access.CheckOwner(existing), checkReplacement(existing, function)); err != nil {
			return err
		}
		function.Header, function.Extension, function.HasTrustedOwner = existing.Header, existing.Extension, existing.HasTrustedOwner
		function.HasOldBinding = keepsOldBinding(c.schema, existing)
	}
	if err := c.storeFunction(function, statement.SqlBody); err != nil || existing == nil {
		return err
	}
	return c.rebuildIndexesOnRoutine(existing)
}

// storeFunction stores function and validates its body. standardBody is nil if that is quoted.
func (c *change) storeFunction(function *catalog.Function, standardBody *ast.Node) error {
	if err := c.storeObject(function); err != nil {
		return err
	}
	if standardBody != nil {
		return updateObject(c, function.OID, func(stored *catalog.Function) error { return c.setInlineBody(stored, standardBody) })
	}
	if !ChecksFunctionBodies(c.host) {
		return nil
	}
	return c.host.ValidateFunction(c.schema.GetObject(function.OID).(*catalog.Function))
}

// ChecksFunctionBodies returns the setting check_function_bodies.
func ChecksFunctionBodies(host Host) bool {
	setting, _ := host.GetSetting("check_function_bodies")
	return setting != "off" && setting != "false"
}

func haveSameDomains(left, right []*types.Type) bool {
	return slices.EqualFunc(left, right, func(a, b *types.Type) bool { return a.GetDeclaredOID() == b.GetDeclaredOID() })
}

func (c *change) setFunctionOptions(function *catalog.Function, statement *ast.CreateFunctionStmt) error {
	hasBody := statement.SqlBody != nil
	for _, node := range statement.Options {
		switch option := node.GetDefElem(); option.Defname {
		case "as":
			if hasBody {
				return newFunctionError("duplicate function body specified")
			}
			function.Body, hasBody = parser.GetNames(option.Arg.GetList().GetItems())[0], true
		case "language":
			function.Language = getOptionText(option)
		default:
			if err := c.setFunctionAttribute(function, option); err != nil {
				return err
			}
		}
	}
	switch {
	case !hasBody:
		return newFunctionError("no function body specified")
	case statement.SqlBody != nil && cmp.Or(function.Language, "sql") != "sql":
		return newFunctionError("inline SQL function body only valid for language SQL")
	case statement.SqlBody != nil:
		function.Language = "sql"
	case function.Language == "":
		return newFunctionError("no language specified")
	case function.Language != "sql" && function.Language != "plpgsql":
		return sqlerr.NewUnsupported(`language "%s"`, function.Language)
	}
	return nil
}

func (c *change) setFunctionAttribute(function *catalog.Function, option *ast.DefElem) error {
	switch option.Defname {
	case "strict":
		function.Strict = getOptionText(option) == "true"
	case "security":
		function.IsSecurityDefiner = getOptionText(option) == "true"
	case "volatility":
		function.Volatility = builtin.Volatility(slices.Index([]string{"immutable", "stable", "volatile"}, getOptionText(option)))
	case "set":
		return c.setFunctionSetting(function, option.Arg.GetVariableSetStmt())
	case "leakproof":
		if getOptionText(option) == "true" && !c.access.IsSuperuser() {
			return newDenial("only superuser can define a leakproof function")
		}
	case "cost", "rows", "parallel": // None affects a result.
	default:
		return sqlerr.NewUnsupported("function option %s", strings.ToUpper(option.Defname))
	}
	return nil
}

func (c *change) alterFunction(statement *ast.AlterFunctionStmt) error {
	target, err := c.resolveAltered(statement.Objtype, nil, &ast.Node{Node: &ast.Node_ObjectWithArgs{ObjectWithArgs: statement.Func}})
	if err != nil {
		return err
	}
	if err := updateObject(c, target.GetHeader().OID, func(function *catalog.Function) error {
		for _, action := range statement.Actions {
			if err := c.setFunctionAttribute(function, action.GetDefElem()); err != nil {
				return err
			}
		}
		return nil
	}); err != nil {
		return err
	}
	return c.rebuildIndexesOnRoutine(target.(*catalog.Function))
}

func (c *change) setFunctionSetting(function *catalog.Function, setting *ast.VariableSetStmt) error {
	function.HasCreationPath = false
	switch {
	case setting.Name != "search_path":
		return sqlerr.NewUnsupported("a function with SET %s", setting.Name)
	case setting.Kind == ast.VariableSetKind_VAR_SET_CURRENT:
		current, _ := c.host.GetSetting("search_path")
		function.SearchPath = catalog.ParseRoutinePath(current)
	case setting.Kind == ast.VariableSetKind_VAR_SET_VALUE:
		function.SearchPath = nil
		for _, argument := range setting.Args {
			function.SearchPath = append(function.SearchPath, argument.GetAConst().GetSval().GetSval())
		}
	default:
		function.SearchPath = nil
	}
	return nil
}

// setInlineBody sets the RETURN or BEGIN ATOMIC body of function, which is already stored, so that it can call itself.
func (c *change) setInlineBody(function *catalog.Function, body *ast.Node) (err error) {
	statements := []*ast.Node{body}
	if blocks := body.GetList().GetItems(); len(blocks) > 0 {
		statements = blocks[0].GetList().GetItems()
	}
	for index, statement := range statements {
		if result := statement.GetReturnStmt(); result != nil {
			statements[index] = catalog.NewSelect([]*ast.Node{oliphant.MakeResTargetNodeWithVal(result.Returnval, 0)})
		} else if isUtilityStatement(statement) {
			return sqlerr.NewUnsupported("a utility statement in an unquoted SQL function body")
		}
	}
	function.StandardBody, _, err = c.defineText(function.GetStandardBody(), oliphant.MakeListNode(statements))
	function.HasOldBinding = false // StandardBody.BindingVersion has recorded it.
	return err
}

func isUtilityStatement(statement *ast.Node) bool {
	switch statement.Node.(type) {
	case *ast.Node_InsertStmt, *ast.Node_UpdateStmt, *ast.Node_DeleteStmt, *ast.Node_MergeStmt, *ast.Node_CallStmt:
		return false
	}
	return statement.GetSelectStmt() == nil || statement.GetSelectStmt().IntoClause != nil
}

// resolveFunctionType discards the modifier, as PostgreSQL does.
func (c *change) resolveFunctionType(name *ast.TypeName) (*types.Type, error) {
	t, err := c.resolveType(name)
	if err != nil {
		return nil, err
	}
	return c.schema.GetType(t.GetDeclaredOID()), nil
}

func (c *change) appendArgument(function *catalog.Function, parameter *ast.FunctionParameter) (err error) {
	argument := &catalog.Argument{Name: parameter.Name, Mode: cmp.Or(argumentModes[parameter.Mode], catalog.In)}
	if argument.Type, err = c.resolveFunctionType(parameter.ArgType); err != nil {
		return err
	}
	switch {
	case len(function.Arguments) == maxArgumentCount:
		return sqlerr.New(sqlerr.TooManyArguments, "functions cannot have more than %d arguments", maxArgumentCount)
	case parameter.ArgType.Setof:
		return newFunctionError("functions cannot accept set arguments")
	case argument.Type.IsPolymorphic():
		return sqlerr.NewUnsupported("a polymorphic function")
	case argument.Mode == catalog.Variadic && argument.Type.Element == nil:
		return newFunctionError("VARIADIC parameter must be an array")
	case parameter.Defexpr != nil && !argument.IsInput():
		return newFunctionError("only input parameters can have default values")
	}
	for _, earlier := range function.Arguments {
		switch {
		case earlier.Name != "" && earlier.Name == argument.Name && (earlier.IsInput() && argument.IsInput() || earlier.IsOutput() && argument.IsOutput()):
			return newFunctionError(`parameter name "%s" used more than once`, argument.Name)
		case earlier.Mode == catalog.Variadic && argument.IsInput():
			return newFunctionError("VARIADIC parameter must be the last input parameter")
		case earlier.Default != nil && argument.IsInput() && parameter.Defexpr == nil:
			return newFunctionError("input parameters after one with a default value must also have defaults")
		}
	}
	function.Arguments = append(function.Arguments, argument)
	if parameter.Defexpr != nil {
		argument.Default, _, err = c.defineExpression(parameter.Defexpr, defaultExpression, nil, argument.Type)
	}
	return err
}

func (c *change) setResultType(function *catalog.Function, declared *ast.TypeName) error {
	var implied *types.Type
	switch outputs := function.GetOutputs(); {
	case len(outputs) == 1 && !function.IsProcedure:
		implied = outputs[0].Type
	case len(outputs) > 0:
		implied = types.NewRecordType(outputs)
	case function.IsProcedure:
		implied = types.Void
	}
	if function.Result.Type = implied; declared == nil {
		if implied == nil {
			return newFunctionError("function result type must be specified")
		}
		return nil
	}
	t, err := c.resolveFunctionType(declared)
	switch {
	case err != nil:
		return err
	case implied != nil && !implied.Is(t):
		return newFunctionError("function result type must be %s because of OUT parameters", implied.GetSQLName())
	case t.Is(types.Trigger) && (function.Language != "plpgsql" || len(function.Arguments) > 0 || declared.Setof):
		return newFunctionError("a trigger function must be in PL/pgSQL, and have no arguments")
	case t.IsPolymorphic():
		return newFunctionError("cannot determine result data type")
	}
	function.Result.Type, function.ReturnsSet = cmp.Or(implied, t), declared.Setof
	return nil
}

func checkReplacement(old, replacement *catalog.Function) error {
	isSameField := func(a, b types.Field) bool {
		return a.Name == b.Name && a.Type.GetDeclaredOID() == b.Type.GetDeclaredOID()
	}
	hint := "Use DROP " + strings.ToUpper(old.GetKind()) + " " + formatSignature(old.Name, old.GetInputTypes()) + " first."
	switch {
	case old.IsProcedure != replacement.IsProcedure:
		return sqlerr.New(sqlerr.WrongObjectType, "cannot change routine kind")
	case old.Result.Type.GetDeclaredOID() != replacement.Result.Type.GetDeclaredOID() || old.ReturnsSet != replacement.ReturnsSet ||
		!slices.EqualFunc(old.Result.Type.Fields, replacement.Result.Type.Fields, isSameField):
		return newFunctionError("cannot change return type of existing function").WithHint("%s", hint)
	}
	isOutputOnly := func(argument *catalog.Argument) bool { return !argument.IsInput() }
	inputs := slices.DeleteFunc(slices.Clone(replacement.Arguments), isOutputOnly)
	for index, before := range slices.DeleteFunc(slices.Clone(old.Arguments), isOutputOnly) {
		switch {
		case before.Name != "" && before.Name != inputs[index].Name:
			return newFunctionError(`cannot change name of input parameter "%s"`, before.Name).WithHint("%s", hint)
		case before.Default != nil && inputs[index].Default == nil:
			return newFunctionError("cannot remove parameter defaults from existing function").WithHint("%s", hint)
		}
	}
	return nil
}
