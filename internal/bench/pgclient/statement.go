package pgclient

import (
	"encoding/binary"
	"fmt"
	"io/fs"
	"regexp"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/jackc/pgx/v5/pgtype"
)

// The parameter types that the benchmarks use.
const (
	Int4      = pgtype.Int4OID
	Int8      = pgtype.Int8OID
	Text      = pgtype.TextOID
	UUID      = pgtype.UUIDOID
	Int4Array = pgtype.Int4ArrayOID
)

// Statement is SQL that a connection prepares under Name.
type Statement struct {
	Name           string
	SQL            string
	ParameterTypes []uint32
}

// Library holds the SQL files of a workload. Its methods panic on a missing file or name, because
// the files are embedded.
type Library struct {
	files      fs.FS
	statements map[string]string
}

var (
	namedStatement = regexp.MustCompile(`(?ms)^-- name: (\w+)\n(.*?);$`)
	// A definition ends on the first unindented line that closes it.
	definition = regexp.MustCompile(`(?ms)^CREATE (?:INDEX [^;]*|TABLE .*?^\)[^;]*|OR REPLACE FUNCTION .*?^END \$\$);`)
)

// NewLibrary indexes the statements in the sql directory of files that follow a "-- name:" line.
func NewLibrary(files fs.FS) *Library {
	library := &Library{files: files, statements: map[string]string{}}
	paths, _ := fs.Glob(files, "sql/*.sql") // fails only for a malformed pattern
	for _, path := range paths {
		for _, match := range namedStatement.FindAllStringSubmatch(library.readFile(path), -1) {
			library.statements[match[1]] = match[2]
		}
	}
	return library
}

func (l *Library) readFile(path string) string {
	text, err := fs.ReadFile(l.files, path)
	if err != nil {
		panic(err)
	}
	return string(text)
}

// GetStatement returns the statement called name.
func (l *Library) GetStatement(name string, parameterTypes ...uint32) *Statement {
	sql, ok := l.statements[name]
	if !ok {
		panic(fmt.Sprintf("no SQL statement has name=%q", name))
	}
	return &Statement{Name: name, SQL: strings.TrimSpace(sql), ParameterTypes: parameterTypes}
}

// GetDefinitions returns the CREATE TABLE, CREATE INDEX and CREATE OR REPLACE FUNCTION statements of the files.
func (l *Library) GetDefinitions(paths ...string) []string {
	var definitions []string
	for _, path := range paths {
		definitions = append(definitions, definition.FindAllString(l.readFile(path), -1)...)
	}
	return definitions
}

// Call is a statement whose parameters are being bound. It is valid until the next Conn.Bind.
type Call struct {
	conn      *Conn
	statement *Statement
	buffer    []byte
	values    [][]byte
}

func (c *Call) add(buffer []byte) *Call {
	c.values = append(c.values, buffer[len(c.buffer):])
	c.buffer = buffer
	return c
}

// Int4 binds the next parameter.
func (c *Call) Int4(value int32) *Call {
	return c.add(binary.BigEndian.AppendUint32(c.buffer, uint32(value)))
}

// Int8 binds the next parameter.
func (c *Call) Int8(value int64) *Call {
	return c.add(binary.BigEndian.AppendUint64(c.buffer, uint64(value)))
}

// Text binds the next parameter.
func (c *Call) Text(value string) *Call { return c.add(append(c.buffer, value...)) }

// UUID binds the next parameter.
func (c *Call) UUID(value [16]byte) *Call { return c.add(append(c.buffer, value[:]...)) }

// Int4Array binds the next parameter.
func (c *Call) Int4Array(values []int32) *Call {
	buffer := c.buffer
	// The header: dimension count, has-NULL flag, element type, length, lower bound.
	for _, word := range [...]uint32{1, 0, Int4, uint32(len(values)), 1} {
		buffer = binary.BigEndian.AppendUint32(buffer, word)
	}
	for _, value := range values {
		buffer = binary.BigEndian.AppendUint32(buffer, 4)
		buffer = binary.BigEndian.AppendUint32(buffer, uint32(value))
	}
	return c.add(buffer)
}

// Row is one result row in binary format, valid until the row callback returns. A getter returns
// zero for NULL. For a value of the wrong size it also makes the query return ErrMalformedRow.
type Row struct {
	message     pgproto3.DataRow
	isMalformed bool
}

// Bytes returns a text or bytea column, or nil for NULL.
func (r *Row) Bytes(column int) []byte {
	if column >= len(r.message.Values) {
		r.isMalformed = true
		return nil
	}
	return r.message.Values[column]
}

var zeros [8]byte

func (r *Row) getFixedSize(column, size int) []byte {
	value := r.Bytes(column)
	if len(value) != size {
		r.isMalformed = r.isMalformed || value != nil
		return zeros[:size]
	}
	return value
}

// Bool returns a boolean column.
func (r *Row) Bool(column int) bool { return r.getFixedSize(column, 1)[0] != 0 }

// Int4 returns an int column.
func (r *Row) Int4(column int) int32 {
	return int32(binary.BigEndian.Uint32(r.getFixedSize(column, 4)))
}

// Int8 returns a bigint column.
func (r *Row) Int8(column int) int64 {
	return int64(binary.BigEndian.Uint64(r.getFixedSize(column, 8)))
}

// AppendInt4Array appends the elements of a one-dimensional int[] column without NULLs to values.
func (r *Row) AppendInt4Array(values []int32, column int) []int32 {
	const emptySize, headerSize, elementSize = 12, 20, 8
	array := r.Bytes(column)
	if array == nil || len(array) == emptySize {
		return values
	}
	if len(array) < headerSize || len(array) != headerSize+elementSize*int(binary.BigEndian.Uint32(array[emptySize:])) {
		r.isMalformed = true
		return values
	}
	for offset := headerSize; offset < len(array); offset += elementSize {
		values = append(values, int32(binary.BigEndian.Uint32(array[offset+4:])))
	}
	return values
}
