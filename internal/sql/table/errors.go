package table

import (
	"strings"
	"unicode/utf8"

	"spate/internal/kv/keys"
	"spate/internal/sql/catalog"
	"spate/internal/sql/parser"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

// maxDetailLength bounds each value in the detail "Failing row contains", as in PostgreSQL.
const maxDetailLength = 64

// NewConstraintError returns an error that names a constraint of table in its fields.
func NewConstraintError(schema *catalog.Catalog, table *catalog.Table, constraint string, code sqlerr.Code, format string, arguments ...any) *sqlerr.Error {
	err := sqlerr.New(code, format, arguments...)
	err.Schema, err.Table, err.Constraint = schema.GetSchemaName(table.Schema), table.Name, constraint
	return err
}

func newRangeError(t *types.Type) error {
	return sqlerr.New(sqlerr.NumericValueOutOfRange, "%s out of range", t.GetSQLName())
}

func (w *Writer) formatRow(host Host, values []types.Value) string {
	var texts []string
	for _, column := range w.Table.GetVisibleColumns() {
		text := column.Type.FormatText(values[column.Position], host)
		if len(text) > maxDetailLength {
			length := maxDetailLength
			for !utf8.RuneStart(text[length]) {
				length--
			}
			text = text[:length] + "..."
		}
		texts = append(texts, text)
	}
	return strings.Join(texts, ", ")
}

func (w *Writer) newNotNullError(host Host, position int, values []types.Value) error {
	name := w.Table.Columns[position].Name
	err := NewConstraintError(w.schema, w.Table, "", sqlerr.NotNullViolation,
		`null value in column "%s" of relation "%s" violates not-null constraint`, name, w.Table.Name)
	err.Column = name
	return err.WithDetail("Failing row contains (%s).", w.formatRow(host, values))
}

func (w *Writer) newCheckError(host Host, name string, values []types.Value) error {
	return NewConstraintError(w.schema, w.Table, name, sqlerr.CheckViolation,
		`new row for relation "%s" violates check constraint "%s"`, w.Table.Name, name).
		WithDetail("Failing row contains (%s).", w.formatRow(host, values))
}

// newUniqueError describes the entry of index whose key exists.
func (w *Writer) newUniqueError(host Host, index *indexEncoder, key, value []byte) error {
	values := make([]types.Value, len(w.Table.Columns))
	if err := index.decoder.Decode(key, value, values); err != nil {
		return err
	}
	var names, texts []string
	tuple := key[keys.PrefixLength:]
	for _, element := range index.Keys {
		if element.Position >= 0 {
			names = append(names, types.QuoteIdentifier(w.Table.Columns[element.Position].Name))
			texts = append(texts, element.Type.FormatText(values[element.Position], host))
		} else {
			names = append(names, formatKeyExpression(element.Expression.Text))
			texts = append(texts, formatElement(host, element.Type, tuple))
		}
		tuple = tuple[keys.GetElementLength(tuple):]
	}
	return NewConstraintError(w.schema, w.Table, index.Name, sqlerr.UniqueViolation,
		`duplicate key value violates unique constraint "%s"`, index.Name).
		WithDetail("Key (%s)=(%s) already exists.", strings.Join(names, ", "), strings.Join(texts, ", "))
}

// formatKeyExpression puts an expression other than a function call in parentheses.
func formatKeyExpression(text string) string {
	if node, err := parser.ParseExpression(text); err == nil && node.GetFuncCall() != nil {
		return text
	}
	return "(" + text + ")"
}

// formatElement formats the first element of tuple, or returns "..." if the key does not preserve it.
func formatElement(host Host, t *types.Type, tuple []byte) string {
	if t.IsKeyDecodable() {
		if value, _, err := t.DecodeKey(tuple); err == nil {
			return t.FormatText(value, host)
		}
	}
	return "..."
}
