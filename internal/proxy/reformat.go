package proxy

import (
	"cmp"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"spate/internal/protocol/pgwire"
	"spate/internal/protocol/settings"
	"spate/internal/sql/types"
)

// outputStyle holds the settings on which the text of a value depends. It implements types.Environment.
type outputStyle struct{ timeZone, intervalStyle string }

func getOutputStyle(source *settings.Settings) (style outputStyle) {
	style.timeZone, _ = source.Get("timezone")
	style.intervalStyle, _ = source.Get("intervalstyle")
	return style
}

func (s outputStyle) GetTimeZone() *time.Location {
	location, _ := types.LoadTimeZone(s.timeZone) // SET has validated it
	return cmp.Or(location, time.UTC)
}

func (outputStyle) GetTransactionTime() time.Time { return time.Time{} }

func (s outputStyle) GetSetting(name string) (string, bool) {
	return s.intervalStyle, name == "intervalstyle"
}

// appendBuffered appends a buffered message of p to buffer. A row gets the current outputStyle.
func (c *client) appendBuffered(buffer []byte, p *portal, message []byte) []byte {
	if message[0] != pgwire.DataRow || p.outputSettings == nil || p.outputSettings == c.settings.Current || p.isOnNode {
		return append(buffer, message...)
	}
	style, row, columns := getOutputStyle(c.settings.Current), &pgproto3.DataRow{}, &pgproto3.RowDescription{}
	if style == getOutputStyle(p.outputSettings) {
		p.outputSettings = c.settings.Current
		return append(buffer, message...)
	}
	if cmp.Or(row.Decode(message[pgwire.HeaderLength:]), columns.Decode(p.statement.description.GetColumns())) != nil {
		return append(buffer, message...)
	}
	for index, column := range columns.Fields {
		columnType := types.LookupOID(column.DataTypeOID)
		if columnType == nil || row.Values[index] == nil || p.resultFormats.IsBinary(index) {
			continue
		}
		if element := cmp.Or(columnType.Element, columnType); element == types.TimestampTZ || element == types.Interval {
			if value, err := columnType.ParseWire(row.Values[index], false, style); err == nil {
				row.Values[index] = columnType.AppendText(nil, value, style)
			}
		}
	}
	return pgwire.Append(buffer, row)
}
