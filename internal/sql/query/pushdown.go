package query

import (
	"slices"

	"spate/internal/kv"
	"spate/internal/kv/row"
	"spate/internal/sql/builtin"
	"spate/internal/sql/catalog"
	"spate/internal/sql/table"
	"spate/internal/sql/tree"
	"spate/internal/sql/types"
)

// pushedCondition is a conjunct that the owner of an index evaluates. Rows that fail it cause no conflict.
type pushedCondition struct {
	column   *catalog.Column
	accepted row.Ordering
	// value is nil in a test for NULL.
	value *tree.Expression
	// list, unless it is nil, replaces accepted and value. The executor tests its conjunct too.
	list *membership
	// If isInKey, column is the key element at index element, and otherwise a field.
	isInKey, isDescending bool
	element               int
}

func isFieldCondition(condition pushedCondition) bool { return !condition.isInKey }

func (p *accessPath) pushCondition(source *tree.TableSource, conjunct *tree.Expression) (condition pushedCondition, isPushed bool) {
	if found := tree.ListRestrictions([]*tree.Expression{conjunct}, source.Slots); found != nil {
		condition = pushedCondition{column: source.GetColumn(found[0].Operand), accepted: row.Ordering(found[0].Accepted), value: found[0].Value}
	} else if conjunct.Kind == tree.IsNullKind {
		condition = pushedCondition{column: source.GetColumn(conjunct.Arguments[0]), accepted: row.IsNull}
	} else if conjunct.Kind == tree.IsNotNullKind {
		condition = pushedCondition{column: source.GetColumn(conjunct.Arguments[0]), accepted: row.Less | row.Equal | row.Greater}
	}
	return p.locateColumn(source, condition)
}

// locateColumn completes condition for the position of its column in the index of p.
func (p *accessPath) locateColumn(source *tree.TableSource, condition pushedCondition) (_ pushedCondition, isPushed bool) {
	if condition.column == nil || table.CanFilter(p.index.Index, condition.column) {
		return condition, condition.column != nil
	}
	condition.element = slices.IndexFunc(p.index.Elements, func(element tree.SortKey) bool { return source.GetColumn(element.Value) == condition.column })
	if condition.element < 0 {
		hasSameKind := condition.value == nil || condition.value.ValueType.Kind == condition.column.Type.Kind
		return condition, hasSameKind && table.CanCompare(p.index.Index, condition.column)
	}
	condition.isInKey, condition.isDescending = true, p.index.Elements[condition.element].IsDescending
	return condition, true
}

// maxPushedListLength bounds the comparisons per row at the owner. A longer list excludes no row there.
const maxPushedListLength = 64

// pushList returns a condition on a field that conjunct implies, if that is IN or = ANY with a list of constants and parameters.
func (p *accessPath) pushList(source *tree.TableSource, conjunct *tree.Expression) (condition pushedCondition, isPushed bool) {
	list := newMembership(conjunct)
	if list == nil || len(list.operands) != 1 || len(list.inputs) > 0 || conjunct.GetSemiJoin() != nil || conjunct.IsCostly || conjunct.IsVolatile() {
		return pushedCondition{}, false
	}
	column := source.GetColumn(list.operands[0])
	return pushedCondition{column: column, list: list}, column != nil && table.CanCompare(p.index.Index, column)
}

// evaluateList accepts every row after an error, which the executor then meets.
func (c pushedCondition) evaluateList(f *frame) row.Condition {
	values, err := c.list.list(f)
	hasOtherKind := func(value types.Value) bool { return !value.IsNull() && value.Kind() != c.column.Type.Kind }
	if err != nil || len(values) > maxPushedListLength || slices.ContainsFunc(values, hasOtherKind) {
		return table.EncodeCondition(c.column, types.Null, row.Less|row.Equal|row.Greater|row.IsNull)
	}
	return table.EncodeListCondition(c.column, values)
}

// evaluateConditions sets the conditions of s.request. isEmpty is set if no row can match, and with an error.
func (s *scanState) evaluateConditions(f *frame, conditions []pushedCondition) (isEmpty bool, err error) {
	request := &s.request
	request.Conditions, request.KeyConditions, s.operandBuffer = request.Conditions[:0], request.KeyConditions[:0], s.operandBuffer[:0]
	for _, pushed := range conditions {
		if pushed.list != nil {
			request.Conditions = append(request.Conditions, pushed.evaluateList(f))
			continue
		}
		value := types.Null
		if pushed.value != nil {
			value, err = f.evaluate(pushed.value)
			if err != nil || value.IsNull() {
				return true, err
			}
		}
		if pushed.isInKey {
			s.addKeyConditions(pushed, value)
			continue
		}
		request.Conditions = append(request.Conditions, table.EncodeCondition(pushed.column, value, pushed.accepted))
	}
	return false, nil
}

// addKeyConditions expresses pushed by comparisons of encoded elements, in which NULL is the greatest value.
func (s *scanState) addKeyConditions(pushed pushedCondition, value types.Value) {
	add := func(operand types.Value, accepted builtin.Ordering) {
		if pushed.isDescending {
			accepted = tree.CommuteOrdering(accepted)
		}
		start := len(s.operandBuffer)
		s.operandBuffer = types.AppendKey(s.operandBuffer, operand, pushed.isDescending)
		condition := kv.KeyCondition{Element: pushed.element, Operand: slices.Clip(s.operandBuffer[start:]), Accepted: row.Ordering(accepted)}
		s.request.KeyConditions = append(s.request.KeyConditions, condition)
	}
	if pushed.value != nil {
		add(value, builtin.Ordering(pushed.accepted))
	}
	if pushed.accepted == row.IsNull {
		add(types.Null, builtin.Equal)
	} else if pushed.accepted&row.Greater != 0 && !pushed.column.NotNull {
		add(types.Null, builtin.Less)
	}
}

// lockOnRead makes s, which reads whole primary keys, take lock on the rows that pass its filter.
func (s *tableScan) lockOnRead(lock *tree.RowLock) {
	s.options = getLockOptions(lock, s.decoder)
	s.lockFilter = s.newLockFilter(lock, s.filter)
}

// newLockFilter returns those of conjuncts that the owner of a row can evaluate before it grants lock.
func (c *compiler) newLockFilter(lock *tree.RowLock, conjuncts []*tree.Expression) []pushedCondition {
	if !lock.IsExclusive() || lock.Wait == kv.Skip {
		return nil
	}
	return c.newRowFilter(lock.Source, conjuncts)
}

// newRowFilter returns those of conjuncts that can be the kv.ReadOptions.Filter of a read by primary key.
func (c *compiler) newRowFilter(source *tree.TableSource, conjuncts []*tree.Expression) (filter []pushedCondition) {
	primary := accessPath{index: c.listIndexes(source)[0]}
	for _, conjunct := range conjuncts {
		condition, isPushed := primary.pushCondition(source, conjunct)
		if isPushed && !condition.isInKey && (condition.value == nil || condition.value.IsKnownAtStart()) {
			filter = append(filter, condition)
		}
	}
	return filter
}

// evaluateRowFilter stops at a NULL or an error, which the statement's own filter then meets.
func (s *scanState) evaluateRowFilter(f *frame, filter []pushedCondition) []row.Condition {
	_, _ = s.evaluateConditions(f, filter)
	return s.request.Conditions
}

// getPointOptions is getOptions with the lock filter.
func (s *tableScan) getPointOptions(f *frame, state *scanState) kv.ReadOptions {
	options := s.getOptions(f)
	if s.lockFilter != nil {
		options.Filter = state.evaluateRowFilter(f, s.lockFilter)
	}
	return options
}
