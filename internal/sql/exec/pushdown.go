package exec

import (
	"slices"

	"spate/internal/kv"
	"spate/internal/kv/row"
	"spate/internal/sql/builtin"
	"spate/internal/sql/plan"
	"spate/internal/sql/table"
	"spate/internal/sql/tree"
	"spate/internal/sql/types"
)

// maxPushedListLength bounds the comparisons per row at the owner. A longer list excludes no row there.
const maxPushedListLength = 64

func isFieldCondition(condition plan.PushedCondition) bool { return !condition.IsInKey }

// evaluateList accepts every row after an error, which the executor then meets.
func (f *Frame) evaluateList(c plan.PushedCondition) row.Condition {
	array, err := f.Evaluate(c.List)
	values := array.Elements()
	hasOtherKind := func(value types.Value) bool { return !value.IsNull() && value.Kind() != c.Column.Type.Kind }
	if err != nil || len(values) > maxPushedListLength || slices.ContainsFunc(values, hasOtherKind) {
		return table.EncodeCondition(c.Column, types.Null, row.Less|row.Equal|row.Greater|row.IsNull)
	}
	return table.EncodeListCondition(c.Column, values)
}

// evaluateConditions sets the conditions of s.request. isEmpty is set if no row can match, and with an error.
func (s *scanState) evaluateConditions(f *Frame, conditions []plan.PushedCondition) (isEmpty bool, err error) {
	request := &s.request
	request.Conditions, request.KeyConditions, s.operandBuffer = request.Conditions[:0], request.KeyConditions[:0], s.operandBuffer[:0]
	for _, pushed := range conditions {
		if pushed.List != nil {
			request.Conditions = append(request.Conditions, f.evaluateList(pushed))
			continue
		}
		value := types.Null
		if pushed.Value != nil {
			value, err = f.Evaluate(pushed.Value)
			if err != nil || value.IsNull() {
				return true, err
			}
		}
		if pushed.IsInKey {
			s.addKeyConditions(pushed, value)
			continue
		}
		request.Conditions = append(request.Conditions, table.EncodeCondition(pushed.Column, value, pushed.Accepted))
	}
	return false, nil
}

// addKeyConditions expresses pushed by comparisons of encoded elements, in which NULL is the greatest value.
func (s *scanState) addKeyConditions(pushed plan.PushedCondition, value types.Value) {
	add := func(operand types.Value, accepted builtin.Ordering) {
		if pushed.IsDescending {
			accepted = tree.CommuteOrdering(accepted)
		}
		start := len(s.operandBuffer)
		s.operandBuffer = types.AppendKey(s.operandBuffer, operand, pushed.IsDescending)
		condition := kv.KeyCondition{Element: pushed.Element, Operand: slices.Clip(s.operandBuffer[start:]), Accepted: row.Ordering(accepted)}
		s.request.KeyConditions = append(s.request.KeyConditions, condition)
	}
	if pushed.Value != nil {
		add(value, builtin.Ordering(pushed.Accepted))
	}
	if pushed.Accepted == row.IsNull {
		add(types.Null, builtin.Equal)
	} else if pushed.Accepted&row.Greater != 0 && !pushed.Column.NotNull {
		add(types.Null, builtin.Less)
	}
}

// evaluateRowFilter stops at a NULL or an error, which the statement's own filter then meets.
func (s *scanState) evaluateRowFilter(f *Frame, filter []plan.PushedCondition) []row.Condition {
	_, _ = s.evaluateConditions(f, filter)
	return s.request.Conditions
}

// getPointOptions is getOptions with the lock filter.
func (s *scanner) getPointOptions(f *Frame, state *scanState) kv.ReadOptions {
	options := s.getOptions(f)
	if s.LockFilter != nil {
		options.Filter = state.evaluateRowFilter(f, s.LockFilter)
	}
	return options
}
