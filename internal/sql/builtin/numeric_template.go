package builtin

import (
	"math"
	"regexp"
	"strconv"
	"strings"

	"github.com/cockroachdb/apd/v3"

	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

func init() {
	defineEach("int4 int8 numeric", "to_char(T, text) text stable", func(_ Session, number, template value) (value, error) {
		return formatNumber(template.Text(), func(scale int) (string, error) {
			rounded, err := roundDecimal(convertToNumeric(number).Numeric(), scale, apd.RoundHalfUp)
			return types.Numeric.FormatText(rounded, nil), err
		})
	})
	for name, digitCount := range map[string]int{"float4": 6, "float8": 15} {
		define("to_char("+name+", text) text stable", func(_ Session, number, template value) (value, error) {
			return formatNumber(template.Text(), func(scale int) (string, error) {
				if len(strconv.FormatFloat(math.Abs(number.Float()), 'f', 0, 64))+scale > digitCount && scale > 0 {
					return "", sqlerr.NewUnsupported("to_char with more than %d digits of a %s", digitCount, name)
				}
				return strconv.FormatFloat(number.Float(), 'f', scale, 64), nil
			})
		})
	}
}

// numberTemplate matches the supported templates: fill mode, a currency or other literal prefix, digits with
// group separators, fraction digits and a literal suffix.
var numberTemplate = regexp.MustCompile(`^(?i)(FM)?([$€£¥ ]*)([09][09,G]*)(?:([.D])([09]+))?([%$€£¥ ]*)$`)

// formatNumber implements to_char. formatDigits returns the number with scale fraction digits.
func formatNumber(template string, formatDigits func(scale int) (string, error)) (value, error) {
	match := numberTemplate.FindStringSubmatch(template)
	if match == nil {
		return null, sqlerr.NewUnsupported(`number template "%s"`, template)
	}
	isFillMode, prefix, wholePattern, fractionPattern, suffix := match[1] != "", match[2], match[3], match[5], match[6]
	text, err := formatDigits(len(fractionPattern))
	if err != nil {
		return null, err
	}
	if strings.ContainsAny(text, "IN") {
		return null, sqlerr.NewUnsupported("to_char of %s", text)
	}
	text, isNegative := strings.CutPrefix(text, "-")
	whole, fraction, _ := strings.Cut(text, ".")
	positions := strings.Map(func(character rune) rune {
		if isDigit(character) {
			return character
		}
		return -1
	}, wholePattern)
	if len(whole) > len(positions) {
		whole, fraction = strings.Repeat("#", len(positions)), strings.Repeat("#", len(fraction))
	} else if whole == "0" && fraction != "" {
		whole = ""
	}
	// Every position from the first 0 of the pattern onward shows a digit.
	zeroCount := len(strings.TrimLeft(positions, "9")) - len(whole)
	whole = strings.Repeat("0", max(0, zeroCount)) + whole

	var digits []byte
	blankCount, unusedCount := 0, len(positions)-len(whole)
	for _, symbol := range wholePattern {
		switch {
		case isDigit(symbol) && unusedCount > 0:
			blankCount, unusedCount = blankCount+1, unusedCount-1
		case isDigit(symbol):
			digits, whole = append(digits, whole[0]), whole[1:]
		case digits == nil:
			blankCount++
		default:
			digits = append(digits, ',')
		}
	}
	sign := " "
	if isFillMode {
		kept := max(len(strings.TrimRight(fractionPattern, "9")), len(strings.TrimRight(fraction, "0")))
		if blankCount, sign, fraction = 0, "", fraction[:kept]; digits == nil && fraction == "" {
			digits = []byte("0")
		}
	}
	if isNegative {
		sign = "-"
	}
	if fractionPattern != "" {
		fraction = "." + fraction
	}
	return types.NewText(prefix + strings.Repeat(" ", blankCount) + sign + string(digits) + fraction + suffix), nil
}
