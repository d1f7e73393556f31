package onsale

import (
	"encoding/binary"

	"spate/internal/check"
	"spate/internal/check/sales"
)

const (
	scalarFieldCount = 16
	maxRequestBytes  = (scalarFieldCount + sales.MaxSeatsPerHold) * binary.MaxVarintLen64
)

// requestCodec encodes a request as varints, about 30 bytes in all. The ID and the completion time
// are relative to the previous request.
type requestCodec struct {
	previousID, previousDoneAt int64
}

func (c *requestCodec) appendRequest(buffer []byte, r *sales.Request) []byte {
	var holdAge, isHot int64
	if r.HoldID != 0 {
		holdAge = r.ID - r.HoldID
	}
	if r.IsHot {
		isHot = 1
	}
	for _, field := range [scalarFieldCount]int64{
		r.ID - c.previousID, holdAge, r.DoneAt - c.previousDoneAt, r.DoneAt - r.SentAt, r.SentAt - r.ScheduledAt,
		int64(r.Show), int64(r.Section), int64(r.Customer), int64(r.Value), int64(r.FirstSeat), int64(r.RetryCount),
		int64(r.Kind), int64(r.Outcome), int64(r.Reply), int64(r.SeatCount), isHot,
	} {
		buffer = binary.AppendVarint(buffer, field)
	}
	if r.Kind == sales.Hold {
		for _, seat := range r.Seats[:r.SeatCount] {
			buffer = binary.AppendVarint(buffer, int64(seat))
		}
	}
	c.previousID, c.previousDoneAt = r.ID, r.DoneAt
	return buffer
}

// decodeRequests fills requests from encoded. It returns false unless the two match exactly.
func decodeRequests(encoded []byte, requests []sales.Request) bool {
	isValid := true
	readField := func() int64 {
		value, size := binary.Varint(encoded)
		isValid = isValid && size > 0
		encoded = encoded[max(size, 0):]
		return value
	}
	var c requestCodec
	for i := range requests {
		r := &requests[i]
		r.ID = c.previousID + readField()
		if holdAge := readField(); holdAge != 0 {
			r.HoldID = r.ID - holdAge
		}
		r.DoneAt = c.previousDoneAt + readField()
		r.SentAt = r.DoneAt - readField()
		r.ScheduledAt = r.SentAt - readField()
		r.Show, r.Section, r.Customer = int32(readField()), int32(readField()), int32(readField())
		r.Value, r.FirstSeat, r.RetryCount = uint32(readField()), uint16(readField()), uint16(readField())
		r.Kind, r.Outcome, r.Reply = sales.Kind(readField()), check.Outcome(readField()), sales.Reply(readField())
		r.SeatCount, r.IsHot = uint8(readField()), readField() != 0
		if !isValid || r.Kind >= sales.KindCount || r.Outcome > check.Unknown || r.SeatCount > sales.MaxSeatsPerHold {
			return false
		}
		if r.Kind == sales.Hold {
			for seat := range r.SeatCount {
				r.Seats[seat] = uint16(readField())
			}
		}
		c.previousID, c.previousDoneAt = r.ID, r.DoneAt
	}
	return isValid && len(encoded) == 0
}
