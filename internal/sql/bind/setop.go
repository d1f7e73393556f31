package bind

import (
	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/sql/failure"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/tree"
	"spate/internal/sql/types"
)

var setOperators = map[ast.SetOperation]tree.SetOperator{
	ast.SetOperation_SETOP_UNION: tree.UnionOperator, ast.SetOperation_SETOP_INTERSECT: tree.IntersectOperator, ast.SetOperation_SETOP_EXCEPT: tree.ExceptOperator,
}

// bindSetColumns gives q the columns of the set operation statement over left and right.
func (s *scope) bindSetColumns(q *tree.Query, statement *ast.SelectStmt, left, right *tree.Query) *tree.SetOperation {
	operator := setOperators[statement.Op]
	name := string(operator)
	switch {
	case len(statement.LockingClause) > 0 || left.Locks != nil || right.Locks != nil:
		panic(failure.New(sqlerr.FeatureNotSupported, "FOR UPDATE is not allowed with UNION/INTERSECT/EXCEPT"))
	case len(left.Columns) != len(right.Columns):
		panic(failure.New(sqlerr.SyntaxError, "each %s query must have the same number of columns", name))
	}
	fields := make([]types.Field, len(left.Columns))
	for index := range fields {
		values, common := s.coerceToCommonType(name, []*tree.Expression{left.Columns[index].Value, right.Columns[index].Value})
		fields[index] = types.Field{Name: left.Columns[index].Name, Type: common}
		if !statement.All || statement.Op != ast.SetOperation_SETOP_UNION {
			s.requireOrdered(values[0].WithType(common), "equality")
		}
	}
	q.Columns, _ = s.newSlotColumns(fields)
	return &tree.SetOperation{
		Operator: operator, KeepsDuplicates: statement.All, Outputs: tree.GetValues(q.Columns),
		Left: tree.SetArm{Query: left, Assignments: s.assignColumns(left, q.Columns)}, Right: tree.SetArm{Query: right, Assignments: s.assignColumns(right, q.Columns)},
	}
}

func (s *scope) bindSetOperation(q *tree.Query, statement *ast.SelectStmt, left, right *tree.Query) {
	source := s.bindSetColumns(q, statement, left, right)
	q.From = &tree.FromNode{Source: source, Provides: tree.GetInputs(source.Outputs...), Requires: q.Level.OuterInputs}
}

func (s *scope) bindSetOrder(q *tree.Query, statement *ast.SelectStmt) {
	s.relations = []*relation{{columns: q.Columns}}
	q.Order = s.inClause("ORDER BY of a set operation", 0).bindOrder(q, statement.SortClause)
	for _, key := range q.Order {
		if key.Value.Kind != tree.SlotKind {
			panic(failure.Failure{Err: sqlerr.New(sqlerr.FeatureNotSupported, "invalid UNION/INTERSECT/EXCEPT ORDER BY clause").
				WithDetail("Only result column names can be used, not expressions or functions.")})
		}
	}
	s.relations = nil
}
