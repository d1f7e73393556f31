package pgcatalog

import (
	"cmp"
	"slices"
	"strconv"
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
}

// formatExpression prints stored, which is assigned to target unless that is nil.
func (p printer) formatExpression(stored *catalog.Expression, target *types.Type) string {
	return p.formatText(p.host.QualifyNames(p.Catalog, catalog.Definition{Expression: stored, Table: p.table, Type: target}), target)
}

// formatText returns text if it is no scalar expression. literalType, which may be nil, is the type
// of text if that is a quoted literal.
func (p printer) formatText(text string, literalType *types.Type) string {
	node, err := parser.ParseExpression(text)
	if err != nil || node.GetRowExpr() != nil {
		return text
	}
	return p.formatNode(node, literalType, 0)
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
		// The parser also reports an integer beyond int4, in any base, as Fval.
		if number := node.AConst.GetFval().GetFval(); strings.ContainsAny(number, ".eE") && !strings.ContainsAny(number, "xX") {
			if value, err := types.Numeric.ParseText(number, nil); err == nil {
				if text = types.Numeric.FormatText(value, nil); !strings.Contains(text, ".") {
					return p.formatLiteral(text, types.Numeric)
				}
			}
		}
		switch {
		case node.AConst.GetSval() != nil && literalType != nil:
			return p.formatLiteral(node.AConst.GetSval().Sval, literalType)
		case node.AConst.GetIval().GetIval() < 0:
			return "'" + text + "'::integer"
		case strings.HasPrefix(text, "-") && parent == maxPrecedence && p.isPretty:
			return "(" + text + ")"
		}
		return text
	case *ast.Node_TypeCast:
		target, err := p.Catalog.ResolveType(p.Path.WithoutTemporarySchema(), node.TypeCast.TypeName)
		if literal := node.TypeCast.Arg.GetAConst().GetSval(); err == nil && literal != nil && target.Modifier == types.NoModifier {
			return p.formatLiteral(literal.Sval, target)
		} else if err == nil {
			return p.parenthesize(p.formatNode(node.TypeCast.Arg, nil, maxPrecedence), 1, 0) + "::" + p.formatType(target)
		}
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
		_, name := catalog.SplitName(parser.GetNames(node.FuncCall.Funcname))
		if node.FuncCall.Funcformat == ast.CoercionForm_COERCE_SQL_SYNTAX && slices.Contains(operatorSyntaxFunctions, name) {
			return "(" + text + ")"
		}
		return text
	case *ast.Node_CoalesceExpr, *ast.Node_AArrayExpr:
		return text
	}
	return p.parenthesize(text, comparisonPrecedence, parent)
}

func (p printer) formatLiteral(text string, t *types.Type) string {
	switch value, err := t.ParseText(text, nil); {
	case err == nil && t.Is(types.Bool):
		return strconv.FormatBool(value.Bool())
	case err == nil && t.Is(types.Int4) && value.Int() >= 0:
		return strconv.FormatInt(value.Int(), 10)
	case err == nil && t.Is(types.Interval):
		text = t.FormatText(value, p.host)
	}
	// Clients do not parse the escape string syntax of types.QuoteLiteral.
	return "'" + strings.ReplaceAll(text, "'", "''") + "'::" + p.FormatLiteralType(t)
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

// formatOperation returns "" unless operation is a binary operator, IN or BETWEEN.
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
	left, items := p.formatNode(operation.Lexpr, nil, leftParent), operation.Rexpr.GetList().GetItems()
	switch operation.Kind {
	case ast.A_Expr_Kind_AEXPR_OP, ast.A_Expr_Kind_AEXPR_LIKE, ast.A_Expr_Kind_AEXPR_ILIKE:
		return left + " " + operator + " " + p.formatNode(operation.Rexpr, literalType, rightParent), precedence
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
