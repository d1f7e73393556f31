package sales

import (
	"fmt"

	"spate/internal/check"
)

// Dimensions of the inventory that the request format depends on.
const (
	SeatsPerSection = 500
	SeatsPerMap     = 25 // seats in one seat map; they fit in Request.Value
	MaxSeatsPerHold = 6
)

// Kind is the type of a request.
type Kind uint8

// The kinds of request.
const (
	ReadAvailability Kind = iota
	ReadSeatMap
	ReadOrder
	ReadTicket
	Hold
	Pay
	Release
	Expire
	// Sweep expires holds of the server's choice. The history also has an Expire, with the same times, for each that it returned.
	Sweep
	// Report counts the orders of the last ReportPeriod.
	Report
	KindCount
)

func (k Kind) String() string {
	if k >= KindCount {
		return fmt.Sprintf("kind(%d)", uint8(k))
	}
	return [...]string{"availability", "seat_map", "order", "ticket", "hold", "payment", "release", "expiry", "sweep", "report"}[k]
}

// IsWrite reports whether a request of this kind can change state.
func (k Kind) IsWrite() bool { return k >= Hold && k != Report }

// ClosesHold reports whether a request of this kind targets Request.HoldID.
func (k Kind) ClosesHold() bool { return k == Pay || k == Release || k == Expire }

// HasSection reports whether a request of this kind accesses Request.Show and Request.Section.
func (k Kind) HasSection() bool {
	return k != ReadOrder && k != ReadTicket && k != Sweep && k != Report
}

// Reply is the application-level response to a request.
type Reply uint8

const (
	// OK means that a read returned its result or a write took effect.
	OK Reply = iota
	// SoldOut means that the section had fewer than SeatCount seats.
	SoldOut
	// Duplicate means that the idempotency key had been charged already.
	Duplicate
	// Closed means that the hold was no longer held.
	Closed
	// Malformed means that no state of the database could produce the result.
	Malformed
	// OverLimit means that the customer would have had more than Inventory.TicketLimit seats of the show.
	OverLimit
)

// Request is one client request with its result. Times are Unix nanoseconds.
type Request struct {
	// ID is unique and positive. It is the hold_id of a Hold and the payment_id of a Pay.
	ID int64
	// HoldID is the target of a Pay, Release or Expire, which are sent only after the hold was
	// acknowledged, and the order_id of a ReadOrder (0 for the preloaded order).
	HoldID int64

	ScheduledAt int64
	SentAt      int64 // of the last attempt; all earlier attempts aborted
	DoneAt      int64

	Show, Section, Customer int32

	// Value is the result of a read: the available count, a bitmap of the available seats from
	// FirstSeat, the order's total (0 if absent), or the ticket document's checksum.
	Value uint32
	// Seats[:SeatCount] are the seats that a Hold was given.
	Seats [MaxSeatsPerHold]uint16
	// FirstSeat starts a seat map or a hold's search. For ReadTicket it is the ticket_id.
	FirstSeat  uint16
	RetryCount uint16

	Kind      Kind
	Outcome   check.Outcome
	Reply     Reply // meaningful if Outcome is Committed
	SeatCount uint8
	// IsHot is set if Show was the hot show at ScheduledAt.
	IsHot bool
}

// IsAcknowledged reports whether the client was told that the request took effect.
func (r *Request) IsAcknowledged() bool { return r.Outcome == check.Committed && r.Reply == OK }

// mayTakeEffect reports whether the request's writes are allowed to be present.
func (r *Request) mayTakeEffect() bool {
	return r.IsAcknowledged() || r.Outcome == check.Unknown || r.Reply == Malformed
}

func (r *Request) String() string {
	result := fmt.Sprintf("seat_count=%d", r.SeatCount)
	if r.Kind == Hold && r.IsAcknowledged() {
		result = fmt.Sprintf("seats=%v", r.Seats[:min(r.SeatCount, MaxSeatsPerHold)])
	} else if !r.Kind.IsWrite() {
		result = fmt.Sprintf("first_seat=%d value=%d", r.FirstSeat, r.Value)
	}
	return fmt.Sprintf("%s id=%d (show=%d section=%d customer=%d hold_id=%d outcome=%s reply=%d %s retries=%d sent_at=%d done_at=%d)",
		r.Kind, r.ID, r.Show, r.Section, r.Customer, r.HoldID, r.Outcome, r.Reply, result, r.RetryCount, r.SentAt, r.DoneAt)
}

// Inventory describes the database before the first request: all seats are available, and each
// customer has one paid order with order_id 0.
type Inventory interface {
	ShowCount() int32
	SectionCount(show int32) int32
	CustomerCount() int32
	PriceCents(show, section int32) int32
	PreloadedOrder(customer int32) OrderRow
	TicketChecksum(customer, ticket int32) uint32
	// TicketLimit is the number of seats that a customer may have for one show. If it is positive, each show has one
	// counter. If it is 0, there is no limit and each section has a counter.
	TicketLimit() int64
}

// HoldStatus is the status column of a hold.
type HoldStatus string

// The values of the status column.
const (
	StatusHeld     HoldStatus = "held"
	StatusPaid     HoldStatus = "paid"
	StatusReleased HoldStatus = "released"
	StatusExpired  HoldStatus = "expired"
)

// SectionState is the final state of one section.
type SectionState struct {
	Show, Section int32
	// Available has the counter of each sections row found, so one element unless rows are corrupt.
	Available []int32
	Seats     []SeatRow
	Holds     []HoldRow
}

// SeatRow is a row of the seats table. HoldID is 0 for NULL.
type SeatRow struct {
	Seat   int32
	HoldID int64
	// HasWrongStatus is set if the row has a status column that contradicts the status of its hold.
	HasWrongStatus bool
}

// HoldRow is a row of the holds table.
type HoldRow struct {
	HoldID      int64
	Customer    int32
	Seats       []int32
	AmountCents int32
	Status      HoldStatus
}

// CustomerState is the final state of the customers in [Start, End).
type CustomerState struct {
	Start, End int32
	Orders     []OrderRow
	Payments   []PaymentRow
}

// OrderRow is a row of the orders table.
type OrderRow struct {
	Customer      int32
	OrderID       int64
	Show, Section int32
	TotalCents    int32
}

// PaymentRow is a row of the payments table.
type PaymentRow struct {
	Customer           int32
	OrderID, PaymentID int64
	AmountCents        int32
}
