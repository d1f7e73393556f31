package replication

import (
	"bytes"
	"context"
	"slices"

	"github.com/cespare/xxhash/v2"

	"spate/internal/base/collect"
	"spate/internal/base/hlc"
	"spate/internal/engine/lsm"
	"spate/internal/kv"
	"spate/internal/kv/keys"
	"spate/internal/sql/catalog"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/table"
	"spate/internal/sql/types"
)

// rowChange is the net effect of a transaction on one row. A nil row is absent. Both have the columns of the table after the transaction.
type rowChange struct {
	oldRow, newRow []types.Value
	// isReinserted tells a delete and an insert of one key from an update, if only the former are published.
	isReinserted bool
}

// tableChanges finds what one transaction has changed in one table.
type tableChanges struct {
	*relation
	rows   *rowStore
	commit hlc.Timestamp
	// loggedKeys and ingestedFiles hold the transaction's writes to the primary index.
	loggedKeys    [][]byte
	ingestedFiles []*lsm.FileReference
	// isReplaced is set if the table has a new primary index. Its rows are then compared with those of rewritten, or are new if that is nil.
	isReplaced, isTruncated bool
	rewritten               *relation
	// outdatedIdentity is the table before the transaction, if an old row or key may identify no row of a consumer. Otherwise it is nil.
	outdatedIdentity *catalog.Table
	// isUnchanged is set if a new primary key has left all rows as they were.
	isUnchanged bool
	// dropped, unless it is nil, extends each change that has an old row.
	dropped *droppedColumns
	// With isCached, cached holds all changes. readBytes is the size of the rows that have been read for it.
	cached    []rowChange
	isCached  bool
	readBytes int
}

// visitChanges may be called repeatedly, and has the same order each time. Its memory does not depend on the number of rows.
func (c *tableChanges) visitChanges(ctx context.Context, visit func(rowChange) error) (err error) {
	switch {
	case c.isUnchanged:
		return nil
	case c.isReplaced:
		return c.visitReplacedRows(ctx, visit)
	case len(c.ingestedFiles) > 0 || len(c.loggedKeys) > maxBatchRows:
		return c.visitBulk(ctx, visit)
	case !c.isCached:
		return c.visitLoggedKeys(ctx, visit)
	}
	for index := 0; err == nil && index < len(c.cached); index++ {
		err = visit(c.cached[index])
	}
	return err
}

func (c *tableChanges) visitLoggedKeys(ctx context.Context, visit func(rowChange) error) error {
	slices.SortFunc(c.loggedKeys, bytes.Compare)
	c.loggedKeys, c.cached, c.readBytes = slices.CompactFunc(c.loggedKeys, bytes.Equal), nil, 0
	err := c.visitKeys(ctx, c.loggedKeys, func(change rowChange) error {
		if c.readBytes <= maxBatchBytes {
			c.cached = append(c.cached, change)
		}
		return visit(change)
	})
	c.isCached = c.readBytes <= maxBatchBytes
	return err
}

func (c *tableChanges) visitKeys(ctx context.Context, batch [][]byte, visit func(rowChange) error) error {
	for len(batch) > 0 {
		oldValues, err := c.rows.getRows(ctx, batch, c.commit-1)
		if err != nil {
			return err
		}
		err = c.rows.visitRows(ctx, batch[:len(oldValues)], c.commit, func(index int, newValue []byte) (err error) {
			var change rowChange
			c.readBytes += len(oldValues[index]) + len(newValue)
			if change.oldRow, err = c.decodeRow(batch[index], oldValues[index]); err != nil {
				return err
			} else if change.newRow, err = c.decodeRow(batch[index], newValue); err != nil || change.oldRow == nil && change.newRow == nil {
				return err
			}
			if c.dropped != nil && change.oldRow != nil {
				if err := c.dropped.extendChange(&change, batch[index], oldValues[index]); err != nil {
					return err
				}
			}
			if change.oldRow != nil && change.newRow != nil && c.operations&^catalog.PublishesTruncate == replacement {
				if change.isReinserted, err = c.rows.hasChangedExistence(ctx, batch[index], c.commit); err != nil {
					return err
				}
			}
			return visit(change)
		})
		if err != nil {
			return err
		}
		batch = batch[len(oldValues):]
	}
	return nil
}

// visitBulk merges the written keys in a partition of their own.
func (c *tableChanges) visitBulk(ctx context.Context, visit func(rowChange) error) error {
	written, err := c.rows.files.Open(&lsm.Image{Layout: &lsm.Descriptor{Start: keys.AllRoutes().Start, End: keys.AllRoutes().End}})
	if err != nil {
		return err
	}
	written.Ingest(c.ingestedFiles, c.commit, c.commit)
	for _, key := range c.loggedKeys {
		written.Apply(key, lsm.Version{Commit: c.commit, Proposal: c.commit, Kind: lsm.Delete})
	}
	return c.rows.scanPartition(ctx, written, c.index.GetEnclosingSpan(), c.commit, func(entries []kv.Entry) error {
		return c.visitKeys(ctx, collect.Map(entries, func(entry kv.Entry) []byte { return entry.Key }), visit)
	})
}

// resendAllRows turns the changes of the table before into TRUNCATE and inserts. It fails if the consumer would get only one of them.
func (c *tableChanges) resendAllRows(ctx context.Context, before *catalog.Table) error {
	c.rewritten, c.outdatedIdentity, c.isReplaced, c.isTruncated = nil, nil, true, true
	if c.operations.Contains(catalog.PublishesTruncate | catalog.PublishesInsert) {
		return nil
	}
	return c.rows.scanRows(ctx, table.GetSpan(before.Primary), c.commit-1, func(entries []kv.Entry) error {
		if len(entries) == 0 {
			return nil
		}
		return sqlerr.New(sqlerr.ObjectNotInPrerequisiteState, `cannot send the rewrite of table "%s" at position %s`, c.table.Name, LSN(c.commit)).
			WithDetail("It needs a publication that publishes both truncate and insert.").WithHint("Drop the slot, and copy the tables again with a new one.")
	})
}

// hasSameRows reports whether the table has the rows of before, in any order and without the dropped columns.
func (c *tableChanges) hasSameRows(ctx context.Context, before *relation) (bool, error) {
	oldColumns := collect.Map(c.columns, func(column *catalog.Column) *catalog.Column { return before.table.GetColumn(column.ID) })
	if slices.ContainsFunc(oldColumns, func(column *catalog.Column) bool { return !slices.Contains(before.columns, column) }) {
		return false, nil
	}
	oldSum, err := c.sumRowHashes(ctx, before, oldColumns, c.commit-1)
	if err != nil {
		return false, err
	}
	newSum, err := c.sumRowHashes(ctx, c.relation, c.columns, c.commit)
	return oldSum == newSum, err
}

// sumRowHashes returns a checksum of the texts of columns in version, which does not depend on the order of its rows.
func (c *tableChanges) sumRowHashes(ctx context.Context, version *relation, columns []*catalog.Column, snapshot hlc.Timestamp) (sum uint64, err error) {
	var text []byte
	err = c.joinRows(ctx, version, snapshot, nil, 0, func(values, _ []types.Value) error {
		text = text[:0]
		for _, column := range columns {
			if value := values[column.Position]; !value.IsNull() {
				text = column.Type.AppendText(append(text, 't'), value, nil)
			}
			text = append(text, 0) // No text contains a zero byte.
		}
		sum += xxhash.Sum64(text)
		return nil
	})
	return sum, err
}

// hasSameKeys reports whether a row that has kept its key columns differs only in the index ID of its key.
func hasSameKeys(before, after *catalog.Table) bool {
	return before.Primary.Group == after.Primary.Group && slices.Equal(before.Primary.GetKeyColumns(), after.Primary.GetKeyColumns())
}

// hasConvertedKey reports whether a column of the primary key may have other values in after.
func hasConvertedKey(before, after *catalog.Table) bool {
	return before.KeyConversionCount != after.KeyConversionCount || slices.ContainsFunc(selectColumns(after, after.Primary.GetKeyColumns()), func(column *catalog.Column) bool {
		old := before.GetColumn(column.ID).Type
		keepsValues := old.Kind == column.Type.Kind && old.Category == column.Type.Category &&
			(old.Kind == types.KindText || old.Kind == types.KindInt && old.Category == types.CategoryNumeric)
		return !keepsValues && old.OID != column.Type.OID // Otherwise the rewrite has compared the values.
	})
}

// visitReplacedRows omits the rows that a rewrite has left as they were. The log does not tell the other ones from the transaction's
// own inserts and updates.
func (c *tableChanges) visitReplacedRows(ctx context.Context, visit func(rowChange) error) error {
	if c.rewritten != nil {
		err := c.joinRows(ctx, c.rewritten, c.commit-1, c.relation, c.commit, func(oldRow, newRow []types.Value) error {
			if newRow != nil {
				return nil
			}
			return visit(rowChange{oldRow: c.mapColumns(oldRow)})
		})
		if err != nil {
			return err
		}
	}
	// A consumer may have filled an added column with a default, so even NULL is a change.
	hasAddedColumn := c.rewritten != nil && slices.ContainsFunc(c.columns, func(column *catalog.Column) bool { return c.rewritten.table.GetColumn(column.ID) == nil })
	return c.joinRows(ctx, c.relation, c.commit, c.rewritten, c.commit-1, func(newRow, oldRow []types.Value) error {
		if change := (rowChange{oldRow: c.mapColumns(oldRow), newRow: newRow}); oldRow == nil || hasAddedColumn || c.hasChangedColumn(change, c.columns) {
			return visit(change)
		}
		return nil
	})
}

// joinRows visits each row of left, with the row of right that has the same route. right may be nil.
func (c *tableChanges) joinRows(ctx context.Context, left *relation, leftSnapshot hlc.Timestamp, right *relation, rightSnapshot hlc.Timestamp,
	visit func(leftRow, rightRow []types.Value) error,
) error {
	return c.rows.scanRows(ctx, table.GetSpan(left.table.Primary), leftSnapshot, func(entries []kv.Entry) (err error) {
		var rightKeys [][]byte
		visitPair := func(index int, rightValue []byte) error {
			var rightRow []types.Value
			leftRow, err := left.decodeRow(entries[index].Key, entries[index].Value)
			if err == nil && right != nil {
				rightRow, err = right.decodeRow(rightKeys[index], rightValue)
			}
			if err != nil {
				return err
			}
			return visit(leftRow, rightRow)
		}
		if right != nil {
			rightKeys = collect.Map(entries, func(entry kv.Entry) []byte { return keys.Join(right.table.Primary.ID, keys.GetRoute(entry.Key)) })
			return c.rows.visitRows(ctx, rightKeys, rightSnapshot, visitPair)
		}
		for index := 0; err == nil && index < len(entries); index++ {
			err = visitPair(index, nil)
		}
		return err
	})
}

// mapColumns gives a row of c.rewritten the columns of c.table. The values keep their types.
func (c *tableChanges) mapColumns(oldRow []types.Value) []types.Value {
	if oldRow == nil {
		return nil
	}
	return collect.Map(c.table.Columns, func(column *catalog.Column) types.Value {
		if source := c.rewritten.table.GetColumn(column.ID); source != nil {
			return oldRow[source.Position]
		}
		return types.Null
	})
}

// getOldType returns the type of column in a rowChange.oldRow.
func (c *tableChanges) getOldType(column *catalog.Column) *types.Type {
	if c.rewritten != nil {
		if source := c.rewritten.table.GetColumn(column.ID); source != nil {
			return source.Type
		}
	}
	return column.Type
}

// hasChangedColumn compares the texts of columns in an update.
func (c *tableChanges) hasChangedColumn(change rowChange, columns []*catalog.Column) bool {
	return slices.ContainsFunc(columns, func(column *catalog.Column) bool {
		oldValue, newValue := change.oldRow[column.Position], change.newRow[column.Position]
		if oldValue.IsNull() || newValue.IsNull() {
			return oldValue.IsNull() != newValue.IsNull()
		}
		var oldBuffer, newBuffer [64]byte
		return !bytes.Equal(c.getOldType(column).AppendText(oldBuffer[:0], oldValue, nil), column.Type.AppendText(newBuffer[:0], newValue, nil))
	})
}
