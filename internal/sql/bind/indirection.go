package bind

import (
	"math"
	"slices"

	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/base/collect"
	"spate/internal/sql/builtin"
	"spate/internal/sql/failure"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/tree"
	"spate/internal/sql/types"
)

// applyIndirection applies subscripts and field selections to e.
func (s *scope) applyIndirection(e *tree.Expression, steps []*ast.Node) *tree.Expression {
	for len(steps) > 0 {
		count := slices.IndexFunc(steps, func(node *ast.Node) bool { return node.GetAIndices() == nil })
		switch {
		case count == 0 && steps[0].GetAStar() != nil:
			panic(failure.NewUnsupported(`row expansion via "*" here`))
		case count == 0:
			s.recordFieldSelection(e.ValueType, steps[0].GetString_())
			e, steps = selectField(e, steps[0].GetString_().GetSval()), steps[1:]
		case count < 0:
			return s.applySubscripts(e, steps)
		default:
			e, steps = s.applySubscripts(e, steps[:count]), steps[count:]
		}
	}
	return e
}

func selectField(record *tree.Expression, name string) *tree.Expression {
	index := record.ValueType.FindField(name)
	switch {
	case record.ValueType.Kind != types.KindRecord:
		panic(failure.New(sqlerr.WrongObjectType, "column notation .%s applied to type %s, which is not a composite type",
			name, record.ValueType.GetSQLName()))
	case index < 0:
		panic(failure.New(sqlerr.UndefinedColumn, `column "%s" not found in data type %s`, name, record.ValueType.GetSQLName()))
	}
	return tree.NewFieldSelection(record, index)
}

func (s *scope) bindSubscript(node *ast.Node, omitted int64) *tree.Expression {
	if node == nil {
		return tree.NewConstant(types.NewInt(omitted), types.Int8)
	}
	return s.coerceArgument(s.bind(node), types.Int4, "an array subscript")
}

func (s *scope) applySubscripts(container *tree.Expression, steps []*ast.Node) *tree.Expression {
	isSlice := slices.ContainsFunc(steps, func(node *ast.Node) bool { return node.GetAIndices().IsSlice })
	switch {
	case container.ValueType.Is(types.JSONB) && !isSlice:
		path := collect.Map(steps, func(node *ast.Node) *tree.Expression { return s.bindJSONSubscript(node.GetAIndices().Uidx) })
		return s.applyOperator("#>", container, s.newArray(types.Text.GetArrayType(), path), -1)
	case container.ValueType.Is(types.Name) && !isSlice && len(steps) == 1:
		return tree.NewOperation(tree.NameElementKind, types.Char, container, s.bindSubscript(steps[0].GetAIndices().Uidx, 0))
	case container.ValueType.Element == nil:
		panic(failure.New(sqlerr.DatatypeMismatch, "cannot subscript type %s because it does not support subscripting", container.ValueType.GetSQLName()))
	}
	var lowers, uppers []*tree.Expression
	for _, node := range steps {
		indices := node.GetAIndices()
		if indices.IsSlice {
			lowers = append(lowers, s.bindSubscript(indices.Lidx, math.MinInt64))
		} else if isSlice {
			lowers = append(lowers, s.bindSubscript(nil, 1))
		}
		uppers = append(uppers, s.bindSubscript(indices.Uidx, math.MaxInt64))
	}
	kind, resultType := tree.ElementKind, container.ValueType.Element
	if isSlice {
		kind, resultType = tree.SliceKind, getArrayType(resultType)
	}
	return s.foldConstants(tree.NewOperation(kind, resultType, slices.Concat([]*tree.Expression{container}, lowers, uppers)...))
}

func (s *scope) bindJSONSubscript(node *ast.Node) *tree.Expression {
	subscript := s.resolveUnknown(s.bind(node))
	if !builtin.CanCast(subscript.ValueType, types.Int4, builtin.Implicit) && !builtin.CanCast(subscript.ValueType, types.Text, builtin.Implicit) {
		panic(failure.New(sqlerr.DatatypeMismatch, "subscript type %s is not supported", subscript.ValueType.GetSQLName()))
	}
	return s.coerce(subscript, types.Text, builtin.Assignment)
}
