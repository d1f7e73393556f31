package onsale

import (
	"spate/internal/bench/pgclient"
	"spate/internal/check/sales"
)

// The transactions of SchemaORM that differ from those of SchemaKeyed in more than their SQL.

func (t *transaction) callCreateHold() error {
	r := &t.request
	call := t.bindSection(ormHoldSeats).Int8(r.ID).Int4(r.Customer).Int4(int32(r.FirstSeat)).Int4(int32(r.SeatCount)).
		Int4(ticketLimit).Int4(int32(holdLifetime.Milliseconds()))
	return t.expectRows(1, call, func(row *pgclient.Row) {
		switch string(row.Bytes(0)) {
		case "held":
			t.holdKey = row.Int8(1)
			t.seats = row.AppendInt4Array(t.seats, 2)
			t.recordSeats()
		case "sold out":
			r.Reply = sales.SoldOut
		case "over limit":
			r.Reply = sales.OverLimit
		default:
			r.Reply = sales.Malformed
		}
	})
}

// queryInt8 runs a call that returns one bigint.
func (t *transaction) queryInt8(call *pgclient.Call) (value int64, err error) {
	err = t.expectRows(1, call, func(row *pgclient.Row) { value = row.Int8(0) })
	return value, err
}

func (t *transaction) runORMHold() error {
	r := &t.request
	seatCount, sectionID := int32(r.SeatCount), t.dataset.getSectionKey(r.Show, r.Section)
	heldCount, err := t.queryInt8(t.conn.Bind(ormCountCustomerSeats).Int4(r.Customer).Int4(r.Show))
	if err != nil || heldCount+int64(seatCount) > ticketLimit {
		r.Reply = sales.OverLimit
		return err
	}
	var priceCents int32
	if err := t.expectRows(1, t.conn.Bind(ormGetPrice).Int4(sectionID), func(row *pgclient.Row) { priceCents = row.Int4(0) }); err != nil {
		return err
	}
	if err := t.claimSeats(); err != nil {
		return err
	}
	if len(t.seats) < int(seatCount) {
		r.Reply = sales.SoldOut
		availableCount, err := t.queryInt8(t.conn.Bind(ormCountAvailableSeats).Int4(sectionID))
		if err == nil && availableCount >= int64(seatCount) {
			return pgclient.ErrRetry
		}
		return err
	}
	t.recordSeats()
	t.holdKey, err = t.queryInt8(t.bindSection(ormInsertHold).Int8(r.ID).Int4(r.Customer).Int4Array(t.seats).Int4(priceCents * seatCount).
		Int4(int32(holdLifetime.Milliseconds())))
	if err != nil {
		return err
	}
	if err := t.expectRows(len(t.seats), t.conn.Bind(ormAssignSeats).Int4(sectionID).Int4Array(t.seats).Int8(t.holdKey), nil); err != nil {
		return err
	}
	return t.expectRows(1, t.conn.Bind(ormAddToAvailable).Int4(r.Show).Int4(-seatCount), nil)
}

func (t *transaction) finishORMPayment(amountCents int32) error {
	r := &t.request
	if err := t.expectRows(int(r.SeatCount), t.conn.Bind(ormMarkSeatsSold).Int8(t.holdKey), nil); err != nil {
		return err
	}
	orderID, err := t.queryInt8(t.conn.Bind(ormInsertOrder).Int4(r.Customer).Int8(t.holdKey).Int4(amountCents))
	if err != nil {
		return err
	}
	return t.conn.Bind(ormInsertPayment).Int8(orderID).Int8(r.ID).UUID(getIdempotencyKey(r.HoldID)).Int4(amountCents).Exec()
}

func (t *transaction) finishORMRelease() error {
	if err := t.expectRows(len(t.seats), t.conn.Bind(ormFreeSeats).Int8(t.holdKey), nil); err != nil {
		return err
	}
	return t.expectRows(1, t.conn.Bind(ormAddToAvailable).Int4(t.request.Show).Int4(int32(len(t.seats))), nil)
}

// sweepHolds stores an Expire in t.expiries for each hold that it expires.
func (t *transaction) sweepHolds() error {
	_, err := t.conn.Bind(ormSweepHolds).Int8(holdsPerSweep).Query(func(row *pgclient.Row) {
		show := row.Int4(1)
		if show < 0 || show >= t.dataset.ShowCount() {
			t.checkWellFormed(false)
			return
		}
		section := row.Int4(2) - t.dataset.getSectionKey(show, 0)
		t.expiries = append(t.expiries, sales.Request{Kind: sales.Expire, HoldID: row.Int8(0), Show: show, Section: section})
	})
	t.request.Value = uint32(len(t.expiries))
	return err
}

func (t *transaction) reportSales() error {
	_, err := t.conn.Bind(ormReportSales).Int4(int32(sales.ReportPeriod.Milliseconds())).Query(func(row *pgclient.Row) {
		// The hold of every order is paid, and has the same amount.
		t.checkWellFormed(row.Int8(2) == row.Int8(3))
		t.request.Value += uint32(row.Int8(1))
	})
	return err
}
