package builtin

import (
	"cmp"
	"slices"
	"strconv"
	"strings"
	"time"

	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

func init() {
	define("to_date(text, text) date stable", func(_ Session, text, template value) (value, error) {
		days, _, err := scanTemplate(text.Text(), template.Text())
		if err != nil {
			return null, err
		}
		return types.MakeDate(days)
	})
	define("to_timestamp(text, text) timestamptz stable", func(session Session, text, template value) (value, error) {
		days, clock, err := scanTemplate(text.Text(), template.Text())
		if err != nil {
			return null, err
		}
		return types.MakeZonedTimestamp(days, clock, types.GetTimeZone(session))
	})
}

// scanWidths holds the digit count of each numeric pattern that to_date and to_timestamp accept.
var scanWidths = map[string]int{"YYYY": 4, "YY": 2, "MM": 2, "DD": 2, "HH24": 2, "HH12": 2, "HH": 2, "MI": 2, "SS": 2, "MS": 3, "US": 6}

// scannedNames lists the other patterns that they accept.
var scannedNames = strings.Fields("MONTH MON DAY DY AM PM A.M. P.M.")

// templateScanner reads a text by a template, with PostgreSQL's tolerance for separators and spaces.
type templateScanner struct {
	rest string
	// fields holds the values by pattern, with YYYY, MM, HH, US and PM standing for their variants.
	fields map[string]int
	// surplusSpaces counts the skipped spaces that literals of the template have not yet accounted for.
	surplusSpaces int
	isTwelveHour  bool
}

func isTemplateSeparator(character rune) bool {
	return character <= '~' && !isAlphanumeric(character)
}

func (s *templateScanner) skipSpaces() {
	trimmed := strings.TrimLeft(s.rest, " \t\n\r\v\f")
	s.rest, s.surplusSpaces = trimmed, s.surplusSpaces+len(s.rest)-len(trimmed)
}

func scanTemplate(text, template string) (days, clock int64, err error) {
	items, err := parseTemplate(template)
	if err != nil {
		return 0, 0, err
	}
	s := templateScanner{rest: text, fields: map[string]int{}}
	for _, item := range items {
		if item.ordinalSuffix != "" || item.keyword != "" && scanWidths[item.keyword] == 0 && !slices.Contains(scannedNames, item.keyword) {
			return 0, 0, sqlerr.NewUnsupported(`pattern "%s%s" of to_date and to_timestamp`, item.spelling, item.ordinalSuffix)
		}
	}
	for index, item := range items {
		if s.rest == "" {
			break
		}
		if item.keyword != "" || index == 0 {
			s.skipSpaces()
		}
		switch {
		case item.keyword != "":
			isBeforeDigits := index+1 < len(items) && (scanWidths[items[index+1].keyword] > 0 || isDigit(items[index+1].literal))
			if err := s.scanField(item, isBeforeDigits && !item.isFillMode); err != nil {
				return 0, 0, err
			}
			s.surplusSpaces = 0
			s.skipSpaces()
		case !item.isQuoted && isTemplateSeparator(item.literal):
			if s.surplusSpaces--; s.rest != "" && isTemplateSeparator(rune(s.rest[0])) {
				s.rest, s.surplusSpaces = s.rest[1:], s.surplusSpaces+1
			}
		case s.surplusSpaces > 0:
			s.surplusSpaces--
		default:
			s.rest = s.rest[getCharacterLength(s.rest):]
		}
	}
	return s.combineFields(text)
}

func (s *templateScanner) scanField(item templateItem, hasFixedWidth bool) error {
	field, number, ok := item.keyword, 0, false
	switch width := scanWidths[field]; {
	case width > 0:
		digits := s.rest[:len(s.rest)-len(strings.TrimLeft(strings.TrimLeft(s.rest, "+-"), "0123456789"))]
		if strings.HasPrefix(digits, "-") || strings.HasPrefix(digits, "+") {
			return sqlerr.NewUnsupported("a signed field in to_date and to_timestamp")
		}
		if hasFixedWidth {
			digits = digits[:min(width, len(digits))]
		}
		parsed, err := strconv.ParseInt("0"+digits, 10, 32)
		if err != nil {
			return sqlerr.New(sqlerr.DatetimeFieldOverflow, `value for "%s" in source string is out of range`, item.spelling)
		}
		s.rest, ok = s.rest[len(digits):], digits != "" && (!hasFixedWidth || len(digits) == width)
		field, number = s.normalizeNumber(field, int(parsed), len(digits))
	case field == "MONTH" || field == "MON":
		number, ok = s.scanName(12, field == "MON", func(index int) string { return time.Month(index + 1).String() })
		field, number = "MM", number+1
	case field == "DAY" || field == "DY":
		number, ok = s.scanName(7, field == "DY", func(index int) string { return time.Weekday(index).String() })
	default:
		number, ok = s.scanName(2, false, func(index int) string { return "AP"[index:index+1] + item.keyword[1:] })
		field, s.isTwelveHour = "PM", true
	}
	if previous := s.fields[field]; !ok || previous != 0 && previous != number {
		return sqlerr.New(sqlerr.InvalidDatetimeFormat, `invalid or conflicting value for "%s"`, item.spelling)
	}
	s.fields[field] = number
	return nil
}

func (s *templateScanner) normalizeNumber(field string, number, digitCount int) (string, int) {
	switch field {
	case "YY": // Short years are those nearest to 2020.
		if digitCount < 4 && number < 100 {
			number = 1970 + (number+30)%100
		} else if digitCount < 4 {
			number = 1520 + (number+480)%1000
		}
		return "YYYY", number
	case "HH", "HH12", "HH24":
		s.isTwelveHour = s.isTwelveHour || field != "HH24"
		return "HH", number
	case "MS", "US":
		return field, number * int(types.ComputePowerOfTen(6-min(digitCount, scanWidths[field])).Int64())
	}
	return field, number
}

// scanName returns the index of the name that the text starts with.
func (s *templateScanner) scanName(count int, isAbbreviated bool, getName func(index int) string) (index int, ok bool) {
	for index := range count {
		name := getName(index)
		if isAbbreviated {
			name = name[:3]
		}
		if len(s.rest) >= len(name) && strings.EqualFold(s.rest[:len(name)], name) {
			s.rest = s.rest[len(name):]
			return index, true
		}
	}
	return 0, false
}

func (s *templateScanner) combineFields(text string) (days, clock int64, err error) {
	year, month, day := s.fields["YYYY"], time.Month(cmp.Or(s.fields["MM"], 1)), cmp.Or(s.fields["DD"], 1)
	hour, minute, second, fraction := s.fields["HH"], s.fields["MI"], s.fields["SS"], s.fields["MS"]+s.fields["US"]
	if s.isTwelveHour {
		if hour < 1 || hour > 12 {
			return 0, 0, sqlerr.New(sqlerr.InvalidDatetimeFormat, `hour "%d" is invalid for the 12-hour clock`, hour)
		}
		hour = hour%12 + 12*s.fields["PM"]
	}
	if month > time.December || day > types.GetMonthLength(year, month) || hour > 23 || minute > 59 || second > 59 || fraction >= types.MicrosecondsPerSecond {
		return 0, 0, sqlerr.New(sqlerr.DatetimeFieldOverflow, `date/time field value out of range: "%s"`, text)
	}
	return types.GetDayNumber(year, month, day), int64(3600*hour+60*minute+second)*types.MicrosecondsPerSecond + int64(fraction), nil
}
