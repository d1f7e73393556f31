package escrow

import (
	"math"

	"spate/internal/kv"
	"spate/internal/kv/row"
)

// A constraint on a sum of columns becomes one invariant for each term, such that it keeps its result for every combination of values
// within the invariants. The terms of counters share the distance from the sum to the constraint's bounds. The others must not change.

// getTermValues returns the possible values of the column of term without the deltas of the request's own transaction, and
// those of term with them. isSupported is false if the column is no integer, or if a sum of termCount such terms could overflow.
func (r *Row) getTermValues(request *Request, term kv.Term, termCount int) (possible, product kv.Interval, isSupported bool) {
	field := row.FindField(request.Base, term.Column)
	if !isSmallInteger(field) {
		return possible, product, false
	}
	possible = r.getPossibleValues(term.Column, field.Integer, request.Holder)
	values := shiftInterval(possible, row.FindField(request.OwnDeltas, term.Column).Integer)
	first, second := values.Min*term.Factor, values.Max*term.Factor
	magnitude := math.Abs(float64(term.Factor)) * float64(max(values.Max, -values.Min, 1)) * float64(termCount)
	return possible, kv.Interval{Min: min(first, second), Max: max(first, second)}, magnitude <= maxValue
}

// decideConstraint returns Applied if constraint holds for every outcome, and NotMatched if it holds for none. In both cases it
// appends the invariants to buffer.
func (r *Row) decideConstraint(request *Request, constraint *kv.Constraint, counters row.Mask, buffer []Reservation) (Decision, []Reservation) {
	var sum kv.Interval
	var counterCount int64
	for _, term := range constraint.Terms {
		_, product, isSupported := r.getTermValues(request, term, len(constraint.Terms))
		if !isSupported {
			return Unsupported, buffer
		}
		sum = addIntervals(sum, product)
		if counters&row.GetMask(term.Column) != 0 {
			counterCount++
		}
	}
	decision, allowed := Applied, shiftInterval(constraint.Sum, 0)
	if isEmpty(intersectIntervals(allowed, sum)) {
		decision, allowed = NotMatched, getMismatchInvariant(allowed, sum)
	} else if !containsInterval(allowed, sum) {
		return Undecided, buffer
	}
	for _, term := range constraint.Terms {
		invariant, _, _ := r.getTermValues(request, term, len(constraint.Terms))
		if counters&row.GetMask(term.Column) != 0 {
			below, above, divisor := sum.Min-allowed.Min, allowed.Max-sum.Max, counterCount*max(term.Factor, -term.Factor, 1)
			if term.Factor < 0 {
				below, above = above, below
			}
			invariant = shiftInterval(kv.Interval{Min: invariant.Min - below/divisor, Max: invariant.Max + above/divisor}, 0)
		}
		buffer = append(buffer, Reservation{column: term.Column, invariant: invariant})
	}
	return decision, buffer
}

// decideConstraints combines the results of the constraints of kind. After NotMatched, only the invariants of the false one are appended.
func (r *Row) decideConstraints(request *Request, kind kv.ConstraintKind, counters row.Mask, buffer []Reservation) (Decision, []Reservation) {
	combined, start := Applied, len(buffer)
	for index := range request.Constraints {
		if constraint := &request.Constraints[index]; constraint.Kind == kind {
			decision, extended := r.decideConstraint(request, constraint, counters, buffer)
			switch {
			case decision == NotMatched && kind == kv.Condition:
				return NotMatched, append(extended[:start], extended[len(buffer):]...)
			case decision == NotMatched:
				decision = Unsupported
			}
			combined, buffer = max(combined, decision), extended
		}
	}
	return combined, buffer
}

// recordColumns returns the columns that request or an earlier one, even if undecided, adds to.
func (r *Row) recordColumns(request *Request) (counters row.Mask) {
	for index := range request.Deltas {
		counters |= row.GetMask(request.Deltas[index].Column)
	}
	if r == nil {
		return counters
	}
	if constrained := kv.GetConstraintColumns(request.Constraints); constrained != 0 {
		r.linkedColumns |= constrained | counters
	}
	r.counters |= counters
	return r.counters
}

// GetLinkedColumns returns the columns that a holder has constrained together with one of columns. Deltas on them can renew an invariant
// that keeps a change of columns undecided.
func (r *Row) GetLinkedColumns(columns row.Mask) row.Mask {
	if r.linkedColumns&columns == 0 {
		return 0
	}
	return r.linkedColumns
}
