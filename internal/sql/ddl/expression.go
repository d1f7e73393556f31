package ddl

import (
	"slices"

	"github.com/sqlc-dev/oliphant"
	"github.com/sqlc-dev/oliphant/ast"
	"google.golang.org/protobuf/proto"

	"spate/internal/sql/builtin"
	"spate/internal/sql/catalog"
	"spate/internal/sql/parser"
	"spate/internal/sql/pgcatalog"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/table"
	"spate/internal/sql/types"
)

// binder rewrites the names in a syntax tree so that they resolve with catalog.StoredSearchPath.
type binder struct {
	// Names are resolved in source with path, and rewritten to what the objects are called in target.
	source, target *catalog.Catalog
	path           catalog.SearchPath
	dependencies   []types.OID
	// qualifiesAll also qualifies the names that catalog.StoredSearchPath resolves.
	qualifiesAll bool
}

func (c *change) newBinder() *binder {
	return &binder{source: c.schema, target: c.schema, path: c.path}
}

// bindObject records a dependency and returns the stored name of object.
func (b *binder) bindObject(object catalog.Object) (schema, name string) {
	header := b.target.GetObject(object.GetHeader().OID).GetHeader()
	if !slices.Contains(b.dependencies, header.OID) {
		b.dependencies = append(b.dependencies, header.OID)
	}
	if schema = b.target.GetSchemaName(header.Schema); schema == catalog.StoredSearchPath[0] && !b.qualifiesAll && pgcatalog.FindTable(nil, "", header.Name) == nil {
		schema = ""
	}
	return schema, header.Name
}

func (b *binder) bindNames(root *ast.Node) error {
	if err := visitRelations(root, nil, b.bindRelation); err != nil {
		return err
	}
	return visitTree(root, func(message proto.Message) error {
		switch message := message.(type) {
		case *ast.FuncCall:
			return b.bindCall(message)
		case *ast.TypeCast:
			if getLastName(message.TypeName.Names) == "regclass" && len(message.TypeName.ArrayBounds) == 0 {
				return b.bindRelationLiteral(message.Arg)
			}
		case *ast.TypeName:
			schema, name := catalog.SplitName(parser.GetNames(message.Names))
			if found := b.source.FindType(b.path, schema, name); found != nil && b.source.GetTypeOwner(found) != nil {
				if message.Names = newNameNodes(b.bindObject(b.source.GetTypeOwner(found))); found.Element != nil {
					message.ArrayBounds = []*ast.Node{oliphant.MakeIntNode(-1)}
				}
			}
		case *ast.ParamRef:
			return sqlerr.New(sqlerr.UndefinedParameter, "there is no parameter $%d", message.Number)
		}
		return nil
	})
}

func (b *binder) bindRelation(node *ast.Node) error {
	relation := node.GetRangeVar()
	if system := pgcatalog.FindTable(b.path, relation.Schemaname, relation.Relname); system != nil {
		relation.Schemaname = system.Schema
		return nil
	}
	object, err := b.source.ResolveRelation(b.path, relation.Schemaname, relation.Relname)
	if err != nil {
		return err
	}
	oldName := relation.Relname
	if relation.Schemaname, relation.Relname = b.bindObject(object); relation.Alias == nil && relation.Relname != oldName {
		relation.Alias = &ast.Alias{Aliasname: oldName}
	}
	return nil
}

// bindRelationLiteral binds node if it is a string constant, which names a relation.
func (b *binder) bindRelationLiteral(node *ast.Node) error {
	literal := node.GetAConst().GetSval()
	if literal == nil {
		return nil
	}
	oid, err := types.RegClass.ParseText(literal.Sval, resolvingEnvironment{Resolver: pgcatalog.Resolver{Catalog: b.source, Path: b.path}})
	if err != nil {
		return err
	}
	if object := b.source.GetObject(types.OID(oid.Int())); object != nil {
		schema, name := b.bindObject(object)
		literal.Sval = types.QuoteIdentifier(name)
		if schema != "" {
			literal.Sval = types.QuoteIdentifier(schema) + "." + literal.Sval
		}
	}
	return nil
}

// resolvingEnvironment parses regclass values, which need neither a time zone nor a clock.
type resolvingEnvironment struct {
	types.Environment
	pgcatalog.Resolver
}

func (b *binder) bindCall(call *ast.FuncCall) error {
	schema, name := catalog.SplitName(parser.GetNames(call.Funcname))
	if slices.Contains([]string{"nextval", "currval", "setval"}, name) && len(call.Args) > 0 {
		return b.bindRelationLiteral(call.Args[0])
	}
	isBuiltin := schema == "" && slices.ContainsFunc(builtin.ListFunctions(), func(function *builtin.Function) bool { return function.Name == name })
	var boundNames []string
	for _, function := range b.source.FindFunctions(b.path, schema, name) {
		if acceptsArgumentCount(function, len(call.Args)) && (!isBuiltin || function.Extension == 0) {
			boundSchema, boundName := b.bindObject(function)
			call.Funcname = newNameNodes(boundSchema, boundName)
			boundNames = append(boundNames, catalog.JoinName(boundSchema, boundName))
		}
	}
	if isBuiltin {
		boundNames = append(boundNames, name)
	}
	if len(slices.Compact(boundNames)) > 1 {
		return sqlerr.NewUnsupported(`a stored call of "%s" whose overloads differ in schema or name`, name).
			WithHint("Qualify the call with a schema.")
	}
	return nil
}

func acceptsArgumentCount(function *catalog.Function, count int) bool {
	var required, optional int
	for _, argument := range function.Arguments {
		switch {
		case argument.Mode == catalog.Variadic:
			return count >= required
		case argument.Default != nil:
			optional++
		case argument.IsInput():
			required++
		}
	}
	return count >= required && count <= required+optional
}

// expressionKind holds the rules for one use of a stored expression.
type expressionKind struct {
	// clause names the use in error messages.
	clause string
	// volatilityMessage is set if the expression must be immutable.
	volatilityMessage string
}

var (
	defaultExpression   = expressionKind{clause: "DEFAULT expression"}
	checkExpression     = expressionKind{clause: "check constraint"}
	transformExpression = expressionKind{clause: "transform expression"}
	generatedExpression = expressionKind{"column generation expression", "generation expression is not immutable"}
	keyExpression       = expressionKind{"index expression", "functions in index expression must be marked IMMUTABLE"}
	predicateExpression = expressionKind{"index predicate", "functions in index predicate must be marked IMMUTABLE"}
)

// defineExpression validates node, which it modifies, and returns its stored and compiled forms. owner
// is nil for a default. If target is not nil, the expression must be assignable to it.
func (c *change) defineExpression(node *ast.Node, kind expressionKind, owner *catalog.Table, target *types.Type) (*catalog.Expression, table.Expression, error) {
	stored, names := &catalog.Expression{}, c.newBinder()
	err := visitTree(node, func(message proto.Message) error {
		if reference, ok := message.(*ast.ColumnRef); ok {
			return bindColumn(reference, kind, owner, stored)
		}
		return kind.checkNode(message)
	})
	if err != nil {
		return nil, nil, err
	}
	if err := names.bindNames(node); err != nil {
		return nil, nil, err
	}
	stored.Dependencies = names.dependencies
	_, _ = c.host.DefineStoredExpression(c.schema, owner, node, target) // compileExpression reports the same error
	if stored.Text, err = catalog.DeparseExpression(node); err != nil {
		return nil, nil, err
	}
	compiled, err := c.compileExpression(stored, kind, owner, target)
	return stored, compiled, err
}

func (c *change) compileExpression(stored *catalog.Expression, kind expressionKind, owner *catalog.Table, target *types.Type) (table.Expression, error) {
	compiled, err := c.host.CompileStoredExpression(c.schema, owner, stored.Text, target)
	if err != nil {
		failure := sqlerr.Convert(err)
		failure.Position = 0 // It refers to the stored text, which the client has not seen.
		if failure.Code == sqlerr.CannotCoerce {
			if _, err := c.host.CompileStoredExpression(c.schema, owner, stored.Text, nil); err == nil {
				failure.Code = sqlerr.DatatypeMismatch
			}
		}
		return nil, failure
	}
	if kind.volatilityMessage != "" && compiled.GetVolatility() != builtin.Immutable {
		return nil, sqlerr.New(sqlerr.InvalidObjectDefinition, "%s", kind.volatilityMessage)
	}
	return compiled, nil
}

func (k expressionKind) checkNode(message proto.Message) error {
	switch message := message.(type) {
	case *ast.SubLink:
		return sqlerr.New(sqlerr.FeatureNotSupported, "cannot use subquery in %s", k.clause)
	case *ast.FuncCall:
		switch name := getLastName(message.Funcname); {
		case message.Over != nil:
			return sqlerr.New(sqlerr.WindowingError, "window functions are not allowed in %ss", k.clause)
		case builtin.IsAggregate(name):
			return sqlerr.New(sqlerr.GroupingError, "aggregate functions are not allowed in %ss", k.clause)
		case builtin.IsSetReturning(name):
			return sqlerr.New(sqlerr.FeatureNotSupported, "set-returning functions are not allowed in %ss", k.clause)
		}
	}
	return nil
}

// bindColumn removes the qualifier of reference and records its column in stored.
func bindColumn(reference *ast.ColumnRef, kind expressionKind, owner *catalog.Table, stored *catalog.Expression) error {
	if owner == nil {
		return sqlerr.New(sqlerr.FeatureNotSupported, "cannot use column reference in %s", kind.clause)
	}
	qualifier, name := catalog.SplitName(parser.GetNames(reference.Fields))
	column := owner.FindColumn(name)
	switch {
	case qualifier != "" && qualifier != owner.Name:
		return sqlerr.New(sqlerr.UndefinedTable, `missing FROM-clause entry for table "%s"`, qualifier)
	case column == nil && (name == "" || name == owner.Name):
		return sqlerr.NewUnsupported("a whole-row reference in a %s", kind.clause)
	case column == nil && checkColumnName(name) != nil:
		return sqlerr.NewUnsupported("system column %s", name)
	case column == nil:
		return sqlerr.New(sqlerr.UndefinedColumn, `column "%s" does not exist`, name)
	case !slices.Contains(stored.Columns, column.ID):
		stored.Columns = append(stored.Columns, column.ID)
	}
	reference.Fields = newNameNodes(name)
	return nil
}

// rewriteExpression lets modify change the syntax tree of a stored scalar expression.
func rewriteExpression(stored *catalog.Expression, modify func(node *ast.Node) error) error {
	node, err := parser.ParseExpression(stored.Text)
	if err != nil {
		return err
	}
	if err := modify(node); err != nil {
		return err
	}
	stored.Text, err = catalog.DeparseExpression(node)
	return err
}

// listExpressions returns the stored expressions of object.
func listExpressions(object catalog.Object) []*catalog.Expression {
	var expressions []*catalog.Expression
	switch object := object.(type) {
	case *catalog.Table:
		for _, trigger := range object.Triggers {
			if trigger.Condition != nil {
				expressions = append(expressions, trigger.Condition)
			}
		}
		return append(expressions, object.ListExpressions()...)
	case *catalog.View:
		return append(expressions, &object.Query)
	case *catalog.Function:
		for _, argument := range object.Arguments {
			if argument.Default != nil {
				expressions = append(expressions, argument.Default)
			}
		}
	}
	return expressions
}

func dependsOn(expression *catalog.Expression, oid types.OID) bool {
	return expression != nil && slices.Contains(expression.Dependencies, oid)
}
