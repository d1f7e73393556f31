package replication

import (
	"context"
	"slices"

	"github.com/cespare/xxhash/v2"

	"spate/internal/sql/catalog"
	"spate/internal/sql/table"
	"spate/internal/sql/types"
)

// The log has the net effect of a transaction, and not the order of its statements. A stream sends its deletes, then its updates,
// then its inserts, so a consumer's unique index can only object to an update that takes the key of another updated row. Such an
// update is sent as a delete and an insert. update_order.go has the rules for a publication that lacks either.

const replacement = catalog.PublishesDelete | catalog.PublishesInsert

// maxReleasedKeyCount bounds the memory of a plan to about 70 MiB.
const maxReleasedKeyCount = 1 << 21

// tablePlan is the result of a first pass over the changes of a table.
type tablePlan struct {
	*tableChanges
	changeCount uint64
	// present holds at least the operations that the table has.
	present catalog.Operations
	// releasedKeys counts, by hash, the old unique keys of the updates that may change them.
	releasedKeys map[uint64]int
	// hasUncountedKeys is set if there are too many, so that any new key may be one of them.
	hasUncountedKeys bool
	updateOrder
}

func newTablePlan(ctx context.Context, changes *tableChanges, maxKeyCount int) (*tablePlan, error) {
	p := &tablePlan{tableChanges: changes}
	// identifying holds the operations whose messages have an old row or key.
	var identifying catalog.Operations
	hasInsert := false
	err := p.visitChanges(ctx, func(change rowChange) error {
		p.changeCount++
		p.present |= p.classifyChange(change)
		if hasInsert = hasInsert || change.oldRow == nil; p.outdatedIdentity != nil && p.needsOldIdentity(change) {
			identifying |= p.classifyChange(change)
		}
		p.visitChangedKeys(change, func(oldHash, _ uint64) {
			if p.releasedKeys == nil {
				p.releasedKeys = map[uint64]int{}
			}
			if p.hasUncountedKeys = p.hasUncountedKeys || len(p.releasedKeys) >= maxKeyCount; !p.hasUncountedKeys {
				p.releasedKeys[oldHash]++
			}
			p.present |= catalog.AllOperations
		})
		return nil
	})
	if !p.hasFullIdentity && !hasInsert {
		identifying &^= catalog.PublishesDelete // The conversion of a key would also be an insert.
	}
	if err == nil && identifying&p.operations != 0 {
		if err := changes.resendAllRows(ctx, p.outdatedIdentity); err != nil {
			return nil, err
		}
		return newTablePlan(ctx, changes, maxKeyCount)
	}
	return p, err
}

func (*tablePlan) classifyChange(change rowChange) catalog.Operations {
	switch {
	case change.oldRow == nil:
		return catalog.PublishesInsert
	case change.newRow == nil:
		return catalog.PublishesDelete
	case change.isReinserted:
		return replacement
	}
	return catalog.PublishesUpdate
}

// needsOldIdentity reports whether the message for change has an old row or key.
func (c *tableChanges) needsOldIdentity(change rowChange) bool {
	return change.oldRow != nil && (change.newRow == nil || c.hasFullIdentity || c.hasChangedColumn(change, c.identityColumns))
}

// getOperations returns the messages that the stream has for change.
func (p *tablePlan) getOperations(change rowChange) catalog.Operations {
	operations := p.classifyChange(change)
	if operations == catalog.PublishesUpdate && p.operations.Contains(replacement) && p.mayTakeReleasedKey(change) {
		return replacement
	}
	return operations & p.operations
}

// mayTakeReleasedKey reports whether the update change may take a unique key of another updated row.
func (p *tablePlan) mayTakeReleasedKey(change rowChange) (mayTake bool) {
	if p.releasedKeys != nil {
		p.visitChangedKeys(change, func(oldHash, newHash uint64) {
			count := p.releasedKeys[newHash]
			mayTake = mayTake || newHash != 0 && (p.hasUncountedKeys || count > 1 || count == 1 && oldHash != newHash)
		})
	}
	return mayTake && (!p.needsEntriesForHashes() || p.predecessors[string(table.AppendPrimaryKey(nil, p.table, change.newRow))] != nil)
}

// lacksIndexEntries reports whether a unique index may lack an entry of a row before or after the transaction.
func (p *tablePlan) lacksIndexEntries() bool {
	return p.isReplaced || p.changesUniqueIndexes || slices.ContainsFunc(p.uniqueKeys, func(key uniqueKey) bool { return !key.Unique || key.WriteOnly })
}

// needsEntriesForHashes reports whether the entries of the indexes must confirm that equal results of hashKey are equal keys.
func (p *tablePlan) needsEntriesForHashes() bool {
	return p.operations.Contains(replacement) && !p.hasUncountedKeys && !p.lacksIndexEntries() &&
		slices.ContainsFunc(p.uniqueKeys, func(key uniqueKey) bool { return len(key.ListExpressions()) > 0 })
}

// visitChangedKeys calls visit for each unique index whose entry an update may change.
func (p *tablePlan) visitChangedKeys(change rowChange, visit func(oldHash, newHash uint64)) {
	for _, key := range p.uniqueKeys {
		if change.oldRow != nil && change.newRow != nil && p.hasChangedColumn(change, key.inputs) {
			visit(hashKey(key, p.convertOldValues(key, change.oldRow)), hashKey(key, change.newRow))
		}
	}
}

// convertOldValues gives the columns of key their new types, as a consumer has them that has made the change of types first.
func (p *tablePlan) convertOldValues(key uniqueKey, oldRow []types.Value) []types.Value {
	for _, column := range key.columns {
		if oldType := p.getOldType(column); oldType.OID != column.Type.OID && !oldRow[column.Position].IsNull() {
			if converted, err := column.Type.ParseText(string(oldType.AppendText(nil, oldRow[column.Position], p.environment)), p.environment); err == nil {
				oldRow = slices.Clone(oldRow)
				oldRow[column.Position] = converted
			}
		}
	}
	return oldRow
}

// hashKey is equal for rows that may collide in key, and 0 for one that cannot. It ignores expressions.
func hashKey(key uniqueKey, values []types.Value) uint64 {
	encoded := types.AppendKey(nil, types.NewInt(int64(key.OID)), false)
	for _, column := range key.columns {
		if values[column.Position].IsNull() && !key.NullsNotDistinct {
			return 0
		}
		encoded = types.AppendKey(encoded, values[column.Position], false)
	}
	return xxhash.Sum64(encoded) | 1
}
