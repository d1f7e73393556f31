package parser

import (
	"regexp"
	"strings"
)

// zoneArgumentIndexes maps each built-in function that takes a time zone to the index of that argument.
var zoneArgumentIndexes = map[string]int{"timezone": 0, "date_trunc": 2, "date_add": 2, "date_subtract": 2, "generate_series": 3, "make_timestamptz": 6}

const zoneConstant = `^(?i:interval)?\s*'([^']*)'\s*(?:::[\w\s]+)?`

var (
	constantOperand  = regexp.MustCompile(zoneConstant + `(?:[^'\s]|$)`)
	constantArgument = regexp.MustCompile(zoneConstant + `[,)]`)
)

// ListZones returns the time zones that SQL or PL/pgSQL text passes to AT TIME ZONE and to built-in functions. isComplete is
// false if one of them is not a constant, or if text runs dynamic SQL.
func ListZones(text string) (zones []string, isComplete bool) {
	var previous [2]string
	for token, rest := splitToken(text); token != ""; token, rest = splitToken(rest) {
		token = strings.ToLower(strings.Trim(token, `"`))
		zone, constant := "", constantArgument
		switch index, takesZone := zoneArgumentIndexes[previous[1]]; {
		case token == "execute":
			return nil, false
		case token == "(" && takesZone:
			zone = skipArguments(rest, index)
		case token == "zone" && previous == [2]string{"at", "time"}:
			var isEnclosed bool
			if zone, isEnclosed = strings.CutPrefix(skipSpace(rest), "("); !isEnclosed {
				constant = constantOperand
			}
		}
		if previous = [2]string{previous[1], token}; zone != "" {
			match := constant.FindStringSubmatch(skipSpace(zone))
			if match == nil {
				return nil, false
			}
			zones = append(zones, match[1])
		}
	}
	return zones, true
}

// skipArguments returns the text after the first count arguments of a call, or "" if the call has no more.
func skipArguments(text string, count int) string {
	for depth := 0; count > 0; {
		var token string
		switch token, text = splitToken(text); {
		case token == "" || token == ")" && depth == 0:
			return ""
		case token == "(" || token == "[":
			depth++
		case token == ")" || token == "]":
			depth--
		case token == "," && depth == 0:
			count--
		}
	}
	return text
}
