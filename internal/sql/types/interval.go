package types

import (
	"encoding/binary"
	"math"
	"strconv"

	"spate/internal/sql/sqlerr"
)

// The infinities of interval.
var (
	IntervalInfinity         = Duration{Microseconds: math.MaxInt64, Days: math.MaxInt32, Months: math.MaxInt32}
	IntervalNegativeInfinity = Duration{Microseconds: math.MinInt64, Days: math.MinInt32, Months: math.MinInt32}
)

// GetInfinitySign returns 1 for infinity, -1 for -infinity and 0 for a finite interval.
func (d Duration) GetInfinitySign() int {
	switch d {
	case IntervalInfinity:
		return 1
	case IntervalNegativeInfinity:
		return -1
	}
	return 0
}

// getSpan returns the length by which intervals compare, with months of 30 days and days of 24 hours.
func (d Duration) getSpan() (days, microseconds int64) {
	days, microseconds = DivideFloor(d.Microseconds, MicrosecondsPerDay)
	return days + int64(d.Days) + DaysPerMonth*int64(d.Months), microseconds
}

// MakeInterval returns a finite interval, or a range error.
func MakeInterval(months, days, microseconds int64) (Value, error) {
	duration := Duration{Microseconds: microseconds, Days: int32(days), Months: int32(months)}
	if int64(duration.Days) != days || int64(duration.Months) != months || duration.GetInfinitySign() != 0 {
		return Null, NewIntervalRangeError()
	}
	return NewInterval(duration), nil
}

// NewIntervalRangeError returns the error for a result that no interval can hold.
func NewIntervalRangeError() error {
	return sqlerr.New(sqlerr.DatetimeFieldOverflow, "interval out of range")
}

// An interval modifier holds a mask of these bits in its high half, and a precision in its low half.
const (
	intervalMonth         = 1 << 1
	intervalYear          = 1 << 2
	intervalDay           = 1 << 3
	intervalHour          = 1 << 10
	intervalMinute        = 1 << 11
	intervalSecond        = 1 << 12
	intervalFullRange     = 0x7fff
	intervalFullPrecision = 0xffff
)

var intervalRangeNames = map[int32]string{
	intervalFullRange: "", intervalYear: " year", intervalMonth: " month", intervalDay: " day",
	intervalHour: " hour", intervalMinute: " minute", intervalSecond: " second",

	intervalYear | intervalMonth:                                 " year to month",
	intervalDay | intervalHour:                                   " day to hour",
	intervalDay | intervalHour | intervalMinute:                  " day to minute",
	intervalDay | intervalHour | intervalMinute | intervalSecond: " day to second",
	intervalHour | intervalMinute:                                " hour to minute",
	intervalHour | intervalMinute | intervalSecond:               " hour to second",
	intervalMinute | intervalSecond:                              " minute to second",
}

func (t *Type) getIntervalRange() (fields, precision int32) {
	return t.Modifier >> 16 & intervalFullRange, t.Modifier & intervalFullPrecision
}

// getLastIntervalUnit returns the smallest unit that the modifier of t allows.
func (t *Type) getLastIntervalUnit() TimeUnit {
	switch fields, _ := t.getIntervalRange(); {
	case fields&intervalSecond != 0:
		return Second
	case fields&intervalMinute != 0:
		return Minute
	case fields&intervalHour != 0:
		return Hour
	case fields&intervalDay != 0:
		return Day
	case fields&intervalMonth != 0:
		return Month
	}
	return Year
}

func (t *Type) applyIntervalRange(duration Duration) (Value, error) {
	if duration.GetInfinitySign() != 0 {
		return NewInterval(duration), nil
	}
	if unit := t.getLastIntervalUnit(); unit != Second {
		return NewInterval(duration.Truncate(unit)), nil
	}
	_, precision := t.getIntervalRange()
	rounded := roundMicroseconds(duration.Microseconds, precision)
	if rounded != 0 && (rounded < 0) != (duration.Microseconds < 0) {
		return Null, sqlerr.New(sqlerr.DatetimeFieldOverflow, "interval out of range")
	}
	duration.Microseconds = rounded
	return NewInterval(duration), nil
}

// Truncate discards the parts of d that are smaller than unit, which must not be Week.
func (d Duration) Truncate(unit TimeUnit) Duration {
	switch size := unit.GetSize(); {
	case size.Months != 0:
		return Duration{Months: d.Months - d.Months%size.Months}
	case size.Days != 0:
		d.Microseconds = 0
	default:
		d.Microseconds -= d.Microseconds % size.Microseconds
	}
	return d
}

type intervalCodec struct{}

func (intervalCodec) appendText(_ *Type, buffer []byte, value Value, environment Environment) []byte {
	duration := value.Interval()
	if sign := duration.GetInfinitySign(); sign != 0 {
		return appendInfinity(buffer, sign < 0)
	}
	if settings, hasSettings := environment.(settingSource); hasSettings {
		if style, _ := settings.GetSetting("intervalstyle"); style == "iso_8601" {
			return appendISODuration(buffer, duration)
		}
	}
	start, followsNegative := len(buffer), false
	appendSign := func(isNegative bool) {
		if len(buffer) > start {
			buffer = append(buffer, ' ')
		}
		if isNegative {
			buffer = append(buffer, '-')
		} else if followsNegative {
			buffer = append(buffer, '+')
		}
		followsNegative = isNegative
	}
	units := [...]string{" year", " mon", " day"}
	for index, count := range [...]int64{int64(duration.Months / 12), int64(duration.Months % 12), int64(duration.Days)} {
		if count != 0 {
			appendSign(count < 0)
			if buffer = append(strconv.AppendInt(buffer, max(count, -count), 10), units[index]...); count != 1 {
				buffer = append(buffer, 's')
			}
		}
	}
	if duration.Microseconds != 0 || len(buffer) == start {
		appendSign(duration.Microseconds < 0)
		buffer = appendClock(buffer, uint64(max(duration.Microseconds, -duration.Microseconds)))
	}
	return buffer
}

// settingSource is optionally implemented by an Environment.
type settingSource interface {
	GetSetting(name string) (value string, found bool)
}

func appendISODuration(buffer []byte, duration Duration) []byte {
	const second, minute, hour = 1e6, 60e6, 3600e6
	if duration == (Duration{}) {
		return append(buffer, "PT0S"...)
	}
	appendPart := func(count float64, unit byte) {
		if count != 0 {
			buffer = append(strconv.AppendFloat(buffer, count, 'f', -1, 64), unit)
		}
	}
	buffer = append(buffer, 'P')
	appendPart(float64(duration.Months/12), 'Y')
	appendPart(float64(duration.Months%12), 'M')
	appendPart(float64(duration.Days), 'D')
	if duration.Microseconds != 0 {
		buffer = append(buffer, 'T')
	}
	appendPart(float64(duration.Microseconds/hour), 'H')
	appendPart(float64(duration.Microseconds%hour/minute), 'M')
	appendPart(float64(duration.Microseconds%minute)/second, 'S')
	return buffer
}

func (intervalCodec) parseBinary(t *Type, data []byte) (Value, error) {
	if len(data) != int(t.Size) {
		return Null, newBinaryError(t)
	}
	return NewInterval(Duration{
		Microseconds: int64(binary.BigEndian.Uint64(data)),
		Days:         int32(binary.BigEndian.Uint32(data[8:])),
		Months:       int32(binary.BigEndian.Uint32(data[12:])),
	}), nil
}

func (intervalCodec) appendBinary(_ *Type, buffer []byte, value Value) []byte {
	duration := value.Interval()
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(duration.Microseconds))
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(buffer, uint32(duration.Days)), uint32(duration.Months))
}
