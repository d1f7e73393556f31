package plan

import (
	"cmp"
	"slices"

	"spate/internal/base/collect"
	"spate/internal/kv/tuning"
	"spate/internal/sql/builtin"
	"spate/internal/sql/catalog"
	"spate/internal/sql/tree"
	"spate/internal/sql/types"
)

// Escrow runs an UPDATE that only adds to counters of one row as kv.Txn.Add, which does not exclude
// other transactions' additions. The statement never learns a counter's value.
type Escrow struct {
	Target ChangeTarget
	// Key yields the primary key. read, which may be nil, reads the other columns that the statement uses.
	Key, Read *TableScan
	Counters  []*Counter
	// Filter holds the conjuncts that read no counter.
	Filter []*tree.Expression
}

// Counter is one assignment column = column ± amount.
type Counter struct {
	Column        *catalog.Column
	Amount        *tree.Expression
	IsSubtraction bool
	// Conditions holds the restrictions of WHERE on the old value, and checks those of CHECK on the new one.
	Conditions, Checks []tree.Restriction
}

// Each row of an escrow UPDATE ... FROM takes a call, whereas locks are taken in batches. So the planner must expect at most
// maxExpectedAdditions rows, and an execution changes to locks after MaxJoinedAdditions.
const (
	maxExpectedAdditions = 64
	MaxJoinedAdditions   = 1000
)

// planEscrow returns the escrow form of the ordinary update locked, or else locked.
func (m *modificationPlanner) planEscrow(locked *Node, needed tree.SlotSet) *Node {
	if !m.isEnabled(tuning.Escrow) || m.LocksAfterChange || m.mayChangeEarlier(m.Selection.Locks[0]) {
		return locked
	}
	items, conjuncts := m.Selection.From.Flatten()
	if len(items) == 1 {
		if e := m.newEscrow(conjuncts, needed); e != nil {
			guards, _ := splitGuards(m.Selection.From, conjuncts)
			return m.planGuards(e.planSingle(locked), guards)
		}
		return locked
	}
	conjuncts, outerConjuncts := tree.SplitByInputs(conjuncts, m.Before.Slots)
	e, outer := m.newEscrow(conjuncts, needed), tree.NewJoin(tree.InnerJoin, outerConjuncts, items[1:]...)
	if e == nil || m.Selection.HasVolatilePart() || !m.isEnabled(tuning.JoinedEscrow) || m.estimateNode(outer, planRequest{}).rowCount > maxExpectedAdditions {
		return locked
	}
	return e.planJoined(m.planFrom(outer, planRequest{needed: needed.Union(tree.GetInputs(conjuncts...), tree.GetAssignmentInputs(m.Assignments))}), locked)
}

// newEscrow returns nil unless conjuncts give one row, and the statement qualifies. needed holds the slots that RETURNING reads.
func (m *modificationPlanner) newEscrow(conjuncts []*tree.Expression, needed tree.SlotSet) *Escrow {
	e, source := &Escrow{Target: m.getTarget()}, m.Before
	var counterSlots tree.SlotSet
	for _, a := range m.Assignments {
		added := m.findCounter(a)
		if added == nil || needed.Contains(a.Slot) {
			return nil
		}
		e.Counters, counterSlots = append(e.Counters, added), counterSlots.Union(tree.SlotSet{source.Slots[added.Column.Position]})
	}
	slices.SortFunc(e.Counters, func(a, b *Counter) int { return cmp.Compare(a.Column.ID, b.Column.ID) })
	e.Key = m.newTableScan(source, planRequest{conjuncts: conjuncts})
	if !e.Key.Path.IsSingleKey() || !e.Key.Path.Index.IsPrimary() {
		return nil
	}
	conditions, filter := tree.SplitByInputs(e.Key.Path.residual, counterSlots)
	checks, isValid := m.listChecks(counterSlots)
	if !isValid || slices.ContainsFunc(filter, (*tree.Expression).IsVolatile) ||
		!e.addRestrictions(conditions, counterSlots, func(c *Counter) *[]tree.Restriction { return &c.Conditions }) ||
		!e.addRestrictions(checks, counterSlots, func(c *Counter) *[]tree.Restriction { return &c.Checks }) {
		return nil
	}
	// RETURNING reads m.after, which is a copy of m.before.
	inputs := tree.GetInputs(filter...).Union(needed, collect.Map(m.After.GetPositions(needed), func(position int) int { return source.Slots[position] }))
	for _, c := range e.Counters {
		inputs = inputs.Union(c.Amount.Inputs)
		for _, r := range slices.Concat(c.Conditions, c.Checks) {
			inputs = inputs.Union(r.Value.Inputs)
		}
	}
	if inputs.Overlaps(counterSlots) {
		return nil
	}
	if inputs.Overlaps(source.Slots) {
		keyConjuncts := collect.Filter(conjuncts, func(conjunct *tree.Expression) bool { return !slices.Contains(e.Key.Path.residual, conjunct) })
		e.Read = m.newTableScan(source, planRequest{conjuncts: keyConjuncts, needed: inputs})
		e.Read.Options.IsForUpdate = false // An update lock would exclude the other additions.
	}
	e.Filter = filter
	return e
}

// findCounter returns a as a counter, or nil.
func (m *modificationPlanner) findCounter(a tree.Assignment) *Counter {
	if !m.After.Slots.Contains(a.Slot) {
		return nil
	}
	column, sum := m.writer.Table.Columns[a.Slot-m.After.Slots[0]], a.Value
	if sum.Kind == tree.CastKind && sum.Name == column.Type.String() { // The bounds of the delta do the range check of this cast.
		sum = sum.Arguments[0]
	}
	if !m.writer.AllowsDelta(column) || sum.Kind != tree.CallKind || sum.Name != "+" && sum.Name != "-" || len(sum.Arguments) != 2 ||
		!isExactNumber(sum) || sum.IsVolatile() {
		return nil
	}
	operand, amount := sum.Arguments[0], sum.Arguments[1]
	if sum.Name == "+" && m.Before.GetColumn(amount) == column {
		operand, amount = amount, operand
	}
	if m.Before.GetColumn(operand) != column || !isExactNumber(amount) {
		return nil
	}
	return &Counter{Column: column, Amount: amount, IsSubtraction: sum.Name == "-"}
}

func isExactNumber(e *tree.Expression) bool {
	return e.ValueType.IsInteger() || e.ValueType.Kind == types.KindNumeric
}

// listChecks returns the conjuncts of CHECK constraints that read counterSlots. The others held before
// the update and still do, which isValid confirms.
func (m *modificationPlanner) listChecks(counterSlots tree.SlotSet) (conjuncts []*tree.Expression, isValid bool) {
	for _, check := range m.writer.Table.Checks {
		bound := m.Definitions.BindStored(m.Before, &check.Expression)
		if check.NotValid || bound.Volatility != builtin.Immutable {
			return nil, false
		}
		reading, _ := tree.SplitByInputs(tree.SplitConjuncts(bound), counterSlots)
		conjuncts = append(conjuncts, reading...)
	}
	return conjuncts, true
}

// addRestrictions adds each of conjuncts to a list of its counter. It fails unless each is an interval.
func (e *Escrow) addRestrictions(conjuncts []*tree.Expression, counterSlots tree.SlotSet, getList func(c *Counter) *[]tree.Restriction) bool {
	for _, conjunct := range conjuncts {
		r, found := tree.FindRestriction(conjunct, counterSlots)
		if !found || r.Accepted == builtin.Less|builtin.Greater || !isExactNumber(r.Value) {
			return false
		}
		index := slices.IndexFunc(e.Counters, func(c *Counter) bool { return c.Column == e.Target.Change.Before.GetColumn(r.Operand) })
		if index < 0 {
			return false
		}
		list := getList(e.Counters[index])
		*list = append(*list, r)
	}
	return true
}

// planSingle returns the escrow update. locked is the ordinary update, which runs if Add cannot decide.
func (e *Escrow) planSingle(locked *Node) *Node {
	return newPlan("Escrow Update on "+e.Target.Writer.Table.Name, locked.Provides, &EscrowOperator{Update: e, Locked: locked}, locked)
}

// planJoined adds to the row that each row of outer identifies. If there are many, or Add cannot decide, locked updates the rest.
func (e *Escrow) planJoined(outer, locked *Node) *Node {
	return newPlan("Escrow Update on "+e.Target.Writer.Table.Name, locked.Provides, &JoinedEscrowOperator{Update: e, Outer: outer, Locked: locked}, outer, locked)
}
