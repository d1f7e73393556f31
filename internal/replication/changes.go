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
	"spate/internal/sql/table"
	"spate/internal/sql/types"
)

// rowChange is the net effect of a transaction on one row. A nil row is absent. Both have the columns of the table after the transaction.
type rowChange struct{ oldRow, newRow []types.Value }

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
	// cached holds all changes, if they are few and have been read.
	cached []rowChange
}

// visitChanges may be called repeatedly, and has the same order each time. Its memory does not depend on the number of rows.
func (c *tableChanges) visitChanges(ctx context.Context, visit func(rowChange) error) (err error) {
	switch {
	case c.isReplaced:
		return c.visitReplacedRows(ctx, visit)
	case len(c.ingestedFiles) > 0 || len(c.loggedKeys) > maxBatchRows:
		return c.visitBulk(ctx, visit)
	case c.cached == nil:
		slices.SortFunc(c.loggedKeys, bytes.Compare)
		err = c.visitKeys(ctx, slices.CompactFunc(c.loggedKeys, bytes.Equal), func(change rowChange) error {
			c.cached = append(c.cached, change)
			return nil
		})
	}
	for index := 0; err == nil && index < len(c.cached); index++ {
		err = visit(c.cached[index])
	}
	return err
}

func (c *tableChanges) visitKeys(ctx context.Context, batch [][]byte, visit func(rowChange) error) error {
	oldValues, err := c.rows.getRows(ctx, batch, c.commit-1)
	if err != nil {
		return err
	}
	newValues, err := c.rows.getRows(ctx, batch, c.commit)
	for index := 0; err == nil && index < len(batch); index++ {
		var change rowChange
		if change.oldRow, err = c.decodeRow(batch[index], oldValues[index]); err != nil {
			return err
		}
		if change.newRow, err = c.decodeRow(batch[index], newValues[index]); err == nil && (change.oldRow != nil || change.newRow != nil) {
			err = visit(change)
		}
	}
	return err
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
	return c.rows.scanPartition(ctx, written, table.GetSpan(c.table.Primary), c.commit, func(entries []kv.Entry) error {
		return c.visitKeys(ctx, collect.Map(entries, func(entry kv.Entry) []byte { return entry.Key }), visit)
	})
}

// hasSameKeys reports whether a row that has kept its key columns differs only in the index ID of its key.
func hasSameKeys(before, after *catalog.Table) bool {
	return before.Primary.Group == after.Primary.Group && slices.Equal(before.Primary.GetKeyColumns(), after.Primary.GetKeyColumns())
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
	return c.joinRows(ctx, c.relation, c.commit, c.rewritten, c.commit-1, func(newRow, oldRow []types.Value) error {
		if change := (rowChange{c.mapColumns(oldRow), newRow}); oldRow == nil || c.hasChangedColumn(change, c.columns) {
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
		var rightKeys, rightValues [][]byte
		if right != nil {
			rightKeys = collect.Map(entries, func(entry kv.Entry) []byte { return keys.Join(right.table.Primary.ID, keys.GetRoute(entry.Key)) })
			rightValues, err = c.rows.getRows(ctx, rightKeys, rightSnapshot)
		}
		for index := 0; err == nil && index < len(entries); index++ {
			var leftRow, rightRow []types.Value
			if leftRow, err = left.decodeRow(entries[index].Key, entries[index].Value); err == nil && right != nil {
				rightRow, err = right.decodeRow(rightKeys[index], rightValues[index])
			}
			if err == nil {
				err = visit(leftRow, rightRow)
			}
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
