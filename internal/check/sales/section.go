package sales

import (
	"cmp"
	"fmt"
	"slices"

	"spate/internal/check"
)

// committedHold is a hold that was acknowledged or is present in the final state.
type committedHold struct {
	id       int64
	customer int32
	seats    []int32
	status   HoldStatus // empty if the row is missing
	created  interval
	// closed is the payment, release or expiry that produced status; neverHappened while held.
	closed interval
	// acknowledgedCloser is the payment, release or expiry that was acknowledged, if any.
	acknowledgedCloser *Request
}

// getFreedInterval returns when the hold's seats became available again.
func (h *committedHold) getFreedInterval() interval {
	if h.isActive() {
		return neverHappened
	}
	return h.closed
}

func (h *committedHold) isActive() bool {
	return h.status != StatusReleased && h.status != StatusExpired
}

// sectionChecker holds the working state of one CheckSection call.
type sectionChecker struct {
	*Checker
	state   *SectionState
	indexes []uint32
	holds   map[int64]*committedHold
	bySeat  [SeatsPerSection][]*committedHold
}

// CheckSection checks one section's rows and all requests that accessed them.
func (c *Checker) CheckSection(state *SectionState) {
	ordinal := c.firstSection[state.Show] + int(state.Section)
	s := sectionChecker{Checker: c, state: state, indexes: c.bySection.getIndexes(ordinal, ordinal+1)}
	s.resolveHolds()
	s.resolveClosers()
	s.checkExclusiveSeats()
	s.checkSeatRows()
	s.checkObservations()
	if c.hasShowCounters {
		c.changesByShow[state.Show].add(s.holds)
	}
	c.sectionCount.Add(1)
	c.report.Count("seats", len(state.Seats))
	c.report.Count("holds", len(s.holds))
}

func (s *sectionChecker) addViolationf(rule check.Rule, format string, args ...any) {
	s.report.Addf(rule, "show=%d section=%d: %s", s.state.Show, s.state.Section, fmt.Sprintf(format, args...))
}

// resolveHolds matches Hold requests with rows and fills s.holds.
func (s *sectionChecker) resolveHolds() {
	rows := make(map[int64]*HoldRow, len(s.state.Holds))
	for i := range s.state.Holds {
		row := &s.state.Holds[i]
		if rows[row.HoldID] != nil {
			s.addViolationf(RuleWrongResult, "hold_id=%d has two rows", row.HoldID)
		}
		rows[row.HoldID] = row
	}
	s.holds = make(map[int64]*committedHold, len(rows))
	for _, index := range s.indexes {
		r := &s.requests[index]
		if r.Kind != Hold {
			continue
		}
		row := rows[r.ID]
		delete(rows, r.ID)
		if row == nil && !r.IsAcknowledged() {
			continue
		}
		hold := &committedHold{id: r.ID, customer: r.Customer, created: s.getInterval(r), closed: neverHappened}
		s.holds[r.ID] = hold
		if r.IsAcknowledged() {
			for _, seat := range r.Seats[:r.SeatCount] {
				hold.seats = append(hold.seats, int32(seat))
			}
		} else {
			hold.seats = row.Seats
		}
		if row == nil {
			s.addViolationf(RuleLostCommit, "%v has no row", r)
			continue
		}
		hold.status = row.Status
		if !r.mayTakeEffect() {
			s.addViolationf(RuleAbortedWrite, "%v has a row", r)
		}
		amountCents := s.inventory.PriceCents(r.Show, r.Section) * int32(r.SeatCount)
		if !slices.Equal(row.Seats, hold.seats) || len(row.Seats) != int(r.SeatCount) ||
			row.Customer != r.Customer || row.AmountCents != amountCents {
			s.addViolationf(RuleAtomicity, "%v has row %+v, expected seats=%v amount_cents=%d", r, *row, hold.seats, amountCents)
		}
	}
	for _, row := range rows {
		s.addViolationf(RuleAbortedWrite, "no request created hold %+v", *row)
	}
}

var statusByCloser = map[Kind]HoldStatus{Pay: StatusPaid, Release: StatusReleased, Expire: StatusExpired}

// resolveClosers finds the request that gave each hold its final status, and checks the replies of
// the others.
func (s *sectionChecker) resolveClosers() {
	var rejected []*Request
	for _, index := range s.indexes {
		r := &s.requests[index]
		if !r.Kind.ClosesHold() {
			continue
		}
		hold := s.holds[r.HoldID]
		if hold == nil && r.Outcome != check.Committed && s.hasUnknownHold(r.HoldID) {
			continue // both requests came after the snapshot of a backup
		} else if hold == nil {
			s.addViolationf(RuleLostCommit, "%v targets a hold that is neither in the history nor in the database", r)
			continue
		}
		s.isHoldPaid[index] = hold.status == StatusPaid
		switch {
		case r.IsAcknowledged():
			s.applyAcknowledgedCloser(hold, r)
		case r.mayTakeEffect():
			if hold.acknowledgedCloser == nil && hold.status == statusByCloser[r.Kind] {
				hold.closed = interval{min(hold.closed.start, r.SentAt), neverAcknowledged}
			}
		case r.Outcome == check.Committed:
			rejected = append(rejected, r)
		}
	}
	for _, hold := range s.holds {
		if hold.status == StatusExpired && hold.closed == neverHappened && s.firstUnknownSweep != never {
			hold.closed = interval{max(s.firstUnknownSweep, hold.created.start), neverAcknowledged}
		}
		if hold.status != StatusHeld && hold.status != "" && hold.closed == neverHappened {
			s.addViolationf(RuleAbortedWrite, "hold_id=%d has status=%s, but no request can have committed that", hold.id, hold.status)
		}
	}
	for _, r := range rejected {
		hold := s.holds[r.HoldID]
		wasClosed := hold.closed.start <= s.getInterval(r).end
		if !wasClosed || r.Kind == Pay && (r.Reply == Duplicate) != (hold.status == StatusPaid) {
			s.addWrongObservationf(RuleFreshRead, r, s.indexes, "was rejected with reply=%d, but the hold has status=%s from %d at the earliest",
				r.Reply, hold.status, hold.closed.start)
		}
	}
}

func (s *sectionChecker) hasUnknownHold(holdID int64) bool {
	return slices.ContainsFunc(s.indexes, func(index uint32) bool {
		r := &s.requests[index]
		return r.ID == holdID && r.Kind == Hold && r.Outcome == check.Unknown
	})
}

func (s *sectionChecker) applyAcknowledgedCloser(hold *committedHold, r *Request) {
	if previous := hold.acknowledgedCloser; previous != nil && previous.Kind == r.Kind {
		rule := RuleLostCommit
		if r.Kind == Pay {
			rule = RulePaymentOnce
		}
		s.addViolationf(rule, "both %v and %v were acknowledged", previous, r)
	}
	if hold.status != statusByCloser[r.Kind] {
		s.addViolationf(RuleLostCommit, "%v was acknowledged, but the hold has status=%q", r, hold.status)
		return
	}
	hold.acknowledgedCloser, hold.closed = r, s.getInterval(r)
}

// checkExclusiveSeats fills s.bySeat and checks that each seat was freed before it was held again.
func (s *sectionChecker) checkExclusiveSeats() {
	for _, hold := range s.holds {
		for _, seat := range hold.seats {
			if seat < 0 || seat >= SeatsPerSection {
				s.addViolationf(RuleWrongResult, "hold_id=%d has seat=%d, which does not exist", hold.id, seat)
				continue
			}
			s.bySeat[seat] = append(s.bySeat[seat], hold)
		}
	}
	for seat, holds := range &s.bySeat {
		slices.SortFunc(holds, func(a, b *committedHold) int { return cmp.Compare(a.created.end, b.created.end) })
		var lastFreed *committedHold
		for _, hold := range holds {
			freedAt := hold.getFreedInterval().start
			if lastFreed != nil && lastFreed.getFreedInterval().start > hold.created.end && freedAt > lastFreed.created.end {
				s.addViolationf(RuleDoubleSale, "seat=%d belonged to hold_id=%d and hold_id=%d at once", seat, lastFreed.id, hold.id)
			}
			if lastFreed == nil || freedAt > lastFreed.getFreedInterval().start {
				lastFreed = hold
			}
		}
	}
}

// checkSeatRows compares the seats table with the active holds and with the counter.
func (s *sectionChecker) checkSeatRows() {
	var isPresent [SeatsPerSection]bool
	var availableCount int32
	for _, row := range s.state.Seats {
		if row.Seat < 0 || row.Seat >= SeatsPerSection || isPresent[row.Seat] {
			s.addViolationf(RuleWrongResult, "the row of seat=%d is duplicated or was never loaded", row.Seat)
			continue
		}
		isPresent[row.Seat] = true
		if row.HoldID == 0 {
			availableCount++
		}
		if row.HasWrongStatus {
			s.addViolationf(RuleAtomicity, "the status of seat=%d contradicts that of hold_id=%d", row.Seat, row.HoldID)
		}
		var expectedHoldID int64
		if i := slices.IndexFunc(s.bySeat[row.Seat], (*committedHold).isActive); i >= 0 {
			expectedHoldID = s.bySeat[row.Seat][i].id
		}
		if row.HoldID != expectedHoldID {
			s.addViolationf(RuleAtomicity, "seat=%d has hold_id=%d, expected %d", row.Seat, row.HoldID, expectedHoldID)
		}
	}
	if seat := slices.Index(isPresent[:], false); seat >= 0 {
		s.addViolationf(RuleLostCommit, "the row of seat=%d is missing", seat)
	}
	if !s.hasShowCounters && !slices.Equal(s.state.Available, []int32{availableCount}) {
		s.addViolationf(RuleCounter, "available=%v, but %d seats are available", s.state.Available, availableCount)
	}
	s.availableByShow[s.state.Show].Add(int64(availableCount))
}
