package copy

import (
	"bytes"
	"encoding/binary"
	"io"
	"strings"

	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/sql/table"
	"spate/internal/sql/types"
)

// unloader is the state of COPY TO.
type unloader struct {
	*plan
	host          Host
	output        io.Writer
	line, scratch []byte
	rowCount      int64
}

func (p *plan) unloadRows(host Host, query *ast.Node, output io.Writer) (rowCount int64, err error) {
	u := &unloader{plan: p, host: host, output: output}
	if err := u.writeHeader(); err != nil {
		return 0, err
	}
	if query != nil {
		err = host.RunQuery(query, u.writeRow)
	} else {
		selected := make([]types.Value, len(p.positions))
		err = table.ScanColumns(host, p.table, p.positions, func(values []types.Value) error {
			for index, position := range p.positions {
				selected[index] = values[position]
			}
			return u.writeRow(selected)
		})
	}
	if err == nil && p.format == binaryFormat {
		u.line = append(u.line, 0xff, 0xff)
		err = u.writeLine()
	}
	return u.rowCount, err
}

func (u *unloader) writeLine() error {
	if u.format != binaryFormat {
		u.line = append(u.line, '\n')
	}
	_, err := u.output.Write(u.line)
	u.line = u.line[:0]
	return err
}

func (u *unloader) writeHeader() error {
	if u.format == binaryFormat {
		// As in PostgreSQL, the header shares its message with the first row.
		u.line = append([]byte(binarySignature), make([]byte, 8)...)
	}
	if !u.hasHeader {
		return nil
	}
	for index, field := range u.fields {
		if index > 0 {
			u.line = append(u.line, u.delimiter)
		}
		u.appendField([]byte(field.Name), false)
	}
	return u.writeLine()
}

func (u *unloader) writeRow(values []types.Value) error {
	u.rowCount++
	if u.format == binaryFormat {
		return u.writeBinaryRow(values)
	}
	for index, field := range u.fields {
		if index > 0 {
			u.line = append(u.line, u.delimiter)
		}
		if values[index].IsNull() {
			u.line = append(u.line, u.null...)
		} else {
			u.scratch = field.Type.AppendText(u.scratch[:0], values[index], u.host)
			u.appendField(u.scratch, u.forceQuote[index])
		}
		if err := types.CheckRowSize(len(u.line)); err != nil {
			return err
		}
	}
	return u.writeLine()
}

func (u *unloader) writeBinaryRow(values []types.Value) error {
	u.line = binary.BigEndian.AppendUint16(u.line, uint16(len(u.fields)))
	for index, field := range u.fields {
		u.line = append(u.line, 0xff, 0xff, 0xff, 0xff)
		if start := len(u.line); !values[index].IsNull() {
			u.line = field.Type.AppendBinary(u.line, values[index])
			binary.BigEndian.PutUint32(u.line[start-4:], uint32(len(u.line)-start))
		}
		if err := types.CheckRowSize(len(u.line)); err != nil {
			return err
		}
	}
	return u.writeLine()
}

func (u *unloader) appendField(text []byte, mustQuote bool) {
	switch {
	case u.format == textFormat:
		u.appendEscaped(text)
	case mustQuote || u.needsQuotes(text):
		u.line = append(u.line, u.quote)
		for _, character := range text {
			if character == u.quote || character == u.escape {
				u.line = append(u.line, u.escape)
			}
			u.line = append(u.line, character)
		}
		u.line = append(u.line, u.quote)
	default:
		u.line = append(u.line, text...)
	}
}

func (u *unloader) needsQuotes(text []byte) bool {
	return string(text) == u.null || len(u.fields) == 1 && string(text) == `\.` ||
		bytes.IndexByte(text, u.delimiter) >= 0 || bytes.IndexByte(text, u.quote) >= 0 || bytes.ContainsAny(text, "\r\n")
}

func (u *unloader) appendEscaped(text []byte) {
	for _, character := range text {
		switch {
		case character >= '\b' && character <= '\r':
			u.line = append(u.line, '\\', escapeLetters[strings.IndexByte(escapedBytes, character)])
		case character == '\\' || character == u.delimiter:
			u.line = append(u.line, '\\', character)
		default:
			u.line = append(u.line, character)
		}
	}
}
