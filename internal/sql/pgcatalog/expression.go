package pgcatalog

import (
	"cmp"
	"slices"
	"strings"

	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/sql/catalog"
	"spate/internal/sql/parser"
	"spate/internal/sql/types"
)

// printer spells a stored expression as PostgreSQL does in the common cases, because tools parse
// defaults and compare definitions. Unlike PostgreSQL it shows no implicit cast of a column.
type printer struct {
	Resolver
	// table may be nil.
	table    *catalog.Table
	isPretty bool
	// literals holds the types that the quoted constants of the expression have been converted to.
	literals map[*ast.String]catalog.Literal
}

// formatExpression prints stored, which is assigned to target unless that is nil.
func (p printer) formatExpression(stored *catalog.Expression, target *types.Type) string {
	definition := catalog.Definition{Expression: stored, Table: p.table, Type: target}
	text := p.host.QualifyNames(p.Catalog, definition)
	node := parseScalar(text)
	if node == nil {
		return text
	}
	if operand := cmp.Or(node.GetTypeCast().GetArg(), node); operand.GetAConst() == nil && strings.Contains(text, "'") {
		p.literals = p.bindLiterals(definition, node)
	}
	return p.formatNode(node, target, 0)
}

// bindLiterals returns nil for an expression with citext, whose overloads convert constants to other types than they declare.
func (p printer) bindLiterals(definition catalog.Definition, root *ast.Node) map[*ast.String]catalog.Literal {
	bindings, err := p.host.BindDefinition(p.Catalog, definition, root)
	if err != nil {
		return nil
	}
	for _, t := range bindings.ValueTypes {
		if cmp.Or(t.Element, t).Is(types.Citext) {
			return nil
		}
	}
	return bindings.Literals
}

// formatText prints a result of formatExpression again.
func (p printer) formatText(text string) string {
	if node := parseScalar(text); node != nil {
		return p.formatNode(node, nil, 0)
	}
	return text
}

// parseScalar returns nil if text is no scalar expression.
func parseScalar(text string) *ast.Node {
	node, err := parser.ParseExpression(text)
	if err != nil || node.GetRowExpr() != nil {
		return nil
	}
	return node
}

// Precedences. Pretty output puts an operand in parentheses unless it binds more tightly than its parent.
const (
	orPrecedence = iota + 1
	andPrecedence
	notPrecedence
	comparisonPrecedence
	sumPrecedence
	productPrecedence
	maxPrecedence
)

var precedences = map[string]int{"+": sumPrecedence, "-": sumPrecedence, "*": productPrecedence, "/": productPrecedence, "%": productPrecedence}

// operatorSyntaxFunctions are written AT TIME ZONE, OVERLAPS and IS NORMALIZED.
var operatorSyntaxFunctions = []string{"timezone", "overlaps", "is_normalized"}

func (p printer) parenthesize(text string, precedence, parent int) string {
	if p.isPretty && precedence > parent {
		return text
	}
	return "(" + text + ")"
}

func (p printer) formatList(nodes []*ast.Node, literalType *types.Type, parent int, separator string) string {
	texts := make([]string, len(nodes))
	for index, node := range nodes {
		texts[index] = p.formatNode(node, literalType, parent)
	}
	return strings.Join(texts, separator)
}

func (p printer) formatNode(node *ast.Node, literalType *types.Type, parent int) string {
	text, _ := catalog.DeparseExpression(node)
	switch node := node.Node.(type) {
	case *ast.Node_AConst:
		return p.formatConstant(node.AConst, text, literalType)
	case *ast.Node_TypeCast:
		if target, err := p.Catalog.ResolveType(p.Path.WithoutTemporarySchema(), node.TypeCast.TypeName); err == nil {
			return p.formatCast(node.TypeCast.Arg, target)
		}
	case *ast.Node_NullTest:
		test := chooseValue(node.NullTest.Nulltesttype == ast.NullTestType_IS_NULL, " IS NULL", " IS NOT NULL").(string)
		return p.parenthesize(p.formatNode(node.NullTest.Arg, nil, maxPrecedence)+test, comparisonPrecedence, parent)
	case *ast.Node_BoolExpr:
		switch arguments := node.BoolExpr.Args; node.BoolExpr.Boolop {
		case ast.BoolExprType_AND_EXPR:
			return p.parenthesize(p.formatList(arguments, nil, andPrecedence, " AND "), andPrecedence, parent)
		case ast.BoolExprType_OR_EXPR:
			return p.parenthesize(p.formatList(arguments, nil, orPrecedence, " OR "), orPrecedence, parent)
		default:
			return p.parenthesize("NOT "+p.formatNode(arguments[0], nil, notPrecedence), notPrecedence, parent)
		}
	case *ast.Node_AExpr:
		if operation, precedence := p.formatOperation(node.AExpr); operation != "" {
			return p.parenthesize(operation, precedence, parent)
		}
	case *ast.Node_SqlvalueFunction:
		return strings.ToUpper(text)
	case *ast.Node_ColumnRef:
		if isDomainValue := p.table != nil && p.table.Primary == nil; isDomainValue {
			return "VALUE"
		}
		return text
	case *ast.Node_FuncCall:
		return p.formatCall(node.FuncCall, text)
	case *ast.Node_CoalesceExpr:
		return "COALESCE(" + p.formatList(node.CoalesceExpr.Args, nil, 0, ", ") + ")"
	case *ast.Node_AArrayExpr:
		return "ARRAY[" + p.formatList(node.AArrayExpr.Elements, nil, 0, ", ") + "]"
	}
	return p.parenthesize(text, comparisonPrecedence, parent)
}

// formatCall prints call, which the deparser spells as text.
func (p printer) formatCall(call *ast.FuncCall, text string) string {
	_, name := catalog.SplitName(parser.GetNames(call.Funcname))
	switch isSyntax := call.Funcformat == ast.CoercionForm_COERCE_SQL_SYNTAX; {
	case isSyntax && name == "timezone" && len(call.Args) == 2:
		return "(" + p.formatNode(call.Args[1], nil, maxPrecedence) + " AT TIME ZONE " + p.formatNode(call.Args[0], nil, maxPrecedence) + ")"
	case isSyntax && slices.Contains(operatorSyntaxFunctions, name):
		return "(" + text + ")"
	case isSyntax || call.FuncVariadic || slices.ContainsFunc(call.Args, func(node *ast.Node) bool { return node.GetNamedArgExpr() != nil }):
		return text
	}
	withoutArguments, err := catalog.DeparseExpression(&ast.Node{Node: &ast.Node_FuncCall{FuncCall: &ast.FuncCall{Funcname: call.Funcname, Funcformat: call.Funcformat}}})
	if err != nil {
		return text
	}
	return strings.TrimSuffix(withoutArguments, ")") + p.formatList(call.Args, nil, 0, ", ") + ")"
}

func (p printer) formatCast(operand *ast.Node, target *types.Type) string {
	literal, suffix := operand.GetAConst().GetSval(), "::"+p.formatType(target)
	switch {
	case operand.GetAConst().GetIsnull() && !target.HasDomain():
		return "NULL" + suffix
	case operand.GetAArrayExpr() != nil:
		return p.formatNode(operand, nil, 0) + includeIf(!p.hasElementType(operand.GetAArrayExpr(), target), suffix)
	case literal == nil:
		return p.parenthesize(p.formatNode(operand, nil, maxPrecedence), 1, 0) + suffix
	case target.HasDomain():
		return p.parenthesize(p.formatLiteral(literal.Sval, target), 1, 0) + suffix
	case target.Modifier != types.NoModifier:
		text, _ := p.spellLiteral(literal.Sval, target)
		return text + suffix
	}
	return p.formatLiteral(literal.Sval, target)
}

// hasElementType reports whether the printed elements of array make a cast to target redundant.
func (p printer) hasElementType(array *ast.A_ArrayExpr, target *types.Type) bool {
	return len(array.Elements) > 0 && target.Element != nil && target.Modifier == types.NoModifier && !target.HasDomain() &&
		!slices.ContainsFunc(array.Elements, func(element *ast.Node) bool {
			literal, isConverted := p.literals[element.GetAConst().GetSval()]
			return !isConverted || !literal.Type.Is(target.Element)
		})
}

// FormatLiteralType returns the type that parses a quoted constant which is converted to t. It has no domain, and no modifier
// except that of an interval, whose fields decide what a number means.
func (r Resolver) FormatLiteralType(t *types.Type) string {
	switch element := cmp.Or(t.Element, t); {
	case element.Is(types.Bpchar):
		return "bpchar" + includeIf(t.Element != nil, "[]")
	case element.Is(types.Bit):
		return `"bit"` + includeIf(t.Element != nil, "[]")
	case t.Is(types.Interval):
		return t.WithoutDomain().String()
	}
	return r.formatType(r.Catalog.GetType(t.OID))
}

// isArrayEquivalent reports whether ARRAY[items] has elements that compare with a value of t as they do in an IN list.
func (p printer) isArrayEquivalent(items []*ast.Node, t *types.Type) bool {
	return t != nil && t.Element == nil && !slices.ContainsFunc(items, func(item *ast.Node) bool {
		if cast := item.GetTypeCast(); cast != nil {
			target, err := p.Catalog.ResolveType(p.Path.WithoutTemporarySchema(), cast.TypeName)
			return err != nil || !target.Is(t) && (!isPlainText(target) || !isPlainText(t))
		}
		return item.GetAConst() == nil || item.GetAConst().Isnull || item.GetAConst().GetSval() == nil && t.Is(types.Float4)
	})
}

func isPlainText(t *types.Type) bool { return t.Is(types.Text) || t.Is(types.Varchar) }

// formatOperation returns "" unless operation is a binary operator, ANY, ALL, IN or BETWEEN.
func (p printer) formatOperation(operation *ast.A_Expr) (text string, precedence int) {
	if operation.Lexpr == nil || len(operation.Name) > 1 {
		return "", 0
	}
	_, operator := catalog.SplitName(parser.GetNames(operation.Name))
	precedence = cmp.Or(precedences[operator], comparisonPrecedence)
	var literalType *types.Type
	if name := operation.Lexpr.GetColumnRef().GetFields(); len(name) == 1 && p.table != nil && p.table.FindColumn(name[0].GetString_().GetSval()) != nil {
		// Only these operators are sure to take a right operand of the column's type.
		if strings.Trim(operator, "<=>") == "" && operator != "<<" && operator != ">>" || operator == "BETWEEN" {
			// An operand does not have the modifier of the column, which would truncate an interval.
			literalType = p.table.FindColumn(name[0].GetString_().GetSval()).Type.WithoutDomain().WithModifier(types.NoModifier)
		}
	}
	leftParent, rightParent := precedence-1, precedence
	if precedence == comparisonPrecedence {
		leftParent, rightParent = maxPrecedence, maxPrecedence
	}
	items := operation.Rexpr.GetList().GetItems()
	if items != nil { // The left operand is converted for each item.
		delete(p.literals, operation.Lexpr.GetAConst().GetSval())
	}
	left := p.formatNode(operation.Lexpr, nil, leftParent)
	switch operation.Kind {
	case ast.A_Expr_Kind_AEXPR_OP, ast.A_Expr_Kind_AEXPR_LIKE, ast.A_Expr_Kind_AEXPR_ILIKE:
		return left + " " + operator + " " + p.formatNode(operation.Rexpr, literalType, rightParent), precedence
	case ast.A_Expr_Kind_AEXPR_OP_ANY, ast.A_Expr_Kind_AEXPR_OP_ALL:
		quantifier := chooseValue(operation.Kind == ast.A_Expr_Kind_AEXPR_OP_ANY, " ANY (", " ALL (").(string)
		return left + " " + operator + quantifier + p.formatNode(operation.Rexpr, nil, 0) + ")", notPrecedence - 1
	case ast.A_Expr_Kind_AEXPR_IN:
		if p.isArrayEquivalent(items, literalType) {
			quantifier := chooseValue(operator == "=", " ANY", " ALL").(string)
			return left + " " + operator + quantifier + " (ARRAY[" + p.formatList(items, literalType, 0, ", ") + "])", notPrecedence - 1
		}
	case ast.A_Expr_Kind_AEXPR_BETWEEN:
		formatBound := func(operator string, bound *ast.Node) string {
			return p.parenthesize(left+operator+p.formatNode(bound, literalType, rightParent), precedence, andPrecedence)
		}
		return formatBound(" >= ", items[0]) + " AND " + formatBound(" <= ", items[1]), andPrecedence
	}
	return "", 0
}

// formatDefault returns the default or generation expression of column, or "".
func (p printer) formatDefault(column *catalog.Column) string {
	if column.Sequence != 0 && column.Identity == catalog.NoIdentity {
		return "nextval(" + types.QuoteLiteral(p.formatName(column.Sequence)) + "::regclass)"
	}
	if expression := cmp.Or(column.Default, column.Generated); expression != nil {
		return p.formatExpression(expression, column.Type)
	}
	return ""
}
