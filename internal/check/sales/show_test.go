package sales

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/check"
)

type limitedInventory struct {
	testInventory
	limit int64
}

func (i limitedInventory) TicketLimit() int64 { return i.limit }

// showHistory has one customer, who lets a hold of two seats expire, pays for another, and is refused a third.
type showHistory struct {
	*model
	limit                                                         int64
	available                                                     int32
	expiredHold, expiry, paidHold, payment, refusal, read, report Request
}

func newShowHistory() *showHistory {
	h := &showHistory{model: newModel(1, 1), limit: 3, available: SeatsPerSection - 2}
	h.expiredHold = Request{ID: 1, Kind: Hold, SeatCount: 2, Seats: [MaxSeatsPerHold]uint16{0, 1}}
	h.expiry = Request{ID: 2, Kind: Expire, HoldID: 1}
	h.paidHold = Request{ID: 3, Kind: Hold, SeatCount: 2, Seats: [MaxSeatsPerHold]uint16{2, 3}}
	h.payment = Request{ID: 4, Kind: Pay, HoldID: 3, SeatCount: 2}
	h.refusal = Request{ID: 5, Kind: Hold, SeatCount: 2, Reply: OverLimit}
	h.read = Request{ID: 6, Kind: ReadAvailability, Value: SeatsPerSection - 2}
	h.report = Request{ID: 7, Kind: Report, Value: 1}
	for _, r := range h.listRequests() {
		r.Outcome, r.SentAt, r.DoneAt = check.Committed, r.ID*int64(10*time.Millisecond), r.ID*int64(11*time.Millisecond)
	}
	section := &h.sections[0]
	section.Holds = []HoldRow{{1, 0, []int32{0, 1}, 2 * testPriceCents, StatusExpired}, {3, 0, []int32{2, 3}, 2 * testPriceCents, StatusPaid}}
	section.Seats[2].HoldID, section.Seats[3].HoldID = 3, 3
	h.addOrder(OrderRow{OrderID: 3, TotalCents: 2 * testPriceCents}, 4)
	return h
}

func (h *showHistory) listRequests() []*Request {
	return []*Request{&h.expiredHold, &h.expiry, &h.paidHold, &h.payment, &h.refusal, &h.read, &h.report}
}

func TestRulesOfShowCountersSweepsAndReports(t *testing.T) {
	for name, test := range map[string]struct {
		change   func(*showHistory)
		expected []check.Rule
	}{
		"correct":                {func(*showHistory) {}, nil},
		"limit exceeded":         {func(h *showHistory) { h.limit = 1 }, []check.Rule{RuleTicketLimit}},
		"limit exceeded briefly": {func(h *showHistory) { h.expiry.SentAt, h.expiry.DoneAt = h.payment.SentAt, h.payment.DoneAt }, []check.Rule{RuleTicketLimit}},
		"false refusal":          {func(h *showHistory) { h.limit = 4 }, []check.Rule{RuleTicketLimit}},
		"wrong counter":          {func(h *showHistory) { h.available++ }, []check.Rule{RuleCounter}},
		"stale counter":          {func(h *showHistory) { h.read.Value = SeatsPerSection }, []check.Rule{RuleFreshRead}},
		"stale report":           {func(h *showHistory) { h.report.Value = 0 }, []check.Rule{RuleFreshRead}},
		"report counts too many": {func(h *showHistory) { h.report.Value = 2 }, []check.Rule{RuleFreshRead}},
		"unknown sweep":          {func(h *showHistory) { h.expiry.Kind, h.expiry.Outcome = Sweep, check.Unknown }, nil},
		"aborted sweep":          {func(h *showHistory) { h.expiry.Kind, h.expiry.Outcome = Sweep, check.Aborted }, []check.Rule{RuleAbortedWrite, RuleFreshRead, RuleTicketLimit}},
	} {
		h := newShowHistory()
		test.change(h)
		for _, r := range h.listRequests() {
			h.requests = append(h.requests, *r)
		}
		checker, err := NewChecker(limitedInventory{h.inventory, h.limit}, h.requests, 0)
		require.NoError(t, err)
		checker.CheckSection(&h.sections[0])
		checker.CheckCustomers(&h.customers)
		checker.CheckShow(0, h.available)
		report, err := checker.Finish()
		require.NoError(t, err)
		require.ElementsMatch(t, test.expected, report.ViolatedRules(), name)
	}
}
