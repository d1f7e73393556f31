package builtin

import (
	"math"
	"time"

	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

func init() {
	defineDateTimeCasts()
	defineDateTimeOperators()
	defineClockFunctions()
	defineDateTimeConstructors()

	define("timezone(text, timestamptz) timestamp", newZoneConversion(types.ConvertToLocal))
	define("timezone(text, timestamp) timestamptz", newZoneConversion(types.ConvertFromLocal))
	define("timezone(interval, timestamptz) timestamp", newZoneConversion(types.ConvertToLocal))
	define("timezone(interval, timestamp) timestamptz", newZoneConversion(types.ConvertFromLocal))
	define("timezone(timestamptz) timestamp stable", convertToLocal)
	define("timezone(timestamp) timestamptz stable", convertFromLocal)
	define("isfinite(date) bool", func(_ Session, date value) (value, error) {
		return types.NewBool(!types.IsInfiniteDate(date.Int())), nil
	})
	defineEach("timestamp timestamptz", "isfinite(T) bool", func(_ Session, timestamp value) (value, error) {
		return types.NewBool(getInfinitySign(timestamp) == 0), nil
	})
}

// composeFunctions returns the function that applies first and then second.
func composeFunctions(first, second Unary) Unary {
	return func(session Session, argument value) (value, error) {
		intermediate, err := first(session, argument)
		if err != nil {
			return null, err
		}
		return second(session, intermediate)
	}
}

// convertLeft returns the operator that applies convert to its left operand first.
func convertLeft(convert Unary, operator Binary) Binary {
	return func(session Session, left, right value) (value, error) {
		left, err := convert(session, left)
		if err != nil {
			return null, err
		}
		return operator(session, left, right)
	}
}

func defineDateTimeCasts() {
	defineCast("date", "timestamp", Implicit, Immutable, convertDateToTimestamp)
	defineCast("date", "timestamptz", Implicit, Stable, composeFunctions(convertDateToTimestamp, convertFromLocal))
	defineCast("timestamp", "timestamptz", Implicit, Stable, convertFromLocal)
	defineCast("timestamptz", "timestamp", Assignment, Stable, convertToLocal)
	defineCast("timestamp", "date", Assignment, Immutable, convertTimestampToDate)
	defineCast("timestamptz", "date", Assignment, Stable, composeFunctions(convertToLocal, convertTimestampToDate))
	defineCast("timestamp", "time", Assignment, Immutable, convertTimestampToTime)
	defineCast("timestamptz", "time", Assignment, Stable, composeFunctions(convertToLocal, convertTimestampToTime))
	defineCast("time", "interval", Implicit, Immutable, func(_ Session, clock value) (value, error) { return types.MakeInterval(0, 0, clock.Int()) })
	defineCast("interval", "time", Assignment, Immutable, func(_ Session, interval value) (value, error) {
		return addTimeInterval(nil, types.NewInt(0), interval)
	})
}

func convertToLocal(session Session, instant value) (value, error) {
	return types.ConvertToLocal(instant, types.GetTimeZone(session))
}

func convertFromLocal(session Session, local value) (value, error) {
	return types.ConvertFromLocal(local, types.GetTimeZone(session))
}

// getInfinitySign returns 1 or -1 for an infinite timestamp, otherwise 0.
func getInfinitySign(timestamp value) int {
	if !types.IsInfiniteTimestamp(timestamp.Int()) {
		return 0
	}
	return int(timestamp.Int()>>63 | 1)
}

func newInfiniteTimestamp(isNegative bool) value {
	if isNegative {
		return types.NewInt(types.TimestampNegativeInfinity)
	}
	return types.NewInt(types.TimestampInfinity)
}

func newTimestampRangeError() error {
	return sqlerr.New(sqlerr.DatetimeFieldOverflow, "timestamp out of range")
}

func convertDateToTimestamp(_ Session, date value) (value, error) {
	if types.IsInfiniteDate(date.Int()) {
		return newInfiniteTimestamp(date.Int() < 0), nil
	}
	return types.MakeTimestamp(date.Int(), 0)
}

func convertTimestampToDate(_ Session, timestamp value) (value, error) {
	if getInfinitySign(timestamp) != 0 {
		return types.NewInt(timestamp.Int() >> 32), nil
	}
	days, _ := types.DivideFloor(timestamp.Int(), types.MicrosecondsPerDay)
	return types.NewInt(days), nil
}

func convertTimestampToTime(_ Session, timestamp value) (value, error) {
	if getInfinitySign(timestamp) != 0 {
		return null, nil
	}
	_, microseconds := types.DivideFloor(timestamp.Int(), types.MicrosecondsPerDay)
	return types.NewInt(microseconds), nil
}

func defineDateTimeOperators() {
	addLocal := func(_ Session, timestamp, interval value) (value, error) {
		return addTimestampInterval(timestamp, interval, time.UTC)
	}
	addZoned := func(session Session, timestamp, interval value) (value, error) {
		if duration := interval.Interval(); duration.Months == 0 && duration.Days == 0 { // A cursor then does not depend on the setting.
			return addTimestampInterval(timestamp, interval, time.UTC)
		}
		return addTimestampInterval(timestamp, interval, types.GetTimeZone(session))
	}
	for _, addition := range []struct {
		operand, result string
		add             Binary
	}{
		{"timestamp", "timestamp", addLocal},
		{"timestamptz", "timestamptz stable", addZoned},
		{"date", "timestamp", convertLeft(convertDateToTimestamp, addLocal)},
		{"time", "time", addTimeInterval},
	} {
		defineEach(addition.operand, "+(T, interval) "+addition.result, addition.add)
		defineEach(addition.operand, "+(interval, T) "+addition.result, swapOperands(addition.add))
		defineEach(addition.operand, "-(T, interval) "+addition.result, newIntervalSubtraction(addition.add))
	}
	define("+(date, int4) date", addDays)
	define("+(int4, date) date", swapOperands(addDays))
	define("-(date, int4) date", func(_ Session, date, days value) (value, error) { return addDays(nil, date, types.NewInt(-days.Int())) })
	define("-(date, date) int4", func(_ Session, left, right value) (value, error) {
		if types.IsInfiniteDate(left.Int()) || types.IsInfiniteDate(right.Int()) {
			return null, sqlerr.New(sqlerr.DatetimeFieldOverflow, "cannot subtract infinite dates")
		}
		return types.NewInt(left.Int() - right.Int()), nil
	})
	addTime := convertLeft(convertDateToTimestamp, func(_ Session, midnight, clock value) (value, error) {
		return addLocal(nil, midnight, types.NewInterval(types.Duration{Microseconds: clock.Int()}))
	})
	define("+(date, time) timestamp", addTime)
	define("+(time, date) timestamp", swapOperands(addTime))
	define("-(time, time) interval", func(_ Session, left, right value) (value, error) {
		return types.MakeInterval(0, 0, left.Int()-right.Int())
	})
	defineEach("timestamp timestamptz", "-(T, T) interval", subtractTimestamps)
}

func addDays(_ Session, date, days value) (value, error) {
	if types.IsInfiniteDate(date.Int()) {
		return date, nil
	}
	return types.MakeDate(date.Int() + days.Int())
}

func addTimeInterval(_ Session, clock, interval value) (value, error) {
	if interval.Interval().GetInfinitySign() != 0 {
		return null, sqlerr.New(sqlerr.DatetimeFieldOverflow, "cannot combine an infinite interval with time")
	}
	_, microseconds := types.DivideFloor(clock.Int()+interval.Interval().Microseconds%types.MicrosecondsPerDay, types.MicrosecondsPerDay)
	return types.NewInt(microseconds), nil
}

// addTimestampInterval adds months and then days to the local date in zone, and then the time.
func addTimestampInterval(timestamp, interval value, zone *time.Location) (value, error) {
	duration := interval.Interval()
	if timestampSign, intervalSign := getInfinitySign(timestamp), duration.GetInfinitySign(); timestampSign != 0 || intervalSign != 0 {
		if timestampSign+intervalSign == 0 {
			return null, newTimestampRangeError()
		}
		return newInfiniteTimestamp(timestampSign+intervalSign < 0), nil
	}
	for _, step := range [...]struct{ months, days int32 }{{months: duration.Months}, {days: duration.Days}} {
		if step.months == 0 && step.days == 0 {
			continue
		}
		days, microseconds := types.DivideFloor(timestamp.Int()+types.GetZoneOffset(zone, timestamp.Int()), types.MicrosecondsPerDay)
		if step.months != 0 {
			year, month, day := types.GetMidnight(days).Date()
			month += time.Month(step.months)
			days = types.GetDayNumber(year, month, min(day, types.GetMonthLength(year, month)))
		}
		var err error
		if timestamp, err = types.MakeZonedTimestamp(days+int64(step.days), microseconds, zone); err != nil {
			return null, err
		}
	}
	sum, isExact := addExact(timestamp.Int(), duration.Microseconds)
	if !isExact {
		return null, newTimestampRangeError()
	}
	return types.MakeTimestamp(0, sum)
}

func subtractTimestamps(_ Session, left, right value) (value, error) {
	if getInfinitySign(left) != 0 || getInfinitySign(right) != 0 {
		return newInfiniteInterval(float64(getInfinitySign(left) - getInfinitySign(right)))
	}
	difference, isExact := subtractExact(left.Int(), right.Int())
	return makeExactInterval(0, difference/types.MicrosecondsPerDay, difference%types.MicrosecondsPerDay, isExact)
}

func newZoneConversion(convert func(value, *time.Location) (value, error)) Binary {
	return func(session Session, zoneValue, timestamp value) (value, error) {
		if getInfinitySign(timestamp) != 0 {
			return timestamp, nil
		}
		if zoneValue.Kind() == types.KindInterval {
			offset := zoneValue.Interval()
			if offset.Months != 0 || offset.Days != 0 {
				return null, sqlerr.New(sqlerr.InvalidParameterValue, "interval time zone must not include months or days")
			}
			return convert(timestamp, time.FixedZone("", int(offset.Microseconds/types.MicrosecondsPerSecond)))
		}
		zone, err := types.LookupTimeZone(zoneValue.Text(), session)
		if err != nil {
			return null, err
		}
		return convert(timestamp, zone)
	}
}

func getTransactionTimestamp(session Session, _ value) (value, error) {
	return types.NewTimestamp(session.GetTransactionTime()), nil
}

func defineClockFunctions() {
	getLocalTimestamp := composeFunctions(getTransactionTimestamp, convertToLocal)
	for signature, get := range map[string]Unary{
		"now() timestamptz":                   getTransactionTimestamp,
		"transaction_timestamp() timestamptz": getTransactionTimestamp,
		"current_timestamp() timestamptz":     getTransactionTimestamp,
		"localtimestamp() timestamp":          getLocalTimestamp,
		"current_date() date":                 composeFunctions(getLocalTimestamp, convertTimestampToDate),
		"localtime() time":                    composeFunctions(getLocalTimestamp, convertTimestampToTime),
	} {
		define(signature+" stable", func(session Session, _ []value) (value, error) { return get(session, null) })
	}
	define("statement_timestamp() timestamptz stable", func(session Session, _ []value) (value, error) {
		return types.NewTimestamp(session.GetStatementTime()), nil
	})
	define("clock_timestamp() timestamptz volatile", func(Session, []value) (value, error) { return types.NewTimestamp(time.Now()), nil })
}

func defineDateTimeConstructors() {
	define("make_date(int4, int4, int4) date", makeDate)
	define("make_time(int4, int4, float8) time", makeTime)
	define("make_timestamp(int4, int4, int4, int4, int4, float8) timestamp", func(_ Session, arguments []value) (value, error) {
		return makeTimestamp(nil, arguments)
	})
	defineOptional("make_timestamptz(int4, int4, int4, int4, int4, float8 [text]) timestamptz stable", makeTimestamp)
	define("to_timestamp(float8) timestamptz", func(_ Session, seconds value) (value, error) {
		if math.IsInf(seconds.Float(), 0) {
			return newInfiniteTimestamp(seconds.Float() < 0), nil
		}
		microseconds, fits := roundToInt64((seconds.Float() - types.EpochUnixSeconds) * types.MicrosecondsPerSecond)
		if !fits {
			return null, newTimestampRangeError()
		}
		return types.MakeTimestamp(0, microseconds)
	})
}

func makeDate(_ Session, arguments []value) (value, error) {
	year, month, day := int(arguments[0].Int()), time.Month(arguments[1].Int()), int(arguments[2].Int())
	if year < 0 {
		year++
	}
	if arguments[0].Int() == 0 || month < time.January || month > time.December || day < 1 || day > types.GetMonthLength(year, month) {
		return null, sqlerr.New(sqlerr.DatetimeFieldOverflow, "date field value out of range: %d-%02d-%02d", arguments[0].Int(), month, day)
	}
	return types.MakeDate(types.GetDayNumber(year, month, day))
}

func makeTime(_ Session, arguments []value) (value, error) {
	hour, minute := arguments[0].Int(), arguments[1].Int()
	seconds, fits := roundToInt64(arguments[2].Float() * types.MicrosecondsPerSecond)
	clock := hour*types.MicrosecondsPerHour + minute*types.MicrosecondsPerMinute + seconds
	if !fits || min(hour, minute, seconds) < 0 || minute > 59 || seconds > types.MicrosecondsPerMinute || clock > types.MicrosecondsPerDay {
		return null, sqlerr.New(sqlerr.DatetimeFieldOverflow, "time field value out of range: %d:%02d:%02g", hour, minute, arguments[2].Float())
	}
	return types.NewInt(clock), nil
}

func makeTimestamp(session Session, arguments []value) (value, error) {
	date, err := makeDate(nil, arguments)
	if err != nil {
		return null, err
	}
	clock, err := makeTime(nil, arguments[3:])
	if err != nil {
		return null, err
	}
	zone := types.GetTimeZone(session)
	if len(arguments) > 6 {
		if zone, err = types.LookupTimestampZone(arguments[6].Text(), session); err != nil {
			return null, err
		}
	}
	return types.MakeZonedTimestamp(date.Int(), clock.Int(), zone)
}
