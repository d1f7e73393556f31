package builtin

import (
	"slices"
	"strings"
	"unicode/utf8"

	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

func init() {
	defineEach("text bytea", "||(T, T) T", concatenateStrings)
	define("||(text, anynonarray) text stable", bindMixedConcatenation)
	define("||(anynonarray, text) text stable", bindMixedConcatenation)
	define("concat(any...) text stable nonstrict", bindConcat)
	define("concat_ws(text, any...) text stable nonstrict", bindConcat)
	defineLengthFunctions()
	defineSubstringFunctions()
	defineTrimFunctions()

	for name, convert := range map[string]func(*locale, string) string{
		"lower": (*locale).convertToLower, "upper": (*locale).convertToUpper, "casefold": (*locale).foldCase, "initcap": (*locale).capitalizeWords,
	} {
		define(name+"(text) text", func(session Session, text value) (value, error) {
			return types.NewText(convert(getLocale(session), text.Text())), nil
		})
	}
	for name, function := range map[string]func(string) string{
		"reverse": reverseText, "quote_ident": types.QuoteIdentifier, "quote_literal": types.QuoteLiteral,
	} {
		define(name+"(text) text", func(_ Session, text value) (value, error) { return types.NewText(function(text.Text())), nil })
	}
	defineEach("^@ starts_with", "T(text, text) bool", func(_ Session, text, prefix value) (value, error) {
		return types.NewBool(strings.HasPrefix(text.Text(), prefix.Text())), nil
	})
	define("repeat(text, int4) text", func(_ Session, text, count value) (value, error) {
		if err := types.CheckValueSize(int64(len(text.Text())) * count.Int()); err != nil {
			return null, err
		}
		return types.NewText(strings.Repeat(text.Text(), int(max(0, count.Int())))), nil
	})
	define("replace(text, text, text) text", replaceText)
	define("translate(text, text, text) text", translateText)
	defineOptional("lpad(text, int4 [text]) text", newPadding(true))
	defineOptional("rpad(text, int4 [text]) text", newPadding(false))
	define("ascii(text) int4", func(_ Session, text value) (value, error) {
		character, _ := utf8.DecodeRuneInString(text.Text() + "\x00")
		return types.NewInt(int64(character)), nil
	})
	define("chr(int4) text", convertCodePoint)
	define("split_part(text, text, int4) text", getSplitPart)
	defineOptional("string_to_array(text, text [text]) _text nonstrict", splitToArray)
	defineOptional("string_to_table(text, text [text]) text nonstrict", newElementSet(splitToArray))
}

// newElementSet returns the set function that emits the elements of the array that function returns.
func newElementSet(function Nary) SetFunction {
	return func(session Session, arguments []value, emit func([]value) error) error {
		array, err := function(session, arguments)
		if err != nil {
			return err
		}
		return emitEach(array.Elements(), emit)
	}
}

func concatenateStrings(_ Session, left, right value) (value, error) {
	if err := types.CheckValueSize(int64(len(left.Text()) + len(right.Text()))); err != nil {
		return null, err
	}
	return types.NewText(left.Text() + right.Text()), nil
}

// bindMixedConcatenation casts the operand that is not text.
func bindMixedConcatenation(resolved *Function) any {
	leftCast, _ := findCast(resolved.Arguments[0], types.Text, Explicit)
	rightCast, _ := findCast(resolved.Arguments[1], types.Text, Explicit)
	resolved.Volatility, resolved.WasImmutable = max(leftCast.Volatility, rightCast.Volatility), leftCast.WasImmutable || rightCast.WasImmutable
	return convertLeft(leftCast.Apply, swapOperands(convertLeft(rightCast.Apply, swapOperands(concatenateStrings))))
}

func bindConcat(resolved *Function) any {
	separatorCount := int(types.NewBool(resolved.Name == "concat_ws").Int())
	return func(session Session, arguments []value) (value, error) {
		separator := getOptional(arguments[:separatorCount], 0, types.NewText(""))
		if separator.IsNull() {
			return null, nil
		}
		var joined concatenation
		for index := separatorCount; index < len(arguments); index++ {
			if !arguments[index].IsNull() {
				text := types.NewText(resolved.Arguments[index].FormatText(arguments[index], session))
				if err := joined.Add(nil, []value{text, separator}); err != nil {
					return null, err
				}
			}
		}
		return types.NewBytes(joined.text), nil
	}
}

// stringUnit measures strings: text in characters, bytea in bytes.
type stringUnit struct {
	count func(string) int
	split func(text string, count int) (prefix, suffix string)
}

var (
	characterUnit = stringUnit{utf8.RuneCountInString, types.SplitAtCharacter}
	byteUnit      = stringUnit{
		func(text string) int { return len(text) },
		func(text string, count int) (string, string) {
			count = min(max(count, 0), len(text))
			return text[:count], text[count:]
		},
	}
)

func (u stringUnit) getLength(_ Session, text value) (value, error) {
	if text.Kind() == types.KindPaddedText {
		return newInt(u.count(types.TrimPadding(text.Text()))), nil
	}
	return newInt(u.count(text.Text())), nil
}

func defineLengthFunctions() {
	for _, name := range []string{"length", "char_length", "character_length"} {
		defineEach("text bpchar", name+"(T) int4", characterUnit.getLength)
	}
	define("length(bytea) int4", byteUnit.getLength)
	defineEach("text bpchar bytea", "octet_length(T) int4", func(_ Session, text value) (value, error) { return newInt(len(text.Text())), nil })
	defineEach("text bytea", "bit_length(T) int4", func(_ Session, text value) (value, error) { return newInt(8 * len(text.Text())), nil })
}

func defineSubstringFunctions() {
	for name, unit := range map[string]stringUnit{"text": characterUnit, "bytea": byteUnit} {
		for _, signature := range []string{"substr(T, int4 [int4]) T", "substring(T, int4 [int4]) T"} {
			defineOptional(strings.ReplaceAll(signature, "T", name), unit.getSubstring)
		}
		defineOptional(strings.ReplaceAll("overlay(T, T, int4 [int4]) T", "T", name), unit.overlaySubstring)
		defineEach(name, "position(T, T) int4", unit.findSubstring)
	}
	define("strpos(text, text) int4", characterUnit.findSubstring)
	define("left(text, int4) text", func(_ Session, text, count value) (value, error) {
		prefix, _ := splitFromEitherEnd(text.Text(), int(count.Int()), count.Int() < 0)
		return types.NewText(prefix), nil
	})
	define("right(text, int4) text", func(_ Session, text, count value) (value, error) {
		_, suffix := splitFromEitherEnd(text.Text(), int(-int32(count.Int())), count.Int() >= 0)
		return types.NewText(suffix), nil
	})
}

// splitFromEitherEnd splits text at a character offset from its start or, if isFromEnd, from its end.
func splitFromEitherEnd(text string, offset int, isFromEnd bool) (prefix, suffix string) {
	if isFromEnd {
		offset += utf8.RuneCountInString(text)
	}
	return types.SplitAtCharacter(text, offset)
}

func newNegativeLengthError() error {
	return sqlerr.New(sqlerr.SubstringError, "negative substring length not allowed")
}

func (u stringUnit) getSubstring(_ Session, arguments []value) (value, error) {
	text, start := arguments[0].Text(), int(arguments[1].Int())
	if len(arguments) > 2 {
		if arguments[2].Int() < 0 {
			return null, newNegativeLengthError()
		}
		text, _ = u.split(text, start-1+int(arguments[2].Int()))
	}
	_, text = u.split(text, start-1)
	return types.NewText(text), nil
}

func (u stringUnit) overlaySubstring(_ Session, arguments []value) (value, error) {
	text, replacement, start := arguments[0].Text(), arguments[1].Text(), arguments[2].Int()
	if start <= 0 {
		return null, newNegativeLengthError()
	}
	end, err := int4Range.add(nil, arguments[2], getOptional(arguments, 3, newInt(u.count(replacement))))
	if err != nil {
		return null, err
	}
	prefix, _ := u.split(text, int(start-1))
	_, suffix := u.split(text, int(end.Int()-1))
	return concatenateStrings(nil, types.NewText(prefix+replacement), types.NewText(suffix))
}

func (u stringUnit) findSubstring(_ Session, text, target value) (value, error) {
	prefix, _, found := strings.Cut(text.Text(), target.Text())
	if !found {
		return newInt(0), nil
	}
	return newInt(u.count(prefix) + 1), nil
}

func defineTrimFunctions() {
	for name, trim := range map[string]func(text string, isTrimmed func(rune) bool) string{
		"btrim": strings.TrimFunc, "ltrim": strings.TrimLeftFunc, "rtrim": strings.TrimRightFunc,
	} {
		defineOptional(name+"(text [text]) text", func(_ Session, arguments []value) (value, error) {
			characters := []rune(getOptional(arguments, 1, types.NewText(" ")).Text())
			slices.Sort(characters)
			return types.NewText(trim(arguments[0].Text(), func(character rune) bool {
				_, found := slices.BinarySearch(characters, character)
				return found
			})), nil
		})
		define(name+"(bytea, bytea) bytea", func(_ Session, text, set value) (value, error) {
			var isTrimmed [256]bool
			for _, character := range set.Bytes() {
				isTrimmed[character] = true
			}
			data := text.Bytes()
			for name != "rtrim" && len(data) > 0 && isTrimmed[data[0]] {
				data = data[1:]
			}
			for name != "ltrim" && len(data) > 0 && isTrimmed[data[len(data)-1]] {
				data = data[:len(data)-1]
			}
			return types.NewBytes(data), nil
		})
	}
}

func isLowerLetter(character rune) bool { return character >= 'a' && character <= 'z' }

func isDigit(character rune) bool { return character >= '0' && character <= '9' }

func isAlphanumeric(character rune) bool { return isLowerLetter(character|0x20) || isDigit(character) }

func reverseText(text string) string {
	characters := []rune(text)
	slices.Reverse(characters)
	return string(characters)
}

func replaceText(_ Session, arguments []value) (value, error) {
	text, target, replacement := arguments[0].Text(), arguments[1].Text(), arguments[2].Text()
	if target == "" {
		return arguments[0], nil
	}
	if err := types.CheckValueSize(int64(len(text) + strings.Count(text, target)*(len(replacement)-len(target)))); err != nil {
		return null, err
	}
	return types.NewText(strings.ReplaceAll(text, target, replacement)), nil
}

func translateText(_ Session, arguments []value) (value, error) {
	replacements, targets := map[rune]rune{}, []rune(arguments[2].Text())
	for index, character := range slices.Backward([]rune(arguments[1].Text())) {
		if replacements[character] = -1; index < len(targets) {
			replacements[character] = targets[index]
		}
	}
	return types.NewText(strings.Map(func(character rune) rune {
		if replacement, ok := replacements[character]; ok {
			return replacement
		}
		return character
	}, arguments[0].Text())), nil
}

func newPadding(isLeft bool) Nary {
	return func(_ Session, arguments []value) (value, error) {
		length, fill := int(arguments[1].Int()), getOptional(arguments, 2, types.NewText(" ")).Text()
		text, _ := types.SplitAtCharacter(arguments[0].Text(), length)
		missingCount := length - utf8.RuneCountInString(text)
		if missingCount <= 0 || fill == "" {
			return types.NewText(text), nil
		}
		if err := types.CheckValueSize(int64(length)); err != nil {
			return null, err
		}
		padding, _ := types.SplitAtCharacter(strings.Repeat(fill, missingCount/utf8.RuneCountInString(fill)+1), missingCount)
		if isLeft {
			return types.NewText(padding + text), nil
		}
		return types.NewText(text + padding), nil
	}
}

func convertCodePoint(_ Session, code value) (value, error) {
	switch character := rune(code.Int()); {
	case character < 0:
		return null, sqlerr.New(sqlerr.InvalidParameterValue, "character number must be positive")
	case character == 0 || !utf8.ValidRune(character):
		return null, sqlerr.New(sqlerr.ProgramLimitExceeded, "requested character not valid for encoding: %d", character)
	default:
		return types.NewText(string(character)), nil
	}
}

// splitText splits at a delimiter. An empty delimiter splits nowhere, and NULL between all characters.
func splitText(text string, delimiter value) ([]string, error) {
	if !delimiter.IsNull() && delimiter.Text() == "" {
		return []string{text}, nil
	}
	if err := types.CheckArrayLength(int64(strings.Count(text, delimiter.Text()))); err != nil {
		return nil, err
	}
	return strings.Split(text, delimiter.Text()), nil
}

func getSplitPart(_ Session, arguments []value) (value, error) {
	parts, err := splitText(arguments[0].Text(), arguments[1])
	position := int(arguments[2].Int())
	if position == 0 {
		return null, sqlerr.New(sqlerr.InvalidParameterValue, "field position must not be zero")
	} else if position < 0 {
		position += len(parts) + 1
	}
	if position < 1 || position > len(parts) {
		return types.NewText(""), err
	}
	return types.NewText(parts[position-1]), nil
}

func splitToArray(_ Session, arguments []value) (value, error) {
	if arguments[0].IsNull() {
		return null, nil
	}
	if arguments[0].Text() == "" {
		return types.NewArray(nil), nil
	}
	parts, err := splitText(arguments[0].Text(), arguments[1])
	elements, nullText := make([]value, len(parts)), getOptional(arguments, 2, null)
	for index, part := range parts {
		if nullText.IsNull() || part != nullText.Text() {
			elements[index] = types.NewText(part)
		}
	}
	return types.NewArray(elements), err
}
