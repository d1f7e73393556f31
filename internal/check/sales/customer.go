package sales

import "slices"

type orderKey struct {
	customer int32
	orderID  int64
}

// orderFacts is what the history and the final state say about one order.
type orderFacts struct {
	rows     []OrderRow
	payments []PaymentRow
	attempts []*Request
	// isHoldPaid is set if the hold's row has status paid.
	isHoldPaid bool
	// paid is when the order was committed.
	paid interval
}

// CheckCustomers checks the orders and payments of a range of customers and all requests that
// accessed them.
func (c *Checker) CheckCustomers(state *CustomerState) {
	orders := make(map[orderKey]*orderFacts, len(state.Orders))
	getFacts := func(key orderKey) *orderFacts {
		if orders[key] == nil {
			orders[key] = &orderFacts{paid: neverHappened}
		}
		return orders[key]
	}
	for customer := state.Start; customer < state.End; customer++ {
		getFacts(orderKey{customer, 0})
	}
	for _, row := range state.Orders {
		facts := getFacts(orderKey{row.Customer, row.OrderID})
		facts.rows = append(facts.rows, row)
	}
	for _, row := range state.Payments {
		facts := getFacts(orderKey{row.Customer, row.OrderID})
		facts.payments = append(facts.payments, row)
	}
	indexes := c.byCustomer.getIndexes(int(state.Start), int(state.End))
	for _, index := range indexes {
		if r := &c.requests[index]; r.Kind == Pay {
			facts := getFacts(orderKey{r.Customer, r.HoldID})
			facts.attempts = append(facts.attempts, r)
			facts.isHoldPaid = c.isHoldPaid[index]
		}
	}
	for key, facts := range orders {
		if key.orderID == 0 {
			c.checkPreloadedOrder(key, facts)
		} else {
			c.checkOrder(key, facts)
		}
	}

	readCount := 0
	for _, index := range indexes {
		r := &c.requests[index]
		if r.Kind == Pay || !r.IsAcknowledged() {
			continue
		}
		readCount++
		if r.Kind == ReadOrder {
			c.checkOrderRead(r, getFacts(orderKey{r.Customer, r.HoldID}))
		} else if expected := c.inventory.TicketChecksum(r.Customer, int32(r.FirstSeat)); r.Value != expected {
			c.report.Addf(RuleWrongResult, "%v read a document with checksum=%d, expected %d", r, r.Value, expected)
		}
	}
	c.customerCount.Add(int64(state.End - state.Start))
	c.report.Count("reads", readCount)
	c.report.Count("payments", len(state.Payments)-int(state.End-state.Start))
}

func (c *Checker) checkPreloadedOrder(key orderKey, facts *orderFacts) {
	facts.paid = interval{}
	expected := c.inventory.PreloadedOrder(key.customer)
	if !slices.Equal(facts.rows, []OrderRow{expected}) || len(facts.payments) != 1 || facts.payments[0].AmountCents != expected.TotalCents {
		c.report.Addf(RuleLostCommit, "preloaded order %+v has orders=%+v payments=%+v", expected, facts.rows, facts.payments)
	}
}

// checkOrder checks that the hold's status, the order and the payment come from one attempt, and
// sets facts.paid.
func (c *Checker) checkOrder(key orderKey, facts *orderFacts) {
	if len(facts.payments) > 1 {
		c.report.Addf(RulePaymentOnce, "order %+v has payments=%+v", key, facts.payments)
		return
	}
	if len(facts.rows) != len(facts.payments) || facts.isHoldPaid != (len(facts.payments) == 1) {
		c.report.Addf(RuleAtomicity, "order %+v has hold_is_paid=%t orders=%+v payments=%+v", key, facts.isHoldPaid, facts.rows, facts.payments)
	}
	var committed *Request
	for _, r := range facts.attempts {
		if len(facts.payments) == 1 && facts.payments[0].PaymentID == r.ID {
			committed = r
		} else if r.IsAcknowledged() {
			c.report.Addf(RuleLostCommit, "%v was acknowledged, but payments=%+v", r, facts.payments)
		}
	}
	if len(facts.payments) == 0 {
		return
	}
	if committed == nil || !committed.mayTakeEffect() {
		c.report.Addf(RuleAbortedWrite, "payment %+v is present, but its request is %v", facts.payments[0], committed)
		return
	}
	facts.paid = c.getInterval(committed)
	totalCents := c.inventory.PriceCents(committed.Show, committed.Section) * int32(committed.SeatCount)
	expected := OrderRow{key.customer, key.orderID, committed.Show, committed.Section, totalCents}
	if len(facts.rows) == 1 && (facts.rows[0] != expected || facts.payments[0].AmountCents != totalCents) {
		c.report.Addf(RuleAtomicity, "%v wrote order=%+v payment=%+v, expected %+v", committed, facts.rows[0], facts.payments[0], expected)
	}
}

func (c *Checker) checkOrderRead(r *Request, facts *orderFacts) {
	during, indexes := c.getInterval(r), c.byCustomer.getIndexes(int(r.Customer), int(r.Customer)+1)
	switch {
	case r.Value == 0:
		if facts.paid.end < during.start {
			c.addWrongObservationf(RuleFreshRead, r, indexes, "found no order, but the payment was acknowledged at %d", facts.paid.end)
		}
	case facts.paid.start > during.end:
		c.addWrongObservationf(RuleFreshRead, r, indexes, "found an order that no earlier request committed")
	case len(facts.rows) == 1 && int32(r.Value) != facts.rows[0].TotalCents:
		c.report.Addf(RuleWrongResult, "%v read total_cents=%d, expected %d", r, r.Value, facts.rows[0].TotalCents)
	}
}
