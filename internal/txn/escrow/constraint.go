package escrow

import (
	"iter"
	"math"
	"slices"

	"spate/internal/kv"
	"spate/internal/kv/row"
)

// A sum of columns is a counter too, which each delta changes by its amount times the column's factor. So a constraint becomes an
// invariant of its sum, as a condition does of its column.

// sumTotal is the columnTotal of one sum. Its change follows from those of its columns.
type sumTotal struct {
	terms            []kv.Term
	limit            kv.Interval
	reservationCount int
}

// sumTerms returns the values of the sum of terms, given those of each column. isSupported is false if that could overflow.
func sumTerms(terms []kv.Term, getValues func(row.ColumnID) kv.Interval) (sum kv.Interval, isSupported bool) {
	for _, term := range terms {
		values := getValues(term.Column)
		if math.Abs(float64(term.Factor))*max(float64(values.Max), -float64(values.Min), 1)*float64(len(terms)) > maxValue {
			return sum, false
		}
		first, second := values.Min*term.Factor, values.Max*term.Factor
		sum = addIntervals(sum, kv.Interval{Min: min(first, second), Max: max(first, second)})
	}
	return sum, true
}

// getChange returns the change of column by h, which may be nil.
func (h *Holder) getChange(column row.ColumnID) kv.Interval {
	if reservation := h.findReservation(column); reservation != nil {
		return reservation.change
	}
	return kv.Interval{}
}

// getSumLimit is Reservation.getLimit for a reservation of h on a sum. It is empty if it cannot be computed.
func (h *Holder) getSumLimit(reservation *Reservation) kv.Interval {
	if change, isSupported := sumTerms(reservation.terms, h.getChange); isSupported {
		return addIntervals(reservation.invariant, change)
	}
	return kv.Interval{Min: unbounded, Max: -unbounded}
}

func (h *Holder) findSumReservation(terms []kv.Term) *Reservation {
	for index := range h.reservations {
		if slices.Equal(h.reservations[index].terms, terms) {
			return &h.reservations[index]
		}
	}
	return nil
}

func (r *Row) findSum(terms []kv.Term) int {
	return slices.IndexFunc(r.sums, func(total sumTotal) bool { return slices.Equal(total.terms, terms) })
}

func (r *Row) includeSum(holder *Holder, reservation *Reservation) {
	index := r.findSum(reservation.terms)
	if index < 0 {
		index, r.sums = len(r.sums), append(r.sums, sumTotal{terms: reservation.terms, limit: newUnboundedInterval()})
	}
	r.sums[index].limit = intersectIntervals(r.sums[index].limit, holder.getSumLimit(reservation))
	r.sums[index].reservationCount++
}

func (r *Row) excludeSum(reservation *Reservation) {
	index := r.findSum(reservation.terms)
	if r.sums[index].reservationCount--; r.sums[index].reservationCount == 0 {
		r.sums = slices.Delete(r.sums, index, index+1)
	}
}

// decideOtherSums returns Applied if the invariants of the other holders on sums hold once the holder of request also has reservations.
func (r *Row) decideOtherSums(request *Request, reservations []Reservation, holders iter.Seq[*Holder]) Decision {
	added := Holder{reservations}
	getValues := func(column row.ColumnID) kv.Interval {
		others := r.getPossibleValues(column, row.FindField(request.Base, column).Integer, request.Holder)
		return addIntervals(others, spanIntervals(request.Holder.getChange(column), added.getChange(column)))
	}
	for index := 0; r != nil && index < len(r.sums); index++ {
		total := &r.sums[index]
		if !slices.ContainsFunc(total.terms, func(term kv.Term) bool { return added.findReservation(term.Column) != nil }) {
			continue
		}
		values, isSupported := sumTerms(total.terms, getValues)
		if !isSupported {
			return Unsupported
		} else if !containsInterval(total.limit, values) && !containsInterval(total.recomputeLimit(request.Holder, holders), values) {
			return Undecided
		}
	}
	return Applied
}

// recomputeLimit is Row.recomputeLimit for a sum.
func (t *sumTotal) recomputeLimit(own *Holder, holders iter.Seq[*Holder]) kv.Interval {
	limit := newUnboundedInterval()
	t.limit = limit
	for holder := range holders {
		if reservation := holder.findSumReservation(t.terms); reservation != nil {
			if t.limit = intersectIntervals(t.limit, holder.getSumLimit(reservation)); holder != own {
				limit = intersectIntervals(limit, holder.getSumLimit(reservation))
			}
		}
	}
	return limit
}

// sumOthers returns the values of the sum of terms for the row base plus every outcome of the holders other than own.
func (r *Row) sumOthers(terms []kv.Term, base []byte, own *Holder) (sum kv.Interval, isSupported bool) {
	if slices.ContainsFunc(terms, func(term kv.Term) bool { return !isSmallInteger(row.FindField(base, term.Column)) }) {
		return sum, false
	}
	return sumTerms(terms, func(column row.ColumnID) kv.Interval {
		return r.getPossibleValues(column, row.FindField(base, column).Integer, own)
	})
}

// decideConstraint returns Applied if constraint holds for every outcome, and NotMatched if it holds for none. In both cases it
// appends the invariant to buffer.
func (r *Row) decideConstraint(request *Request, constraint *kv.Constraint, buffer []Reservation) (Decision, []Reservation) {
	possible, isSupported := r.sumOthers(constraint.Terms, request.Base, request.Holder)
	own, isOwnSupported := sumTerms(constraint.Terms, func(column row.ColumnID) kv.Interval {
		return shiftInterval(kv.Interval{}, row.FindField(request.OwnDeltas, column).Integer)
	})
	if !isSupported || !isOwnSupported {
		return Unsupported, buffer
	}
	decision, invariant := Applied, shiftInterval(constraint.Sum, -own.Min)
	if isEmpty(intersectIntervals(invariant, possible)) {
		decision, invariant = NotMatched, getMismatchInvariant(invariant, possible)
	} else if !containsInterval(invariant, possible) {
		return Undecided, buffer
	}
	if len(constraint.Terms) == 0 {
		return decision, buffer
	}
	return decision, append(buffer, Reservation{terms: constraint.Terms, invariant: invariant})
}

// decideConstraints combines the results of the constraints of kind. After NotMatched, only the invariants of the false one are appended.
func (r *Row) decideConstraints(request *Request, kind kv.ConstraintKind, buffer []Reservation) (Decision, []Reservation) {
	combined, start := Applied, len(buffer)
	for index := range request.Constraints {
		if constraint := &request.Constraints[index]; constraint.Kind == kind {
			decision, extended := r.decideConstraint(request, constraint, buffer)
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

// linkColumns records the columns of request if it has constraints, even if it stays undecided.
func (r *Row) linkColumns(request *Request) {
	if constrained := kv.GetConstraintColumns(request.Constraints); r != nil && constrained != 0 {
		r.linkedColumns |= constrained
		for index := range request.Deltas {
			r.linkedColumns |= row.GetMask(request.Deltas[index].Column)
		}
	}
}

// GetLinkedColumns returns the columns that a holder has constrained together with one of columns. Deltas on them can renew an invariant
// that keeps a change of columns undecided.
func (r *Row) GetLinkedColumns(columns row.Mask) row.Mask {
	if r.linkedColumns&columns == 0 {
		return 0
	}
	return r.linkedColumns
}
