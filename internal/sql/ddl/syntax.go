package ddl

import (
	"slices"

	"github.com/sqlc-dev/oliphant"
	"github.com/sqlc-dev/oliphant/ast"
	"google.golang.org/protobuf/proto"

	"spate/internal/sql/catalog"
	"spate/internal/sql/parser"
	"spate/internal/sql/types"
)

// visitTree calls visit for message and then for its descendants.
func visitTree(message proto.Message, visit func(message proto.Message) error) error {
	if err := visit(message); err != nil {
		return err
	}
	return catalog.VisitChildren(message, func(child proto.Message) error { return visitTree(child, visit) })
}

// visitRelations calls visit for each RangeVar node in a FROM clause that names no common table
// expression. visit may replace the contents of the node.
func visitRelations(message proto.Message, tableExpressions []string, visit func(node *ast.Node) error) error {
	switch message := message.(type) {
	case *ast.LockingClause, *ast.WithClause:
		return nil
	case *ast.Node:
		if relation := message.GetRangeVar(); relation != nil {
			if relation.Schemaname == "" && slices.Contains(tableExpressions, relation.Relname) {
				return nil
			}
			return visit(message)
		}
	case interface{ GetWithClause() *ast.WithClause }:
		outerCount := len(tableExpressions)
		for _, node := range message.GetWithClause().GetCtes() {
			tableExpressions = append(slices.Clip(tableExpressions), node.GetCommonTableExpr().Ctename)
		}
		for index, node := range message.GetWithClause().GetCtes() {
			visible := tableExpressions
			if !message.GetWithClause().Recursive {
				visible = visible[:outerCount+index]
			}
			if err := visitRelations(node, visible, visit); err != nil {
				return err
			}
		}
	}
	return catalog.VisitChildren(message, func(child proto.Message) error { return visitRelations(child, tableExpressions, visit) })
}

// newNameNodes returns a dotted name. Empty parts are omitted.
func newNameNodes(names ...string) []*ast.Node {
	var nodes []*ast.Node
	for _, name := range names {
		if name != "" {
			nodes = append(nodes, oliphant.MakeStrNode(name))
		}
	}
	return nodes
}

func newColumnNode(name string) *ast.Node { return oliphant.MakeColumnRefNode(newNameNodes(name), 0) }

// getLastName returns the last part of a dotted name, or "" if that is a star.
func getLastName(nodes []*ast.Node) string {
	_, name := catalog.SplitName(parser.GetNames(nodes))
	return name
}

// applyCollation returns the type of a column that is declared with clause, which may be nil.
func applyCollation(columnType *types.Type, clause *ast.CollateClause) (*types.Type, error) {
	if clause == nil {
		return columnType, nil
	}
	return columnType.ApplyCollateClause(getLastName(clause.Collname), 0)
}

// listNodes returns root and those of its descendants that have type T, each before its own descendants.
func listNodes[T proto.Message](root proto.Message) (nodes []T) {
	_ = visitTree(root, func(message proto.Message) error {
		if node, ok := message.(T); ok {
			nodes = append(nodes, node)
		}
		return nil
	})
	return nodes
}

func newCastNode(argument *ast.Node, target *ast.TypeName) *ast.Node {
	return &ast.Node{Node: &ast.Node_TypeCast{TypeCast: &ast.TypeCast{Arg: argument, TypeName: target}}}
}
