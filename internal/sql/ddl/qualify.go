package ddl

import (
	"cmp"
	"slices"
	"strconv"

	"github.com/sqlc-dev/oliphant"
	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/sql/catalog"
	"spate/internal/sql/types"
)

// QualifyNames returns the text of definition in a form that means the same with any search path, also in PostgreSQL.
func QualifyNames(host Host, schema *catalog.Catalog, definition catalog.Definition) (string, error) {
	root, _, err := qualifyDefinition(host, schema, definition, nil)
	if err != nil {
		return "", err
	}
	return definition.DeparseTree(root)
}

// qualifyDefinition returns the syntax tree of the result of QualifyNames. See nameWriter for citextPath.
func qualifyDefinition(host Host, schema *catalog.Catalog, definition catalog.Definition, citextPath catalog.SearchPath) (*ast.Node, *catalog.Bindings, error) {
	root, bindings, err := bindWithExplicitJoins(host, schema, definition)
	if err != nil {
		return nil, nil, err
	}
	if err := qualifyTree(schema, root, bindings, citextPath); err != nil {
		return nil, nil, err
	}
	for _, query := range listNodes[*ast.SelectStmt](root) {
		protectGroupedRows(query, bindings)
		for _, item := range query.FromClause {
			replaceGroupedProjections(query, bindings, item)
		}
	}
	if extension := schema.GetTypeOwner(types.Citext); extension != nil {
		qualifier := citextQualifier{schema.GetSchemaName(extension.GetHeader().Schema), bindings.CitextOperators}
		for _, node := range slices.Backward(listNodes[*ast.Node](root)) {
			qualifier.qualifyNode(node)
		}
	}
	if mustBeImmutable(definition) {
		if err := expandEnumCasts(schema, root, definition.Type, bindings); err != nil {
			return nil, nil, err
		}
	}
	return root, bindings, nil
}

// qualifyTree rewrites root to identify the user-defined objects and overloads that bindings reports. See nameWriter for citextPath.
func qualifyTree(schema *catalog.Catalog, root *ast.Node, bindings *catalog.Bindings, citextPath catalog.SearchPath) error {
	return cmp.Or(castArguments(schema, bindings), (&nameWriter{root: root, bindings: bindings, target: schema, citextPath: citextPath}).rewriteNames())
}

// citextQualifier keeps comparisons of citext case-insensitive where the extension's schema is not in the search path, as during a
// restore. PostgreSQL would choose the operators of text.
type citextQualifier struct {
	schema string
	// operators is catalog.Bindings.CitextOperators.
	operators map[int32][]bool
}

// qualifyNode must follow the calls for the descendants of node.
func (q citextQualifier) qualifyNode(node *ast.Node) {
	switch syntax := node.Node.(type) {
	case *ast.Node_FuncCall:
		if call := syntax.FuncCall; q.isCitext(call.Location) && len(call.Funcname) == 1 {
			call.Funcname = newNameNodes(q.schema, getLastName(call.Funcname))
		}
	case *ast.Node_AExpr:
		if link := syntax.AExpr.Rexpr.GetSubLink(); link != nil && syntax.AExpr.Lexpr.GetRowExpr() != nil {
			q.lowerSubquery(syntax.AExpr.Lexpr, link)
		} else if q.isCitext(syntax.AExpr.Location) {
			q.qualifyOperation(node, syntax.AExpr)
		}
	case *ast.Node_SubLink:
		if link := syntax.SubLink; link.Testexpr.GetRowExpr() != nil {
			q.lowerSubquery(link.Testexpr, link)
		} else if link.Testexpr != nil && q.isCitext(link.Location) {
			link.OperName = newNameNodes(q.schema, getLastName(slices.Concat(newNameNodes("="), link.OperName)))
		}
	case *ast.Node_CaseExpr:
		q.qualifyCase(syntax.CaseExpr)
	case *ast.Node_BoolExpr:
		// The parser merges a leading operand that has the same operator, as an expanded BETWEEN can.
		if operation := syntax.BoolExpr; operation.Boolop != ast.BoolExprType_NOT_EXPR && operation.Args[0].GetBoolExpr().GetBoolop() == operation.Boolop {
			operation.Args = slices.Concat(operation.Args[0].GetBoolExpr().Args, operation.Args[1:])
		}
	}
}

func (q citextQualifier) isCitext(location int32) bool {
	return slices.Contains(q.operators[location], true)
}

func (q citextQualifier) newOperation(left *ast.Node, name string, right *ast.Node) *ast.Node {
	return &ast.Node{Node: &ast.Node_AExpr{AExpr: &ast.A_Expr{Kind: ast.A_Expr_Kind_AEXPR_OP, Name: newNameNodes(q.schema, name), Lexpr: left, Rexpr: right}}}
}

func newBooleanNode(operator ast.BoolExprType, arguments ...*ast.Node) *ast.Node {
	return &ast.Node{Node: &ast.Node_BoolExpr{BoolExpr: &ast.BoolExpr{Boolop: operator, Args: arguments}}}
}

func (q citextQualifier) qualifyOperation(node *ast.Node, operation *ast.A_Expr) {
	name, left, items := getLastName(operation.Name), operation.Lexpr, operation.Rexpr.GetList().GetItems()
	switch kind := operation.Kind; {
	case left.GetRowExpr() != nil, kind == ast.A_Expr_Kind_AEXPR_DISTINCT, kind == ast.A_Expr_Kind_AEXPR_NOT_DISTINCT:
		if items == nil {
			items = []*ast.Node{operation.Rexpr}
		}
		for _, operand := range append([]*ast.Node{left}, items...) {
			q.lowerFields(listFields(operand), operation.Location)
		}
	case kind == ast.A_Expr_Kind_AEXPR_NULLIF:
		null := &ast.Node{Node: &ast.Node_AConst{AConst: &ast.A_Const{Isnull: true}}}
		branch := &ast.Node{Node: &ast.Node_CaseWhen{CaseWhen: &ast.CaseWhen{Expr: q.newOperation(left, name, operation.Rexpr), Result: null}}}
		node.Node = &ast.Node_CaseExpr{CaseExpr: &ast.CaseExpr{Args: []*ast.Node{branch}, Defresult: left}}
	case kind == ast.A_Expr_Kind_AEXPR_IN:
		if operation.Kind, operation.Name = ast.A_Expr_Kind_AEXPR_OP_ALL, newNameNodes(q.schema, name); name == "=" {
			operation.Kind = ast.A_Expr_Kind_AEXPR_OP_ANY
		}
		operation.Rexpr = newCastNode(&ast.Node{Node: &ast.Node_AArrayExpr{AArrayExpr: &ast.A_ArrayExpr{Elements: items}}},
			&ast.TypeName{Names: newNameNodes(q.schema, types.Citext.Name), Typemod: types.NoModifier, ArrayBounds: []*ast.Node{oliphant.MakeIntNode(-1)}})
	case items != nil:
		node.Node = q.expandBetween(operation, items[0], items[1]).Node
	case kind == ast.A_Expr_Kind_AEXPR_OP_ANY, kind == ast.A_Expr_Kind_AEXPR_OP_ALL:
		operation.Name = newNameNodes(q.schema, name)
	default:
		node.Node = q.newOperation(left, name, operation.Rexpr).Node
	}
}

func (q citextQualifier) expandBetween(operation *ast.A_Expr, low, high *ast.Node) *ast.Node {
	kind, isCitext := operation.Kind, q.operators[operation.Location]
	compare := func(name string, bound *ast.Node) *ast.Node {
		comparison := q.newOperation(operation.Lexpr, name, bound)
		if bound == low && !isCitext[0] || bound == high && len(isCitext) > 1 && !isCitext[1] {
			comparison.GetAExpr().Name = newNameNodes(name)
		}
		return comparison
	}
	newTest := func(low, high *ast.Node) *ast.Node {
		return newBooleanNode(ast.BoolExprType_AND_EXPR, compare(">=", low), compare("<=", high))
	}
	test := newTest(low, high)
	if kind == ast.A_Expr_Kind_AEXPR_BETWEEN_SYM || kind == ast.A_Expr_Kind_AEXPR_NOT_BETWEEN_SYM {
		test = newBooleanNode(ast.BoolExprType_OR_EXPR, test, newTest(high, low))
	}
	if kind == ast.A_Expr_Kind_AEXPR_NOT_BETWEEN || kind == ast.A_Expr_Kind_AEXPR_NOT_BETWEEN_SYM {
		test = newBooleanNode(ast.BoolExprType_NOT_EXPR, test)
	}
	return test
}

// qualifyCase spells out the comparisons of CASE operand WHEN.
func (q citextQualifier) qualifyCase(syntax *ast.CaseExpr) {
	if syntax.Arg == nil || !slices.ContainsFunc(syntax.Args, func(node *ast.Node) bool { return q.isCitext(node.GetCaseWhen().Location) }) {
		return
	}
	for _, node := range syntax.Args {
		branch := node.GetCaseWhen()
		if branch.Expr = q.newOperation(syntax.Arg, "=", branch.Expr); !q.isCitext(branch.Location) {
			branch.Expr.GetAExpr().Name = newNameNodes("=")
		}
	}
	syntax.Arg = nil
}

func listFields(operand *ast.Node) []*ast.Node {
	if row := operand.GetRowExpr(); row != nil {
		return row.Args
	}
	return []*ast.Node{operand}
}

// lowerFields converts the fields to lower case that the operator at location compares as citext. It serves the comparisons that
// have no syntax for a schema.
func (q citextQualifier) lowerFields(fields []*ast.Node, location int32) {
	for index, field := range fields {
		if isCitext := q.operators[location]; index < len(isCitext) && isCitext[index] {
			argument := &ast.Node{Node: field.Node}
			field.Node = &ast.Node_FuncCall{FuncCall: &ast.FuncCall{
				Funcname: newNameNodes("pg_catalog", "lower"), Args: []*ast.Node{argument}, Funcformat: ast.CoercionForm_COERCE_EXPLICIT_CALL,
			}}
		}
	}
}

// lowerSubquery is lowerFields for the comparison of row with the rows of link.
func (q citextQualifier) lowerSubquery(row *ast.Node, link *ast.SubLink) {
	if !q.isCitext(link.Location) {
		return
	}
	alias := &ast.Alias{Aliasname: "compared"}
	var columns, targets []*ast.Node
	for index := range listFields(row) {
		name := "column" + strconv.Itoa(index+1)
		alias.Colnames, columns = append(alias.Colnames, oliphant.MakeStrNode(name)), append(columns, newColumnNode(name))
		targets = append(targets, oliphant.MakeResTargetNodeWithVal(columns[index], 0))
	}
	q.lowerFields(listFields(row), link.Location)
	q.lowerFields(columns, link.Location)
	link.Subselect = catalog.NewSelect(targets, &ast.Node{Node: &ast.Node_RangeSubselect{RangeSubselect: &ast.RangeSubselect{Subquery: link.Subselect, Alias: alias}}})
}
