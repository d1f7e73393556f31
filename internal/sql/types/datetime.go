package types

import (
	"math"
	"time"

	"spate/internal/sql/sqlerr"
)

// Units of time.
const (
	MicrosecondsPerSecond = 1_000_000
	MicrosecondsPerMinute = 60 * MicrosecondsPerSecond
	MicrosecondsPerHour   = 60 * MicrosecondsPerMinute
	MicrosecondsPerDay    = 24 * MicrosecondsPerHour
	SecondsPerDay         = 86400
	DaysPerMonth          = 30
	// EpochUnixSeconds is the Unix time of 2000-01-01, from which dates and timestamps count.
	EpochUnixSeconds = 946_684_800
)

// The infinities of date and timestamp. Finite values range from 4714-11-24 BC to 5874897-12-31 for
// dates, and to 294276-12-31 for timestamps.
const (
	DateInfinity              = math.MaxInt32
	DateNegativeInfinity      = math.MinInt32
	TimestampInfinity         = math.MaxInt64
	TimestampNegativeInfinity = math.MinInt64

	minDate          = -2_451_545
	endDate          = 2_145_031_949
	endTimestampDate = 106_751_983
)

// IsInfiniteDate reports whether days is one of the infinities of date.
func IsInfiniteDate(days int64) bool { return days == DateInfinity || days == DateNegativeInfinity }

// IsInfiniteTimestamp reports whether microseconds is one of the infinities of timestamp.
func IsInfiniteTimestamp(microseconds int64) bool {
	return microseconds == TimestampInfinity || microseconds == TimestampNegativeInfinity
}

// DivideFloor returns the quotient rounded down, and a non-negative remainder. divisor must be positive.
func DivideFloor(dividend, divisor int64) (quotient, remainder int64) {
	quotient, remainder = dividend/divisor, dividend%divisor
	if remainder < 0 {
		return quotient - 1, remainder + divisor
	}
	return quotient, remainder
}

// NewTimestamp returns instant as a timestamptz.
func NewTimestamp(instant time.Time) Value {
	return NewInt(instant.UnixMicro() - EpochUnixSeconds*MicrosecondsPerSecond)
}

// Time returns a finite timestamp or timestamptz, in UTC.
func (v Value) Time() time.Time {
	seconds, microseconds := DivideFloor(v.number, MicrosecondsPerSecond)
	return time.Unix(seconds+EpochUnixSeconds, microseconds*1000).UTC()
}

// GetDayNumber returns the days since 2000-01-01. Year 0 is 1 BC. month and day may be out of range.
func GetDayNumber(year int, month time.Month, day int) int64 {
	return (time.Date(year, month, day, 0, 0, 0, 0, time.UTC).Unix() - EpochUnixSeconds) / SecondsPerDay
}

// GetMidnight returns the start of the day with the given number, in UTC.
func GetMidnight(days int64) time.Time {
	return time.Unix(days*SecondsPerDay+EpochUnixSeconds, 0).UTC()
}

// GetMonthLength returns the number of days in a month.
func GetMonthLength(year int, month time.Month) int {
	return time.Date(year, month+1, 0, 0, 0, 0, 0, time.UTC).Day()
}

// MakeDate returns the date with the given day number, or a range error.
func MakeDate(days int64) (Value, error) {
	if days < minDate || days >= endDate {
		return Null, sqlerr.New(sqlerr.DatetimeFieldOverflow, "date out of range")
	}
	return NewInt(days), nil
}

// MakeTimestamp returns the timestamp at microseconds after the start of a day, or a range error.
func MakeTimestamp(days, microseconds int64) (Value, error) {
	carry, microseconds := DivideFloor(microseconds, MicrosecondsPerDay)
	if days += carry; days < minDate || days >= endTimestampDate {
		return Null, sqlerr.New(sqlerr.DatetimeFieldOverflow, "timestamp out of range")
	}
	return NewInt(days*MicrosecondsPerDay + microseconds), nil
}

type dateTimeCodec struct{ integerCodec }

func (c dateTimeCodec) parseBinary(t *Type, data []byte) (Value, error) {
	value, err := c.integerCodec.parseBinary(t, data)
	switch {
	case err != nil:
		return Null, err
	case t.Is(Time):
		if value.number < 0 || value.number > MicrosecondsPerDay {
			return Null, sqlerr.New(sqlerr.DatetimeFieldOverflow, "time out of range")
		}
	case t.Is(Date):
		if !IsInfiniteDate(value.number) {
			return MakeDate(value.number)
		}
	case !IsInfiniteTimestamp(value.number):
		return MakeTimestamp(0, value.number)
	}
	return value, nil
}

func (dateTimeCodec) appendText(t *Type, buffer []byte, value Value, environment Environment) []byte {
	return t.appendDateTime(buffer, value, environment, false)
}

// AppendISO8601 appends a date or a timestamp in the form that JSON uses: with T, and zone minutes.
func (t *Type) AppendISO8601(buffer []byte, value Value, environment Environment) []byte {
	return t.appendDateTime(buffer, value, environment, true)
}

func (t *Type) appendDateTime(buffer []byte, value Value, environment Environment, isISO8601 bool) []byte {
	isDate := t.Is(Date)
	switch {
	case t.Is(Time):
		return appendClock(buffer, uint64(value.number))
	case IsInfiniteTimestamp(value.number) || isDate && IsInfiniteDate(value.number):
		return appendInfinity(buffer, value.number < 0)
	}
	days, microseconds, offset := value.number, int64(0), int64(0)
	if t.Is(TimestampTZ) {
		offset = GetZoneOffset(GetTimeZone(environment), value.number)
	}
	if !isDate {
		days, microseconds = DivideFloor(value.number+offset, MicrosecondsPerDay)
	}
	year, month, day := GetMidnight(days).Date()
	buffer = append(appendPadded(buffer, int64(max(year, 1-year)), 4), '-')
	buffer = appendPadded(append(appendPadded(buffer, int64(month), 2), '-'), int64(day), 2)
	if !isDate {
		buffer = appendClock(append(buffer, " T"[NewBool(isISO8601).number]), uint64(microseconds))
	}
	if t.Is(TimestampTZ) {
		buffer = AppendZoneOffset(buffer, offset/MicrosecondsPerSecond, isISO8601)
	}
	if year <= 0 {
		buffer = append(buffer, " BC"...)
	}
	return buffer
}

func appendInfinity(buffer []byte, isNegative bool) []byte {
	if isNegative {
		buffer = append(buffer, '-')
	}
	return append(buffer, "infinity"...)
}

// appendClock appends hh:mm:ss and the fraction without trailing zeros.
func appendClock(buffer []byte, microseconds uint64) []byte {
	seconds, fraction := int64(microseconds/MicrosecondsPerSecond), int64(microseconds%MicrosecondsPerSecond)
	buffer = append(appendPadded(buffer, seconds/3600, 2), ':')
	buffer = appendPadded(append(appendPadded(buffer, seconds/60%60, 2), ':'), seconds%60, 2)
	if fraction != 0 {
		buffer = appendPadded(append(buffer, '.'), fraction, 6)
		for buffer[len(buffer)-1] == '0' {
			buffer = buffer[:len(buffer)-1]
		}
	}
	return buffer
}

// AppendZoneOffset appends an offset east of UTC as +hh, with minutes and seconds where they are needed.
func AppendZoneOffset(buffer []byte, seconds int64, alwaysMinutes bool) []byte {
	sign := byte('+')
	if seconds < 0 {
		sign, seconds = '-', -seconds
	}
	buffer = appendPadded(append(buffer, sign), seconds/3600, 2)
	if alwaysMinutes || seconds%3600 != 0 {
		buffer = appendPadded(append(buffer, ':'), seconds/60%60, 2)
	}
	if seconds%60 != 0 {
		buffer = appendPadded(append(buffer, ':'), seconds%60, 2)
	}
	return buffer
}
