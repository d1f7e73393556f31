package copy

import (
	"errors"
	"io"
	"slices"
	"strings"

	"spate/internal/admission"
	"spate/internal/base/collect"
	"spate/internal/kv"
	"spate/internal/sql/catalog"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/table"
	"spate/internal/sql/types"
)

const (
	byteOrderMark = "\uFEFF"
	// maxContextLength bounds the input that an error quotes.
	maxContextLength = 100
	// linesPerFlush bounds the rows whose line numbers are kept for a unique violation.
	linesPerFlush = 8192
)

// loader is the state of COPY FROM.
type loader struct {
	*plan
	host   Host
	reader recordReader
	writer *table.Writer
	batch  table.Batch
	// defaults lists the positions of the columns that the input omits.
	defaults []int
	values   []types.Value
	rowCount int64
	// lineNumbers has one entry per row since the last flush.
	lineNumbers []int64
}

// completingReader keeps additive schema changes from failing a load, which writes only new rows and cannot read its input again.
type completingReader struct {
	source io.Reader
	txn    kv.Txn
}

func (r completingReader) Read(buffer []byte) (int, error) {
	defer r.txn.CompleteStatements(true)
	return r.source.Read(buffer)
}

func (p *plan) loadRows(host Host, source io.Reader) (rowCount int64, err error) {
	l := &loader{plan: p, host: host, values: make([]types.Value, len(p.table.Columns))}
	if l.writer, err = table.GetWriter(host, p.schema, p.table); err != nil {
		return 0, err
	}
	for position := range p.table.GetVisibleColumns() {
		if !slices.Contains(p.positions, position) {
			l.defaults = append(l.defaults, position)
		}
	}
	// PostgreSQL does not convert the NULL of an omitted column.
	l.writer = l.writer.WithCopiedDomains(collect.Filter(p.table.GetVisibleColumns(), func(column *catalog.Column) bool {
		return slices.Contains(l.defaults, column.Position) && p.schema.GetDefault(column) == nil
	}))
	source = completingReader{source, host.GetTransaction()}
	input := &inputBuffer{source: source}
	if p.format == binaryFormat {
		l.reader = &binaryReader{input: input, fieldCount: len(p.fields)}
	} else {
		l.reader = newTextReader(&p.options, input)
	}
	l.batch.StartLoad(host, l.writer)
	defer l.batch.Close()
	if err := l.batch.StartChanges(l.writer, nil, catalog.OnInsert); err != nil {
		return 0, err
	}
	if err := l.insertRecords(); err != nil {
		return 0, l.addContext(l.batch.PreferEarlierError(err))
	}
	if _, err := io.Copy(io.Discard, source); err != nil {
		return 0, err
	}
	return l.rowCount, l.batch.Finish()
}

func (l *loader) insertRecords() (err error) {
	var fields []rawField
	for isHeader := l.hasHeader; ; isHeader = false {
		if fields, err = l.reader.readRecord(fields[:0]); errors.Is(err, io.EOF) {
			if isHeader && l.matchesHeader {
				return newFormatError("missing header line: HEADER MATCH expects %d column names, but the input is empty", len(l.fields))
			}
			return l.batch.Flush()
		}
		switch {
		case err != nil:
		case !isHeader:
			err = l.insertRecord(fields)
		case l.matchesHeader:
			err = l.matchHeader(fields)
		}
		if err != nil {
			return err
		}
	}
}

func (l *loader) matchHeader(fields []rawField) error {
	if len(fields) != len(l.fields) {
		return newFormatError("wrong number of fields in header line: got %d, expected %d", len(fields), len(l.fields))
	}
	for index, field := range fields {
		if field.text != l.fields[index].Name {
			return newFormatError(`column name mismatch in header line field %d: got "%s", expected "%s"`, index+1, field.text, l.fields[index].Name)
		}
	}
	return nil
}

func (l *loader) insertRecord(fields []rawField) (err error) {
	if len(fields) > len(l.fields) && (len(fields) > 1 || fields[0].text != "") {
		return newFormatError("extra data after last expected column")
	}
	for index, position := range l.positions {
		if index == len(fields) {
			return newFormatError(`missing data for column "%s"`, l.fields[index].Name)
		}
		if l.values[position], err = l.convertField(index, fields[index]); err != nil {
			return l.addColumnContext(err, index, fields[index])
		}
	}
	for _, position := range l.defaults {
		if l.values[position], err = l.batch.EvaluateDefault(l.writer, position); err != nil {
			return err
		}
	}
	lineNumber, _ := l.reader.getLine()
	change := table.RowChange{Writer: l.writer, Event: catalog.OnInsert, New: l.values}
	if isKept, err := l.batch.RunBeforeTriggers(change); !isKept {
		return err
	}
	l.rowCount, l.lineNumbers = l.rowCount+1, append(l.lineNumbers, lineNumber)
	if err := l.batch.Insert(l.writer, l.values); err != nil {
		return err
	}
	if err := l.batch.QueueAfterTriggers(change); err != nil || len(l.lineNumbers) < linesPerFlush {
		return err
	}
	if err := l.batch.Flush(); err != nil {
		return err
	}
	l.lineNumbers = l.lineNumbers[:0]
	return admission.Yield(l.host.GetContext())
}

func (l *loader) convertField(index int, field rawField) (types.Value, error) {
	switch {
	case field.isDefault:
		return l.batch.EvaluateDefault(l.writer, l.positions[index])
	case field.isNull && !l.forceNotNull[index], !field.isNull && l.forceNull[index] && field.text == l.null:
		return types.Null, nil
	case l.format == binaryFormat:
		return l.fields[index].Type.ParseBinary(types.NewText(field.text).Bytes())
	}
	return l.fields[index].Type.ParseText(field.text, l.host)
}

func (l *loader) addColumnContext(err error, index int, field rawField) error {
	lineNumber, _ := l.reader.getLine()
	return sqlerr.Convert(err).WithContext("COPY %s, line %d, column %s%s", l.table.Name, lineNumber, l.fields[index].Name, l.quoteInput(field.text))
}

// addContext names the line that caused an SQL error, and the likely cause if a spreadsheet saved it.
func (l *loader) addContext(err error) error {
	failure, isSQLError := errors.AsType[*sqlerr.Error](err)
	if !isSQLError {
		return err
	}
	failure = sqlerr.Convert(failure)
	lineNumber, line := l.reader.getLine()
	if failedRow := l.batch.GetFailedRow(); failedRow > 0 {
		return failure.WithContext("COPY %s, line %d", l.table.Name, l.lineNumbers[int64(len(l.lineNumbers))-1-(l.rowCount-failedRow)])
	}
	if failure.Hint == "" && strings.HasPrefix(failure.Code, "22") && l.format != binaryFormat {
		failure.Hint = l.guessCause(failure.Code, lineNumber, line)
	}
	if failure.Context == "" && lineNumber > 0 {
		return failure.WithContext("COPY %s, line %d%s", l.table.Name, lineNumber, l.quoteInput(line))
	}
	return failure
}

func (l *loader) guessCause(code sqlerr.Code, lineNumber int64, line string) string {
	switch {
	case strings.HasPrefix(line, "\xff\xfe") || strings.HasPrefix(line, "\xfe\xff") || strings.Contains(line, "\x00"):
		return "The file appears to be UTF-16. Save it as UTF-8."
	case code == sqlerr.CharacterNotInRepertoire:
		return "Save the file as UTF-8."
	case strings.HasPrefix(line, byteOrderMark):
		return "The file starts with a byte order mark. Remove it, or skip the first line with HEADER true."
	case strings.Trim(line, string(l.delimiter)+" ") == "":
		return "The line is empty. Remove it."
	case len(l.fields) > 1 && strings.IndexByte(line, l.delimiter) < 0:
		if index := strings.IndexAny(line, ";\t,|"); index >= 0 {
			return "The line does not contain the delimiter. Try DELIMITER " + strings.Replace("'"+line[index:index+1]+"'", "'\t'", `E'\t'`, 1) + "."
		}
	case lineNumber == 1 && !l.hasHeader && len(l.fields) > 0 && strings.Contains(strings.ToLower(line), strings.ToLower(l.fields[0].Name)):
		return "The first line appears to be a header. Skip it with HEADER true."
	}
	return ""
}

func (l *loader) quoteInput(text string) string {
	if l.format == binaryFormat || text == "" || types.ValidateEncoding(text) != nil {
		return ""
	}
	if len(text) > maxContextLength {
		text = strings.ToValidUTF8(text[:maxContextLength], "") + "..."
	}
	return `: "` + text + `"`
}
