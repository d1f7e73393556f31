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

// counter is one transaction's stake in one integer column of a row.
type counter struct {
	column row.ColumnID
	// change spans every net amount that the transaction can commit, rollbacks to savepoints included.
	change kv.Interval
	// guard must contain the committed value plus any outcome of the other transactions' deltas, for
	// the conditions that the transaction evaluated to keep their results.
	guard kv.Interval
}

func (h *hold) findCounter(column row.ColumnID) *counter {
	for index := range h.counters {
		if h.counters[index].column == column {
			return &h.counters[index]
		}
	}
	return nil
}

func (h *hold) addCounter(column row.ColumnID, guard kv.Interval) *counter {
	stake := h.findCounter(column)
	if stake == nil {
		h.counters = append(h.counters, counter{column: column, guard: guard})
		stake = &h.counters[len(h.counters)-1]
	}
	stake.guard = intersect(stake.guard, guard)
	return stake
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
	// allowed spans the net amounts that keep every other transaction's guard.
	allowed kv.Interval
	// own is the transaction's net amount so far.
	own int64
}

func (p *participant) inspectColumn(entry *lockEntry, column row.ColumnID, committed int64) escrowColumn {
	state := escrowColumn{possible: kv.Interval{Min: committed, Max: committed}, allowed: kv.Interval{Min: -unbounded, Max: unbounded}}
	if entry == nil {
		return state
	}
	// Another stake's guard excludes that stake's own change, so add the change back before comparing.
	tightest := state.allowed
	for _, other := range entry.holds {
		if other.owner == p {
			if write := other.getVisibleWrite(0); write != nil {
				state.own = row.FindField(write.value, column).Integer
			}
		} else if stake := other.findCounter(column); stake != nil {
			state.possible.Min += stake.change.Min
			state.possible.Max += stake.change.Max
			tightest = intersect(tightest, kv.Interval{Min: stake.guard.Min + stake.change.Min, Max: stake.guard.Max + stake.change.Max})
		}
	}
	state.allowed = kv.Interval{Min: tightest.Min - state.possible.Min, Max: tightest.Max - state.possible.Max}
	return state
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
		p.addHold(entry, key, true).shared |= row.Existence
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
			guard := kv.Interval{Min: -unbounded, Max: unbounded}
			if state.possible.Max < condition.Min {
				guard.Max = condition.Min - 1
			} else if state.possible.Min > condition.Max {
				guard.Min = condition.Max + 1
			}
			p.addHold(entry, key, true).addCounter(delta.Column, guard)
			p.acceptLatestRead(owned, result)
			return result.finishAdd(kv.NotMatched)
		}
		overlap, total := intersect(bounds, state.possible), state.own+delta.Amount
		isOutOfBounds = isOutOfBounds || overlap.Min > overlap.Max
		isDecided = isDecided && contains(intersect(condition, bounds), state.possible) &&
			contains(state.allowed, kv.Interval{Min: total, Max: total})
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
		stake := target.addCounter(delta.Column, intersect(shift(delta.Condition, -own), shift(delta.Bounds, -own-delta.Amount)))
		stake.change = kv.Interval{Min: min(stake.change.Min, own+delta.Amount), Max: max(stake.change.Max, own+delta.Amount)}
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
