package query

import (
	"cmp"
	"math"
	"slices"

	"spate/internal/base/collect"
	"spate/internal/kv"
	"spate/internal/kv/tuning"
	"spate/internal/sql/builtin"
	"spate/internal/sql/catalog"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/tree"
	"spate/internal/sql/types"
)

// escrow runs an UPDATE that only adds to counters of one row as kv.Txn.Add, which does not exclude
// other transactions' additions. The statement never learns a counter's value.
type escrow struct {
	*modificationPlanner
	// key yields the primary key. read, which may be nil, reads the other columns that the statement uses.
	key, read *tableScan
	counters  []*counter
	// filter holds the conjuncts that read no counter.
	filter []*tree.Expression
	state  stateKey[escrowState]
	// addedRows is compiler.changedRows if a join can yield a row twice, and otherwise nil.
	addedRows *stateKey[keyTable]
}

// counter is one assignment column = column ± amount.
type counter struct {
	column        *catalog.Column
	amount        *tree.Expression
	isSubtraction bool
	// conditions holds the restrictions of WHERE on the old value, and checks those of CHECK on the new one.
	conditions, checks []tree.Restriction
}

type escrowState struct {
	key    []byte
	deltas []kv.Delta
}

// Each row of an escrow UPDATE ... FROM takes a call, whereas locks are taken in batches. So the planner must expect at most
// maxExpectedAdditions rows, and an execution changes to locks after maxJoinedAdditions.
const (
	maxExpectedAdditions = 64
	maxJoinedAdditions   = 1000
)

// planEscrow returns the escrow form of the ordinary update locked, or else locked.
func (m *modificationPlanner) planEscrow(locked *plan, needed tree.SlotSet) *plan {
	if !m.isEnabled(tuning.Escrow) || m.LocksAfterChange || m.mayChangeEarlier(m.Selection.Locks[0]) {
		return locked
	}
	items, conjuncts := m.Selection.From.Flatten()
	if len(items) == 1 {
		if e := m.newEscrow(conjuncts, needed); e != nil {
			guards, _ := splitGuards(m.Selection.From, conjuncts)
			return m.planGuards(e.plan(locked), guards)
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
func (m *modificationPlanner) newEscrow(conjuncts []*tree.Expression, needed tree.SlotSet) *escrow {
	e, source := &escrow{modificationPlanner: m}, m.Before
	var counterSlots tree.SlotSet
	for _, a := range m.Assignments {
		added := m.findCounter(a)
		if added == nil || needed.Contains(a.Slot) {
			return nil
		}
		e.counters, counterSlots = append(e.counters, added), counterSlots.Union(tree.SlotSet{source.Slots[added.column.Position]})
	}
	slices.SortFunc(e.counters, func(a, b *counter) int { return cmp.Compare(a.column.ID, b.column.ID) })
	e.key = m.newTableScan(source, planRequest{conjuncts: conjuncts})
	if !e.key.path.isSingleKey() || !e.key.path.index.IsPrimary() {
		return nil
	}
	conditions, filter := tree.SplitByInputs(e.key.path.residual, counterSlots)
	checks, isValid := m.listChecks(counterSlots)
	if !isValid || slices.ContainsFunc(filter, (*tree.Expression).IsVolatile) ||
		!e.addRestrictions(conditions, counterSlots, func(c *counter) *[]tree.Restriction { return &c.conditions }) ||
		!e.addRestrictions(checks, counterSlots, func(c *counter) *[]tree.Restriction { return &c.checks }) {
		return nil
	}
	// RETURNING reads m.after, which is a copy of m.before.
	inputs := tree.GetInputs(filter...).Union(needed, collect.Map(m.After.GetPositions(needed), func(position int) int { return source.Slots[position] }))
	for _, c := range e.counters {
		inputs = inputs.Union(c.amount.Inputs)
		for _, r := range slices.Concat(c.conditions, c.checks) {
			inputs = inputs.Union(r.Value.Inputs)
		}
	}
	if inputs.Overlaps(counterSlots) {
		return nil
	}
	if inputs.Overlaps(source.Slots) {
		keyConjuncts := collect.Filter(conjuncts, func(conjunct *tree.Expression) bool { return !slices.Contains(e.key.path.residual, conjunct) })
		e.read = m.newTableScan(source, planRequest{conjuncts: keyConjuncts, needed: inputs})
		e.read.options.IsForUpdate = false // An update lock would exclude the other additions.
	}
	e.filter, e.state = filter, newState[escrowState](m.compiler)
	return e
}

// findCounter returns a as a counter, or nil.
func (m *modificationPlanner) findCounter(a tree.Assignment) *counter {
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
	return &counter{column: column, amount: amount, isSubtraction: sum.Name == "-"}
}

func isExactNumber(e *tree.Expression) bool {
	return e.ValueType.IsInteger() || e.ValueType.Kind == types.KindNumeric
}

// listChecks returns the conjuncts of CHECK constraints that read counterSlots. The others held before
// the update and still do, which isValid confirms.
func (m *modificationPlanner) listChecks(counterSlots tree.SlotSet) (conjuncts []*tree.Expression, isValid bool) {
	for _, check := range m.writer.Table.Checks {
		bound := m.BindStored(m.Before, &check.Expression)
		if check.NotValid || bound.Volatility != builtin.Immutable {
			return nil, false
		}
		reading, _ := tree.SplitByInputs(tree.SplitConjuncts(bound), counterSlots)
		conjuncts = append(conjuncts, reading...)
	}
	return conjuncts, true
}

// addRestrictions adds each of conjuncts to a list of its counter. It fails unless each is an interval.
func (e *escrow) addRestrictions(conjuncts []*tree.Expression, counterSlots tree.SlotSet, getList func(c *counter) *[]tree.Restriction) bool {
	for _, conjunct := range conjuncts {
		r, found := tree.FindRestriction(conjunct, counterSlots)
		if !found || r.Accepted == builtin.Less|builtin.Greater || !isExactNumber(r.Value) {
			return false
		}
		index := slices.IndexFunc(e.counters, func(c *counter) bool { return c.column == e.Before.GetColumn(r.Operand) })
		if index < 0 {
			return false
		}
		list := getList(e.counters[index])
		*list = append(*list, r)
	}
	return true
}

// narrowInterval intersects interval with restrictions. isValid is false if a value is NULL or is no multiple of the
// column's unit, or if the result is empty.
func (c *counter) narrowInterval(f *frame, interval kv.Interval, restrictions []tree.Restriction) (_ kv.Interval, isValid bool, _ error) {
	for _, r := range restrictions {
		value, err := f.evaluate(r.Value)
		bound, isExact := c.column.Type.CountUnits(value)
		if err != nil || !isExact || bound == math.MinInt64 || bound == math.MaxInt64 {
			return interval, false, err
		}
		margin := int64(1)
		if r.Accepted&builtin.Equal != 0 {
			margin = 0
		}
		if r.Accepted&builtin.Less == 0 {
			interval.Min = max(interval.Min, bound+margin)
		}
		if r.Accepted&builtin.Greater == 0 {
			interval.Max = min(interval.Max, bound-margin)
		}
	}
	return interval, interval.Min <= interval.Max, nil
}

// evaluateDelta leaves every unusual case to the locked update by returning false.
func (c *counter) evaluateDelta(f *frame) (delta kv.Delta, isValid bool, _ error) {
	amount, err := f.evaluate(c.amount)
	unitCount, isExact := c.column.Type.CountUnits(amount)
	if err != nil || !isExact || unitCount == math.MinInt64 {
		return delta, false, err
	}
	delta.Column, delta.Amount = c.column.ID, unitCount
	if c.isSubtraction {
		delta.Amount = -delta.Amount
	}
	if delta.Condition, isValid, err = c.narrowInterval(f, kv.Interval{Min: math.MinInt64, Max: math.MaxInt64}, c.conditions); !isValid {
		return delta, false, err
	}
	delta.Bounds.Min, delta.Bounds.Max = c.column.Type.GetUnitRange()
	delta.Bounds, isValid, err = c.narrowInterval(f, delta.Bounds, c.checks)
	return delta, isValid, err
}

// plan returns the escrow update. locked is the ordinary update, which runs if Add cannot decide.
func (e *escrow) plan(locked *plan) *plan {
	return newPlan("Escrow Update on "+e.writer.Table.Name, locked.provides, func(next step) step {
		return e.link(next, e.build(locked, next))
	}, locked)
}

// planJoined adds to the row that each row of outer identifies. If there are many, or Add cannot decide, locked updates the rest.
func (e *escrow) planJoined(outer, locked *plan) *plan {
	return newPlan("Escrow Update on "+e.writer.Table.Name, locked.provides, func(next step) step {
		needsLocks, rowCount := newStopSignal(), e.AllocateSlots(1)
		runLocked := e.build(locked, next)
		e.addedRows = e.changedRows
		add := e.link(next, func(*frame) error { return needsLocks })
		run := e.build(outer, func(f *frame) error {
			f.slots[rowCount] = types.NewInt(f.slots[rowCount].Int() + 1)
			if f.slots[rowCount].Int() > maxJoinedAdditions {
				return needsLocks
			}
			return add(f)
		})
		return func(f *frame) error {
			if err := run(f); err == nil || ignoreSignal(err, needsLocks) != nil {
				return err
			}
			return runLocked(f)
		}
	}, outer, locked)
}

// link returns the step that adds to one row and calls next, or calls fallback if Add cannot decide.
func (e *escrow) link(next, fallback step) step {
	run := newFilter(e.filter, func(f *frame) error {
		result, err := e.addOnce(f)
		switch {
		case err != nil || result == kv.NotMatched:
			return err
		case result == kv.NeedsLock:
			return fallback(f)
		}
		copy(f.getRange(e.After.Slots), f.getRange(e.Before.Slots))
		return next(f)
	})
	if e.read == nil {
		return run
	}
	return e.read.plan().link(run)
}

// addOnce adds to the current row, unless the statement has changed it.
func (e *escrow) addOnce(f *frame) (result kv.AddResult, err error) {
	state := e.state.get(f)
	state.key, err = e.key.appendSingleKey(f, state.key[:0])
	if err != nil || len(state.key) == 0 {
		return kv.NotMatched, err
	} else if e.addedRows == nil {
		return e.add(f, state)
	}
	added := e.addedRows.get(f)
	if _, isAdded := added.numbers[string(state.key)]; isAdded {
		return kv.NotMatched, nil
	}
	result, err = e.add(f, state)
	if err == nil && result == kv.Applied {
		added.key = append(added.key[:0], state.key...)
		_, _, err = added.add(f)
	}
	return result, err
}

func (e *escrow) add(f *frame, state *escrowState) (kv.AddResult, error) {
	state.deltas = state.deltas[:0]
	for _, c := range e.counters {
		delta, isValid, err := c.evaluateDelta(f)
		// The locked update meets an error of the values again if a row matches. Subqueries and WITH queries keep theirs.
		if err != nil && !sqlerr.IsCausedByValues(err) {
			return kv.NotMatched, err
		}
		if !isValid {
			return kv.NeedsLock, nil
		}
		state.deltas = append(state.deltas, delta)
	}
	r := f.runtime
	result, err := r.txn.Add(r.ctx, state.key, state.deltas)
	if err == nil && result == kv.Applied && r.tracksChanges(e.writer.Table) {
		err = r.getTransactionState().cursors.addUpdate(state.key, f.before)
	}
	return result, err
}
