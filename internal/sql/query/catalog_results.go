package query

import (
	"context"
	"slices"

	"spate/internal/base/collect"
	"spate/internal/kv"
	"spate/internal/sql/bind"
	"spate/internal/sql/builtin"
	"spate/internal/sql/pgcatalog"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/tree"
	"spate/internal/sql/types"
)

// catalogReader is the transaction of a read that is repeated in another catalog. Such a read uses no other method.
type catalogReader struct {
	kv.Txn
	catalog *kv.Catalog
}

func (r catalogReader) GetCatalog() *kv.Catalog { return r.catalog }

func (catalogReader) UseCatalog([]kv.ObjectID) {}

// UseCatalogResult implements pgcatalog.Host.
func (r *Runtime) UseCatalogResult(isUnchanged func(later pgcatalog.Host) bool) {
	names, err := r.getNamespace()
	if err != nil {
		r.UseWholeCatalog()
		return
	}
	engine, path, role, current := r.engine, names.DeclaredPath, names.Access.Role.OID, r.session
	session := &Session{User: current.User, UserOID: current.UserOID, Database: current.Database, DatabaseOID: current.DatabaseOID, ProcessID: current.ProcessID}
	r.txn.UseCatalogResult(r.listWholeCatalog(), func(ctx context.Context, source *kv.Catalog) bool {
		defer sqlerr.RecoverPanic(new(error)) // a commit calls this, and ends the process on a panic
		later := engine.acquireRuntime(ctx, catalogReader{catalog: source}, session)
		defer engine.releaseRuntime(later)
		version, err := later.LoadCatalog()
		if err != nil {
			return false
		}
		later.namespace, later.catalogSource = bind.GetNamespace(version, path, version.GetAccess(role), types.NoConflict), source
		return isUnchanged(later)
	})
}

// systemScan is the part of a system table on which a statement depends.
type systemScan struct {
	table *pgcatalog.Table
	// slots has one element per column, and used those that the statement reads.
	slots, used tree.SlotSet
	// filters are conditions of the scan that depend only on the row and the parameters.
	filters []*tree.Expression
}

func newSystemScan(table *pgcatalog.Table, slots tree.SlotSet, request planRequest) *systemScan {
	filters := collect.Filter(request.conjuncts, func(conjunct *tree.Expression) bool {
		return conjunct.Volatility == builtin.Immutable && !conjunct.IsCostly && len(conjunct.Inputs.Subtract(slots)) == 0
	})
	return &systemScan{table, slots, request.needed.Union(tree.GetInputs(request.conjuncts...)), filters}
}

// listRows returns all rows of the table, and declares the dependency of the transaction on them.
func (s *systemScan) listRows(f *frame) ([][]types.Value, error) {
	rows, err := s.table.ListRows(f.runtime)
	parameterBytes := 0
	for _, parameter := range f.parameters {
		parameterBytes += parameter.GetSize()
	}
	if err != nil || s.table.IsVolatile() || parameterBytes > pgcatalog.MaxRetainedBytes {
		f.runtime.UseWholeCatalog()
		return rows, err
	}
	parameters, slotCount, stateCount := collect.Map(f.parameters, types.Value.Clone), len(f.slots), len(f.states)
	f.runtime.UseCatalogResult(func(later pgcatalog.Host) bool {
		laterRows, err := s.table.ListRows(later)
		f := &frame{runtime: later.(*Runtime), parameters: parameters, slots: make([]types.Value, slotCount), states: make([]any, stateCount)}
		return err == nil && slices.Equal(s.formatUsedValues(f, rows), s.formatUsedValues(f, laterRows))
	})
	return rows, nil
}

// formatUsedValues returns the used columns of the rows that no filter rejects, with "" before each row.
func (s *systemScan) formatUsedValues(f *frame, rows [][]types.Value) (values []string) {
	for _, row := range rows {
		f.restoreSlots(s.slots, row)
		if slices.ContainsFunc(s.filters, func(filter *tree.Expression) bool {
			value, err := f.evaluate(filter)
			return err == nil && (value.IsNull() || !value.Bool())
		}) {
			continue
		}
		values = append(values, "")
		for position, column := range s.table.Columns {
			if s.used.Contains(s.slots[position]) {
				values = append(values, pgcatalog.FormatComparable(column.Type, row[position]))
			}
		}
	}
	return values
}
