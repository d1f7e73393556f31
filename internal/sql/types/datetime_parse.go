package types

import (
	"errors"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"spate/internal/sql/sqlerr"
)

// The parsers of dates, times and intervals return these errors; describeTimeError adds the input.
var (
	errTimeSyntax    = errors.New("invalid syntax")
	errFieldOverflow = errors.New("field value out of range")
	errZoneOverflow  = errors.New("time zone displacement out of range")
)

func describeTimeError(t *Type, text string, err error) error {
	switch {
	case errors.Is(err, errTimeSyntax):
		return sqlerr.New(sqlerr.InvalidDatetimeFormat, `invalid input syntax for type %s: "%s"`,
			strings.TrimSuffix(t.GetSQLName(), " without time zone"), text)
	case errors.Is(err, errFieldOverflow) && t.Is(Interval):
		return sqlerr.New(sqlerr.IntervalFieldOverflow, `interval %s: "%s"`, err, text)
	case errors.Is(err, errFieldOverflow):
		return sqlerr.New(sqlerr.DatetimeFieldOverflow, `date/time %s: "%s"`, err, text)
	case errors.Is(err, errZoneOverflow):
		return sqlerr.New(sqlerr.InvalidTimeZoneDisplacementValue, `%s: "%s"`, err, text)
	}
	return err
}

type timeTokenKind uint8

const (
	numberToken timeTokenKind = iota // 12 or 12.5
	clockToken                       // 12:30:00
	dateToken                        // 2020-01-31, jan-31-2020 or europe/paris
	signedToken                      // +05:30 or -1.5
	wordToken                        // january or -infinity
)

type timeToken struct {
	kind timeTokenKind
	text string
}

const (
	decimalDigits = "0123456789"
	lowerLetters  = "abcdefghijklmnopqrstuvwxyz"
	maxTimeTokens = 25
)

// splitTimeTokens splits a date, time or interval into fields by the rules of PostgreSQL's ParseDateTime.
func splitTimeTokens(text string) ([]timeToken, error) {
	var tokens []timeToken
	for text = FoldCase(text); text != ""; {
		var token timeToken
		var rest string
		switch first := text[0]; {
		case isDigit(first):
			token.kind, rest = skipNumericToken(text)
		case first == '.':
			rest = strings.TrimLeft(text[1:], decimalDigits)
		case first >= 'a' && first <= 'z':
			token.kind, rest = wordToken, strings.TrimLeft(text, lowerLetters)
			word := text[:len(text)-len(rest)]
			if rest != "" && (isDateDelimiter(rest[0]) || (rest[0] == '+' || isDigit(rest[0])) && !isTimeKeyword(word)) {
				token.kind, rest = dateToken, strings.TrimLeft(rest, "+-/_.:"+decimalDigits+lowerLetters)
			}
		case first == '+' || first == '-':
			text = text[:1] + strings.TrimLeft(text[1:], whitespace)
			if token.kind, rest = signedToken, strings.TrimLeft(text[1:], ":.-"+decimalDigits); countDigits(text[1:]) == 0 {
				token.kind, rest = wordToken, strings.TrimLeft(text[1:], lowerLetters)
			}
		case first >= 0x7f || first < ' ' && !isSpace(first):
			return nil, errTimeSyntax
		default:
			text = text[1:]
			continue
		}
		token.text, text = text[:len(text)-len(rest)], rest
		if tokens = append(tokens, token); len(tokens) > maxTimeTokens {
			return nil, errTimeSyntax
		}
	}
	return tokens, nil
}

func isDateDelimiter(character byte) bool {
	return character == '-' || character == '/' || character == '.'
}

func skipNumericToken(text string) (kind timeTokenKind, rest string) {
	rest = text[countDigits(text):]
	if strings.HasPrefix(rest, ":") {
		return clockToken, strings.TrimLeft(rest, ":."+decimalDigits)
	}
	if rest == "" || !isDateDelimiter(rest[0]) {
		return numberToken, rest
	}
	delimiter, rest := rest[:1], rest[1:]
	if countDigits(rest) == 0 {
		return dateToken, strings.TrimLeft(rest, delimiter+decimalDigits+lowerLetters)
	}
	if rest = rest[countDigits(rest):]; delimiter == "." && !strings.HasPrefix(rest, ".") {
		return numberToken, rest
	}
	if strings.HasPrefix(rest, delimiter) {
		rest = strings.TrimLeft(rest, delimiter+decimalDigits)
	}
	return dateToken, rest
}

func isTimeKeyword(word string) bool {
	return len(word) == 1 && strings.ContainsAny(word, "tdhmsyj") || findMonth(word) != 0 || isWeekday(word) ||
		slices.Contains([]string{"am", "pm", "ad", "bc", "at", "on", "now", "today", "tomorrow", "yesterday", "epoch"}, word)
}

func findMonth(word string) int {
	for month := time.January; month <= time.December; month++ {
		if name := month.String(); strings.EqualFold(word, name) || strings.EqualFold(word, name[:3]) {
			return int(month)
		}
	}
	if word == "sept" {
		return int(time.September)
	}
	return 0
}

func isWeekday(word string) bool {
	for day := time.Sunday; day <= time.Saturday; day++ {
		if name := day.String(); strings.EqualFold(word, name) || strings.EqualFold(word, name[:3]) {
			return true
		}
	}
	return word == "tues" || word == "weds" || word == "thur" || word == "thurs"
}

// timeFields is a set of the parts of a date, time or interval. Each may be given once.
type timeFields uint16

const (
	yearField timeFields = 1 << iota
	monthField
	dayField
	hourField
	minuteField
	secondField
	millisecondField
	microsecondField
	weekField
	decadeField
	centuryField
	millenniumField
	zoneField
	eraField
	meridiemField
	weekdayField

	dateFields  = yearField | monthField | dayField
	clockFields = hourField | minuteField | secondField | millisecondField | microsecondField
)

// add adds fields to s. It fails if one is already present.
func (s *timeFields) add(fields timeFields) error {
	if *s&fields != 0 {
		return errTimeSyntax
	}
	*s |= fields
	return nil
}

// dateTimeParser collects the fields of a date or time. Ambiguous dates are month-day-year.
type dateTimeParser struct {
	environment      Environment
	isTimeOnly       bool
	fields           timeFields
	year, month, day int
	dayOfYear        int
	clock            int64
	zone             *time.Location
	meridiem         string
	isBC             bool
	hasTextMonth     bool
	hasShortYear     bool
}

func (dateTimeCodec) parseText(t *Type, text string, environment Environment) (Value, error) {
	value, err := parseDateTime(t, text, environment)
	return value, describeTimeError(t, text, err)
}

func parseDateTime(t *Type, text string, environment Environment) (Value, error) {
	tokens, err := splitTimeTokens(text)
	if err != nil {
		return Null, err
	}
	p := dateTimeParser{environment: environment, isTimeOnly: t.Is(Time)}
	if len(tokens) == 1 && !p.isTimeOnly {
		infinity := int64(TimestampInfinity) >> (64 - 8*t.Size)
		switch tokens[0].text {
		case "infinity", "+infinity":
			return NewInt(infinity), nil
		case "-infinity":
			return NewInt(^infinity), nil
		case "epoch":
			return parseDateTime(t, "1970-01-01 00:00z", nil)
		case "now":
			if t.Is(TimestampTZ) {
				return NewTimestamp(p.getCurrentTime()), nil
			}
		}
	}
	for index, token := range tokens {
		if token.text == "t" && index+1 < len(tokens) && isDigit(tokens[index+1].text[0]) && (p.isTimeOnly || p.hasDate()) {
			continue
		}
		if err := p.addToken(token, index == 0 && len(tokens) > 1 && (tokens[1].kind == clockToken || tokens[len(tokens)-1].kind == dateToken)); err != nil {
			return Null, err
		}
	}
	if err := p.validateFields(); err != nil {
		return Null, err
	}
	days := GetDayNumber(p.year, time.Month(p.month), p.day)
	switch t.OID {
	case Time.OID:
		if p.zone != nil && !p.hasDate() && !hasFixedOffset(p.zone) {
			return Null, errTimeSyntax
		}
		return NewInt(p.clock), nil
	case Date.OID:
		return MakeDate(days)
	case Timestamp.OID:
		return MakeTimestamp(days, p.clock)
	}
	if p.zone == nil {
		p.zone = GetTimeZone(environment)
	}
	return MakeZonedTimestamp(days, p.clock, p.zone)
}

func hasFixedOffset(zone *time.Location) bool {
	start, end := time.Unix(0, 0).In(zone).ZoneBounds()
	return start.IsZero() && end.IsZero()
}

func (p *dateTimeParser) hasDate() bool { return p.fields&dateFields == dateFields }

func (p *dateTimeParser) getCurrentTime() time.Time {
	if p.environment == nil {
		return time.Now().UTC()
	}
	return p.environment.GetTransactionTime().In(GetTimeZone(p.environment))
}

func (p *dateTimeParser) addToken(token timeToken, mayPrecedeTime bool) (err error) {
	switch token.kind {
	case clockToken:
		if p.clock, err = parseClock(token.text); err != nil {
			return err
		}
		return p.fields.add(clockFields)
	case signedToken:
		return p.addZoneOffset(token.text)
	case wordToken:
		return p.addWord(token.text)
	case dateToken:
		if p.fields&(monthField|dayField) != monthField|dayField && (!p.isTimeOnly || mayPrecedeTime) {
			return p.addDate(token.text)
		}
		if !isDigit(token.text[0]) {
			if p.zone, err = LookupTimeZone(token.text, p.environment); err != nil {
				return err
			}
			return p.fields.add(zoneField)
		}
		clock, offset, _ := strings.Cut(token.text, "-") // 123000-08
		if err := p.addZoneOffset("-" + offset); err != nil {
			return err
		}
		return p.addCompactClock(clock)
	}
	switch digitCount := countDigits(token.text); {
	case p.isTimeOnly || p.hasDate():
		return p.addCompactClock(token.text)
	case digitCount < len(token.text) && p.fields&dateFields == 0:
		return p.addDate(token.text)
	case digitCount >= 6 && digitCount == len(token.text) && (p.fields&dateFields == 0 || p.fields&clockFields == 0):
		number, err := strconv.Atoi(token.text)
		if err != nil {
			return errFieldOverflow
		}
		p.year, p.month, p.day, p.hasShortYear = number/10000, number/100%100, number%100, digitCount == 6
		return p.fields.add(dateFields)
	}
	return p.addDateNumber(token.text, p.hasTextMonth)
}

// parseClock parses h:m, h:m:s[.f] or m:s.f. Hours are not limited to a day.
func parseClock(text string) (int64, error) {
	whole, fraction, hasFraction := strings.Cut(text, ".")
	parts := strings.Split(whole, ":")
	if len(parts) == 2 && hasFraction {
		parts = []string{"0", parts[0], parts[1]}
	}
	if len(parts) < 2 || len(parts) > 3 || fraction != "" && !isDigits(fraction) {
		return 0, errTimeSyntax
	}
	share, _ := strconv.ParseFloat("0."+fraction, 64)
	microseconds := int64(math.RoundToEven(share * MicrosecondsPerSecond))
	limits := [...]uint64{math.MaxInt64 / MicrosecondsPerHour, 59, 60}
	for index, unit := range []int64{MicrosecondsPerHour, MicrosecondsPerMinute, MicrosecondsPerSecond}[:len(parts)] {
		number, err := strconv.ParseUint("0"+parts[index], 10, 64)
		if errors.Is(err, strconv.ErrSyntax) {
			return 0, errTimeSyntax
		}
		if microseconds += int64(number) * unit; number > limits[index] || microseconds < 0 {
			return 0, errFieldOverflow
		}
	}
	return microseconds, nil
}

// addCompactClock adds hhmm or hhmmss[.f].
func (p *dateTimeParser) addCompactClock(text string) error {
	switch countDigits(text) {
	case 4:
		text = text[:4] + "00" + text[4:]
	case 6:
	default:
		return errTimeSyntax
	}
	return p.addToken(timeToken{clockToken, text[:2] + ":" + text[2:4] + ":" + text[4:]}, false)
}

func (p *dateTimeParser) addZoneOffset(text string) error {
	isNegative, unsigned := cutSign(text)
	if len(unsigned) > 2 && isDigits(unsigned) {
		unsigned = unsigned[:len(unsigned)-2] + ":" + unsigned[len(unsigned)-2:]
	}
	parts, seconds := append(strings.Split(unsigned, ":"), "", ""), 0
	for index, limit := range [...]int{15, 59, 59} {
		digitCount := countDigits(parts[index])
		number, err := strconv.Atoi("0" + parts[index][:digitCount])
		if err != nil || number > limit {
			return errZoneOverflow
		}
		if digitCount < len(parts[index]) || unsigned == "" || len(parts) > 5 {
			return errTimeSyntax
		}
		seconds = 60*seconds + number
	}
	if isNegative {
		seconds = -seconds
	}
	p.zone = time.FixedZone("", seconds)
	return p.fields.add(zoneField)
}

// addDate adds a whole date whose parts are separated by punctuation.
func (p *dateTimeParser) addDate(text string) error {
	parts := strings.FieldsFunc(text, func(character rune) bool { return strings.ContainsRune("+-/_.:", character) })
	hasTextMonth := false // A month in another token does not count.
	for _, part := range parts {
		if !isDigit(part[0]) {
			if p.month, hasTextMonth = findMonth(part), true; p.month == 0 || p.fields.add(monthField) != nil {
				return errTimeSyntax
			}
		}
	}
	for _, part := range parts {
		if isDigit(part[0]) {
			if err := p.addDateNumber(part, hasTextMonth); err != nil {
				return err
			}
		}
	}
	if p.fields&^zoneField != dateFields {
		return errTimeSyntax
	}
	return nil
}

// addDateNumber assigns a number to the year, month or day, depending on which are known.
func (p *dateTimeParser) addDateNumber(text string, hasTextMonth bool) error {
	parsed, err := strconv.ParseInt(text, 10, 32)
	if errors.Is(err, strconv.ErrRange) {
		return errFieldOverflow
	} else if err != nil {
		return errTimeSyntax
	}
	number, isLong := int(parsed), len(text) >= 3
	switch known := p.fields & dateFields; {
	case known == yearField && len(text) == 3 && number >= 1 && number <= 366:
		p.month, p.day, p.dayOfYear = 1, 1, number
		return p.fields.add(monthField | dayField)
	case known == 0 && isLong, known == monthField && hasTextMonth && isLong, known == monthField|dayField:
		p.year, p.hasShortYear = number, !isLong
		return p.fields.add(yearField)
	case known&monthField == 0:
		p.month = number
		return p.fields.add(monthField)
	}
	p.day = number
	return p.fields.add(dayField)
}

func (p *dateTimeParser) addWord(word string) error {
	if month := findMonth(word); month != 0 && !p.isTimeOnly {
		field := monthField
		if p.fields&(monthField|dayField) == monthField && !p.hasTextMonth && p.month >= 1 && p.month <= 31 {
			p.day, field = p.month, dayField // 31 January
		}
		p.month, p.hasTextMonth = month, true
		return p.fields.add(field)
	}
	switch word {
	case "at", "on":
		return nil
	case "am", "pm":
		p.meridiem = word
		return p.fields.add(meridiemField)
	case "ad", "bc":
		p.isBC = word == "bc"
		return p.fields.add(eraField)
	case "allballs":
		p.zone = time.UTC
		return p.fields.add(clockFields | zoneField)
	case "j", "jd", "julian":
		return sqlerr.NewUnsupported("a Julian day as date input")
	case "now", "yesterday", "today", "tomorrow":
		return p.addRelativeDay(word)
	}
	if isWeekday(word) && !p.isTimeOnly {
		return p.fields.add(weekdayField)
	}
	var err error
	if p.zone, err = LookupTimeZone(word, p.environment); err != nil {
		return errTimeSyntax
	}
	return p.fields.add(zoneField)
}

func (p *dateTimeParser) addRelativeDay(word string) error {
	now, fields := p.getCurrentTime(), dateFields
	year, month, day := now.Date()
	switch word {
	case "now":
		hour, minute, second := now.Clock()
		p.clock = int64(3600*hour+60*minute+second)*MicrosecondsPerSecond + int64(now.Nanosecond()/1000)
		fields |= clockFields | zoneField
	case "yesterday":
		day--
	case "tomorrow":
		day++
	}
	p.year, month, p.day = time.Date(year, month, day, 0, 0, 0, 0, time.UTC).Date()
	p.month = int(month)
	return p.fields.add(fields)
}

func (p *dateTimeParser) validateFields() error {
	if p.fields&yearField != 0 {
		switch {
		case p.hasShortYear && !p.isBC:
			p.year = 1970 + (p.year+30)%100
		case p.year <= 0 || p.year > math.MaxInt32:
			return errFieldOverflow
		case p.isBC:
			p.year = 1 - p.year
		}
	}
	if p.fields&monthField != 0 && (p.month < 1 || p.month > 12) || p.fields&dayField != 0 && (p.day < 1 || p.day > 31) ||
		p.hasDate() && p.day > GetMonthLength(p.year, time.Month(p.month)) {
		return errFieldOverflow
	}
	p.day = max(p.day, p.dayOfYear)
	const halfDay = 12 * MicrosecondsPerHour
	if p.clock > MicrosecondsPerDay || p.meridiem != "" && p.clock >= halfDay+MicrosecondsPerHour {
		return errFieldOverflow
	}
	if p.meridiem != "" {
		if p.clock %= halfDay; p.meridiem == "pm" {
			p.clock += halfDay
		}
	}
	if p.isTimeOnly && p.fields&clockFields == 0 || !p.isTimeOnly && !p.hasDate() {
		return errTimeSyntax
	}
	return nil
}
