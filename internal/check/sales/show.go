package sales

import (
	"sync"

	"spate/internal/check"
)

// showChanges collects what CheckSection finds about a show of an inventory with a ticket limit.
type showChanges struct {
	mutex sync.Mutex
	// byCustomer holds the changes to the number of available seats.
	byCustomer map[int32][]check.CounterChange
}

func (s *showChanges) add(holds map[int64]*committedHold) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.byCustomer == nil {
		s.byCustomer = map[int32][]check.CounterChange{}
	}
	for _, hold := range holds {
		s.byCustomer[hold.customer] = hold.appendChanges(s.byCustomer[hold.customer])
	}
}

// CheckShow checks the final value of a show's counter, the reads of it, and the ticket limit.
func (c *Checker) CheckShow(show, available int32) {
	if expected := c.availableByShow[show].Load(); int64(available) != expected {
		c.report.Addf(RuleCounter, "show=%d: available=%d, but %d seats are available", show, available, expected)
	}
	var allChanges []check.CounterChange
	byCustomer := c.changesByShow[show].byCustomer
	for customer, changes := range byCustomer {
		allChanges = append(allChanges, changes...)
		allowance := check.NewCounter(c.inventory.TicketLimit(), changes)
		for _, change := range changes {
			if _, highest := allowance.GetBounds(change.End+1, change.End+1); highest < 0 {
				c.report.Addf(RuleTicketLimit, "show=%d customer=%d had %d seats too many at %d", show, customer, -highest, change.End)
				break
			}
		}
	}
	counter := check.NewCounter(int64(c.inventory.SectionCount(show))*SeatsPerSection, allChanges)
	var readCount, refusalCount int
	indexes := c.bySection.getIndexes(c.firstSection[show], c.firstSection[show+1])
	for _, index := range indexes {
		r := &c.requests[index]
		switch {
		case r.Kind == ReadAvailability && r.IsAcknowledged():
			readCount++
			c.checkAvailability(r, counter, indexes)
		case r.Outcome == check.Committed && r.Reply == OverLimit:
			refusalCount++
			during := c.getInterval(r)
			lowest, _ := check.NewCounter(c.inventory.TicketLimit(), byCustomer[r.Customer]).GetBounds(during.start, during.end)
			if lowest >= int64(r.SeatCount) {
				c.report.Addf(RuleTicketLimit, "%v was refused %d seats while the limit allowed at least %d", r, r.SeatCount, lowest)
			}
		}
	}
	c.showCount.Add(1)
	c.report.Count("reads", readCount)
	c.report.Count("over_limit_replies", refusalCount)
}
