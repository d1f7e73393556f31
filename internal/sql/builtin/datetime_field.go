package builtin

import (
	"math"
	"time"

	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

func init() {
	for _, name := range []string{"date", "time", "timestamp", "timestamptz", "interval"} {
		t, attribute := getTypeByName(name), ""
		if t == types.TimestampTZ {
			attribute = " stable"
		}
		defineEach(name, "extract(text, T) numeric"+attribute, newExtraction(t))
		if t == types.Date {
			define("date_part(text, date) float8", swapOperands(convertLeft(convertDateToTimestamp, swapOperands(newDatePart(types.Timestamp)))))
		} else {
			defineEach(name, "date_part(text, T) float8"+attribute, newDatePart(t))
		}
	}
	define("date_trunc(text, timestamp) timestamp", func(_ Session, unit, timestamp value) (value, error) {
		return truncateTimestamp(unit, timestamp, time.UTC)
	})
	defineZoned("date_trunc(text, timestamptz)", newZonedFunction(truncateTimestamp))
	define("date_trunc(text, interval) interval", truncateInterval)
	defineEach("timestamp timestamptz", "date_bin(interval, T, T) T", binTimestamp)
	defineZoned("date_add(timestamptz, interval)", newZonedFunction(addTimestampInterval))
	defineZoned("date_subtract(timestamptz, interval)",
		newZonedFunction(func(timestamp, interval value, zone *time.Location) (value, error) {
			negated, err := negateInterval(nil, interval)
			if err != nil {
				return null, err
			}
			return addTimestampInterval(timestamp, negated, zone)
		}))

	computeZonedAge := convertLeft(convertToLocal, swapOperands(convertLeft(convertToLocal, swapOperands(computeAge))))
	getMidnight := composeFunctions(composeFunctions(getTransactionTimestamp, convertToLocal), composeFunctions(convertTimestampToDate, convertDateToTimestamp))
	computeCurrentAge := func(session Session, birth value) (value, error) {
		return convertLeft(getMidnight, computeAge)(session, null, birth)
	}
	define("age(timestamp, timestamp) interval", computeAge)
	define("age(timestamptz, timestamptz) interval stable", computeZonedAge)
	define("age(timestamp) interval stable", computeCurrentAge)
	define("age(timestamptz) interval stable", composeFunctions(convertToLocal, computeCurrentAge))
}

// newZonedFunction adapts a function whose third argument, a zone name, defaults to the session's zone.
func newZonedFunction(function func(first, second value, zone *time.Location) (value, error)) Nary {
	return func(session Session, arguments []value) (value, error) {
		zone, err := getZoneArgument(session, arguments, 2)
		if err != nil {
			return null, err
		}
		return function(arguments[0], arguments[1], zone)
	}
}

// timeField is a field of EXTRACT: a types.TimeUnit, or one of the constants below.
type timeField = types.TimeUnit

const (
	epochField timeField = types.Millennium + 1 + iota
	isoYearField
	julianField
	weekdayField
	isoWeekdayField
	dayOfYearField
	zoneField
	zoneHourField
	zoneMinuteField
)

var additionalFields = map[string]timeField{
	"epoch": epochField, "isoyear": isoYearField, "julian": julianField, "dow": weekdayField, "isodow": isoWeekdayField,
	"doy": dayOfYearField, "timezone": zoneField, "timezone_hour": zoneHourField, "timezone_minute": zoneMinuteField,
}

func lookupTimeField(name value, t *sqlType) (timeField, error) {
	folded := types.FoldCase(name.Text())
	if field := max(types.LookupTimeUnit(folded), additionalFields[folded]); field != 0 {
		return field, nil
	}
	return 0, sqlerr.New(sqlerr.InvalidParameterValue, `unit "%s" not recognized for type %s`, folded, t.GetSQLName())
}

func newUnitError(name value, t *sqlType) error {
	return sqlerr.New(sqlerr.FeatureNotSupported, `unit "%s" not supported for type %s`, types.FoldCase(name.Text()), t.GetSQLName())
}

const secondsPerYear = 365.25 * types.SecondsPerDay

func newDatePart(t *sqlType) Binary {
	extract, convert := newExtraction(t), newTextCast(types.Numeric, types.Float8)
	return func(session Session, name, source value) (value, error) {
		number, err := extract(session, name, source)
		if err != nil {
			return null, err
		}
		if t == types.Interval && types.FoldCase(name.Text()) == "epoch" && source.Interval().GetInfinitySign() == 0 {
			// PostgreSQL sums the parts as floats, in this order.
			duration := source.Interval()
			seconds := float64(duration.Microseconds)/types.MicrosecondsPerSecond + secondsPerYear*float64(duration.Months/12)
			seconds += types.DaysPerMonth * types.SecondsPerDay * float64(duration.Months%12)
			return types.NewFloat(seconds + types.SecondsPerDay*float64(duration.Days)), nil
		}
		return convert.Apply(nil, number)
	}
}

func newExtraction(t *sqlType) Binary {
	return func(session Session, name, source value) (value, error) {
		field, err := lookupTimeField(name, t)
		switch {
		case err != nil:
			return null, err
		case t == types.Date && field <= types.Hour, t == types.Time && field > types.Hour && field != epochField,
			t == types.Interval && field > epochField,
			field >= zoneField && t != types.TimestampTZ && (t != types.Timestamp || getInfinitySign(source) == 0):
			return null, newUnitError(name, t)
		case t == types.Interval:
			return extractFromInterval(field, source.Interval())
		case t == types.Time:
			return extractFromInterval(field, types.Duration{Microseconds: source.Int()})
		case getInfinitySign(source) != 0 || t == types.Date && types.IsInfiniteDate(source.Int()):
			if field < types.Year || field > julianField {
				return null, nil
			}
			return newSpecialNumeric(math.Inf(int(source.Int())))
		case t == types.Date:
			return types.NewSmallNumeric(extractFromDate(field, source.Int()), 0), nil
		case t == types.Timestamp:
			return extractFromTimestamp(field, source.Int(), 0)
		}
		return extractFromTimestamp(field, source.Int(), types.GetZoneOffset(types.GetTimeZone(session), source.Int()))
	}
}

// addEpochParts returns seconds plus microseconds as a numeric with six fraction digits.
func addEpochParts(seconds, microseconds int64) (value, error) {
	return addNumerics(nil, types.NewSmallNumeric(seconds, 0), types.NewSmallNumeric(microseconds, 6))
}

func extractFromInterval(field timeField, duration types.Duration) (value, error) {
	if sign := duration.GetInfinitySign(); sign != 0 {
		if field < types.Year && field != types.Hour && field != types.Day {
			return null, nil
		}
		return newSpecialNumeric(math.Inf(sign))
	}
	months, days := int64(duration.Months), int64(duration.Days)
	var number int64
	switch field {
	case epochField:
		return addEpochParts(months/12*secondsPerYear+(months%12*types.DaysPerMonth+days)*types.SecondsPerDay, duration.Microseconds)
	case types.Microsecond, types.Millisecond, types.Second:
		return types.NewSmallNumeric(duration.Microseconds%types.MicrosecondsPerMinute, 3*int(field-types.Microsecond)), nil
	case types.Minute:
		number = duration.Microseconds / types.MicrosecondsPerMinute % 60
	case types.Hour:
		number = duration.Microseconds / types.MicrosecondsPerHour
	case types.Day, types.Week:
		number = days / int64(field.GetSize().Days)
	case types.Month:
		number = months % 12
	case types.Quarter:
		number = months%12/3 + (months>>63 | 1)
	default:
		number = months / int64(field.GetSize().Months)
	}
	return types.NewSmallNumeric(number, 0), nil
}

// julianEpoch is the Julian day of 2000-01-01.
const julianEpoch = 2451545

func extractFromTimestamp(field timeField, instant, offset int64) (value, error) {
	days, clock := types.DivideFloor(instant+offset, types.MicrosecondsPerDay)
	switch {
	case field == epochField:
		return addEpochParts(types.EpochUnixSeconds, instant)
	case field == julianField:
		fraction, err := divideNumerics(nil, types.NewSmallNumeric(clock, 0), types.NewSmallNumeric(types.MicrosecondsPerDay, 0))
		if err != nil {
			return null, err
		}
		return addNumerics(nil, types.NewSmallNumeric(days+julianEpoch, 0), fraction)
	case field == zoneField:
		return types.NewSmallNumeric(offset/types.MicrosecondsPerSecond, 0), nil
	case field == zoneHourField:
		return extractFromInterval(types.Hour, types.Duration{Microseconds: offset})
	case field == zoneMinuteField:
		return extractFromInterval(types.Minute, types.Duration{Microseconds: offset})
	case field <= types.Hour:
		return extractFromInterval(field, types.Duration{Microseconds: clock})
	}
	return types.NewSmallNumeric(extractFromDate(field, days), 0), nil
}

// skipYearZero converts a count that passes through 0 to one in which -1 precedes 1.
func skipYearZero(count int64) int64 {
	if count <= 0 {
		return count - 1
	}
	return count
}

// getPeriodNumber returns the century or millennium of year, whose first one starts with the year 1.
func getPeriodNumber(year int, yearCount int32) int64 {
	period, _ := types.DivideFloor(int64(year)-1, int64(yearCount))
	return period + 1
}

func extractFromDate(field timeField, days int64) int64 {
	date := types.GetMidnight(days)
	isoYear, isoWeek := date.ISOWeek()
	switch field {
	case types.Day:
		return int64(date.Day())
	case types.Week:
		return int64(isoWeek)
	case types.Month:
		return int64(date.Month())
	case types.Quarter:
		return int64(date.Month()+2) / 3
	case types.Year:
		return skipYearZero(int64(date.Year()))
	case types.Decade:
		decade, _ := types.DivideFloor(int64(date.Year()), 10)
		return decade
	case types.Century, types.Millennium:
		return skipYearZero(getPeriodNumber(date.Year(), field.GetSize().Months/12))
	case epochField:
		return date.Unix()
	case isoYearField:
		return skipYearZero(int64(isoYear))
	case julianField:
		return days + julianEpoch
	case weekdayField:
		return int64(date.Weekday())
	case isoWeekdayField:
		return int64(date.Weekday()+6)%7 + 1
	}
	return int64(date.YearDay())
}

func lookupTruncationUnit(name value, t *sqlType) (types.TimeUnit, error) {
	unit, err := lookupTimeField(name, t)
	switch {
	case unit >= zoneField || unit == types.Week && t == types.Interval:
		return 0, newUnitError(name, t)
	case unit > types.Millennium:
		return 0, sqlerr.New(sqlerr.InvalidParameterValue, `unit "%s" not recognized for type %s`, name.Text(), t.GetSQLName())
	}
	return unit, err
}

func truncateInterval(_ Session, name, interval value) (value, error) {
	unit, err := lookupTruncationUnit(name, types.Interval)
	if err != nil || interval.Interval().GetInfinitySign() != 0 {
		return interval, err
	}
	return types.NewInterval(interval.Interval().Truncate(unit)), nil
}

func truncateTimestamp(name, timestamp value, zone *time.Location) (value, error) {
	unit, err := lookupTruncationUnit(name, types.Timestamp)
	if err != nil || getInfinitySign(timestamp) != 0 {
		return timestamp, err
	}
	days, clock := types.DivideFloor(timestamp.Int()+types.GetZoneOffset(zone, timestamp.Int()), types.MicrosecondsPerDay)
	year, month, _ := types.GetMidnight(days).Date()
	switch size := unit.GetSize(); {
	case unit < types.Day: // The zone offset stays, so a repeated hour is not confused with its first pass.
		return types.MakeTimestamp(0, timestamp.Int()-clock%size.Microseconds)
	case unit == types.Week:
		days -= extractFromDate(isoWeekdayField, days) - 1
	case unit == types.Decade:
		days = types.GetDayNumber(10*int(extractFromDate(unit, days)), time.January, 1)
	case unit > types.Decade:
		days = types.GetDayNumber(int(getPeriodNumber(year, size.Months/12)-1)*int(size.Months/12)+1, time.January, 1)
	case unit != types.Day:
		days = types.GetDayNumber(year, month-(month-1)%time.Month(size.Months), 1)
	}
	return types.MakeZonedTimestamp(days, 0, zone)
}

func binTimestamp(_ Session, arguments []value) (value, error) {
	stride, timestamp, origin := arguments[0].Interval(), arguments[1], arguments[2]
	dayPart, isProductExact := multiplyExact(int64(stride.Days), types.MicrosecondsPerDay)
	width, isSumExact := addExact(dayPart, stride.Microseconds)
	distance, isDistanceExact := subtractExact(timestamp.Int(), origin.Int())
	switch {
	case getInfinitySign(timestamp) != 0:
		return timestamp, nil
	case getInfinitySign(origin) != 0 || stride.GetInfinitySign() != 0:
		return null, sqlerr.New(sqlerr.DatetimeFieldOverflow, "origin and stride must be finite")
	case stride.Months != 0:
		return null, sqlerr.New(sqlerr.FeatureNotSupported, "timestamps cannot be binned into intervals containing months or years")
	case !isProductExact || !isSumExact || !isDistanceExact:
		return null, types.NewIntervalRangeError()
	case width <= 0:
		return null, sqlerr.New(sqlerr.DatetimeFieldOverflow, "stride must be greater than zero")
	}
	_, excess := types.DivideFloor(distance, width)
	return addTimestampInterval(timestamp, types.NewInterval(types.Duration{Microseconds: -excess}), time.UTC)
}

// computeAge subtracts field by field, borrowing days from the month of the earlier timestamp.
func computeAge(_ Session, later, earlier value) (value, error) {
	if getInfinitySign(later) != 0 || getInfinitySign(earlier) != 0 {
		return subtractTimestamps(nil, later, earlier)
	}
	sign := int64(1)
	if later.Int() < earlier.Int() {
		later, earlier, sign = earlier, later, -1
	}
	laterYear, laterMonth, laterDay := later.Time().Date()
	year, month, day := earlier.Time().Date()
	_, laterClock := types.DivideFloor(later.Int(), types.MicrosecondsPerDay)
	_, clock := types.DivideFloor(earlier.Int(), types.MicrosecondsPerDay)
	borrowedDays, microseconds := types.DivideFloor(laterClock-clock, types.MicrosecondsPerDay)
	borrowedMonths, days := int64(0), int64(laterDay-day)+borrowedDays
	if days < 0 {
		borrowedMonths, days = -1, days+int64(types.GetMonthLength(year, month))
	}
	months := int64(12*(laterYear-year)+int(laterMonth-month)) + borrowedMonths
	return types.MakeInterval(sign*months, sign*days, sign*microseconds)
}
