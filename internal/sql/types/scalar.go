package types

import (
	"encoding/hex"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"spate/internal/sql/sqlerr"
)

type boolCodec struct{}

func (boolCodec) parseText(t *Type, text string, _ Environment) (Value, error) {
	if word := strings.ToLower(trimSpace(text)); word != "" && word != "o" {
		for index, keyword := range []string{"true", "false", "yes", "no", "on", "off", "1", "0"} {
			if strings.HasPrefix(keyword, word) {
				return NewBool(index%2 == 0), nil
			}
		}
	}
	return Null, newSyntaxError(t, text)
}

func (boolCodec) appendText(_ *Type, buffer []byte, value Value, _ Environment) []byte {
	return append(buffer, "ft"[value.number])
}

func (boolCodec) parseBinary(t *Type, data []byte) (Value, error) {
	if len(data) != 1 {
		return Null, newBinaryError(t)
	}
	return NewBool(data[0] != 0), nil
}

func (boolCodec) appendBinary(_ *Type, buffer []byte, value Value) []byte {
	return append(buffer, byte(value.number))
}

// rawBinary is the binary format of types whose value is their bytes.
type rawBinary struct{}

func (rawBinary) parseBinary(t *Type, data []byte) (Value, error) {
	if t.Size > 0 && len(data) != int(t.Size) {
		return Null, newBinaryError(t)
	}
	return NewBytes(data), nil
}

func (rawBinary) appendBinary(_ *Type, buffer []byte, value Value) []byte {
	return append(buffer, value.Bytes()...)
}

// MaxNameLength is the length in bytes at which identifiers are truncated.
const MaxNameLength = 63

// TruncateName shortens name to MaxNameLength bytes, at a character boundary.
func TruncateName(name string) string {
	length := min(len(name), MaxNameLength)
	for length > 0 && length < len(name) && !utf8.RuneStart(name[length]) {
		length--
	}
	return name[:length]
}

type textCodec struct{}

func (textCodec) parseText(t *Type, text string, _ Environment) (Value, error) {
	switch t.OID {
	case Name.OID:
		text = TruncateName(text)
	case Void.OID:
		text = ""
	case Char.OID:
		if len(text) == 4 && text[0] == '\\' {
			if code, err := strconv.ParseUint(text[1:], 8, 8); err == nil {
				text = string([]byte{byte(code)})
			}
		}
		text = strings.TrimRight(text[:min(1, len(text))], "\x00")
	}
	return newString(t.Kind, text), nil
}

func (textCodec) appendText(t *Type, buffer []byte, value Value, _ Environment) []byte {
	text := value.Text()
	if len(text) == 1 && text[0] >= utf8.RuneSelf && t.Is(Char) {
		return fmt.Appendf(buffer, `\%03o`, text[0])
	}
	return append(buffer, text...)
}

func (c textCodec) parseBinary(t *Type, data []byte) (Value, error) {
	if !t.Is(Char) {
		if err := ValidateEncoding(aliasString(data)); err != nil {
			return Null, err
		}
	}
	return c.parseText(t, aliasString(data), nil)
}

func (textCodec) appendBinary(t *Type, buffer []byte, value Value) []byte {
	if value.number == 0 && t.Is(Char) {
		return append(buffer, 0)
	}
	return append(buffer, value.Bytes()...)
}

type byteaCodec struct{ rawBinary }

func (byteaCodec) parseText(_ *Type, text string, _ Environment) (Value, error) {
	if digits, ok := strings.CutPrefix(text, `\x`); ok {
		return DecodeHex(digits)
	}
	return DecodeEscaped(text)
}

// DecodeHex converts pairs of hexadecimal digits, which whitespace may separate, to a bytea.
func DecodeHex(text string) (Value, error) {
	var data []byte
	for _, digits := range strings.FieldsFunc(text, func(r rune) bool { return strings.ContainsRune(" \t\n\r", r) }) {
		var err error
		if data, err = hex.AppendDecode(data, []byte(digits)); err != nil {
			return Null, sqlerr.New(sqlerr.InvalidParameterValue, "invalid hexadecimal data: %s", strings.TrimPrefix(err.Error(), "encoding/hex: "))
		}
	}
	return NewBytes(data), nil
}

// DecodeEscaped converts the escape format to a bytea.
func DecodeEscaped(text string) (Value, error) {
	var data []byte
	for {
		literal, rest, found := strings.Cut(text, `\`)
		if data = append(data, literal...); !found {
			return NewBytes(data), nil
		}
		if strings.HasPrefix(rest, `\`) {
			data, text = append(data, '\\'), rest[1:]
			continue
		}
		code, err := strconv.ParseUint(rest[:min(3, len(rest))], 8, 8)
		if err != nil || len(rest) < 3 {
			return Null, sqlerr.New(sqlerr.InvalidTextRepresentation, "invalid input syntax for type bytea")
		}
		data, text = append(data, byte(code)), rest[3:]
	}
}

func (byteaCodec) appendText(_ *Type, buffer []byte, value Value, _ Environment) []byte {
	return hex.AppendEncode(append(buffer, `\x`...), value.Bytes())
}

type uuidCodec struct{ rawBinary }

func (uuidCodec) parseText(t *Type, text string, _ Environment) (Value, error) {
	rest, data := text, make([]byte, 0, t.Size)
	if strings.HasPrefix(rest, "{") && strings.HasSuffix(rest, "}") {
		rest = rest[1 : len(rest)-1]
	}
	for len(data) < cap(data) && len(rest) >= 4 {
		var err error
		if data, err = hex.AppendDecode(data, []byte(rest[:4])); err != nil {
			return Null, newSyntaxError(t, text)
		}
		if rest = rest[4:]; len(data) < cap(data) {
			rest = strings.TrimPrefix(rest, "-")
		}
	}
	if len(data) < cap(data) || rest != "" {
		return Null, newSyntaxError(t, text)
	}
	return NewBytes(data), nil
}

func (uuidCodec) appendText(_ *Type, buffer []byte, value Value, _ Environment) []byte {
	data := value.Bytes()
	for _, groupLength := range [...]int{4, 2, 2, 2} {
		buffer, data = append(hex.AppendEncode(buffer, data[:groupLength]), '-'), data[groupLength:]
	}
	return hex.AppendEncode(buffer, data)
}

type enumCodec struct{}

func (enumCodec) parseText(t *Type, text string, _ Environment) (Value, error) {
	for _, member := range t.Members {
		if member.Label == text {
			return NewInt(member.Order), nil
		}
	}
	return Null, sqlerr.New(sqlerr.InvalidTextRepresentation, `invalid input value for enum %s: "%s"`, t.GetSQLName(), text)
}

func (enumCodec) appendText(t *Type, buffer []byte, value Value, _ Environment) []byte {
	if index := slices.IndexFunc(t.Members, func(member EnumMember) bool { return member.Order == value.number }); index >= 0 {
		return append(buffer, t.Members[index].Label...)
	}
	return buffer
}

func (enumCodec) parseBinary(t *Type, data []byte) (Value, error) {
	return t.ParseText(aliasString(data), nil)
}

func (c enumCodec) appendBinary(t *Type, buffer []byte, value Value) []byte {
	return c.appendText(t, buffer, value, nil)
}
