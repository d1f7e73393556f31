package catalog

import (
	"strings"

	"github.com/sqlc-dev/oliphant"
	"github.com/sqlc-dev/oliphant/ast"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"spate/internal/sql/parser"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

// DeparseStatement returns SQL text that parses to statement again. It verifies that, because a
// missing pair of parentheses would silently change a stored expression.
func DeparseStatement(statement *ast.Node) (string, error) {
	text, err := deparseAndVerify(statement, statement)
	if err == nil {
		return text, nil
	}
	adapted := proto.CloneOf(statement)
	adaptToDeparser(adapted)
	return deparseAndVerify(adapted, statement)
}

// adaptToDeparser makes the deparser enclose each left operand within message that is an operation or a subquery. It omits
// the parentheses of (a IN (1)) IN (true), which the parser needs. It also quotes the names that the deparser prints unchanged.
func adaptToDeparser(message proto.Message) {
	_ = VisitChildren(message, func(child proto.Message) error {
		adaptToDeparser(child)
		return nil
	})
	var operand *ast.Node
	switch message := message.(type) {
	case *ast.A_Expr:
		operand = message.Lexpr
	case *ast.SubLink:
		operand = message.Testexpr
	case *ast.NamedArgExpr:
		message.Name = types.QuoteIdentifier(message.Name)
	case *ast.WindowDef:
		if message.Name != "" {
			message.Name = types.QuoteIdentifier(message.Name)
		}
	case *ast.JoinExpr:
		if alias := message.JoinUsingAlias; alias != nil {
			alias.Aliasname = types.QuoteIdentifier(alias.Aliasname)
		}
	}
	if operand.GetAExpr() != nil || operand.GetSubLink() != nil {
		operand.Node = &ast.Node_AIndirection{AIndirection: &ast.A_Indirection{Arg: &ast.Node{Node: operand.Node}}}
	}
}

// deparseAndVerify returns the text of printed, which must parse to statement.
func deparseAndVerify(printed, statement *ast.Node) (string, error) {
	text, err := oliphant.Deparse(&ast.ParseResult{Stmts: []*ast.RawStmt{{Stmt: printed}}})
	if err != nil {
		return "", sqlerr.NewUnsupported("storing this expression").WithDetail("%v", err)
	}
	if parsed, err := parser.ParseOne(text); err != nil || parsed == nil || !proto.Equal(clearLocations(parsed), clearLocations(proto.CloneOf(statement))) {
		return "", sqlerr.NewUnsupported("storing this expression").WithDetail("It would be stored as: %s", text)
	}
	return text, nil
}

// DeparseExpression returns the SQL text of a scalar expression.
func DeparseExpression(expression *ast.Node) (string, error) {
	text, err := DeparseStatement(NewSelect([]*ast.Node{oliphant.MakeResTargetNodeWithVal(expression, 0)}))
	return strings.TrimPrefix(text, "SELECT "), err
}

// EncodeSyntax returns a key that two syntax trees share only if they are equal apart from their positions in the source text.
func EncodeSyntax(root *ast.Node) (string, error) {
	data, err := proto.MarshalOptions{Deterministic: true}.Marshal(clearLocations(proto.CloneOf(root)))
	return string(data), err
}

// NewSelect returns the syntax tree of SELECT targets FROM from.
func NewSelect(targets []*ast.Node, from ...*ast.Node) *ast.Node {
	return &ast.Node{Node: &ast.Node_SelectStmt{SelectStmt: &ast.SelectStmt{
		TargetList: targets, FromClause: from, Op: ast.SetOperation_SETOP_NONE, LimitOption: ast.LimitOption_LIMIT_OPTION_DEFAULT,
	}}}
}

// clearLocations removes the positions in the source text from message, and returns it. It also removes the repeated sources, which
// VisitChildren omits.
func clearLocations(message proto.Message) proto.Message {
	if hasRepeatedSource(message) {
		message.(*ast.MultiAssignRef).Source = nil
	}
	reflected := message.ProtoReflect()
	reflected.Range(func(field protoreflect.FieldDescriptor, _ protoreflect.Value) bool {
		if name := string(field.Name()); strings.HasSuffix(name, "location") || strings.HasSuffix(name, "list_start") || strings.HasSuffix(name, "list_end") {
			reflected.Clear(field)
		}
		return true
	})
	_ = VisitChildren(message, func(child proto.Message) error {
		clearLocations(child)
		return nil
	})
	return message
}

// hasRepeatedSource reports whether message is the value of a later column in SET (a, b) = source. Each column has a copy of source,
// but the compiler and the deparser read only the first.
func hasRepeatedSource(message proto.Message) bool {
	reference, _ := message.(*ast.MultiAssignRef)
	return reference.GetColno() > 1
}

// VisitChildren calls visit for each message directly within message, except a repeated source, and stops at the first error.
func VisitChildren(message proto.Message, visit func(child proto.Message) error) error {
	if hasRepeatedSource(message) {
		return nil
	}
	var children []proto.Message
	message.ProtoReflect().Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		if field.Message() != nil && field.IsList() {
			for index := range value.List().Len() {
				// A list can hold nil, as for a function in FROM without column definitions.
				if item := value.List().Get(index).Message(); item.IsValid() {
					children = append(children, item.Interface())
				}
			}
		} else if field.Message() != nil {
			children = append(children, value.Message().Interface())
		}
		return true
	})
	for _, child := range children {
		if err := visit(child); err != nil {
			return err
		}
	}
	return nil
}
