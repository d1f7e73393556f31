package builtin

import (
	"fmt"
	"strings"
	"time"

	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

func init() {
	define("to_char(timestamp, text) text stable", func(_ Session, timestamp, template value) (value, error) {
		return formatTimestamp(timestamp, template, time.FixedZone("", 0))
	})
	define("to_char(timestamptz, text) text stable", func(session Session, timestamp, template value) (value, error) {
		return formatTimestamp(timestamp, template, types.GetTimeZone(session))
	})
	define("to_char(interval, text) text stable", formatInterval)
}

// templateItem is a pattern of a date template, or one literal character.
type templateItem struct {
	// keyword is the pattern in upper case, and spelling as it was written. Both are empty for a literal.
	keyword, spelling string
	literal           rune
	isQuoted          bool
	// isFillMode suppresses padding. ordinalSuffix is TH, th or empty.
	isFillMode    bool
	ordinalSuffix string
}

// templateKeywords lists the patterns, each before those that are its prefixes.
var templateKeywords = strings.Fields(`A.D. A.M. AD AM B.C. BC CC DAY DDD DD DY D FF1 FF2 FF3 FF4 FF5 FF6 FX HH24 HH12 HH
	IDDD ID IW IYYY IYY IY I J MI MM MONTH MON MS OF P.M. PM Q RM SSSSS SSSS SS TZH TZM TZ US WW W Y,YYY YYYY YYY YY Y`)

func matchKeyword(template string) (keyword, spelling string) {
	for _, keyword := range templateKeywords {
		spelling = template[:min(len(keyword), len(template))]
		isName := keyword == "DAY" || keyword == "DY" || strings.HasPrefix(keyword, "MON")
		if spelling == keyword || spelling == types.FoldCase(keyword) || isName && spelling == getASCIILocale().capitalizeWords(keyword) {
			return keyword, spelling
		}
	}
	return "", ""
}

// maxTemplateBytes bounds a date template, whose parsed form is 56 times as large.
const maxTemplateBytes = 64 << 10

func parseTemplate(template string) (items []templateItem, _ error) {
	if len(template) > maxTemplateBytes {
		return nil, sqlerr.New(sqlerr.ProgramLimitExceeded, "date template exceeds the limit of %d bytes", maxTemplateBytes)
	}
	acceptModifier := func(modifier string) (spelling string) {
		if strings.HasPrefix(template, modifier) || strings.HasPrefix(template, types.FoldCase(modifier)) {
			spelling, template = template[:len(modifier)], template[len(modifier):]
		}
		return spelling
	}
	for isQuoted := false; template != ""; {
		item := templateItem{isQuoted: isQuoted}
		if !isQuoted {
			item.isFillMode = acceptModifier("FM") != "" || acceptModifier("TM") != ""
			item.keyword, item.spelling = matchKeyword(template)
		}
		switch {
		case item.keyword != "":
			template = template[len(item.keyword):]
			item.ordinalSuffix = acceptModifier("TH")
		case template == "":
			return items, nil
		case template[0] == '"':
			template, isQuoted = template[1:], !isQuoted
			continue
		default:
			if len(template) > 1 && template[0] == '\\' && (isQuoted || template[1] == '"') {
				template = template[1:]
			}
			length := getCharacterLength(template)
			item.literal, template = []rune(template[:length])[0], template[length:]
		}
		items = append(items, item)
	}
	return items, nil
}

// templateFields holds the parts of a timestamp or an interval that both can format.
type templateFields struct {
	year, month, day, clock int64
	// local is the timestamp in its zone, or nil for an interval.
	local *time.Time
}

func formatTimestamp(timestamp, template value, zone *time.Location) (value, error) {
	if getInfinitySign(timestamp) != 0 {
		return null, nil
	}
	local := timestamp.Time().In(zone)
	_, clock := types.DivideFloor(timestamp.Int()+types.GetZoneOffset(zone, timestamp.Int()), types.MicrosecondsPerDay)
	return templateFields{int64(max(local.Year(), 1-local.Year())), int64(local.Month()), int64(local.Day()), clock, &local}.format(template)
}

func formatInterval(_ Session, interval, template value) (value, error) {
	duration := interval.Interval()
	if duration.GetInfinitySign() != 0 {
		return null, nil
	}
	return templateFields{int64(duration.Months / 12), int64(duration.Months % 12), int64(duration.Days), duration.Microseconds, nil}.format(template)
}

func (f templateFields) format(template value) (value, error) {
	if template.Text() == "" {
		return null, nil
	}
	items, err := parseTemplate(template.Text())
	if err != nil {
		return null, err
	}
	var output strings.Builder
	for _, item := range items {
		if item.keyword == "" {
			output.WriteRune(item.literal)
		} else if number, width := f.getNumber(item.keyword); width > 0 {
			output.WriteString(item.formatNumber(number, width))
		} else if text, ok := f.getText(item); ok {
			output.WriteString(text)
		} else {
			return null, sqlerr.NewUnsupported(`pattern "%s" of to_char for this type`, item.spelling)
		}
	}
	return types.NewText(output.String()), nil
}

// getNumber returns a width of 0 if keyword is not a numeric pattern.
func (f templateFields) getNumber(keyword string) (number int64, width int) {
	seconds, fraction := f.clock/types.MicrosecondsPerSecond, f.clock%types.MicrosecondsPerSecond
	switch keyword {
	case "HH24":
		return seconds / 3600, 2
	case "HH", "HH12":
		if hour := seconds / 3600 % 12; hour != 0 {
			return hour, 2
		}
		return 12, 2 + int(types.NewBool(seconds <= -3600).Int()) // PostgreSQL leaves room for the lost sign.
	case "MI":
		return seconds / 60 % 60, 2
	case "SS":
		return seconds % 60, 2
	case "SSSS", "SSSSS":
		return seconds, 1
	case "MS", "US", "FF1", "FF2", "FF3", "FF4", "FF5", "FF6":
		width = getFractionWidth(keyword)
		return fraction / types.ComputePowerOfTen(6-width).Int64(), width
	case "YYYY", "YYY", "YY", "Y":
		return shortenYear(f.year, len(keyword)), len(keyword)
	case "MM":
		return f.month, 2
	case "DD":
		return f.day, 2
	}
	if f.local == nil {
		return 0, 0
	}
	return getCalendarNumber(keyword, types.GetDayNumber(f.local.Date()))
}

func getFractionWidth(keyword string) int {
	switch keyword {
	case "MS":
		return 3
	case "US":
		return 6
	}
	return int(keyword[2] - '0')
}

func shortenYear(year int64, digitCount int) int64 {
	if digitCount == 4 {
		return year
	}
	return year % types.ComputePowerOfTen(digitCount).Int64()
}

func getCalendarNumber(keyword string, days int64) (number int64, width int) {
	get := func(field timeField) int64 { return extractFromDate(field, days) }
	switch keyword {
	case "IYYY", "IYY", "IY", "I":
		return shortenYear(max(get(isoYearField), -get(isoYearField)), len(keyword)), len(keyword)
	case "DDD":
		return get(dayOfYearField), 3
	case "IDDD":
		return 7*(get(types.Week)-1) + get(isoWeekdayField), 3
	case "D":
		return get(weekdayField) + 1, 1
	case "ID":
		return get(isoWeekdayField), 1
	case "W":
		return (get(types.Day) + 6) / 7, 1
	case "WW":
		return (get(dayOfYearField) + 6) / 7, 2
	case "IW":
		return get(types.Week), 2
	case "CC":
		return get(types.Century), 2
	case "J":
		return get(julianField), 1
	case "Q":
		return get(types.Quarter), 1
	}
	return 0, 0
}

func (item templateItem) formatNumber(number int64, width int) string {
	isFraction := item.keyword == "MS" || item.keyword == "US" || strings.HasPrefix(item.keyword, "FF")
	switch {
	case item.isFillMode && !isFraction:
		width = 0
	case number < 0 && !isFraction && item.keyword != "DD":
		width++
	}
	text := fmt.Sprintf("%0*d", width, number)
	if item.ordinalSuffix == "" {
		return text
	}
	suffix, last := "th", max(number, -number)%100
	if last%10 >= 1 && last%10 <= 3 && last/10 != 1 {
		suffix = [...]string{"st", "nd", "rd"}[last%10-1]
	}
	return text + matchCase(suffix, item.ordinalSuffix)
}

// matchCase converts text to lower case, upper case or capitalized form, whichever example has.
func matchCase(text, example string) string {
	switch example {
	case types.FoldCase(example):
		return types.FoldCase(text)
	case strings.ToUpper(example):
		return strings.ToUpper(text)
	}
	return getASCIILocale().capitalizeWords(text)
}

var romanMonths = strings.Fields("I II III IV V VI VII VIII IX X XI XII")

func (f templateFields) getText(item templateItem) (text string, ok bool) {
	if f.local == nil {
		return "", false
	}
	_, offset := f.local.Zone()
	abbreviation := types.GetZoneAbbreviation(*f.local)
	width := 0
	switch item.keyword {
	case "FX":
	case "MONTH":
		text, width = f.local.Month().String(), 9
	case "MON":
		text = f.local.Month().String()[:3]
	case "RM":
		text, width = romanMonths[f.month-1], 4
	case "DAY":
		text, width = f.local.Weekday().String(), 9
	case "DY":
		text = f.local.Weekday().String()[:3]
	case "AM", "PM", "A.M.", "P.M.":
		text = "AP"[f.local.Hour()/12:][:1] + item.keyword[1:]
	case "AD", "BC":
		text = [...]string{"AD", "BC"}[types.NewBool(f.local.Year() <= 0).Int()]
	case "A.D.", "B.C.":
		text = [...]string{"A.D.", "B.C."}[types.NewBool(f.local.Year() <= 0).Int()]
	case "TZ":
		text = abbreviation
	case "TZH":
		text = string(types.AppendZoneOffset(nil, int64(offset), true)[:3])
	case "TZM":
		text = string(types.AppendZoneOffset(nil, int64(offset), true)[4:6])
	case "OF":
		if text = string(types.AppendZoneOffset(nil, int64(offset), false)); item.isFillMode && text[1] == '0' {
			text = text[:1] + text[2:]
		}
		text = text[:min(len(text), strings.IndexByte(text+":", ':')+3)]
	default:
		return "", false
	}
	if item.isFillMode {
		width = 0
	}
	return fmt.Sprintf("%-*s", width, matchCase(text, item.spelling)), true
}
