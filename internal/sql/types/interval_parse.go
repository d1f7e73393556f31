package types

import (
	"errors"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// TimeUnit is a unit of intervals, date_trunc and EXTRACT.
type TimeUnit uint8

// Time units in ascending order.
const (
	Microsecond TimeUnit = iota + 1
	Millisecond
	Second
	Minute
	Hour
	Day
	Week
	Month
	Quarter
	Year
	Decade
	Century
	Millennium
)

var timeUnits = [...]struct {
	names string
	field timeFields
	size  Duration
}{
	Microsecond: {"microsecon us usec usecs usecond useconds", microsecondField, Duration{Microseconds: 1}},
	Millisecond: {"millisecon ms msec msecs msecond mseconds", millisecondField, Duration{Microseconds: 1000}},
	Second:      {"second seconds s sec secs", secondField, Duration{Microseconds: MicrosecondsPerSecond}},
	Minute:      {"minute minutes m min mins", minuteField, Duration{Microseconds: MicrosecondsPerMinute}},
	Hour:        {"hour hours h hr hrs", hourField, Duration{Microseconds: MicrosecondsPerHour}},
	Day:         {"day days d", dayField, Duration{Days: 1}},
	Week:        {"week weeks w", weekField, Duration{Days: 7}},
	Month:       {"month months mon mons", monthField, Duration{Months: 1}},
	Quarter:     {"quarter qtr", 0, Duration{Months: 3}},
	Year:        {"year years y yr yrs", yearField, Duration{Months: 12}},
	Decade:      {"decade decades dec decs", decadeField, Duration{Months: 120}},
	Century:     {"century centuries c cent", centuryField, Duration{Months: 1200}},
	Millennium:  {"millennium millennia mil mils", millenniumField, Duration{Months: 12000}},
}

var timeUnitsByName = func() map[string]TimeUnit {
	units := map[string]TimeUnit{}
	for unit, definition := range timeUnits {
		for name := range strings.FieldsSeq(definition.names) {
			units[name] = TimeUnit(unit)
		}
	}
	return units
}()

// LookupTimeUnit returns the unit with the given lower-case name, or 0. As in PostgreSQL, only the first
// 10 characters count.
func LookupTimeUnit(name string) TimeUnit { return timeUnitsByName[name[:min(len(name), 10)]] }

// GetSize returns the interval of one unit.
func (u TimeUnit) GetSize() Duration { return timeUnits[u].size }

// intervalParser sums the fields of an interval.
type intervalParser struct {
	isISO8601                  bool
	fields                     timeFields
	months, days, microseconds int64
}

func (intervalCodec) parseText(t *Type, text string, _ Environment) (Value, error) {
	switch FoldCase(trimSpace(text)) {
	case "infinity", "+infinity":
		return NewInterval(IntervalInfinity), nil
	case "-infinity":
		return NewInterval(IntervalNegativeInfinity), nil
	}
	var p intervalParser
	var err error
	if strings.HasPrefix(text, "P") {
		err = p.parseISO8601(text)
	} else {
		err = p.parseTokens(t, text)
	}
	if err != nil {
		return Null, describeTimeError(t, text, err)
	}
	return MakeInterval(p.months, p.days, p.microseconds)
}

// parseTokens reads the fields from right to left, so that each number meets its unit first.
func (p *intervalParser) parseTokens(t *Type, text string) error {
	tokens, err := splitTimeTokens(text)
	if err != nil {
		return err
	}
	isAgo := len(tokens) > 0 && tokens[len(tokens)-1].text == "ago"
	if isAgo {
		tokens = tokens[:len(tokens)-1]
	}
	unit, awaitsNumber := t.getLastIntervalUnit(), false
	if isAgo && len(tokens) > 0 && tokens[len(tokens)-1].kind != wordToken && !strings.ContainsAny(tokens[len(tokens)-1].text[1:], ":-") {
		return errTimeSyntax // A number before "ago" has no default unit.
	}
	for _, token := range slices.Backward(tokens) {
		_, unsigned := cutSign(token.text)
		years, months, isYearMonth := strings.Cut(unsigned, "-")
		switch {
		case token.kind == wordToken:
			if unit = LookupTimeUnit(token.text); timeUnits[unit].field == 0 || awaitsNumber {
				return errTimeSyntax
			}
		case strings.Contains(token.text, ":"):
			unit, err = Day, p.addClock(t, token.text)
		case isYearMonth:
			unit, err = Month, p.addYearMonth(token.text[0] == '-', years, months)
		default:
			fields := timeUnits[unit].field
			if unit == Second && strings.Contains(strings.TrimRight(token.text, "0."), ".") {
				fields |= millisecondField | microsecondField
			}
			if err = errors.Join(p.addAmount(token.text, unit), p.fields.add(fields)); unit == Hour {
				unit = Day
			}
		}
		if awaitsNumber = token.kind == wordToken; err != nil {
			return err
		}
	}
	if awaitsNumber || p.fields == 0 {
		return errTimeSyntax
	}
	if isAgo {
		p.months, p.days, p.microseconds = -p.months, -p.days, -p.microseconds
	}
	return nil
}

func (p *intervalParser) addClock(t *Type, text string) error {
	isNegative, unsigned := cutSign(text)
	fields, _ := t.getIntervalRange()
	if fields == intervalMinute|intervalSecond && strings.Count(unsigned, ":") == 1 {
		unsigned = "0:" + unsigned
	}
	microseconds, err := parseClock(unsigned)
	if err != nil {
		if isNegative || text[0] == '+' {
			return errTimeSyntax
		}
		return err
	}
	// As in PostgreSQL, a clock replaces the time that a fraction of a later field contributed.
	if p.microseconds = microseconds; isNegative {
		p.microseconds = -microseconds
	}
	return p.fields.add(clockFields)
}

func (p *intervalParser) addYearMonth(isNegative bool, yearText, monthText string) error {
	years, yearErr := strconv.ParseInt(yearText, 10, 32)
	months, _ := strconv.ParseInt(monthText[:countDigits(monthText)], 10, 32) // Absent digits mean 0.
	switch {
	case errors.Is(yearErr, strconv.ErrRange) || months > 11:
		return errFieldOverflow
	case yearErr != nil || !isDigits("0"+monthText):
		return errTimeSyntax
	case isNegative:
		years, months = -years, -months
	}
	p.months += 12*years + months
	return p.fields.add(monthField)
}

// addAmount adds a decimal number of units. A fraction spills into the smaller parts of the interval.
func (p *intervalParser) addAmount(text string, unit TimeUnit) error {
	isNegative, unsigned := cutSign(text)
	wholeText, fractionText, _ := strings.Cut(unsigned, ".")
	if !isDigits("0" + wholeText + fractionText) {
		return errTimeSyntax
	}
	whole, err := strconv.ParseInt("0"+wholeText, 10, 64)
	size := unit.GetSize()
	if err != nil || size.Microseconds == 0 && whole > math.MaxInt32+NewBool(isNegative).number || whole > math.MaxInt64/max(1, size.Microseconds) {
		return errFieldOverflow
	}
	fraction, _ := strconv.ParseFloat("0."+fractionText, 64)
	if p.isISO8601 { // PostgreSQL reads the whole number as a float there, which rounds differently.
		number, _ := strconv.ParseFloat(unsigned, 64)
		fraction = number - float64(whole)
	}
	if isNegative {
		whole, fraction = -whole, -fraction
	}
	p.months, p.days = p.months+whole*int64(size.Months), p.days+whole*int64(size.Days)
	switch {
	case unit >= Year:
		p.months, fraction = p.months+int64(math.RoundToEven(fraction*float64(size.Months))), 0
	case unit >= Day:
		var days float64
		days, fraction = math.Modf(fraction * float64(size.Days+DaysPerMonth*size.Months))
		p.days, fraction = p.days+int64(days), fraction*MicrosecondsPerDay
	default:
		fraction *= float64(size.Microseconds)
	}
	// A tie rounds toward zero.
	addend := whole*size.Microseconds + int64(math.Copysign(math.Ceil(math.Abs(fraction)-0.5), fraction))
	sum := p.microseconds + addend
	if addend != 0 && (addend < 0) != isNegative || (sum < p.microseconds) != (addend < 0) || p.days != int64(int32(p.days)) {
		return errFieldOverflow
	}
	p.microseconds = sum
	return nil
}

var (
	iso8601Amount = regexp.MustCompile(`^(-?(?:\d+\.?\d*|\.\d+))([A-Z])`)
	// The alternative format has a basic form without separators, and an extended one whose last fields are optional.
	iso8601AlternativeDate = regexp.MustCompile(`^P(?:(\d{4})(\d\d)(\d\d)|(\d+)(?:-(\d+)(?:-(\d+))?)?)(T|$)`)
	iso8601AlternativeTime = regexp.MustCompile(`T(?:(\d\d)(\d\d)(\d\d)|(\d+)(?::(\d+)(?::(\d+\.?\d*))?)?)$`)
	iso8601DateUnits       = map[string]TimeUnit{"Y": Year, "M": Month, "W": Week, "D": Day}
	iso8601TimeUnits       = map[string]TimeUnit{"H": Hour, "M": Minute, "S": Second}
)

// parseISO8601 reads P1Y2M3DT4H5M6S or P0001-02-03T04:05:06.
func (p *intervalParser) parseISO8601(text string) error {
	p.isISO8601 = true
	text = iso8601AlternativeDate.ReplaceAllString(text, "P0${1}${4}Y0${2}${5}M0${3}${6}D${7}")
	text = iso8601AlternativeTime.ReplaceAllString(text, "T0${1}${4}H0${2}${5}M0${3}${6}S")[1:]
	if text == "" {
		return errTimeSyntax
	}
	for units := iso8601DateUnits; text != ""; {
		if text[0] == 'T' {
			units, text = iso8601TimeUnits, text[1:]
			continue
		}
		match := iso8601Amount.FindStringSubmatch(text)
		if match == nil || units[match[2]] == 0 {
			return errTimeSyntax
		}
		if err := p.addAmount(match[1], units[match[2]]); err != nil {
			return err
		}
		text = text[len(match[0]):]
	}
	return nil
}
