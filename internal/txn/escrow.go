package txn

import (
	"spate/internal/keys"
	"spate/internal/kv"
	"spate/internal/partition"
	"spate/internal/row"
)

// Escrow applies only within these magnitudes, so that sums of pending deltas cannot overflow.
const (
	maxEscrowValue  = 1 << 60
	maxEscrowAmount = 1 << 36
	unbounded       = 1 << 62
)

// counter is one transaction's reservation in one integer column of a row.
type counter struct {
	column row.ColumnID
	// change spans every net amount that the transaction can commit, rollbacks to savepoints included.
	change kv.Interval
	// guard must contain the committed value plus any outcome of the other transactions' deltas, for
	// the conditions that the transaction evaluated to keep their results.
	guard kv.Interval
}

// getLimit returns the interval in which the committed value plus the changes of all reservations must lie. A
// guard excludes the change of its own reservation, so that is added back.
func (c *counter) getLimit() kv.Interval { return addIntervals(c.guard, c.change) }

// columnTotal combines the reservations in one column of a row.
type columnTotal struct {
	column row.ColumnID
	// change is the sum of their changes.
	change kv.Interval
	// limit lies within the limit of each. It may still reflect reservations that have ended.
	limit kv.Interval
}

func newUnboundedInterval() kv.Interval { return kv.Interval{Min: -unbounded, Max: unbounded} }

func (entry *lockEntry) getTotal(column row.ColumnID) *columnTotal {
	for index := range entry.totals {
		if entry.totals[index].column == column {
			return &entry.totals[index]
		}
	}
	entry.totals = append(entry.totals, columnTotal{column: column, limit: newUnboundedInterval()})
	return &entry.totals[len(entry.totals)-1]
}

// findCounter accepts a nil h.
func (h *hold) findCounter(column row.ColumnID) *counter {
	for index := 0; h != nil && index < len(h.counters); index++ {
		if h.counters[index].column == column {
			return &h.counters[index]
		}
	}
	return nil
}

// extendCounter narrows the guard of the reservation in column, and widens its change to include netAmount.
func (h *hold) extendCounter(column row.ColumnID, guard kv.Interval, netAmount int64) {
	reservation, total := h.findCounter(column), h.entry.getTotal(column)
	if reservation == nil {
		h.counters = append(h.counters, counter{column: column, guard: guard})
		reservation = &h.counters[len(h.counters)-1]
	}
	change := kv.Interval{Min: min(reservation.change.Min, netAmount), Max: max(reservation.change.Max, netAmount)}
	total.change = addIntervals(subtractIntervals(total.change, reservation.change), change)
	reservation.guard, reservation.change = intersect(reservation.guard, guard), change
	total.limit = intersect(total.limit, reservation.getLimit())
}

func (h *hold) releaseCounters() {
	for _, reservation := range h.counters {
		total := h.entry.getTotal(reservation.column)
		total.change = subtractIntervals(total.change, reservation.change)
	}
}

// computeLimit returns the exact limit of the reservations in column other than that of own, which may be nil.
// It also drops the reservations that have ended from the column's total.
func (entry *lockEntry) computeLimit(column row.ColumnID, own *hold) kv.Interval {
	limit, total := newUnboundedInterval(), entry.getTotal(column)
	for _, other := range entry.holds {
		if reservation := other.findCounter(column); reservation != nil && other != own {
			limit = intersect(limit, reservation.getLimit())
		}
	}
	total.limit = limit
	if reservation := own.findCounter(column); reservation != nil {
		total.limit = intersect(limit, reservation.getLimit())
	}
	return limit
}

func addIntervals(a, b kv.Interval) kv.Interval {
	return kv.Interval{Min: a.Min + b.Min, Max: a.Max + b.Max}
}

// subtractIntervals is the inverse of addIntervals.
func subtractIntervals(a, b kv.Interval) kv.Interval {
	return kv.Interval{Min: a.Min - b.Min, Max: a.Max - b.Max}
}

func intersect(a, b kv.Interval) kv.Interval {
	return kv.Interval{Min: max(a.Min, b.Min), Max: min(a.Max, b.Max)}
}

func contains(outer, inner kv.Interval) bool { return outer.Min <= inner.Min && inner.Max <= outer.Max }

// shift returns interval, clamped to the unbounded magnitude, plus amount.
func shift(interval kv.Interval, amount int64) kv.Interval {
	clamp := func(value int64) int64 { return min(max(value, -unbounded), unbounded) }
	return kv.Interval{Min: clamp(interval.Min) + amount, Max: clamp(interval.Max) + amount}
}

// escrowColumn is the state of one column as one transaction finds it. All intervals exclude that
// transaction's own deltas.
type escrowColumn struct {
	// possible spans the committed value plus every outcome of the other transactions' deltas.
	possible kv.Interval
	// own is the transaction's net amount so far.
	own int64
}

func (p *participant) inspectColumn(entry *lockEntry, column row.ColumnID, committed int64) escrowColumn {
	state := escrowColumn{possible: kv.Interval{Min: committed, Max: committed}}
	if entry == nil {
		return state
	}
	state.possible = addIntervals(state.possible, entry.getTotal(column).change)
	own := p.findHold(entry)
	if reservation := own.findCounter(column); reservation != nil {
		state.possible = subtractIntervals(state.possible, reservation.change)
	}
	if write := own.getVisibleWrite(0); write != nil {
		state.own = row.FindField(write.value, column).Integer
	}
	return state
}

// keepsGuards reports whether every other transaction's guard holds for the values in result.
func (p *participant) keepsGuards(entry *lockEntry, column row.ColumnID, result kv.Interval) bool {
	return entry == nil || contains(entry.getTotal(column).limit, result) || contains(entry.computeLimit(column, p.findHold(entry)), result)
}

// add decides a conditional change only if the decision holds for every outcome of the pending deltas
// and preserves every earlier decision. Otherwise it waits for a pending transaction to end.
func (p *participant) add(op *request, result *Result) blocker {
	key := op.Keys[0]
	owned := p.findOwned(key, result)
	if owned == nil {
		return blocker{}
	}
	entry := p.engine.locks[string(key)]
	switch {
	case p.mustYieldToRelease(key):
		return blocker{isStall: true}
	case entry != nil && p.isBehindExclusive(entry):
		return blocker{entry: entry}
	case entry != nil && entry.exclusive != nil, p.spill.overlaps(keys.Span{Start: key}):
		return result.finishAdd(kv.NeedsLock)
	}
	if next := p.findSpilledLock(key); next != (blocker{}) {
		return next
	}
	stored, ok := owned.Get(p.startRead(row.AllColumns), key)
	if !ok {
		return blocker{isMiss: true}
	}
	if stored == nil {
		p.addHold(entry, key, true).lockShared(row.Existence)
		p.acceptLatestRead(owned, result)
		return result.finishAdd(kv.NotMatched)
	}
	var columns row.Mask
	var buffer [4]escrowColumn
	states, isDecided, isOutOfBounds := buffer[:0], true, false
	for _, delta := range op.deltas {
		field := row.FindField(stored, delta.Column)
		if field.Kind != row.Integer || field.Integer > maxEscrowValue || field.Integer < -maxEscrowValue ||
			delta.Amount > maxEscrowAmount || delta.Amount < -maxEscrowAmount {
			return result.finishAdd(kv.NeedsLock)
		}
		state := p.inspectColumn(entry, delta.Column, field.Integer)
		condition, bounds := shift(delta.Condition, -state.own), shift(delta.Bounds, -state.own-delta.Amount)
		if overlap := intersect(condition, state.possible); overlap.Min > overlap.Max {
			guard := newUnboundedInterval()
			if state.possible.Max < condition.Min {
				guard.Max = condition.Min - 1
			} else if state.possible.Min > condition.Max {
				guard.Min = condition.Max + 1
			}
			p.addHold(entry, key, true).extendCounter(delta.Column, guard, 0)
			p.acceptLatestRead(owned, result)
			return result.finishAdd(kv.NotMatched)
		}
		overlap, total := intersect(bounds, state.possible), state.own+delta.Amount
		isOutOfBounds = isOutOfBounds || overlap.Min > overlap.Max
		isDecided = isDecided && contains(intersect(condition, bounds), state.possible) &&
			p.keepsGuards(entry, delta.Column, shift(state.possible, total))
		states, columns = append(states, state), columns|row.GetMask(delta.Column)
	}
	if isOutOfBounds {
		return result.finishAdd(kv.NeedsLock)
	} else if !isDecided {
		return blocker{entry: entry}
	} else if reader := p.findReader(entry, key, columns); reader != nil {
		return blocker{other: reader}
	}
	p.applyDeltas(op, p.addHold(entry, key, true), states, columns)
	p.acceptLatestRead(owned, result)
	return result.finishAdd(kv.Applied)
}

func (p *participant) applyDeltas(op *request, target *hold, states []escrowColumn, columns row.Mask) {
	var buffer [32]byte
	encoded := buffer[:0]
	for index, delta := range op.deltas {
		own := states[index].own
		target.extendCounter(delta.Column, intersect(shift(delta.Condition, -own), shift(delta.Bounds, -own-delta.Amount)), own+delta.Amount)
		encoded = row.AppendInteger(encoded, delta.Column, delta.Amount)
	}
	if previous := target.getVisibleWrite(0); previous != nil {
		encoded = row.AppendSum(nil, previous.value, encoded)
	}
	p.pushWrite(target, pendingWrite{value: p.retain(encoded), columns: columns, position: op.Position, kind: partition.Delta})
}

func (r *Result) finishAdd(outcome kv.AddResult) blocker {
	r.Count, r.DoneCount = int64(outcome), 1
	return blocker{}
}
