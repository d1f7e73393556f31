// Package escrow decides conditional changes to the integer columns of one row while other changes are undecided.
//
// A condition is decided only if its result holds for every outcome of the pending changes, and a later change must
// preserve every earlier result. See spec/escrow.pml. Nothing here does I/O or locking.
package escrow

import (
	"iter"
	"slices"

	"spate/internal/kv"
	"spate/internal/kv/row"
)

// Escrow applies only within these magnitudes, so that sums of pending deltas cannot overflow.
const (
	maxValue  = 1 << 60
	maxAmount = 1 << 36
	unbounded = 1 << 62
)

// Decision is the result of Row.Decide.
type Decision uint8

// Decisions. Of Applied, Undecided and Unsupported, the greatest stands for a combination.
const (
	// Applied means that every condition and bound holds.
	Applied Decision = iota
	// NotMatched means that a condition is false.
	NotMatched
	// Undecided means that the result depends on the outcome of a pending change.
	Undecided
	// Unsupported means that a column is not a small integer, or that a result leaves its bounds.
	Unsupported
)

// Reservation is one transaction's claim on one column, or on a sum of columns.
type Reservation struct {
	// For a sum, column and change are 0. terms never changes once a Holder has it.
	column row.ColumnID
	terms  []kv.Term
	// change spans every net amount that the transaction can commit, rollbacks to savepoints included.
	change kv.Interval
	// invariant must contain the committed value plus any outcome of the other transactions' deltas, for
	// the conditions that the transaction evaluated to keep their results.
	invariant kv.Interval
}

// getLimit returns the interval in which the committed value plus the changes of all reservations must lie. A
// invariant excludes the change of its own reservation, so that is added back.
func (r *Reservation) getLimit() kv.Interval { return addIntervals(r.invariant, r.change) }

// Holder holds one transaction's reservations in one row. The zero value holds none.
type Holder struct{ reservations []Reservation }

// IsEmpty reports whether h has no reservation.
func (h *Holder) IsEmpty() bool { return len(h.reservations) == 0 }

// GetColumns returns the columns in which h has a reservation.
func (h *Holder) GetColumns() (columns row.Mask) {
	for index := range h.reservations {
		if reservation := &h.reservations[index]; reservation.terms == nil {
			columns |= row.GetMask(reservation.column)
		} else {
			columns |= kv.GetConstraintColumns([]kv.Constraint{{Terms: reservation.terms}})
		}
	}
	return columns
}

// Reset empties h, which must not be included in a Row.
func (h *Holder) Reset() { h.reservations = h.reservations[:0] }

// Clone returns a copy of h that no Row includes.
func (h *Holder) Clone() Holder { return Holder{slices.Clone(h.reservations)} }

// Merge adds the reservations of other to h, which must not be included in a Row.
func (h *Holder) Merge(other *Holder) {
	for _, added := range other.reservations {
		existing := h.findReservation(added.column)
		if added.terms != nil {
			existing = h.findSumReservation(added.terms)
		}
		if existing != nil {
			existing.invariant = intersectIntervals(existing.invariant, added.invariant)
			existing.change = spanIntervals(existing.change, added.change)
		} else {
			added.terms = slices.Clone(added.terms)
			h.reservations = append(h.reservations, added)
		}
	}
}

// findReservation accepts a nil h.
func (h *Holder) findReservation(column row.ColumnID) *Reservation {
	for index := 0; h != nil && index < len(h.reservations); index++ {
		if h.reservations[index].column == column {
			return &h.reservations[index]
		}
	}
	return nil
}

// Row sums the reservations of the holders that it includes, so that the cost of a decision does not grow with their number.
type Row struct {
	totals []columnTotal
	sums   []sumTotal
	// linkedColumns holds the columns of any request with constraints.
	linkedColumns row.Mask
}

type columnTotal struct {
	column row.ColumnID
	// change is the sum of the reservations' changes.
	change kv.Interval
	// limit lies within the limit of each. It may still reflect reservations that have been excluded.
	limit kv.Interval
}

// Reset prepares r, which must include no holder, for another row.
func (r *Row) Reset() { *r = Row{totals: r.totals[:0], sums: r.sums[:0]} }

func (r *Row) getTotal(column row.ColumnID) *columnTotal {
	for index := range r.totals {
		if r.totals[index].column == column {
			return &r.totals[index]
		}
	}
	r.totals = append(r.totals, columnTotal{column: column, limit: newUnboundedInterval()})
	return &r.totals[len(r.totals)-1]
}

// Include makes decisions respect the reservations of holder.
func (r *Row) Include(holder *Holder) {
	for index := range holder.reservations {
		reservation := &holder.reservations[index]
		if reservation.terms != nil {
			r.includeSum(holder, reservation)
			continue
		}
		total := r.getTotal(reservation.column)
		total.change = addIntervals(total.change, reservation.change)
		total.limit = intersectIntervals(total.limit, reservation.getLimit())
	}
}

// Exclude reverses Include.
func (r *Row) Exclude(holder *Holder) {
	for _, reservation := range holder.reservations {
		if reservation.terms != nil {
			r.excludeSum(&reservation)
			continue
		}
		total := r.getTotal(reservation.column)
		total.change = subtractIntervals(total.change, reservation.change)
	}
}

// Reserve adds the reservations that Decide returned to holder, which is empty or included in r.
func (r *Row) Reserve(holder *Holder, reservations []Reservation) {
	r.Exclude(holder)
	holder.Merge(&Holder{reservations})
	r.Include(holder)
}

// Request is a conditional change of one transaction.
type Request struct {
	Deltas      []kv.Delta
	Constraints []kv.Constraint
	// Base is the row without any pending delta.
	Base []byte
	// Holder, which may be nil, holds the transaction's earlier reservations, and OwnDeltas the sum of its earlier deltas.
	Holder    *Holder
	OwnDeltas []byte
}

// Decide evaluates request, and appends to buffer the reservations that keep the decision true. holders yields the
// holders that r includes. A nil r includes none.
func (r *Row) Decide(request Request, holders iter.Seq[*Holder], buffer []Reservation) (Decision, []Reservation) {
	r.linkColumns(&request)
	decision, buffer := r.decideConstraints(&request, kv.Precondition, buffer)
	if decision != Applied {
		return decision, nil
	}
	preconditionCount := len(buffer)
	if decision, buffer = r.decideConstraints(&request, kv.Condition, buffer); decision == NotMatched {
		return NotMatched, buffer
	}
	boundDecision, buffer := r.decideConstraints(&request, kv.Bound, buffer)
	decision = max(decision, boundDecision)
	for _, delta := range request.Deltas {
		field := row.FindField(request.Base, delta.Column)
		if !isSmallInteger(field) || delta.Amount > maxAmount || delta.Amount < -maxAmount {
			return Unsupported, nil
		}
		possible := r.getPossibleValues(delta.Column, field.Integer, request.Holder)
		ownAmount := row.FindField(request.OwnDeltas, delta.Column).Integer
		netAmount := ownAmount + delta.Amount
		condition, bounds := shiftInterval(delta.Condition, -ownAmount), shiftInterval(delta.Bounds, -netAmount)
		invariant := intersectIntervals(condition, bounds)
		switch {
		case isEmpty(intersectIntervals(condition, possible)):
			return NotMatched, append(buffer[:preconditionCount], Reservation{column: delta.Column, invariant: getMismatchInvariant(condition, possible)})
		case isEmpty(intersectIntervals(bounds, possible)):
			decision = Unsupported
		case decision != Applied:
		case !containsInterval(invariant, possible):
			decision = Undecided
		case !r.keepsInvariants(delta.Column, shiftInterval(possible, netAmount), request.Holder, holders):
			decision = Undecided
		}
		buffer = append(buffer, Reservation{column: delta.Column, change: kv.Interval{Min: min(netAmount, 0), Max: max(netAmount, 0)}, invariant: invariant})
	}
	if decision == Applied {
		decision = r.decideOtherSums(&request, buffer, holders)
	}
	if decision != Applied {
		return decision, nil
	}
	return Applied, buffer
}

func isSmallInteger(field row.Field) bool {
	return field.Kind == row.Integer && field.Integer <= maxValue && field.Integer >= -maxValue
}

// getPossibleValues spans base plus every outcome of the deltas of the holders other than own.
func (r *Row) getPossibleValues(column row.ColumnID, base int64, own *Holder) kv.Interval {
	possible := kv.Interval{Min: base, Max: base}
	if r == nil {
		return possible
	}
	possible = addIntervals(possible, r.getTotal(column).change)
	if reservation := own.findReservation(column); reservation != nil {
		possible = subtractIntervals(possible, reservation.change)
	}
	return possible
}

// SatisfiesInvariants reports whether the invariants of constrained hold for the row base plus every outcome of the holders other than own.
func (r *Row) SatisfiesInvariants(constrained, own *Holder, base []byte) bool {
	return !slices.ContainsFunc(constrained.reservations, func(reservation Reservation) bool {
		if reservation.terms != nil {
			sum, isSupported := r.sumOthers(reservation.terms, base, own)
			return !isSupported || !containsInterval(reservation.invariant, sum)
		}
		return !containsInterval(reservation.invariant, r.getPossibleValues(reservation.column, row.FindField(base, reservation.column).Integer, own))
	})
}

// getMismatchInvariant returns the values outside condition on the side of possible.
func getMismatchInvariant(condition, possible kv.Interval) kv.Interval {
	invariant := newUnboundedInterval()
	if possible.Max < condition.Min {
		invariant.Max = condition.Min - 1
	} else if possible.Min > condition.Max {
		invariant.Min = condition.Max + 1
	}
	return invariant
}

// keepsInvariants reports whether the invariant of every holder other than own holds for values.
func (r *Row) keepsInvariants(column row.ColumnID, values kv.Interval, own *Holder, holders iter.Seq[*Holder]) bool {
	return r == nil || containsInterval(r.getTotal(column).limit, values) || containsInterval(r.recomputeLimit(column, own, holders), values)
}

// recomputeLimit makes the limit of column exact, and returns that of the holders other than own.
func (r *Row) recomputeLimit(column row.ColumnID, own *Holder, holders iter.Seq[*Holder]) kv.Interval {
	limit, total := newUnboundedInterval(), r.getTotal(column)
	for other := range holders {
		if reservation := other.findReservation(column); reservation != nil && other != own {
			limit = intersectIntervals(limit, reservation.getLimit())
		}
	}
	total.limit = limit
	if reservation := own.findReservation(column); reservation != nil {
		total.limit = intersectIntervals(limit, reservation.getLimit())
	}
	return limit
}
