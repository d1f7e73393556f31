package pgcatalog

import (
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"spate/internal/sql/types"
)

// decimalPattern matches numbers that PostgreSQL and strconv.ParseFloat read alike. PostgreSQL takes a leading zero for octal, and
// refuses an integer parameter whose sign has no digit after it.
var decimalPattern = regexp.MustCompile(`^([+-]?(0|[1-9]\d*))?(\.\d{0,99})?([eE][+-]?\d{1,2})?$`)

// indexCleanupValues lists the values of vacuum_index_cleanup, which PostgreSQL does not abbreviate.
var indexCleanupValues = strings.Fields("auto true false yes no on off 1 0")

// listPortableOptions returns the storage parameters name=value in a form that PostgreSQL restores: without omittedNames, with the last
// value of a repeated name, and with normalized values.
func listPortableOptions(options []string, omittedNames ...string) (portable []string) {
	for index, option := range options {
		name, value, _ := strings.Cut(option, "=")
		isRepeated := slices.ContainsFunc(options[index+1:], func(later string) bool { return strings.HasPrefix(later, name+"=") })
		if !isRepeated && !slices.Contains(omittedNames, name) {
			portable = append(portable, name+"="+normalizeOptionValue(name, strings.TrimSpace(value)))
		}
	}
	return portable
}

// normalizeOptionValue returns the validated value of the parameter name in a spelling that both PostgreSQL and Spate accept.
func normalizeOptionValue(name, value string) string {
	if name == "vacuum_index_cleanup" && !slices.Contains(indexCleanupValues, strings.ToLower(value)) {
		if flag, err := types.Bool.ParseText(value, nil); err == nil {
			return strconv.FormatBool(flag.Bool())
		}
	}
	switch number, err := strconv.ParseFloat(value, 64); {
	case err != nil || decimalPattern.MatchString(value):
		return value
	case math.Abs(number) < 0x1p-1022: // PostgreSQL refuses a subnormal number.
		return "0"
	default:
		return strconv.FormatFloat(number, 'f', -1, 64)
	}
}
