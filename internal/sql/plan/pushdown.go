package plan

import (
	"slices"

	"spate/internal/kv"
	"spate/internal/kv/row"
	"spate/internal/sql/catalog"
	"spate/internal/sql/table"
	"spate/internal/sql/tree"
)

// PushedCondition is a conjunct that the owner of an index evaluates. Rows that fail it cause no conflict.
type PushedCondition struct {
	Column   *catalog.Column
	Accepted row.Ordering
	// Value is nil in a test for NULL.
	Value *tree.Expression
	// List, unless it is nil, replaces accepted and value. The executor tests its conjunct too.
	List *tree.Expression
	// If IsInKey, column is the key element at index element, and otherwise a field.
	IsInKey, IsDescending bool
	Element               int
}

func (p *accessPath) pushCondition(source *tree.TableSource, conjunct *tree.Expression) (condition PushedCondition, isPushed bool) {
	if found := tree.ListRestrictions([]*tree.Expression{conjunct}, source.Slots); found != nil {
		condition = PushedCondition{Column: source.GetColumn(found[0].Operand), Accepted: row.Ordering(found[0].Accepted), Value: found[0].Value}
	} else if conjunct.Kind == tree.IsNullKind {
		condition = PushedCondition{Column: source.GetColumn(conjunct.Arguments[0]), Accepted: row.IsNull}
	} else if conjunct.Kind == tree.IsNotNullKind {
		condition = PushedCondition{Column: source.GetColumn(conjunct.Arguments[0]), Accepted: row.Less | row.Equal | row.Greater}
	}
	return p.locateColumn(source, condition)
}

// locateColumn completes condition for the position of its column in the index of p.
func (p *accessPath) locateColumn(source *tree.TableSource, condition PushedCondition) (_ PushedCondition, isPushed bool) {
	if condition.Column == nil || table.CanFilter(p.Index.Index, condition.Column) {
		return condition, condition.Column != nil
	}
	condition.Element = slices.IndexFunc(p.Index.Elements, func(element tree.SortKey) bool { return source.GetColumn(element.Value) == condition.Column })
	if condition.Element < 0 {
		hasSameKind := condition.Value == nil || condition.Value.ValueType.Kind == condition.Column.Type.Kind
		return condition, hasSameKind && table.CanCompare(p.Index.Index, condition.Column)
	}
	condition.IsInKey, condition.IsDescending = true, p.Index.Elements[condition.Element].IsDescending
	return condition, true
}

// pushList returns a condition on a column that conjunct implies, if that is IN or = ANY with a list of constants and parameters.
func (p *accessPath) pushList(source *tree.TableSource, conjunct *tree.Expression) (condition PushedCondition, isPushed bool) {
	operands, list := conjunct.GetMembership()
	if list == nil || len(operands) != 1 || len(list.Inputs) > 0 || conjunct.GetSemiJoin() != nil || conjunct.IsCostly || conjunct.IsVolatile() {
		return PushedCondition{}, false
	}
	condition = PushedCondition{Column: source.GetColumn(operands[0]), List: list}
	if condition.Column != nil && table.CanCompare(p.Index.Index, condition.Column) {
		return condition, true
	}
	return p.locateColumn(source, condition)
}

// lockOnRead makes s, which reads whole primary keys, take lock on the rows that pass its filter.
func (p *planner) lockOnRead(s *TableScan, lock *tree.RowLock) {
	s.Options = getLockOptions(lock, s.Decoder)
	s.LockFilter = p.newLockFilter(lock, s.Filter)
}

// newLockFilter returns those of conjuncts that the owner of a row can evaluate before it grants lock.
func (p *planner) newLockFilter(lock *tree.RowLock, conjuncts []*tree.Expression) []PushedCondition {
	if !lock.IsExclusive() || lock.Wait == kv.Skip {
		return nil
	}
	return p.newRowFilter(lock.Source, conjuncts)
}

// newRowFilter returns those of conjuncts that can be the kv.ReadOptions.Filter of a read by primary key.
func (p *planner) newRowFilter(source *tree.TableSource, conjuncts []*tree.Expression) (filter []PushedCondition) {
	primary := accessPath{Index: p.listIndexes(source)[0]}
	for _, conjunct := range conjuncts {
		condition, isPushed := primary.pushCondition(source, conjunct)
		if isPushed && !condition.IsInKey && (condition.Value == nil || condition.Value.IsKnownAtStart()) {
			filter = append(filter, condition)
		}
	}
	return filter
}
