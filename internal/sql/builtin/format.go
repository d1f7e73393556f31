package builtin

import (
	"regexp"
	"strconv"
	"strings"
	"unicode/utf8"

	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

func init() {
	defineEach("text text,any...", "format(T) text stable nonstrict", func(resolved *Function) any {
		return func(session Session, arguments []value) (value, error) {
			if arguments[0].IsNull() {
				return null, nil
			}
			return (&formatter{session: session, arguments: arguments, argumentTypes: resolved.Arguments}).format(arguments[0].Text())
		}
	})
	bindQuotation := func(resolved *Function) any {
		cast, _ := findCast(resolved.Arguments[0], types.Text, Explicit)
		resolved.Volatility = cast.Volatility
		return composeFunctions(cast.Apply, quoteNullable)
	}
	define("quote_literal(anyelement) text stable", bindQuotation)
	define("quote_nullable(anyelement) text stable nonstrict", bindQuotation)
	define("quote_nullable(text) text nonstrict", quoteNullable)
}

func quoteNullable(_ Session, text value) (value, error) {
	if text.IsNull() {
		return types.NewText("NULL"), nil
	}
	return types.NewText(types.QuoteLiteral(text.Text())), nil
}

// formatSpecifier matches [position$][-][width | * | *position$]type after a percent sign.
var formatSpecifier = regexp.MustCompile(`^(?:(\d+)\$)?(-*)(?:(\d+)|(\*)(?:(\d+)\$)?)?([sIL])`)

// formatter is one call of format. arguments[0] is the format string.
type formatter struct {
	session       Session
	arguments     []value
	argumentTypes []*sqlType
	lastIndex     int
}

func (f *formatter) format(rest string) (value, error) {
	var output []byte
	for {
		literal, specifier, found := strings.Cut(rest, "%")
		if output = append(output, literal...); !found {
			return types.NewBytes(output), nil
		}
		if rest, found = strings.CutPrefix(specifier, "%"); found {
			output = append(output, '%')
			continue
		}
		match := formatSpecifier.FindStringSubmatch(specifier)
		if match == nil {
			return null, sqlerr.New(sqlerr.InvalidParameterValue, "unrecognized or unterminated format() type specifier").
				WithHint(`For a single "%%" use "%%%%".`)
		}
		width, err := f.getWidth(match[3], match[4] != "", match[5])
		if err != nil {
			return null, err
		}
		text, err := f.convertArgument(match[1], match[6])
		if err != nil {
			return null, err
		}
		if err := types.CheckValueSize(int64(len(output)+len(text)) + max(width, -width)); err != nil {
			return null, err
		}
		padding := strings.Repeat(" ", max(0, int(max(width, -width))-utf8.RuneCountInString(text)))
		if match[2] != "" || width < 0 {
			text, padding = padding, text
		}
		output, rest = append(append(output, padding...), text...), specifier[len(match[0]):]
	}
}

// takeArgument returns the text of the argument at position, or of the next one if position is empty.
func (f *formatter) takeArgument(position string) (value, error) {
	if f.lastIndex++; position != "" {
		f.lastIndex, _ = strconv.Atoi(position) // An overflow gives the highest integer.
	}
	if f.lastIndex < 1 || f.lastIndex >= len(f.arguments) {
		return null, sqlerr.New(sqlerr.InvalidParameterValue, "too few arguments for format(), or an argument number of 0")
	}
	if f.arguments[f.lastIndex].IsNull() {
		return null, nil
	}
	return types.NewText(f.argumentTypes[f.lastIndex].FormatText(f.arguments[f.lastIndex], f.session)), nil
}

func (f *formatter) getWidth(digits string, isIndirect bool, position string) (int64, error) {
	text := types.NewText("0" + digits)
	if isIndirect {
		var err error
		if text, err = f.takeArgument(position); text.IsNull() {
			return 0, err
		}
	}
	width, err := types.Int4.ParseText(text.Text(), nil)
	return width.Int(), err
}

func (f *formatter) convertArgument(position, conversion string) (string, error) {
	text, err := f.takeArgument(position)
	switch {
	case err != nil:
	case conversion == "L":
		text, err = quoteNullable(nil, text)
	case conversion == "I" && text.IsNull():
		err = sqlerr.New(sqlerr.NullValueNotAllowed, "null values cannot be formatted as an SQL identifier")
	case conversion == "I":
		text = types.NewText(types.QuoteIdentifier(text.Text()))
	}
	return text.Text(), err
}
