package onsale

import (
	"hash/crc32"

	"spate/internal/bench/pgclient"
	"spate/internal/check/sales"
)

// transaction runs one request and stores the result in it. One value serves all the requests of
// a session.
type transaction struct {
	dataset *Dataset
	style   Style
	conn    *pgclient.Conn
	request sales.Request
	seats   []int32

	statements *statements
	// holdKey identifies the hold of the request in the database.
	holdKey  int64
	expiries []sales.Request
}

// runAttempt runs the request once.
func (t *transaction) runAttempt(conn *pgclient.Conn) error {
	r := &t.request
	t.conn, t.seats, r.Reply, r.Value = conn, t.seats[:0], sales.OK, 0
	t.expiries = t.expiries[:0]
	switch {
	case r.Kind == sales.Sweep:
		return t.sweepHolds()
	case r.Kind == sales.Report:
		return t.reportSales()
	case r.Kind == sales.ReadAvailability:
		return t.readAvailability()
	case r.Kind == sales.ReadSeatMap:
		return t.readSeatMap()
	case r.Kind == sales.ReadOrder:
		return t.readOrder()
	case r.Kind == sales.ReadTicket:
		return t.readTicket()
	case t.style == StyleInteractive:
		return conn.RunTransaction(t.runInteractiveBody)
	case r.Kind == sales.Hold && t.dataset.isORM():
		return t.callCreateHold()
	case r.Kind == sales.Hold:
		return t.callHoldSeats()
	case r.Kind == sales.Pay:
		return t.callPayHold()
	}
	return t.callReleaseHold()
}

// bindSection starts a call whose first parameters are the request's show and section.
func (t *transaction) bindSection(statement *pgclient.Statement) *pgclient.Call {
	return t.conn.Bind(statement).Int4(t.request.Show).Int4(t.dataset.getSectionKey(t.request.Show, t.request.Section))
}

// checkWellFormed marks the result as malformed unless isWellFormed.
func (t *transaction) checkWellFormed(isWellFormed bool) {
	if !isWellFormed {
		t.request.Reply = sales.Malformed
	}
}

// expectRows runs a call that must return or affect exactly expectedCount rows.
func (t *transaction) expectRows(expectedCount int, call *pgclient.Call, onRow func(*pgclient.Row)) error {
	rowCount, err := call.Query(onRow)
	t.checkWellFormed(err != nil || rowCount == expectedCount)
	return err
}

func (t *transaction) readAvailability() error {
	r := &t.request
	return t.expectRows(1, t.bindSection(t.statements.getAvailability), func(row *pgclient.Row) {
		r.Value = uint32(row.Int4(0))
		t.checkWellFormed(row.Int4(1) == t.dataset.PriceCents(r.Show, r.Section))
	})
}

func (t *transaction) readSeatMap() error {
	r := &t.request
	firstSeat := int32(r.FirstSeat)
	_, err := t.bindSection(t.statements.getSeatMap).Int4(firstSeat).Int4(firstSeat + sales.SeatsPerMap).Query(func(row *pgclient.Row) {
		position := uint32(row.Int4(0) - firstSeat)
		t.checkWellFormed(position < sales.SeatsPerMap && r.Value>>position&1 == 0)
		r.Value |= 1 << position
	})
	return err
}

func (t *transaction) readOrder() error {
	r := &t.request
	_, err := t.conn.Bind(t.statements.getOrder).Int4(r.Customer).Int8(t.holdKey).Query(func(row *pgclient.Row) {
		// An order has exactly one payment, of the same amount.
		t.checkWellFormed(r.Value == 0 && row.Int4(0) > 0 && row.Int4(0) == row.Int4(1))
		r.Value = uint32(row.Int4(0))
	})
	return err
}

func (t *transaction) readTicket() error {
	r := &t.request
	return t.expectRows(1, t.conn.Bind(t.statements.getTicket).Int4(r.Customer).Int8(0).Int4(int32(r.FirstSeat)), func(row *pgclient.Row) {
		r.Value = crc32.ChecksumIEEE(row.Bytes(0))
	})
}

func (t *transaction) callHoldSeats() error {
	r := &t.request
	call := t.bindSection(holdSeats).Int8(r.ID).Int4(r.Customer).Int4(int32(r.FirstSeat)).Int4(int32(r.SeatCount))
	return t.expectRows(1, call, func(row *pgclient.Row) {
		if row.Bytes(0) == nil {
			r.Reply = sales.SoldOut
			return
		}
		t.seats = row.AppendInt4Array(t.seats, 0)
		t.recordSeats()
	})
}

// recordSeats stores t.seats as the result of a hold.
func (t *transaction) recordSeats() {
	t.checkWellFormed(len(t.seats) == int(t.request.SeatCount))
	for i, seat := range t.seats[:min(len(t.seats), sales.MaxSeatsPerHold)] {
		t.checkWellFormed(seat >= 0 && seat < sales.SeatsPerSection)
		t.request.Seats[i] = uint16(seat)
	}
}

func (t *transaction) callPayHold() error {
	r := &t.request
	call := t.bindSection(t.statements.payHold).Int8(t.holdKey).Int4(r.Customer).Int8(r.ID).UUID(getIdempotencyKey(r.HoldID))
	return t.expectRows(1, call, func(row *pgclient.Row) {
		switch string(row.Bytes(0)) {
		case "paid":
		case "duplicate":
			r.Reply = sales.Duplicate
		case "closed":
			r.Reply = sales.Closed
		default:
			r.Reply = sales.Malformed
		}
	})
}

func (t *transaction) callReleaseHold() error {
	call := t.bindSection(t.statements.releaseHold).Int8(t.holdKey).Text(t.getClosingStatus())
	return t.expectRows(1, call, func(row *pgclient.Row) {
		if !row.Bool(0) {
			t.request.Reply = sales.Closed
		}
	})
}

func (t *transaction) getClosingStatus() string {
	if t.request.Kind == sales.Expire {
		return string(sales.StatusExpired)
	}
	return string(sales.StatusReleased)
}
