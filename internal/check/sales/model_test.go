package sales

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/check"
)

// testInventory has one show.
type testInventory struct{ sectionCount, customerCount int32 }

const testPriceCents = 100

func (testInventory) ShowCount() int32                        { return 1 }
func (testInventory) TicketLimit() int64                      { return 0 }
func (i testInventory) SectionCount(int32) int32              { return i.sectionCount }
func (i testInventory) CustomerCount() int32                  { return i.customerCount }
func (testInventory) PriceCents(_, _ int32) int32             { return testPriceCents }
func (testInventory) TicketChecksum(customer, _ int32) uint32 { return uint32(1000 + customer) }
func (testInventory) PreloadedOrder(customer int32) OrderRow {
	return OrderRow{Customer: customer, TotalCents: 7}
}

// model is a correct database that runs requests serially and records them.
type model struct {
	inventory testInventory
	requests  []Request
	sections  []SectionState
	customers CustomerState
	totals    map[orderKey]int32
}

func newModel(sectionCount, customerCount int32) *model {
	m := &model{inventory: testInventory{sectionCount, customerCount}, customers: CustomerState{End: customerCount}, totals: map[orderKey]int32{}}
	for section := range sectionCount {
		state := SectionState{Section: section, Available: []int32{SeatsPerSection}}
		for seat := range int32(SeatsPerSection) {
			state.Seats = append(state.Seats, SeatRow{Seat: seat})
		}
		m.sections = append(m.sections, state)
	}
	for customer := range customerCount {
		m.addOrder(m.inventory.PreloadedOrder(customer), 0)
	}
	return m
}

func (m *model) addOrder(order OrderRow, paymentID int64) {
	m.customers.Orders = append(m.customers.Orders, order)
	m.customers.Payments = append(m.customers.Payments, PaymentRow{order.Customer, order.OrderID, paymentID, order.TotalCents})
	m.totals[orderKey{order.Customer, order.OrderID}] = order.TotalCents
}

const requestInterval = 100

// record adds a request that has no effect. Request n takes place at time n*requestInterval.
func (m *model) record(r Request, outcome check.Outcome) *Request {
	r.ID, r.Outcome = int64(len(m.requests)+1), outcome
	r.SentAt, r.DoneAt = r.ID*requestInterval-1, r.ID*requestInterval+1
	m.requests = append(m.requests, r)
	return &m.requests[len(m.requests)-1]
}

// execute commits a request and returns its record, which is valid until the next request.
func (m *model) execute(request Request) *Request {
	r := m.record(request, check.Committed)
	section := &m.sections[r.Section]
	switch r.Kind {
	case ReadAvailability:
		r.Value = uint32(section.Available[0])
	case ReadSeatMap:
		for i, seat := range section.Seats[r.FirstSeat : r.FirstSeat+SeatsPerMap] {
			if seat.HoldID == 0 {
				r.Value |= 1 << i
			}
		}
	case ReadOrder:
		r.Value = uint32(m.totals[orderKey{r.Customer, r.HoldID}])
	case ReadTicket:
		r.Value = m.inventory.TicketChecksum(r.Customer, 0)
	case Hold:
		m.executeHold(r, section)
	default:
		m.executeCloser(r, section)
	}
	return r
}

func (m *model) executeHold(r *Request, section *SectionState) {
	if section.Available[0] < int32(r.SeatCount) {
		r.Reply = SoldOut
		return
	}
	section.Available[0] -= int32(r.SeatCount)
	row := HoldRow{HoldID: r.ID, Customer: r.Customer, AmountCents: testPriceCents * int32(r.SeatCount), Status: StatusHeld}
	for seat := r.FirstSeat; len(row.Seats) < int(r.SeatCount); seat = (seat + 1) % SeatsPerSection {
		if section.Seats[seat].HoldID == 0 {
			section.Seats[seat].HoldID, r.Seats[len(row.Seats)] = r.ID, seat
			row.Seats = append(row.Seats, int32(seat))
		}
	}
	section.Holds = append(section.Holds, row)
}

func (m *model) executeCloser(r *Request, section *SectionState) {
	row := &section.Holds[slices.IndexFunc(section.Holds, func(row HoldRow) bool { return row.HoldID == r.HoldID })]
	switch {
	case row.Status == StatusPaid && r.Kind == Pay:
		r.Reply = Duplicate
	case row.Status != StatusHeld:
		r.Reply = Closed
	case r.Kind == Pay:
		row.Status = StatusPaid
		m.addOrder(OrderRow{r.Customer, r.HoldID, r.Show, r.Section, row.AmountCents}, r.ID)
	default:
		row.Status = statusByCloser[r.Kind]
		section.Available[0] += int32(len(row.Seats))
		for _, seat := range row.Seats {
			section.Seats[seat].HoldID = 0
		}
	}
}

// newCloser returns a payment, release or expiry of hold.
func newCloser(kind Kind, hold Request) Request {
	return Request{Kind: kind, HoldID: hold.ID, Section: hold.Section, Customer: hold.Customer, SeatCount: hold.SeatCount}
}

// executeRandom runs requests that overlap in time. Some abort and some have unknown outcomes.
func (m *model) executeRandom(random *rand.Rand, requestCount int, maxLatency int64) {
	var holds []Request
	for range requestCount {
		request := Request{
			Kind: Kind(random.IntN(int(Expire + 1))), Section: random.Int32N(m.inventory.sectionCount), Customer: random.Int32N(m.inventory.customerCount),
			FirstSeat: uint16(random.IntN(SeatsPerSection/SeatsPerMap) * SeatsPerMap), SeatCount: uint8(1 + random.IntN(MaxSeatsPerHold)),
		}
		earliestSend := int64(0)
		if request.Kind > Hold || request.Kind == ReadOrder {
			request.Kind, earliestSend = targetRecentHold(random, &request, holds, int64(len(m.requests))*requestInterval)
		}
		var r *Request
		switch random.IntN(40) {
		case 0:
			r = m.record(request, check.Aborted)
		case 1:
			r = m.record(request, check.Unknown)
		case 2:
			r = m.execute(request)
			r.Outcome, r.Reply, r.Seats = check.Unknown, OK, [MaxSeatsPerHold]uint16{}
		default:
			r = m.execute(request)
		}
		r.SentAt, r.DoneAt = max(r.SentAt-random.Int64N(maxLatency), earliestSend), r.DoneAt+random.Int64N(maxLatency)
		if r.Kind == Hold && r.IsAcknowledged() {
			holds = append(holds, *r)
		}
	}
}

// targetRecentHold points request at a hold that was acknowledged before now, and returns its kind
// and the earliest time to send it. Without such a hold the request becomes a Hold.
func targetRecentHold(random *rand.Rand, request *Request, holds []Request, now int64) (Kind, int64) {
	if len(holds) > 0 {
		if hold := holds[len(holds)-1-random.IntN(min(len(holds), 20))]; hold.DoneAt < now {
			*request = newCloser(request.Kind, hold)
			return request.Kind, hold.DoneAt
		}
	}
	return Hold, 0
}

func (m *model) check(t testing.TB, clockSkew time.Duration) *check.Report {
	checker, err := NewChecker(m.inventory, m.requests, clockSkew)
	require.NoError(t, err)
	for i := range m.sections {
		checker.CheckSection(&m.sections[i])
	}
	checker.CheckCustomers(&m.customers)
	report, err := checker.Finish()
	require.NoError(t, err)
	return report
}
