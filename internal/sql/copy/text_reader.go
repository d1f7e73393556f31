package copy

import (
	"io"
	"strconv"
	"strings"

	"spate/internal/sql/types"
)

// rawField is one field of the input, before it is converted to the type of its column.
type rawField struct {
	text              string
	isNull, isDefault bool
}

// recordReader splits the input into rows of fields.
type recordReader interface {
	// readRecord appends the fields of the next row, and returns io.EOF after the last.
	readRecord(fields []rawField) ([]rawField, error)
	// getLine returns the number of the line or binary row read last, and its text if there is any.
	getLine() (number int64, text string)
}

// textReader reads the text and CSV formats.
type textReader struct {
	*options
	input *inputBuffer
	// isSpecial marks the bytes at which the search for the end of a line must stop.
	isSpecial [256]bool
	// newline is the terminator of the first line, which all others must have.
	newline    string
	line       string
	lineNumber int64
}

func newTextReader(options *options, input *inputBuffer) *textReader {
	r := &textReader{options: options, input: input}
	r.isSpecial['\n'], r.isSpecial['\r'] = true, true
	if r.format == csvFormat {
		r.isSpecial[r.quote], r.isSpecial[r.escape] = true, true
	} else {
		r.isSpecial['\\'] = true
	}
	return r
}

func (r *textReader) getLine() (int64, string) { return r.lineNumber, r.line }

func (r *textReader) readRecord(fields []rawField) ([]rawField, error) {
	isPlain, err := r.readLine()
	if err != nil {
		return fields, err
	}
	for rest, hasMore := r.line, true; hasMore; {
		var field rawField
		length := strings.IndexByte(rest, r.delimiter)
		if length < 0 {
			length = len(rest)
		}
		switch field.text = rest[:length]; {
		case isPlain:
		case r.format == textFormat:
			field.text, length = r.unescapeField(rest)
		case strings.IndexByte(field.text, r.quote) >= 0:
			if field.text, length, err = r.unquoteField(rest); err != nil {
				return fields, err
			}
		}
		raw := rest[:length]
		field.isNull, field.isDefault = raw == r.null, r.hasDefaultMarker && raw == r.defaultMarker
		fields = append(fields, field)
		if hasMore = length < len(rest); hasMore {
			rest = rest[length+1:]
		}
	}
	return fields, nil
}

// readLine sets line to the next line. isPlain is set if it has no quote or escape.
func (r *textReader) readLine() (isPlain bool, err error) {
	r.line, isPlain = "", true
	r.lineNumber++
	isQuoted := false
	for offset := 0; ; offset++ {
		data := r.input.data
		for offset < len(data) && !r.isSpecial[data[offset]] {
			offset++
		}
		// A special byte is interpreted together with the one after it.
		if offset+1 >= len(data) && !r.input.isEOF {
			if _, err := r.input.fillBuffer(len(data) + 1); err != nil {
				return false, err
			}
			offset--
			continue
		}
		if offset >= len(data) {
			if len(data) == 0 {
				return false, io.EOF
			}
			return isPlain, r.acceptLine(len(data), "")
		}
		current, next := data[offset], byte(0)
		if offset+1 < len(data) {
			next = data[offset+1]
		}
		switch {
		case current == '\n' || current == '\r':
			if !isQuoted {
				return isPlain, r.acceptLine(offset, r.getTerminator(current, next))
			}
			if (current == '\n') == (r.newline == "\n") {
				r.lineNumber++
			}
		case r.format == textFormat:
			if isPlain = false; next == '.' && offset > 0 {
				return false, newFormatError("end-of-copy marker is not alone on its line")
			}
			offset++
		case isQuoted && current == r.escape && r.escape != r.quote && (next == r.quote || next == r.escape):
			offset++
		case current == r.quote:
			isQuoted, isPlain = !isQuoted, false
		}
	}
}

func (r *textReader) getTerminator(current, next byte) string {
	switch {
	case current == '\n':
		return "\n"
	case next == '\n' && r.newline != "\r":
		return "\r\n"
	}
	return "\r"
}

func (r *textReader) acceptLine(length int, terminator string) error {
	if r.newline == "" {
		r.newline = terminator
	}
	if terminator != r.newline && terminator != "" {
		name, escaped := "carriage return", `\r`
		if terminator == "\n" {
			name, escaped = "newline", `\n`
		}
		if r.format == csvFormat {
			return newFormatError("unquoted %s found in data", name).WithHint("Use quoted CSV field to represent %s.", name)
		}
		return newFormatError("literal %s found in data", name).WithHint(`Use "%s" to represent %s.`, escaped, name)
	}
	r.line = aliasString(r.input.consumeBytes(length + len(terminator))[:length])
	if err := types.ValidateEncoding(r.line); err != nil {
		return err
	}
	if r.format == textFormat && strings.HasPrefix(r.line, `\.`) {
		if len(r.line) > 2 || terminator == "" {
			return newFormatError("end-of-copy marker is not alone on its line")
		}
		return io.EOF
	}
	return nil
}

// unescapeField returns the first field of rest in text format, and its length there.
func (r *textReader) unescapeField(rest string) (text string, length int) {
	for length < len(rest) && rest[length] != r.delimiter && rest[length] != '\\' {
		length++
	}
	if length == len(rest) || rest[length] == r.delimiter {
		return rest[:length], length
	}
	if end := len(r.null); strings.HasPrefix(rest, r.null) && r.null == `\N` && (len(rest) == end || rest[end] == r.delimiter) {
		return "", end
	}
	buffer := []byte(rest[:length])
	for length < len(rest) && rest[length] != r.delimiter {
		character := rest[length]
		if length++; character == '\\' {
			if length == len(rest) {
				break
			}
			var escapeLength int
			character, escapeLength = decodeEscape(rest[length:])
			length += escapeLength
		}
		buffer = append(buffer, character)
	}
	return aliasString(buffer), length
}

// Each of escapeLetters stands, after a backslash, for the byte at the same index of escapedBytes.
const (
	escapeLetters = "bfnrtv"
	escapedBytes  = "\b\f\n\r\t\v"
)

// decodeEscape decodes the start of text, which follows a backslash.
func decodeEscape(text string) (character byte, length int) {
	if index := strings.IndexByte(escapeLetters, text[0]); index >= 0 {
		return escapedBytes[index], 1
	}
	start, base, digits := 0, 8, "01234567"
	if text[0] == 'x' {
		start, base, digits = 1, 16, "0123456789abcdefABCDEF"
	}
	for length = start; length < min(len(text), 3) && strings.IndexByte(digits, text[length]) >= 0; {
		length++
	}
	if length == start {
		return text[0], 1
	}
	value, _ := strconv.ParseUint(text[start:length], base, 16)
	return byte(value), length
}

// unquoteField returns the first field of rest in CSV format, and its length there.
func (r *textReader) unquoteField(rest string) (text string, length int, err error) {
	if end := strings.IndexByte(rest[1:], r.quote) + 1; rest[0] == r.quote && end > 0 && r.escape == r.quote && (end+1 == len(rest) || rest[end+1] == r.delimiter) {
		return rest[1:end], end + 1, nil
	}
	var buffer []byte
	isQuoted := false
	for ; length < len(rest) && (isQuoted || rest[length] != r.delimiter); length++ {
		switch character := rest[length]; {
		case isQuoted && character == r.escape && length+1 < len(rest) && (rest[length+1] == r.quote || rest[length+1] == r.escape):
			length++
			buffer = append(buffer, rest[length])
		case character == r.quote:
			isQuoted = !isQuoted
		default:
			buffer = append(buffer, character)
		}
	}
	if isQuoted {
		return "", 0, newFormatError("unterminated CSV quoted field")
	}
	return aliasString(buffer), length, nil
}
