package ddl

import (
	"cmp"
	"slices"

	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/kv"
	"spate/internal/sql/catalog"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/statistics"
	"spate/internal/sql/table"
	"spate/internal/sql/types"
)

// allocateStorage gives every index a new, empty key range.
func (e *editor) allocateStorage() error {
	e.table.Link()
	for _, index := range e.table.ListIndexes() {
		if err := e.allocateIndexStorage(index); err != nil {
			return err
		}
	}
	return nil
}

// allocateIndexStorage keeps the group of an index that has one, and so its partition boundaries.
func (e *editor) allocateIndexStorage(index *catalog.Index) (err error) {
	if index.ID, err = e.allocateIndexID(); err != nil {
		return err
	}
	primary := e.table.Primary
	if index.Group != 0 && (index.Colocation == catalog.NoEntries || index.RowGroup == primary.Group) {
		return nil
	}
	index.Colocation, index.RowGroup = e.chooseColocation(index), 0
	if index.Colocation != catalog.NoEntries {
		index.RowGroup = primary.Group
	}
	index.Group = index.RowGroup
	if index.Colocation != catalog.AllEntries {
		index.Group = e.chooseGroup(index)
	}
	return nil
}

// chooseColocation selects the entries of index whose key does not spread their writes: all if it grows, and otherwise
// those of a foreign key that is NULL. It selects none unless the table's own key spreads them.
func (e *editor) chooseColocation(index *catalog.Index) catalog.Colocation {
	first, primary := index.Keys[0], e.table.Primary
	_, _, hasGrowingRows := e.findGrowingElement(primary)
	if index.IsDeclaredUnique() || !hasGrowingRows || !primary.Group.IsSharded() || first.Column == primary.Keys[0].Column {
		return catalog.NoEntries
	}
	_, _, isGrowing := e.findGrowingElement(index)
	switch hasParent := e.findParentGroup(first) != 0; {
	case hasParent && !first.Descending && !e.table.Columns[first.Position].NotNull:
		return catalog.NullEntries
	case !hasParent && isGrowing:
		return catalog.AllEntries
	}
	return catalog.NoEntries
}

// getTable returns the table with oid, in its edited form if it is the edited one.
func (e *editor) getTable(oid types.OID) *catalog.Table {
	if oid == e.table.OID {
		return e.table
	}
	return e.schema.GetTable(oid)
}

func (c *change) dropStorage(indexes ...*catalog.Index) error {
	var deletions []kv.Mutation
	for _, index := range indexes {
		if err := c.host.GetTransaction().DropIndex(c.host.GetContext(), index.ID); err != nil {
			return err
		}
		deletions = append(deletions, kv.Mutation{Key: statistics.GetRecordKey(index.ID)})
	}
	return c.host.GetTransaction().Write(c.host.GetContext(), deletions)
}

// rewriteRows copies the rows of the stored version of the table into new indexes, and stores the
// table. convert, which may be nil, sets the columns that are new or different, as the current role.
func (e *editor) rewriteRows(convert func(oldValues, newValues []types.Value) error) error {
	if e.isNew {
		return nil
	}
	return e.rewriteRowsFrom(e.schema.GetTable(e.table.OID), convert)
}

// rewriteRowsFrom is rewriteRows with the columns of old in oldValues.
func (e *editor) rewriteRowsFrom(old *catalog.Table, convert func(oldValues, newValues []types.Value) error) error {
	e.isAdditive = false
	for _, column := range e.table.Columns {
		column.Missing = nil
	}
	for _, index := range e.table.Indexes {
		index.Unique, index.RejectsNewDuplicates = index.IsDeclaredUnique(), false
		index.WriteOnly = index.IsBuilding
	}
	if err := e.allocateStorage(); err != nil {
		return err
	}
	writer, err := table.CompileRowWriter(e.host, e.schema, e.table)
	if err != nil {
		return err
	}
	sources := make([]*catalog.Column, len(e.table.Columns))
	for position, column := range e.table.Columns {
		sources[position] = old.GetColumn(column.ID)
	}
	var batch table.Batch
	batch.Start(e.host)
	newValues, check := make([]types.Value, len(sources)), e.newRewriteCheck(sources)
	err = table.Scan(e.host, old, kv.Shared, func(oldValues []types.Value) error {
		for position, source := range sources {
			if newValues[position] = types.Null; source != nil {
				newValues[position] = oldValues[source.Position]
			}
		}
		if convert != nil {
			if err := convert(oldValues, newValues); err != nil {
				return err
			} else if err := check.compareRow(oldValues, newValues); err != nil {
				return err
			}
		}
		for position, column := range e.table.Columns {
			if column.NotNull && newValues[position].IsNull() {
				return e.newContainsNullsError(column)
			}
		}
		return runMaintenance(e.host, e.table, func() error { return batch.Rewrite(writer, 0, newValues) })
	})
	if err == nil {
		err = batch.Flush()
	}
	if err != nil {
		return table.ConvertBuildError(err)
	}
	if err := e.dropStorage(old.ListIndexes()...); err != nil {
		return err
	}
	return e.storeObject(e.table)
}

// scanRows visits, as its owner, the rows of the table as edited so far, and keeps writers out until the transaction ends.
func (e *editor) scanRows(visit func(values []types.Value) error) error {
	return e.runScan(func() error { return table.Scan(e.host, e.table, kv.Shared, visit) })
}

// runScan is scanRows for any scan that locks the whole table.
func (e *editor) runScan(scan func() error) error {
	if e.isNew {
		return nil
	}
	e.table.Link()
	e.isAdditive = false // The scan misses the rows of open transactions.
	return runMaintenance(e.host, e.table, scan)
}

// runMaintenance calls run, which evaluates the stored expressions of object, as the owner of object. The routines that they
// call can change neither the schema nor the settings of the session.
func runMaintenance(host Host, object catalog.Object, run func() error) error {
	progress := host.GetProgress()
	defer func(wasRunning bool) { progress.isRunning = wasRunning }(progress.isRunning)
	progress.isRunning = true
	defer host.SaveSettings()()
	return host.RunAsOwner(object, run)
}

func (c *change) truncate(statement *ast.TruncateStmt) error {
	var oids []types.OID
	for _, node := range statement.Relations {
		target, err := c.resolveTable(node.GetRangeVar(), catalog.Truncate)
		if err != nil {
			return err
		}
		if !slices.Contains(oids, target.OID) {
			oids = append(oids, target.OID)
		}
	}
	for next := 0; next < len(oids); next++ {
		for _, foreignKey := range c.schema.ListReferences(oids[next]) {
			child := foreignKey.Table
			if slices.Contains(oids, child.OID) {
				continue
			}
			if statement.Behavior != ast.DropBehavior_DROP_CASCADE {
				return sqlerr.New(sqlerr.FeatureNotSupported, "cannot truncate a table referenced in a foreign key constraint").
					WithDetail(`Table "%s" references "%s".`, child.Name, c.schema.GetTable(oids[next]).Name).
					WithHint(`Truncate table "%s" at the same time, or use TRUNCATE ... CASCADE.`, child.Name)
			}
			if err := cmp.Or(c.access.Check(child, catalog.Truncate), c.host.CheckTruncateCascadeLimits(child)); err != nil {
				return err
			}
			c.sendNotice(`truncate cascades to table "%s"`, child.Name)
			oids = append(oids, child.OID)
		}
	}
	if err := c.runTruncateTriggers(oids, true); err != nil {
		return err
	}
	for _, oid := range oids {
		if err := c.editTable(oid, func(e *editor) error { return e.truncateTable(statement.RestartSeqs) }); err != nil {
			return err
		}
	}
	return c.runTruncateTriggers(oids, false)
}

func (c *change) runTruncateTriggers(oids []types.OID, isBefore bool) error {
	c.host.GetProgress().EditedTable = nil // no scan is running
	for _, oid := range oids {
		if err := table.RunStatementTriggers(c.host, table.StatementChange{Table: c.schema.GetTable(oid), Event: catalog.OnTruncate}, isBefore); err != nil {
			return err
		}
	}
	return nil
}

func (e *editor) truncateTable(restartsSequences bool) error {
	if err := e.dropStorage(e.table.ListIndexes()...); err != nil {
		return err
	}
	if err := e.allocateStorage(); err != nil {
		return err
	}
	e.table.TruncationCount++
	if !restartsSequences {
		return nil
	}
	return e.updateOwnedSequences(e.table.OID, func(sequence *catalog.Sequence) error {
		table.RestartSequence(sequence, catalog.SequenceState{Value: sequence.Start})
		return e.access.CheckOwner(sequence)
	})
}
