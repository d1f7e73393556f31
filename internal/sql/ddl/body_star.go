package ddl

import (
	"cmp"
	"slices"

	"github.com/sqlc-dev/oliphant"
	"github.com/sqlc-dev/oliphant/ast"
	"google.golang.org/protobuf/proto"

	"spate/internal/sql/catalog"
)

// This file keeps a new column out of the stars of an SQL-standard body that no projection covers.

// dataChange is an INSERT, UPDATE, DELETE or MERGE.
type dataChange interface {
	GetRelation() *ast.RangeVar
	GetReturningClause() *ast.ReturningClause
}

// listInputs returns the parts of a body whose stars must keep their columns: all but those that can supply rows of the relation
// as its result.
func (q *storedQuery) listInputs() (inputs []proto.Message) {
	statements := q.root.GetList().GetItems()
	if !q.returnsRowType(q.definition.Function) || len(statements) == 0 {
		return []proto.Message{q.root}
	}
	add := func(nodes ...*ast.Node) {
		for _, node := range nodes {
			if node != nil {
				inputs = append(inputs, node)
			}
		}
	}
	add(statements[:len(statements)-1]...)
	for _, message := range listNodes[proto.Message](statements[len(statements)-1]) {
		switch message := message.(type) {
		case *ast.SelectStmt:
			add(message.WhereClause, message.HavingClause)
		case *ast.JoinExpr:
			add(message.Quals)
		case *ast.InsertStmt:
			add(message.SelectStmt, message.OnConflictClause.GetWhereClause())
			add(message.OnConflictClause.GetTargetList()...)
		case *ast.UpdateStmt:
			add(message.WhereClause)
			add(message.TargetList...)
		case *ast.DeleteStmt:
			add(message.WhereClause)
		case *ast.MergeStmt:
			add(message.JoinCondition)
			add(message.MergeWhenClauses...)
		}
	}
	return inputs
}

func (q *storedQuery) hasInputStar() bool {
	return slices.ContainsFunc(q.listInputs(), func(input proto.Message) bool { return len(listNodes[*ast.A_Star](input)) > 0 })
}

// expandInputStars lists the present columns in place of the stars of listInputs, or of a view with a function in FROM. keepsTables is set if
// the relation has got no projection.
func (q *storedQuery) expandInputStars(keepsTables bool) {
	// A function in FROM can take the row type from its arguments.
	hasFunction := len(listNodes[*ast.RangeFunction](q.root)) > 0
	if q.definition.Function == nil && !hasFunction {
		return
	}
	// The body must not come to depend on a column that is newer than itself.
	if owner, isTable := q.relation.(*catalog.Table); isTable && slices.ContainsFunc(owner.GetVisibleColumns(), q.isLaterColumn) {
		return
	}
	bindings, err := q.host.BindDefinition(q.schema, q.definition, q.root)
	if err != nil {
		return // Every call reports the error.
	}
	if q.definition.Function == nil {
		expandStars(q.root, bindings)
		return
	}
	rowType := catalog.GetDefinedType(q.relation)
	expandRowStar := func(node *ast.Node) (items []*ast.Node) {
		star := cmp.Or(node.GetResTarget().GetVal(), node)
		if starType := bindings.UnprojectedStars[star]; starType == nil || !starType.Is(rowType) {
			return []*ast.Node{node}
		}
		selection := star.GetAIndirection()
		if fields := star.GetColumnRef().GetFields(); selection == nil {
			selection = &ast.A_Indirection{Arg: oliphant.MakeColumnRefNode(fields[:len(fields)-1], 0), Indirection: fields[len(fields)-1:]}
		}
		for _, field := range rowType.Fields {
			item := newRowField(selection, catalog.ColumnName{Name: field.Name})
			if node.GetResTarget() != nil {
				item = oliphant.MakeResTargetNodeWithVal(item, 0)
			}
			items = append(items, item)
		}
		return items
	}
	// The argument of a star is copied, so the stars inside it come first.
	for _, input := range q.listInputs() {
		if keepsTables || hasFunction {
			expandStars(input, bindings)
		}
		for _, message := range slices.Backward(listNodes[proto.Message](input)) {
			if change, ok := message.(dataChange); ok && change.GetReturningClause() != nil && q.isRelation(change.GetRelation()) {
				outputs := &ast.SelectStmt{TargetList: change.GetReturningClause().Exprs}
				expandStars(outputs, bindings)
				expandListItems(outputs, expandRowStar)
				change.GetReturningClause().Exprs = outputs.TargetList
			}
			expandListItems(message, expandRowStar)
		}
	}
}
