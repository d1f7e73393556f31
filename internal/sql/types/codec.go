package types

import (
	"strings"
	"time"
	"unicode/utf8"

	"spate/internal/sql/sqlerr"
)

// Environment is the session state that text input and output depend on. A nil Environment means UTC
// and the current time.
type Environment interface {
	// GetTimeZone returns the TimeZone setting. See LoadTimeZone.
	GetTimeZone() *time.Location
	// GetTransactionTime returns the start of the transaction.
	GetTransactionTime() time.Time
}

// ObjectResolver is optionally implemented by an Environment. It translates values of aliasType, which
// is RegClass, RegType, RegProc, RegNamespace or RegRole. Numbers and built-in types never reach it.
type ObjectResolver interface {
	// LookupObjectID resolves a name that may be quoted and schema-qualified. See SplitQualifiedName.
	LookupObjectID(aliasType *Type, name string) (OID, error)
	// LookupObjectName returns the quoted name of oid, or "" if there is no such object.
	LookupObjectName(aliasType *Type, oid OID) string
}

// BuiltinTypeNamer is optionally implemented by an Environment that prints a definition. A session must not implement it: stored
// checks and indexes rely on a regtype value of a built-in type, also of citext, having the same text under every search path.
type BuiltinTypeNamer interface {
	// FormatBuiltinType returns the text of the regtype value of t.
	FormatBuiltinType(t *Type) string
}

// codec converts the non-NULL values of one family of types to and from the wire formats.
type codec interface {
	parseText(t *Type, text string, environment Environment) (Value, error)
	appendText(t *Type, buffer []byte, value Value, environment Environment) []byte
	parseBinary(t *Type, data []byte) (Value, error)
	appendBinary(t *Type, buffer []byte, value Value) []byte
}

// ParseText converts the text format to a value, and applies the modifier of t as an assignment does.
// The result may alias text.
func (t *Type) ParseText(text string, environment Environment) (Value, error) {
	if _, isInteger := t.codec.(integerCodec); isInteger {
		if number, ok := parseShortDecimal(text); ok && (t.Size == 8 || number < 1<<(8*t.Size-1)) {
			return NewInt(number), nil
		}
	}
	if err := ValidateEncoding(text); err != nil {
		return Null, err
	}
	value, err := t.codec.parseText(t, text, environment)
	if err != nil || t.Modifier == NoModifier {
		return value, err
	}
	return t.ApplyModifier(value, false)
}

// ParseBinary is ParseText for the binary format. The result may alias data, which must never change.
func (t *Type) ParseBinary(data []byte) (Value, error) {
	value, err := t.codec.parseBinary(t, data)
	if err != nil || t.Modifier == NoModifier {
		return value, err
	}
	return t.ApplyModifier(value, false)
}

// ParseWire converts a protocol parameter: nil is NULL. The result may alias data, which must never change.
func (t *Type) ParseWire(data []byte, isBinary bool, environment Environment) (Value, error) {
	switch {
	case data == nil:
		return Null, nil
	case isBinary:
		return t.ParseBinary(data)
	}
	return t.ParseText(aliasString(data), environment)
}

// AppendText appends the text format of value, which must not be NULL. For an array or a record of more
// than 256 MiB, it and AppendBinary panic with a *sqlerr.Error.
func (t *Type) AppendText(buffer []byte, value Value, environment Environment) []byte {
	return t.codec.appendText(t, buffer, value, environment)
}

// AppendBinary appends the binary format of value, which must not be NULL.
func (t *Type) AppendBinary(buffer []byte, value Value) []byte {
	return t.codec.appendBinary(t, buffer, value)
}

// FormatText returns the text format of value, or "null" for NULL as in PostgreSQL's error details.
func (t *Type) FormatText(value Value, environment Environment) string {
	if value.IsNull() {
		return "null"
	}
	return aliasString(t.AppendText(nil, value, environment))
}

// ValidateEncoding returns an error unless text is UTF-8 without a zero byte.
func ValidateEncoding(text string) error {
	if utf8.ValidString(text) && strings.IndexByte(text, 0) < 0 {
		return nil
	}
	for {
		character, length := utf8.DecodeRuneInString(text)
		if character == 0 || character == utf8.RuneError && length == 1 {
			return sqlerr.New(sqlerr.CharacterNotInRepertoire, `invalid byte sequence for encoding "UTF8": 0x%02x`, text[0])
		}
		text = text[length:]
	}
}

func newSyntaxError(t *Type, text string) *sqlerr.Error {
	return sqlerr.New(sqlerr.InvalidTextRepresentation, `invalid input syntax for type %s: "%s"`, t.GetSQLName(), text)
}

func newBinaryError(t *Type) error {
	return sqlerr.New(sqlerr.InvalidBinaryRepresentation, "incorrect binary data format for type %s", t.GetSQLName())
}

const whitespace = " \t\n\r\v\f"

func isSpace(character byte) bool { return character == ' ' || character >= '\t' && character <= '\r' }

func isDigit(character byte) bool { return character >= '0' && character <= '9' }

func trimSpace(text string) string {
	if text != "" && !isSpace(text[0]) && !isSpace(text[len(text)-1]) {
		return text
	}
	return strings.Trim(text, whitespace)
}

// pseudoCodec belongs to the types that have no values.
type pseudoCodec struct{}

func (pseudoCodec) parseText(t *Type, _ string, _ Environment) (Value, error) {
	return Null, sqlerr.New(sqlerr.FeatureNotSupported, "cannot accept a value of type %s", t.Name)
}

func (c pseudoCodec) parseBinary(t *Type, _ []byte) (Value, error) { return c.parseText(t, "", nil) }

func (pseudoCodec) appendText(_ *Type, buffer []byte, _ Value, _ Environment) []byte { return buffer }

func (pseudoCodec) appendBinary(_ *Type, buffer []byte, _ Value) []byte { return buffer }
