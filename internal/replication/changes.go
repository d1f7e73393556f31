package replication

import (
	"bytes"
	"context"
	"slices"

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
	keyUpdates
	// changesUniqueIndexes is set if the transaction has built or dropped one.
	changesUniqueIndexes bool
	// isReplaced is set if the table has a new primary index. Its rows are then compared with those of rewritten, or are new if that is nil.
	isReplaced, isTruncated bool
	rewritten               *relation
	// outdatedIdentity is the table before the transaction, if an old row or key may identify no row of a consumer. Otherwise it is nil.
	outdatedIdentity *catalog.Table
	rewrite          catalog.Rewrite
	// isUnchanged is set if the stream has nothing of a rewrite, as in PostgreSQL.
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
		return c.visitWrittenKeys(ctx, c.index.GetEnclosingSpan(), func(batch [][]byte) error { return c.visitKeys(ctx, batch, visit) })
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
		err = c.rows.visitRows(ctx, batch[:len(oldValues)], c.commit, func(index int, newValue []byte) error {
			key, oldValue := batch[index], oldValues[index]
			if _, hasLeft := c.newKeys[string(key)]; hasLeft {
				oldValue = nil
			}
			oldKey, hasArrived := c.oldKeys[string(key)]
			if !hasArrived {
				return c.visitRow(ctx, key, oldValue, key, newValue, visit)
			} else if err := c.visitRow(ctx, key, oldValue, key, nil, visit); err != nil {
				return err
			}
			return c.rows.visitRows(ctx, [][]byte{[]byte(oldKey)}, c.commit-1, func(_ int, oldValue []byte) error {
				return c.visitRow(ctx, []byte(oldKey), oldValue, key, newValue, visit)
			})
		})
		if err != nil {
			return err
		}
		batch = batch[len(oldValues):]
	}
	return nil
}

// visitRow does nothing if both values are nil.
func (c *tableChanges) visitRow(ctx context.Context, oldKey, oldValue, newKey, newValue []byte, visit func(rowChange) error) (err error) {
	var change rowChange
	c.readBytes += len(oldValue) + len(newValue)
	if change.oldRow, err = c.decodeRow(oldKey, oldValue); err != nil {
		return err
	} else if change.newRow, err = c.decodeRow(newKey, newValue); err != nil || change.oldRow == nil && change.newRow == nil {
		return err
	}
	if c.dropped != nil && change.oldRow != nil {
		if err := c.dropped.extendChange(&change, oldKey, oldValue); err != nil {
			return err
		}
	}
	if change.oldRow != nil && change.newRow != nil && c.operations&^catalog.PublishesTruncate == replacement {
		if change.isReinserted, err = c.rows.hasChangedExistence(ctx, newKey, c.commit); err != nil {
			return err
		}
	}
	return visit(change)
}

// visitWrittenKeys merges the written keys of span in a partition of their own, and passes them to visit in ascending batches.
func (c *tableChanges) visitWrittenKeys(ctx context.Context, span keys.Span, visit func([][]byte) error) error {
	written, err := c.rows.files.Open(&lsm.Image{Layout: &lsm.Descriptor{Start: keys.AllRoutes().Start, End: keys.AllRoutes().End}})
	if err != nil {
		return err
	}
	written.Ingest(c.ingestedFiles, c.commit, c.commit)
	for _, key := range c.loggedKeys {
		written.Apply(key, lsm.Version{Commit: c.commit, Proposal: c.commit, Kind: lsm.Delete})
	}
	return c.rows.scanPartition(ctx, written, span, c.commit, func(entries []kv.Entry) error {
		return visit(collect.Map(entries, func(entry kv.Entry) []byte { return entry.Key }))
	})
}

// resendAllRows turns the changes of the table before into TRUNCATE and inserts. If the consumer would get only one of them, it
// omits a rewrite that keeps the rows, and otherwise fails. Only a transaction of an earlier release can have committed such changes.
func (c *tableChanges) resendAllRows(ctx context.Context, before *catalog.Table) error {
	c.rewritten, c.outdatedIdentity, c.isReplaced, c.isTruncated = nil, nil, true, true
	if c.operations.Contains(catalog.PublishesTruncate | catalog.PublishesInsert) {
		return nil
	} else if c.rewrite.KeepsRows {
		c.isUnchanged, c.isTruncated = true, false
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
	// A consumer may have filled an added column with a default, so even NULL, or an update that keeps a value, is a change.
	sendsAllRows := c.rewrite.HasEqualUpdate ||
		c.rewritten != nil && slices.ContainsFunc(c.columns, func(column *catalog.Column) bool { return c.rewritten.table.GetColumn(column.ID) == nil })
	return c.joinRows(ctx, c.relation, c.commit, c.rewritten, c.commit-1, func(newRow, oldRow []types.Value) error {
		if change := (rowChange{oldRow: c.mapColumns(oldRow), newRow: newRow}); oldRow == nil || sendsAllRows || c.hasChangedColumn(change, c.columns) {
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
