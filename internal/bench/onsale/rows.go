package onsale

import (
	"encoding/binary"
	"fmt"
	"strconv"
	"time"

	"spate/internal/check/sales"
)

// The loaded rows, in the format of COPY and with the columns of load.sql.

func (d *Dataset) appendShow(data []byte, show int32) []byte {
	if d.isORM() {
		return fmt.Appendf(data, "%d\tShow %d\t%d\n", show, show, d.SectionCounts[show]*sales.SeatsPerSection)
	}
	return fmt.Appendf(data, "%d\tShow %d\n", show, show)
}

func (d *Dataset) appendSection(data []byte, show, section int32) []byte {
	if d.isORM() {
		return fmt.Appendf(data, "%d\t%d\t%d\t%d\n", d.getSectionKey(show, section), show, section, d.PriceCents(show, section))
	}
	return fmt.Appendf(data, "%d\t%d\t%d\t%d\n", show, section, d.PriceCents(show, section), sales.SeatsPerSection)
}

func (d *Dataset) appendSeats(data []byte, show, section int32) []byte {
	sectionKey := d.getSectionKey(show, section)
	sectionColumn := fmt.Sprintf("\t%d\t", sectionKey)
	for seat := range int64(sales.SeatsPerSection) {
		firstColumn := int64(show)
		if d.isORM() {
			firstColumn = int64(sectionKey)*sales.SeatsPerSection + seat
		}
		data = append(strconv.AppendInt(data, firstColumn, 10), sectionColumn...)
		data = append(strconv.AppendInt(data, seat, 10), '\n')
	}
	return data
}

func appendCustomer(data []byte, customer int32) []byte {
	return fmt.Appendf(data, "%d\tCustomer %d\tcustomer%d@example.com\n", customer, customer, customer)
}

// formatPurchaseTime returns the time of a customer's preloaded order.
func formatPurchaseTime(customer int32) string {
	return time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC).Add(time.Duration(customer) * time.Millisecond).Format(time.RFC3339Nano)
}

func (d *Dataset) appendOrder(data []byte, customer int32) []byte {
	order := d.PreloadedOrder(customer)
	if d.isORM() {
		return fmt.Appendf(data, "%d\t%[1]d\t%d\t%s\n", customer, order.TotalCents, formatPurchaseTime(customer))
	}
	return fmt.Appendf(data, "%d\t0\t%d\t%d\t%d\n", customer, order.Show, order.Section, order.TotalCents)
}

func (d *Dataset) appendPayment(data []byte, customer int32) []byte {
	const nilUUID = "00000000-0000-0000-0000-000000000000"
	totalCents := d.PreloadedOrder(customer).TotalCents
	if d.isORM() {
		return fmt.Appendf(data, "%d\t%[1]d\t0\t%x\t%d\t%s\n", customer, getIdempotencyKey(int64(customer)), totalCents, formatPurchaseTime(customer))
	}
	return fmt.Appendf(data, "%d\t0\t0\t%s\t%d\n", customer, nilUUID, totalCents)
}

// appendTickets uses the binary format, in which each column is a length and a value.
func (d *Dataset) appendTickets(data []byte, customer int32) []byte {
	appendInt4 := func(value int32) { data = binary.BigEndian.AppendUint32(append(data, 0, 0, 0, 4), uint32(value)) }
	appendInt8 := func(value int64) { data = binary.BigEndian.AppendUint64(append(data, 0, 0, 0, 8), uint64(value)) }
	for ticket := range d.TicketCount {
		const columnCount = 4
		data = binary.BigEndian.AppendUint16(data, columnCount)
		if d.isORM() {
			appendInt8(int64(customer)*int64(d.TicketCount) + int64(ticket))
			appendInt8(int64(customer))
		} else {
			appendInt4(customer)
			appendInt8(0)
		}
		appendInt4(ticket)
		data = d.appendTicket(binary.BigEndian.AppendUint32(data, uint32(d.TicketBytes)), customer, ticket)
	}
	return data
}
