package plan

import (
	"slices"

	"spate/internal/base/collect"
	"spate/internal/kv/tuning"
	"spate/internal/sql/builtin"
	"spate/internal/sql/catalog"
	"spate/internal/sql/tree"
)

// Escrow runs an update that adds to counters of one row as kv.Txn.Add, which does not exclude
// other transactions' additions. Every column that it changes is a counter, whose old value it never reads.
type Escrow struct {
	Target ChangeTarget
	// Key yields the primary key. Read, which may be nil, reads the other columns that the statement uses. ON CONFLICT has neither.
	Key, Read *TableScan
	Counters  []*Counter
	// Conditions holds the restrictions of WHERE on the old counters, and Checks those of CHECK on the new ones.
	Conditions, Checks []LinearComparison
	// Filter holds the conjuncts that read no counter.
	Filter []*tree.Expression
	// inputs holds the slots that the coordinator reads.
	inputs tree.SlotSet
}

// Counter is an assignment whose Value is linear in its Column.
type Counter struct {
	Column *catalog.Column
	Value  *Linear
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
			oneTimeFilters, _ := splitOneTimeFilters(m.Selection.From, conjuncts)
			return m.planOneTimeFilters(e.planSingle(locked), oneTimeFilters)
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
	if !slices.ContainsFunc(m.Assignments, func(a tree.Assignment) bool { return m.findCounter(a) != nil }) {
		return nil
	}
	key := m.newTableScan(m.Before, planRequest{conjuncts: conjuncts})
	if !key.Path.IsSingleKey() || !key.Path.Index.IsPrimary() {
		return nil
	}
	e := m.analyzeEscrow(key.Path.residual, needed)
	if e == nil {
		return nil
	}
	e.Key = key
	if e.inputs.Overlaps(m.Before.Slots) {
		keyConjuncts := collect.Filter(conjuncts, func(conjunct *tree.Expression) bool { return !slices.Contains(key.Path.residual, conjunct) })
		e.Read = m.newTableScan(m.Before, planRequest{conjuncts: keyConjuncts, needed: e.inputs})
		e.Read.Options.IsForUpdate = false // An update lock would exclude the other additions.
	}
	return e
}

// planEscrow returns the escrow form of ON CONFLICT DO UPDATE for a single row, or nil. Of the existing row, it knows only the primary key.
func (n *insertionPlanner) planEscrow(needed tree.SlotSet) *Escrow {
	if !n.isEnabled(tuning.Escrow) || !n.isEnabled(tuning.EscrowUpserts) || n.Candidate == n.After || len(n.Arbiters) != 1 ||
		!n.writer.AllowsUnlockedConflict(n.Arbiters[0]) || n.Source != nil || len(n.Rows) != 1 || n.LocksAfterChange ||
		n.mayChangeEarlier(&tree.RowLock{Source: n.Before}) {
		return nil
	}
	keySlots := collect.Map(n.writer.Table.Primary.Keys, func(key *catalog.IndexKey) int { return n.Before.Slots[key.Position] })
	e := n.analyzeEscrow(tree.SplitConjuncts(n.Condition), needed)
	if e == nil || slices.ContainsFunc(e.inputs.Intersect(n.Before.Slots), func(slot int) bool {
		return !slices.Contains(keySlots, slot) || !n.writer.Table.Columns[slot-n.Before.Slots[0]].Type.IsKeyDecodable()
	}) {
		return nil
	}
	return e
}

// analyzeEscrow returns nil unless the assignments qualify, with the conjuncts on their row.
func (m *modificationPlanner) analyzeEscrow(conjuncts []*tree.Expression, needed tree.SlotSet) *Escrow {
	e, z := &Escrow{Target: m.getTarget()}, &linearizer{source: m.Before}
	for _, a := range m.Assignments {
		counter := m.findCounter(a)
		if counter == nil || needed.Contains(a.Slot) {
			return nil
		}
		e.Counters, z.counters = append(e.Counters, counter), z.counters.Union(tree.SlotSet{m.Before.Slots[counter.Column.Position]})
	}
	z.variables = z.counters.Union(m.listVariables())
	conditions, filter := tree.SplitByInputs(conjuncts, z.counters)
	if e.Counters == nil || slices.ContainsFunc(filter, (*tree.Expression).IsVolatile) || !z.addComparisons(&e.Conditions, conditions) || !m.addChecks(e, z) {
		return nil
	}
	e.Filter, e.inputs = filter, tree.GetInputs(filter...)
	for _, c := range e.Counters {
		e.inputs = e.inputs.Union(c.Value.getInputs())
	}
	for _, c := range slices.Concat(e.Conditions, e.Checks) {
		e.inputs = e.inputs.Union(c.Difference.getInputs())
	}
	// Only RETURNING may read m.After, which the adder copies from m.Before after it has evaluated the filter.
	if e.inputs.Overlaps(m.After.Slots) {
		return nil
	}
	returned := collect.Map(m.After.GetPositions(needed), func(position int) int { return m.Before.Slots[position] })
	if e.inputs = e.inputs.Union(needed, returned); e.inputs.Overlaps(z.counters) {
		return nil
	}
	return e
}

// listVariables returns the slots of the columns that the owner of the row can use as a kv.Term.
func (m *modificationPlanner) listVariables() (slots tree.SlotSet) {
	for _, column := range m.writer.Table.Columns {
		if m.isEnabled(tuning.EscrowSums) && column.Type.IsFixedPoint() && m.writer.AllowsDelta(column) {
			slots = append(slots, m.Before.Slots[column.Position])
		}
	}
	return slots
}

// findDeltaColumn returns the target of a if a kv.Delta may change it, or nil.
func (m *modificationPlanner) findDeltaColumn(a tree.Assignment) *catalog.Column {
	if m.After.Slots.Contains(a.Slot) {
		if column := m.writer.Table.Columns[a.Slot-m.After.Slots[0]]; m.writer.AllowsDelta(column) {
			return column
		}
	}
	return nil
}

// findCounter returns a as a counter, or nil.
func (m *modificationPlanner) findCounter(a tree.Assignment) *Counter {
	column, sum := m.findDeltaColumn(a), a.Value
	if column == nil || !column.Type.IsFixedPoint() || !sum.Inputs.Contains(m.Before.Slots[column.Position]) {
		return nil
	}
	if sum.Kind == tree.CastKind && sum.Name == column.Type.String() { // The bounds of the delta do the range check of this cast.
		sum = sum.Arguments[0]
	}
	slots := tree.SlotSet{m.Before.Slots[column.Position]}
	value := (&linearizer{source: m.Before, counters: slots, variables: slots}).linearize(sum)
	// Without an addition it is no counter: applications use SET c = c to lock a row.
	if !slices.ContainsFunc(value.listNodes(), func(node *Linear) bool { return node.Operation == LinearSum || node.Operation == LinearDifference }) {
		return nil
	}
	return &Counter{Column: column, Value: value}
}

// addChecks adds to e the conjuncts of CHECK constraints that read a changed column, and reports whether they qualify. The others
// held before the update and still do.
func (m *modificationPlanner) addChecks(e *Escrow, z *linearizer) bool {
	for _, check := range m.writer.Table.Checks {
		bound := m.Definitions.BindStored(m.Before, &check.Expression)
		onCounters, _ := tree.SplitByInputs(tree.SplitConjuncts(bound), z.counters)
		// A routine must run as part of the stored expression, which limits its names, and not as part of the statement.
		callsRoutine := slices.ContainsFunc(onCounters, func(conjunct *tree.Expression) bool { return conjunct.IsCostly })
		if check.NotValid || bound.Volatility != builtin.Immutable || callsRoutine || !z.addComparisons(&e.Checks, onCounters) {
			return false
		}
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
