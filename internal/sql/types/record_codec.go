package types

import (
	"bytes"
	"encoding/binary"
	"strings"

	"spate/internal/sql/sqlerr"
)

type recordCodec struct{}

func newAnonymousInputError() error {
	return sqlerr.New(sqlerr.FeatureNotSupported, "input of anonymous composite types is not implemented")
}

func (recordCodec) parseText(t *Type, text string, environment Environment) (Value, error) {
	if t.Fields == nil {
		return Null, newAnonymousInputError()
	}
	malformed := sqlerr.New(sqlerr.InvalidTextRepresentation, `malformed record literal: "%s"`, text)
	rest, separator := trimSpace(text), "("
	fields := make([]Value, len(t.Fields))
	for index, field := range t.Fields {
		var ok bool
		if rest, ok = strings.CutPrefix(rest, separator); !ok {
			return Null, malformed.WithDetail("Expected %q before column %d.", separator, index+1)
		}
		separator = ","
		if fieldText, length := readRecordField(rest); length > 0 {
			var err error
			if fields[index], err = field.Type.ParseText(fieldText, environment); err != nil {
				return Null, err
			}
			rest = rest[length:]
		}
	}
	if len(fields) == 0 {
		if rest != "()" {
			return Null, malformed.WithDetail(`Expected "()" for a type without columns.`)
		}
	} else if rest != ")" {
		return Null, malformed.WithDetail(`Expected ")" after column %d.`, len(fields))
	}
	return NewRecord(t, fields), nil
}

// readRecordField returns the unescaped field at the start of text and its length in text.
func readRecordField(text string) (field string, length int) {
	var unescaped []byte
	for isQuoted := false; length < len(text) && (isQuoted || text[length] != ',' && text[length] != ')'); length++ {
		switch {
		case text[length] == '\\' && length+1 < len(text), isQuoted && strings.HasPrefix(text[length:], `""`):
			length++
		case text[length] == '"':
			isQuoted = !isQuoted
			continue
		}
		unescaped = append(unescaped, text[length])
	}
	return string(unescaped), length
}

var recordEscaper = strings.NewReplacer(`"`, `""`, `\`, `\\`)

func (recordCodec) appendText(_ *Type, buffer []byte, value Value, environment Environment) []byte {
	record, recordStart := value.Record(), len(buffer)
	buffer = append(buffer, '(')
	for index, field := range record.Fields {
		if index > 0 {
			buffer = append(buffer, ',')
		}
		if field.IsNull() {
			continue
		}
		start := len(buffer)
		buffer = record.Type.Fields[index].Type.AppendText(buffer, field, environment)
		if text := buffer[start:]; len(text) == 0 || bytes.ContainsAny(text, `(),"\`+whitespace) {
			buffer = quoteSuffix(buffer, start, recordEscaper)
		}
		enforceFormattedSize(len(buffer) - recordStart)
	}
	return append(buffer, ')')
}

func (recordCodec) parseBinary(t *Type, data []byte) (Value, error) {
	if t.Fields == nil {
		return Null, newAnonymousInputError()
	}
	reader := binaryReader{data: data}
	if reader.readInt32() != len(t.Fields) {
		return Null, newBinaryError(t)
	}
	fields := make([]Value, len(t.Fields))
	for index, field := range t.Fields {
		if oid := OID(reader.readInt32()); oid != field.Type.OID && LookupOID(oid) != nil {
			return Null, newBinaryTypeError(oid, field.Type)
		}
		var err error
		if fields[index], err = reader.readElement(field.Type); err != nil {
			return Null, err
		}
	}
	if len(reader.data) > 0 {
		return Null, newBinaryError(t)
	}
	return NewRecord(t, fields), nil
}

func (recordCodec) appendBinary(_ *Type, buffer []byte, value Value) []byte {
	record, start := value.Record(), len(buffer)
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(len(record.Fields)))
	for index, field := range record.Fields {
		fieldType := record.Type.Fields[index].Type
		buffer = appendBinaryElement(binary.BigEndian.AppendUint32(buffer, fieldType.OID), fieldType, field)
		enforceFormattedSize(len(buffer) - start)
	}
	return buffer
}
