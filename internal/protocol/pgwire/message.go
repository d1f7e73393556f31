// Package pgwire encodes and decodes, without allocation, the messages of the PostgreSQL protocol that
// every request uses. Package pgproto3 serves for the others.
package pgwire

import (
	"cmp"
	"encoding/binary"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"

	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

// HeaderLength is the length of a message's type and size.
const HeaderLength = 5

// Types of backend messages.
const (
	ParseComplete        = '1'
	BindComplete         = '2'
	CloseComplete        = '3'
	CommandComplete      = 'C'
	DataRow              = 'D'
	CopyInResponse       = 'G'
	CopyOutResponse      = 'H'
	EmptyQueryResponse   = 'I'
	NoticeResponse       = 'N'
	RowDescription       = 'T'
	ReadyForQuery        = 'Z'
	CopyDone             = 'c'
	CopyData             = 'd'
	NoData               = 'n'
	PortalSuspended      = 's'
	ParameterDescription = 't'
)

// BeginMessage appends the header of a message. Pass the length of buffer before the call to EndMessage.
func BeginMessage(buffer []byte, messageType byte) []byte {
	return append(buffer, messageType, 0, 0, 0, 4)
}

// EndMessage sets the size of the message that extends from start to the end of buffer.
func EndMessage(buffer []byte, start int) []byte {
	binary.BigEndian.PutUint32(buffer[start+1:], uint32(len(buffer)-start-1))
	return buffer
}

// AppendMessage appends a whole message.
func AppendMessage(buffer []byte, messageType byte, body []byte) []byte {
	return EndMessage(append(BeginMessage(buffer, messageType), body...), len(buffer))
}

// AppendCommandComplete appends CommandComplete.
func AppendCommandComplete(buffer []byte, tag string) []byte {
	return EndMessage(append(append(BeginMessage(buffer, CommandComplete), tag...), 0), len(buffer))
}

// SplitMessage returns the first of messages, which must be whole, and the others.
func SplitMessage(messages []byte) (first, rest []byte) {
	length := 1 + binary.BigEndian.Uint32(messages[1:])
	return messages[:length], messages[length:]
}

// AppendError appends ErrorResponse, or NoticeResponse if the severity of report is below ERROR.
func AppendError(buffer []byte, report *sqlerr.Error) []byte {
	severity := cmp.Or(report.Severity, "ERROR")
	// A zero byte would end the field, and clients decode the text as UTF-8.
	sanitize := func(text string) string {
		return strings.ToValidUTF8(strings.ReplaceAll(text, "\x00", `\0`), "\uFFFD")
	}
	response := pgproto3.ErrorResponse{
		Severity: severity, SeverityUnlocalized: severity, Code: cmp.Or(report.Code, sqlerr.SuccessfulCompletion),
		Message: sanitize(report.Message), Detail: sanitize(report.Detail), Hint: sanitize(report.Hint),
		Position: int32(report.Position), Where: sanitize(report.Context), SchemaName: report.Schema,
		TableName: report.Table, ColumnName: report.Column, DataTypeName: report.DataType,
		ConstraintName: report.Constraint, Routine: report.Routine,
	}
	if severity == "ERROR" || severity == "FATAL" {
		return Append(buffer, &response)
	}
	return Append(buffer, (*pgproto3.NoticeResponse)(&response))
}

// Append appends message. It omits one that exceeds the protocol's limit of 1 GB.
func Append(buffer []byte, message pgproto3.Message) []byte {
	if extended, err := message.Encode(buffer); err == nil {
		return extended
	}
	return buffer
}

// EncodeColumns returns the body of RowDescription with text formats, or nil if columns is nil.
func EncodeColumns(columns []types.Field) []byte {
	if columns == nil {
		return nil
	}
	body := binary.BigEndian.AppendUint16(nil, uint16(len(columns)))
	for _, column := range columns {
		body = append(append(body, column.Name...), 0)
		body = binary.BigEndian.AppendUint32(body, column.OriginTable)
		body = binary.BigEndian.AppendUint16(body, column.OriginColumn)
		body = binary.BigEndian.AppendUint32(body, column.Type.OID)
		body = binary.BigEndian.AppendUint16(body, uint16(column.Type.Size))
		body = append(binary.BigEndian.AppendUint32(body, uint32(column.Type.Modifier)), 0, 0)
	}
	return body
}

// CountColumns returns the number of columns in a result of EncodeColumns.
func CountColumns(columns []byte) int {
	if len(columns) == 0 {
		return 0
	}
	return int(binary.BigEndian.Uint16(columns))
}

// AppendRowDescription appends RowDescription for a result of EncodeColumns, or NoData if that is empty.
func AppendRowDescription(buffer, columns []byte, formats Formats) []byte {
	if len(columns) == 0 {
		return BeginMessage(buffer, NoData)
	}
	offset := len(buffer) + HeaderLength + 2
	buffer = AppendMessage(buffer, RowDescription, columns)
	if len(formats) == 0 {
		return buffer
	}
	const bytesAfterName = 19
	for index := range CountColumns(columns) {
		for buffer[offset] != 0 {
			offset++
		}
		offset += bytesAfterName
		if formats.IsBinary(index) {
			buffer[offset-1] = 1
		}
	}
	return buffer
}

// AppendDataRow appends DataRow with one value per entry of columns. After an error it has appended nothing.
func AppendDataRow(buffer []byte, row []types.Value, columns []types.Field, formats Formats, environment types.Environment) ([]byte, error) {
	start := len(buffer)
	buffer = binary.BigEndian.AppendUint16(BeginMessage(buffer, DataRow), uint16(len(columns)))
	for index := range columns {
		buffer = append(buffer, 0xff, 0xff, 0xff, 0xff)
		valueStart := len(buffer)
		switch {
		case row[index].IsNull():
			continue
		case formats.IsBinary(index):
			buffer = columns[index].Type.AppendBinary(buffer, row[index])
		default:
			buffer = columns[index].Type.AppendText(buffer, row[index], environment)
		}
		binary.BigEndian.PutUint32(buffer[valueStart-4:], uint32(len(buffer)-valueStart))
		if err := types.CheckRowSize(len(buffer) - start); err != nil {
			return slices.Clone(buffer[:start]), err
		}
	}
	return EndMessage(buffer, start), nil
}

// FindTrailing returns the offset in messages of the first message of messageType that only messages of followingTypes
// follow, or -1.
func FindTrailing(messages []byte, messageType byte, followingTypes ...byte) int {
	offset := -1
	for rest := messages; len(rest) > 0; _, rest = SplitMessage(rest) {
		if !slices.Contains(followingTypes, rest[0]) {
			offset = -1
		}
		if offset < 0 && rest[0] == messageType {
			offset = len(messages) - len(rest)
		}
	}
	return offset
}
