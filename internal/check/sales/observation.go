package sales

import "spate/internal/check"

// checkObservations checks what reads and "sold out" replies said about the section.
func (s *sectionChecker) checkObservations() {
	changes := make([]check.CounterChange, 0, 2*len(s.holds))
	for _, hold := range s.holds {
		changes = hold.appendChanges(changes)
	}
	counter := check.NewCounter(SeatsPerSection, changes)

	var readCount, soldOutCount int
	for _, index := range s.indexes {
		r := &s.requests[index]
		during := s.getInterval(r)
		switch {
		case r.Outcome == check.Committed && r.Reply == SoldOut:
			soldOutCount++
			if lowest, _ := counter.GetBounds(during.start, during.end); lowest >= int64(r.SeatCount) {
				s.addWrongObservationf(RuleFalseSoldOut, r, s.indexes, "asked for %d seats while at least %d were available", r.SeatCount, lowest)
			}
		case r.Kind == ReadAvailability && r.IsAcknowledged() && !s.hasShowCounters:
			readCount++
			s.checkAvailability(r, counter, s.indexes)
		case r.Kind == ReadSeatMap && r.IsAcknowledged():
			readCount++
			s.checkSeatMap(r, during)
		}
	}
	s.report.Count("reads", readCount)
	s.report.Count("sold_out_replies", soldOutCount)
}

// appendChanges appends the hold's changes to the number of available seats.
func (h *committedHold) appendChanges(changes []check.CounterChange) []check.CounterChange {
	seatCount := int64(len(h.seats))
	changes = append(changes, check.CounterChange{Start: h.created.start, End: h.created.end, Delta: -seatCount})
	if freed := h.getFreedInterval(); freed != neverHappened {
		changes = append(changes, check.CounterChange{Start: freed.start, End: freed.end, Delta: seatCount})
	}
	return changes
}

func (c *Checker) checkAvailability(r *Request, counter *check.Counter, indexes []uint32) {
	during := c.getInterval(r)
	if !counter.IsPossible(during.start, during.end, int64(r.Value)) {
		lowest, highest := counter.GetBounds(during.start, during.end)
		c.addWrongObservationf(RuleFreshRead, r, indexes, "read available=%d, which no subset of the concurrent commits produces (bounds %d to %d)",
			r.Value, lowest, highest)
	}
}

func (s *sectionChecker) checkSeatMap(r *Request, during interval) {
	firstSeat := int32(r.FirstSeat)
	isShownAvailable := func(seat int32) bool {
		return seat >= firstSeat && seat < firstSeat+SeatsPerMap && r.Value>>(seat-firstSeat)&1 == 1
	}
	for seat := firstSeat; seat < firstSeat+SeatsPerMap; seat++ {
		var possibleHold *committedHold
		possibleCount := 0
		for _, hold := range s.bySeat[seat] {
			freed := hold.getFreedInterval()
			if hold.created.end < during.start && freed.start > during.end && isShownAvailable(seat) {
				s.addWrongObservationf(RuleFreshRead, r, s.indexes, "shows seat=%d as available while hold_id=%d had it", seat, hold.id)
				return
			}
			if hold.created.start <= during.end && freed.end >= during.start {
				possibleHold = hold
				possibleCount++
			}
		}
		if isShownAvailable(seat) {
			continue
		}
		if possibleCount == 0 {
			s.addWrongObservationf(RuleFreshRead, r, s.indexes, "shows seat=%d as taken while no committed hold had it", seat)
			return
		}
		if possibleCount > 1 {
			continue
		}
		for _, otherSeat := range possibleHold.seats {
			if isShownAvailable(otherSeat) {
				s.addWrongObservationf(RuleFreshRead, r, s.indexes, "shows part of hold_id=%d: seat=%d but not seat=%d", possibleHold.id, seat, otherSeat)
				return
			}
		}
	}
}
