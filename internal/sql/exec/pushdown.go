package exec

import (
	"bytes"
	"slices"

	"spate/internal/base/collect"
	"spate/internal/kv"
	"spate/internal/kv/row"
	"spate/internal/sql/builtin"
	"spate/internal/sql/plan"
	"spate/internal/sql/table"
	"spate/internal/sql/tree"
	"spate/internal/sql/types"
)

// Each tracked read keeps a copy of its lists. So one of over maxPushedListLength values excludes no row at the owner, and those of
// over shortListLength do so only for the first longListBudget values that a scan sends in one execution, counted once per span.
const (
	maxPushedListLength = 1024
	shortListLength     = 64
	longListBudget      = 1 << 16
)

func isFieldCondition(condition plan.PushedCondition) bool { return !condition.IsInKey }

// addListCondition accepts every row after an error, which the executor then meets.
func (s *scanState) addListCondition(f *Frame, c plan.PushedCondition) {
	array, err := f.Evaluate(c.List)
	request, values := &s.request, array.Elements()
	if len(values) > shortListLength {
		s.longListValueCount += len(values) * max(1, len(s.prefixes))
	}
	hasOtherKind := func(value types.Value) bool { return !value.IsNull() && value.Kind() != c.Column.Type.Kind }
	isPushed := err == nil && (len(values) <= shortListLength || len(values) <= maxPushedListLength && s.longListValueCount <= longListBudget) &&
		!slices.ContainsFunc(values, hasOtherKind)
	switch {
	case isPushed && c.IsInKey:
		elements := collect.Map(values, func(value types.Value) []byte { return types.AppendKey(nil, value, c.IsDescending) })
		slices.SortFunc(elements, bytes.Compare)
		request.KeyConditions = append(request.KeyConditions, kv.KeyCondition{Element: c.Element, Operand: row.EncodeSortedList(elements), Accepted: row.Equal, IsList: true})
	case isPushed:
		request.Conditions = append(request.Conditions, table.EncodeListCondition(c.Column, values))
	case !c.IsInKey:
		request.Conditions = append(request.Conditions, table.EncodeCondition(c.Column, types.Null, row.Less|row.Equal|row.Greater|row.IsNull))
	}
}

// evaluateConditions sets the conditions of s.request. isEmpty is set if no row can match, and with an error.
func (s *scanState) evaluateConditions(f *Frame, conditions []plan.PushedCondition) (isEmpty bool, err error) {
	request := &s.request
	request.Conditions, request.KeyConditions, s.operandBuffer = request.Conditions[:0], request.KeyConditions[:0], s.operandBuffer[:0]
	for _, pushed := range conditions {
		if pushed.List != nil {
			s.addListCondition(f, pushed)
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
