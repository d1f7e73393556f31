package onsale

import (
	"spate/internal/bench/pgclient"
	"spate/internal/check/sales"
)

// runInteractiveBody sends the statements of a write transaction one by one. Each branch mirrors a
// function of sql/functions.sql.
func (t *transaction) runInteractiveBody() error {
	switch t.request.Kind {
	case sales.Hold:
		if t.dataset.isORM() {
			return t.runORMHold()
		}
		return t.runHold()
	case sales.Pay:
		return t.runPayment()
	}
	return t.runRelease()
}

func (t *transaction) runHold() error {
	r := &t.request
	seatCount := int32(r.SeatCount)
	var priceCents int32
	rowCount, err := t.bindSection(decrementAvailable).Int4(seatCount).Query(func(row *pgclient.Row) { priceCents = row.Int4(0) })
	if err != nil || rowCount == 0 {
		r.Reply = sales.SoldOut
		return err
	}
	if err := t.claimSeats(); err != nil {
		return err
	}
	if len(t.seats) < int(seatCount) {
		return pgclient.ErrRetry
	}
	t.recordSeats()
	if err := t.expectRows(len(t.seats), t.bindSection(assignSeats).Int4Array(t.seats).Int8(r.ID), nil); err != nil {
		return err
	}
	return t.bindSection(insertHold).Int8(r.ID).Int4(r.Customer).Int4Array(t.seats).Int4(priceCents * seatCount).Exec()
}

// claimSeats locks available seats from the request's first seat, wrapping around the section.
func (t *transaction) claimSeats() error {
	if err := t.claimSeatRange(int32(t.request.FirstSeat), sales.SeatsPerSection); err != nil {
		return err
	}
	return t.claimSeatRange(0, int32(t.request.FirstSeat))
}

// claimSeatRange locks available seats in [start, end) until t.seats has as many as the request needs.
func (t *transaction) claimSeatRange(start, end int32) error {
	missingCount := int64(t.request.SeatCount) - int64(len(t.seats))
	if missingCount <= 0 || start == end {
		return nil
	}
	_, err := t.bindSection(t.statements.claimSeats).Int4(start).Int4(end).Int8(missingCount).Query(func(row *pgclient.Row) {
		t.seats = append(t.seats, row.Int4(0))
	})
	return err
}

func (t *transaction) runPayment() error {
	r := &t.request
	key := getIdempotencyKey(r.HoldID)
	var amountCents int32
	rowCount, err := t.bindSection(t.statements.markHoldPaid).Int8(t.holdKey).Int4(r.Customer).Query(func(row *pgclient.Row) { amountCents = row.Int4(0) })
	if err != nil {
		return err
	}
	if rowCount == 0 {
		r.Reply = sales.Closed
		_, err := t.conn.Bind(t.statements.findPayment).Int4(r.Customer).UUID(key).Query(func(*pgclient.Row) { r.Reply = sales.Duplicate })
		return err
	}
	if t.dataset.isORM() {
		return t.finishORMPayment(amountCents)
	}
	if err := t.conn.Bind(insertOrder).Int4(r.Customer).Int8(t.holdKey).Int4(r.Show).Int4(r.Section).Int4(amountCents).Exec(); err != nil {
		return err
	}
	return t.conn.Bind(insertPayment).Int4(r.Customer).Int8(t.holdKey).Int8(r.ID).UUID(key).Int4(amountCents).Exec()
}

func (t *transaction) runRelease() error {
	rowCount, err := t.bindSection(t.statements.closeHold).Int8(t.holdKey).Text(t.getClosingStatus()).Query(func(row *pgclient.Row) {
		t.seats = row.AppendInt4Array(t.seats, 0)
	})
	if err != nil || rowCount == 0 {
		t.request.Reply = sales.Closed
		return err
	}
	if t.dataset.isORM() {
		return t.finishORMRelease()
	}
	if err := t.expectRows(len(t.seats), t.bindSection(freeSeats).Int4Array(t.seats), nil); err != nil {
		return err
	}
	return t.expectRows(1, t.bindSection(incrementAvailable).Int4(int32(len(t.seats))), nil)
}
