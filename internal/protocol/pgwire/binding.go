package pgwire

import (
	"encoding/binary"

	"spate/internal/sql/sqlerr"
)

// Formats holds big-endian format codes of 2 bytes: none for text, one for all values, or one per value.
type Formats []byte

// IsBinary reports whether the value at index has the binary format.
func (f Formats) IsBinary(index int) bool {
	if len(f) == 2 {
		index = 0
	}
	return 2*index < len(f) && f[2*index+1] == 1
}

// Binding is the part of a Bind message after the two names. It aliases the message.
type Binding struct {
	ParameterFormats Formats
	ResultFormats    Formats
	// Parameters holds nil for NULL.
	Parameters [][]byte
}

// NewFormatError returns the error for a message whose contents do not match its size.
func NewFormatError() error { return sqlerr.New(sqlerr.ProtocolViolation, "invalid message format") }

// Decode replaces b, reusing the capacity of Parameters. Empty data binds nothing.
func (b *Binding) Decode(data []byte) (err error) {
	*b = Binding{Parameters: b.Parameters[:0]}
	if len(data) == 0 {
		return nil
	}
	b.ParameterFormats, data, err = splitFormats(data)
	if err != nil {
		return err
	}
	if len(data) < 2 {
		return NewFormatError()
	}
	count := int(binary.BigEndian.Uint16(data))
	if formatCount := len(b.ParameterFormats) / 2; formatCount > 1 && formatCount != count {
		return sqlerr.New(sqlerr.ProtocolViolation, "bind message has %d parameter formats but %d parameters", formatCount, count)
	}
	data = data[2:]
	for range count {
		if len(data) < 4 {
			return NewFormatError()
		}
		length := int(int32(binary.BigEndian.Uint32(data)))
		data = data[4:]
		if length < -1 || length > len(data) {
			return NewFormatError()
		}
		var value []byte
		if length >= 0 {
			value, data = data[:length:length], data[length:]
		}
		b.Parameters = append(b.Parameters, value)
	}
	b.ResultFormats, data, err = splitFormats(data)
	if err == nil && len(data) > 0 {
		return NewFormatError()
	}
	return err
}

// CheckCounts returns an error unless b fits a statement with these numbers of parameters and columns.
func (b *Binding) CheckCounts(parameterCount, columnCount int) error {
	if len(b.Parameters) != parameterCount {
		return sqlerr.New(sqlerr.ProtocolViolation,
			"bind message supplies %d parameters, but prepared statement requires %d", len(b.Parameters), parameterCount)
	}
	if formatCount := len(b.ResultFormats) / 2; formatCount > 1 && columnCount > 0 && formatCount != columnCount {
		return sqlerr.New(sqlerr.ProtocolViolation, "bind message has %d result formats but query has %d columns", formatCount, columnCount)
	}
	return nil
}

func splitFormats(data []byte) (formats Formats, rest []byte, err error) {
	if len(data) < 2 {
		return nil, nil, NewFormatError()
	}
	end := 2 + 2*int(binary.BigEndian.Uint16(data))
	if end > len(data) {
		return nil, nil, NewFormatError()
	}
	for offset := 2; offset < end; offset += 2 {
		if code := binary.BigEndian.Uint16(data[offset:]); code > 1 {
			return nil, nil, sqlerr.New(sqlerr.InvalidParameterValue, "unsupported format code: %d", code)
		}
	}
	return data[2:end], data[end:], nil
}
