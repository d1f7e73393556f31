package exec

import (
	"slices"

	"spate/internal/base/collect"
	"spate/internal/sql/catalog"
	"spate/internal/sql/pgcatalog"
	"spate/internal/sql/plan"
	"spate/internal/sql/tree"
	"spate/internal/sql/types"
)

// earlierCatalogHost hides from a system table the schema changes that the transaction has made since its query began.
type earlierCatalogHost struct {
	Host
	version *catalog.Catalog
}

func (h earlierCatalogHost) LoadCatalog() (*catalog.Catalog, error) { return h.version, nil }

// listRows returns all rows of the table, and declares the dependency of the transaction on them.
func listRows(s *plan.SystemScan, f *Frame) ([][]types.Value, error) {
	if f.Before != 0 && !s.Table.IsVolatile() {
		if earlier, err := f.Execution.Host.LoadEarlierCatalog(f.Before); err != nil {
			return nil, err
		} else if earlier != nil {
			f.Execution.Host.UseWholeCatalog()
			return s.Table.ListRows(earlierCatalogHost{f.Execution.Host, earlier})
		}
	}
	rows, err := s.Table.ListRows(f.Execution.Host)
	parameterBytes := 0
	for _, parameter := range f.Parameters {
		parameterBytes += parameter.GetSize()
	}
	if err != nil || s.Table.IsVolatile() || parameterBytes > pgcatalog.MaxRetainedBytes {
		f.Execution.Host.UseWholeCatalog()
		return rows, err
	}
	parameters, slotCount, stateCount := collect.Map(f.Parameters, types.Value.Clone), len(f.slots), len(f.states)
	f.Execution.Host.UseCatalogResult(func(later pgcatalog.Host) bool {
		laterRows, err := s.Table.ListRows(later)
		f := &Frame{Execution: later.(Host).GetExecution(), Parameters: parameters, slots: make([]types.Value, slotCount), states: make([]any, stateCount)}
		return err == nil && slices.Equal(formatUsedValues(s, f, rows), formatUsedValues(s, f, laterRows))
	})
	return rows, nil
}

// formatUsedValues returns the used columns of the rows that no filter rejects, with "" before each row.
// It returns nil once the context has ended, because a commit can hold the join lock meanwhile.
func formatUsedValues(s *plan.SystemScan, f *Frame, rows [][]types.Value) (values []string) {
	for _, row := range rows {
		if f.Execution.Context.Err() != nil {
			return nil
		}
		f.restoreSlots(s.Slots, row)
		if slices.ContainsFunc(s.Filters, func(filter *tree.Expression) bool {
			value, err := f.Evaluate(filter)
			return err == nil && (value.IsNull() || !value.Bool())
		}) {
			continue
		}
		values = append(values, "")
		for position, column := range s.Table.Columns {
			if s.Used.Contains(s.Slots[position]) {
				values = append(values, pgcatalog.FormatComparable(column.Type, row[position]))
			}
		}
	}
	return values
}
