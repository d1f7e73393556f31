package table

import (
	"cmp"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"spate/internal/kv"
	"spate/internal/kv/row"
	"spate/internal/sql/builtin"
	"spate/internal/sql/catalog"
	"spate/internal/sql/types"
)

// Writer is what a Batch needs to change the rows of one version of a table. It is safe for concurrent use.
type Writer struct {
	Table *catalog.Table

	schema       *catalog.Catalog
	dependencies []kv.ObjectID
	// indexes starts with the primary index.
	indexes    []*indexEncoder
	defaults   []Expression
	generated  []generatedColumn
	notNull    []int
	domains    []*catalog.Column
	checks     []compiledCheck
	parents    []*reference
	children   []*reference
	triggers   []*catalog.RowTrigger
	keyColumns row.Mask
	hasRowID   bool
	// copiedDomains and exemptDomains are set by WithCopiedDomains and WithoutDomainCheck.
	copiedDomains, exemptDomains []*catalog.Column
	// HasVolatileAccess is set if a constraint, generated column or index can run a routine that sees or changes the rows
	// of the statement. volatileDefaults lists the positions of the columns whose default can.
	HasVolatileAccess bool
	volatileDefaults  []int
}

type generatedColumn struct {
	position   int
	expression Expression
}

type compiledCheck struct {
	name       string
	expression Expression
}

type writerKey types.OID

// GetWriter returns the writer of table, which is part of schema. It is compiled once per catalog version.
func GetWriter(compiler Compiler, schema *catalog.Catalog, table *catalog.Table) (*Writer, error) {
	return catalog.Memoize(schema, writerKey(table.OID), func() (*Writer, error) {
		writer, err := CompileRowWriter(compiler, schema, table)
		if err != nil {
			return nil, err
		}
		for _, foreignKey := range table.ForeignKeys {
			writer.parents = append(writer.parents, newReference(schema, foreignKey))
			writer.addDependencies(foreignKey.Parent)
		}
		for _, foreignKey := range schema.ListReferences(table.OID) {
			writer.children = append(writer.children, newReference(schema, foreignKey))
		}
		slices.SortFunc(writer.children, func(a, b *reference) int { return cmp.Compare(a.OID, b.OID) })
		isDisabled := func(r *reference) bool { return slices.Contains(table.DisabledForeignKeys, r.OID) }
		writer.parents, writer.children = slices.DeleteFunc(writer.parents, isDisabled), slices.DeleteFunc(writer.children, isDisabled)
		for _, trigger := range table.Triggers {
			if !trigger.IsDisabled {
				writer.triggers = append(writer.triggers, trigger)
				writer.addDependencies(trigger.Function)
			}
		}
		return writer, nil
	})
}

// CompileRowWriter returns a writer that ignores foreign keys and triggers. table need not be part of schema.
func CompileRowWriter(compiler Compiler, schema *catalog.Catalog, table *catalog.Table) (*Writer, error) {
	w := &Writer{Table: table, schema: schema, defaults: make([]Expression, len(table.Columns)), hasRowID: !table.HasPrimaryKey()}
	w.addDependencies(table.OID)
	for _, expression := range table.ListExpressions() {
		w.addDependencies(expression.Dependencies...)
	}
	for _, column := range table.GetVisibleColumns() {
		if err := w.compileColumn(compiler, column); err != nil {
			return nil, err
		}
	}
	for _, check := range table.Checks {
		expression, err := compiler.CompileStoredExpression(schema, table, &check.Expression, types.Bool)
		if err != nil {
			return nil, err
		}
		w.checks = append(w.checks, compiledCheck{check.Name, expression})
		w.recordAccess(&check.Expression)
	}
	slices.SortFunc(w.checks, func(a, b compiledCheck) int { return cmp.Compare(a.name, b.name) })
	for _, index := range table.ListIndexes() {
		encoder, err := compileIndex(compiler, schema, index)
		if err != nil {
			return nil, err
		}
		w.indexes = append(w.indexes, encoder)
		w.recordAccess(index.ListExpressions()...)
	}
	for _, key := range table.Primary.Keys {
		w.keyColumns |= row.GetMask(key.Column)
	}
	return w, nil
}

func (w *Writer) compileColumn(compiler Compiler, column *catalog.Column) (err error) {
	if column.NotNull {
		w.notNull = append(w.notNull, column.Position)
	}
	if column.Type.HasDomain() {
		w.domains = append(w.domains, column)
		w.HasVolatileAccess = w.HasVolatileAccess || w.schema.TypeHasVolatileAccess(column.Type)
	}
	w.recordAccess(column.Generated)
	if expression := w.schema.GetDefault(column); expression != nil {
		if w.schema.ExpressionHasVolatileAccess(expression) {
			w.volatileDefaults = append(w.volatileDefaults, column.Position)
		}
		w.defaults[column.Position], err = compiler.CompileStoredExpression(w.schema, nil, expression, column.Type)
	} else if column.Generated != nil {
		generated := generatedColumn{position: column.Position}
		generated.expression, err = compiler.CompileStoredExpression(w.schema, w.Table, column.Generated, column.Type)
		w.generated = append(w.generated, generated)
	}
	return err
}

func (w *Writer) recordAccess(expressions ...*catalog.Expression) {
	w.HasVolatileAccess = w.HasVolatileAccess || slices.ContainsFunc(expressions, w.schema.ExpressionHasVolatileAccess)
}

// DefaultHasVolatileAccess reports whether the caller must flush its Batch before EvaluateDefault for position.
func (w *Writer) DefaultHasVolatileAccess(position int) bool {
	return slices.Contains(w.volatileDefaults, position)
}

// DefaultMayUseSequence is Expression.MayUseSequence for the default of the column at position, which has one or a sequence.
func (w *Writer) DefaultMayUseSequence(position int) bool {
	return w.defaults[position] == nil || w.defaults[position].MayUseSequence()
}

// CheckMayUseSequence is Expression.MayUseSequence for any check of the table.
func (w *Writer) CheckMayUseSequence() bool {
	return slices.ContainsFunc(w.checks, func(check compiledCheck) bool { return check.expression.MayUseSequence() })
}

func (w *Writer) addDependencies(oids ...types.OID) {
	for _, oid := range oids {
		if !slices.Contains(w.dependencies, kv.ObjectID(oid)) {
			w.dependencies = append(w.dependencies, kv.ObjectID(oid))
		}
	}
}

// EvaluateDefault returns the default of the column at position. It is NULL for a generated column and
// for the row ID, which a Batch computes.
func (w *Writer) EvaluateDefault(host Host, position int) (types.Value, error) {
	if expression := w.defaults[position]; expression != nil {
		return expression.Evaluate(host, nil)
	}
	column := w.Table.Columns[position]
	if column.Sequence == 0 {
		return types.Null, nil
	}
	var value int64
	var err error
	if column.Identity != catalog.NoIdentity {
		value, err = host.AdvanceIdentity(column.Sequence)
	} else {
		value, err = host.AdvanceSequence(column.Sequence)
	}
	if err != nil {
		return types.Null, err
	}
	return fitValue(column.Type, types.NewInt(value))
}

// AllowsDelta reports whether kv.Txn.Add may change column: no index, generated column or foreign key
// depends on it. The caller must still turn the CHECK constraints on column into bounds.
func (w *Writer) AllowsDelta(column *catalog.Column) bool {
	var used row.Mask
	if !w.hasRowID {
		used = w.keyColumns
	}
	for _, index := range w.indexes[1:] {
		used |= index.inputs
	}
	for _, generated := range w.generated {
		used |= getMask(w.Table.Columns[generated.position].Generated.Columns)
	}
	for _, parent := range w.parents {
		used |= parent.childMask
	}
	return !column.Type.HasDomain() && column.Generated == nil && used&row.GetMask(column.ID) == 0
}

// WithCopiedDomains returns a copy of w that leaves the domain checks of columns until the BEFORE triggers have run. PostgreSQL
// checks a value where it is converted, so a trigger can receive a copy that fails the check, such as the NULL of an outer join.
func (w *Writer) WithCopiedDomains(columns []*catalog.Column) *Writer {
	result := *w
	result.copiedDomains = columns
	return &result
}

// WithoutDomainCheck returns a copy of w for a statement that stores in column only values that have its domain already. A value
// that a trigger assigns is still checked.
func (w *Writer) WithoutDomainCheck(column *catalog.Column) *Writer {
	result := *w
	result.exemptDomains = append(slices.Clip(w.exemptDomains), column)
	result.dependencies = slices.Clip(w.dependencies)
	for t := column.Type; t != nil; t = t.Element {
		for _, domain := range w.schema.ListDomains(t) {
			result.addDependencies(domain.OID)
		}
	}
	return &result
}

func getMask(ids []row.ColumnID) (mask row.Mask) {
	for _, id := range ids {
		mask |= row.GetMask(id)
	}
	return mask
}

// isUpdated reports whether assigned includes column, or an input of its generation expression.
func isUpdated(column *catalog.Column, assigned []row.ColumnID) bool {
	return slices.ContainsFunc(assigned, func(id row.ColumnID) bool {
		return id == column.ID || column.Generated != nil && slices.Contains(column.Generated.Columns, id)
	})
}

func isBeforeUpdate(trigger *catalog.RowTrigger) bool {
	return trigger.IsBefore && trigger.Events&catalog.OnUpdate != 0
}

func checkChangedDomainValue(host Host, column *catalog.Column, oldValues, values []types.Value) error {
	if oldValues != nil && IsIdentical(new([]byte), column, oldValues[column.Position], values[column.Position]) {
		return nil
	}
	return builtin.CheckDomain(host, column.Type, values[column.Position])
}

// checkTriggerInput checks the domains of the values that a BEFORE trigger is about to receive, unless those have the domain already.
func (w *Writer) checkTriggerInput(host Host, oldValues, values []types.Value) error {
	for _, column := range w.domains {
		if column.Generated != nil || slices.Contains(w.copiedDomains, column) {
			continue
		}
		if err := checkChangedDomainValue(host, column, oldValues, values); err != nil {
			return err
		}
	}
	return nil
}

// needsDomainCheck reports whether value must be checked before it is stored in column. triggerInput is the row that has passed
// checkTriggerInput, or nil.
func (w *Writer) needsDomainCheck(column *catalog.Column, value types.Value, triggerInput []types.Value) bool {
	isExempt := slices.Contains(w.exemptDomains, column)
	if triggerInput == nil {
		return !isExempt
	}
	return column.Generated != nil || !isExempt && slices.Contains(w.copiedDomains, column) ||
		!IsIdentical(new([]byte), column, triggerInput[column.Position], value)
}

// completeRow computes the generated columns of values and checks the constraints that need no read. oldValues is
// nil for a new row. See Batch.Update for assigned.
func (w *Writer) completeRow(host Host, oldValues, values, triggerInput []types.Value, assigned []row.ColumnID) (err error) {
	for _, generated := range w.generated {
		if assigned != nil && !isUpdated(w.Table.Columns[generated.position], assigned) && !slices.ContainsFunc(w.triggers, isBeforeUpdate) {
			continue
		}
		if values[generated.position], err = generated.expression.Evaluate(host, values); err != nil {
			return err
		}
	}
	for _, column := range w.domains {
		if !w.needsDomainCheck(column, values[column.Position], triggerInput) {
			continue
		}
		if err := checkChangedDomainValue(host, column, oldValues, values); err != nil {
			return err
		}
	}
	for _, position := range w.notNull {
		if values[position].IsNull() {
			return w.newNotNullError(host, position, values)
		}
	}
	for _, check := range w.checks {
		result, err := check.expression.Evaluate(host, values)
		if err != nil {
			return err
		}
		if !result.IsNull() && !result.Bool() {
			return w.newCheckError(host, check.name, values)
		}
	}
	return nil
}

var (
	processID = rand.Uint64()
	lastRowID atomic.Int64
)

// newRowID makes a scan return rows in insertion order.
func newRowID() types.Value { return types.NewBytes(newUniqueID()) }

// newUniqueID returns a rising counter that follows the clock, and the random ID of this process, so that no coordination or read is needed.
func newUniqueID() []byte {
	now := time.Now().UnixNano()
	for {
		last := lastRowID.Load()
		if next := max(now, last+1); lastRowID.CompareAndSwap(last, next) {
			id := binary.BigEndian.AppendUint64(make([]byte, 0, 16), uint64(next))
			return binary.BigEndian.AppendUint64(id, processID)
		}
	}
}
