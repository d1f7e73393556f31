package builtin

import (
	"math"

	"spate/internal/sql/types"
)

func init() {
	define("+(interval, interval) interval", addIntervals)
	define("-(interval, interval) interval", newIntervalSubtraction(addIntervals))
	define("-(interval) interval", negateInterval)
	define("*(interval, float8) interval", multiplyInterval)
	define("*(float8, interval) interval", swapOperands(multiplyInterval))
	define("/(interval, float8) interval", divideInterval)
	define("justify_hours(interval) interval", newJustification(true, false))
	define("justify_days(interval) interval", newJustification(false, true))
	define("justify_interval(interval) interval", newJustification(true, true))
	define("isfinite(interval) bool", func(_ Session, interval value) (value, error) {
		return types.NewBool(interval.Interval().GetInfinitySign() == 0), nil
	})
	defineOptional("make_interval([int4, int4, int4, int4, int4, int4, float8]) interval", makeInterval)
}

// newInfiniteInterval takes the sign of the result. A sign of 0 or NaN stands for an undefined result.
func newInfiniteInterval(sign float64) (value, error) {
	switch {
	case sign > 0:
		return types.NewInterval(types.IntervalInfinity), nil
	case sign < 0:
		return types.NewInterval(types.IntervalNegativeInfinity), nil
	}
	return null, types.NewIntervalRangeError()
}

// makeExactInterval is types.MakeInterval for microseconds whose computation may have overflowed.
func makeExactInterval(months, days, microseconds int64, isExact bool) (value, error) {
	if !isExact {
		return null, types.NewIntervalRangeError()
	}
	return types.MakeInterval(months, days, microseconds)
}

func addIntervals(_ Session, left, right value) (value, error) {
	a, b := left.Interval(), right.Interval()
	if a.GetInfinitySign() != 0 || b.GetInfinitySign() != 0 {
		return newInfiniteInterval(float64(a.GetInfinitySign() + b.GetInfinitySign()))
	}
	microseconds, isExact := addExact(a.Microseconds, b.Microseconds)
	return makeExactInterval(int64(a.Months)+int64(b.Months), int64(a.Days)+int64(b.Days), microseconds, isExact)
}

func negateInterval(_ Session, interval value) (value, error) {
	duration := interval.Interval()
	if sign := duration.GetInfinitySign(); sign != 0 {
		return newInfiniteInterval(float64(-sign))
	}
	microseconds, isExact := subtractExact(0, duration.Microseconds)
	return makeExactInterval(-int64(duration.Months), -int64(duration.Days), microseconds, isExact)
}

// newIntervalSubtraction turns an operator that adds an interval into one that subtracts it.
func newIntervalSubtraction(add Binary) Binary {
	return func(session Session, left, right value) (value, error) {
		negated, err := negateInterval(nil, right)
		if err != nil {
			return null, err
		}
		return add(session, left, negated)
	}
}

func multiplyInterval(_ Session, interval, factor value) (value, error) {
	if math.IsInf(factor.Float(), 0) {
		return newInfiniteInterval(factor.Float() * float64(types.Compare(interval, types.NewInterval(types.Duration{}))))
	}
	return scaleInterval(interval.Interval(), func(part float64) float64 { return part * factor.Float() })
}

func divideInterval(_ Session, interval, divisor value) (value, error) {
	if divisor.Float() == 0 {
		return null, newDivisionByZeroError()
	}
	return scaleInterval(interval.Interval(), func(part float64) float64 { return part / divisor.Float() })
}

// scaleInterval scales each part. Fractions of months become days, and fractions of days become time.
func scaleInterval(duration types.Duration, scale func(float64) float64) (value, error) {
	if sign := duration.GetInfinitySign(); sign != 0 {
		return newInfiniteInterval(scale(float64(sign)))
	}
	roundToMillionths := func(number float64) float64 { return math.RoundToEven(number*1e6) / 1e6 }
	months, monthFraction := math.Modf(scale(float64(duration.Months)))
	days, dayFraction := math.Modf(scale(float64(duration.Days)))
	if !(math.Abs(months) <= -math.MinInt32 && math.Abs(days) <= -math.MinInt32) {
		return null, types.NewIntervalRangeError()
	}
	monthDays := roundToMillionths(monthFraction * types.DaysPerMonth)
	seconds := roundToMillionths((dayFraction + monthDays - math.Trunc(monthDays)) * types.SecondsPerDay)
	carriedDays := math.Trunc(seconds / types.SecondsPerDay)
	seconds -= carriedDays * types.SecondsPerDay
	microseconds, isExact := roundToInt64(scale(float64(duration.Microseconds)) + float64(seconds*types.MicrosecondsPerSecond))
	return makeExactInterval(int64(months), int64(days+carriedDays+math.Trunc(monthDays)), microseconds, isExact)
}

// newJustification carries 24 hours into a day, 30 days into a month, or both, and aligns the signs.
func newJustification(carriesHours, carriesDays bool) Unary {
	// split divides large*unit + small into whole units and a remainder of the same sign.
	split := func(large, small, unit int64) (int64, int64) {
		large, small = large+small/unit, small%unit
		if large > 0 && small < 0 {
			return large - 1, small + unit
		} else if large < 0 && small > 0 {
			return large + 1, small - unit
		}
		return large, small
	}
	return func(_ Session, interval value) (value, error) {
		duration := interval.Interval()
		if duration.GetInfinitySign() != 0 {
			return interval, nil
		}
		months, days, microseconds := int64(duration.Months), int64(duration.Days), duration.Microseconds
		if carriesDays {
			months, days = 0, days+months*types.DaysPerMonth
		}
		if carriesHours {
			days, microseconds = split(days, microseconds, types.MicrosecondsPerDay)
		}
		if carriesDays {
			months, days = split(0, days, types.DaysPerMonth)
		}
		return types.MakeInterval(months, days, microseconds)
	}
}

// makeInterval takes years, months, weeks, days, hours, minutes and seconds.
func makeInterval(_ Session, arguments []value) (value, error) {
	get := func(index int) int64 { return getOptional(arguments, index, null).Int() }
	seconds := getOptional(arguments, 6, null).Float()
	months, days := 12*get(0)+get(1), 7*get(2)+get(3)
	if _, err := types.MakeInterval(months, days, 0); err != nil {
		return null, err
	}
	scaled, err := checkFloat(seconds*types.MicrosecondsPerSecond, true, seconds, 0)
	if err != nil {
		return null, err
	}
	fraction, fits := roundToInt64(scaled.Float())
	microseconds, isExact := addExact(get(4)*types.MicrosecondsPerHour+get(5)*types.MicrosecondsPerMinute, fraction)
	return makeExactInterval(months, days, microseconds, fits && isExact)
}
