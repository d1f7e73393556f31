package subscriber

import (
	"slices"

	"spate/internal/kv"
	"spate/internal/protocol/pgoutput"
	"spate/internal/sql/catalog"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/subscription"
	"spate/internal/sql/table"
	"spate/internal/sql/types"
)

// target writes the rows of a publisher's table to a local one, as the owner of that. As on a PostgreSQL subscriber, no trigger
// fires and no foreign key is checked.
type target struct {
	host   table.Host
	table  *catalog.Table
	writer *table.Writer
	batch  table.Batch
	// columns has the local column of each published one. defaulted lists the other visible ones.
	columns, defaulted []*catalog.Column
	// With mayLackRows, a change of an absent row has no effect, as in PostgreSQL. Otherwise it shows that the table was modified.
	mayLackRows bool
}

type writerKey types.OID

// writeTarget calls write, and flushes its changes.
func writeTarget(host table.Host, oid types.OID, columnNames []string, write func(*target) error) error {
	schema, err := host.LoadCatalog()
	if err != nil {
		return err
	}
	t := &target{host: host, table: schema.GetTable(oid)}
	if t.table == nil {
		return sqlerr.New(sqlerr.UndefinedTable, "logical replication target table %d was dropped", oid)
	} else if t.columns, err = subscription.FindColumns(t.table, columnNames); err != nil {
		return err
	}
	t.defaulted = slices.DeleteFunc(slices.Clone(t.table.GetVisibleColumns()), func(column *catalog.Column) bool { return slices.Contains(t.columns, column) })
	return host.RunAsOwner(t.table, func() (err error) {
		t.writer, err = catalog.Memoize(schema, writerKey(oid), func() (*table.Writer, error) { return table.CompileRowWriter(host, schema, t.table) })
		if err != nil {
			return err
		}
		t.batch.StartLoad(host, t.writer)
		defer t.batch.Close()
		if err := write(t); err != nil {
			return err
		}
		return t.batch.Flush()
	})
}

// setColumns sets the published columns of row, except those whose values are unchanged.
func (t *target) setColumns(row []types.Value, values []pgoutput.Value) (err error) {
	for index, column := range t.columns {
		switch value := values[index]; {
		case value.IsUnchanged:
		case value.Text == nil:
			row[column.Position] = types.Null
		default:
			text := string(value.Text)
			if err = types.ValidateEncoding(text); err == nil {
				row[column.Position], err = column.Type.ParseText(text, t.host)
			}
			if err != nil {
				return sqlerr.Convert(err).WithDetail(`The value is for column "%s" of table "%s".`, column.Name, t.table.Name)
			}
		}
	}
	return nil
}

func (t *target) newRow(values []pgoutput.Value) (row []types.Value, err error) {
	row = make([]types.Value, len(t.table.Columns))
	for _, column := range t.defaulted {
		if row[column.Position], err = t.batch.EvaluateDefault(t.writer, column.Position); err != nil {
			return nil, err
		}
	}
	// PostgreSQL omits an unchanged value also from an update that a row filter has turned into an insert.
	if slices.ContainsFunc(values, func(value pgoutput.Value) bool { return value.IsUnchanged }) {
		return nil, sqlerr.New(sqlerr.ObjectNotInPrerequisiteState, `the publisher has omitted a value of a new row of table "%s"`, t.table.Name).
			WithDetail("A table with a row filter and large values needs REPLICA IDENTITY FULL.")
	}
	return row, t.setColumns(row, values)
}

func (t *target) deleteAllRows() error {
	return table.Scan(t.host, t.table, kv.Shared, func(row []types.Value) error { return t.batch.Delete(t.writer, row) })
}
