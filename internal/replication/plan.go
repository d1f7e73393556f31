package replication

import (
	"context"

	"github.com/cespare/xxhash/v2"

	"spate/internal/sql/catalog"
	"spate/internal/sql/types"
)

// The log has the net effect of a transaction, and not the order of its statements. A stream sends its deletes, then its updates,
// then its inserts, so a consumer's unique index can only object to an update that takes the key of another updated row. Such an
// update is sent as a delete and an insert.

// tablePlan is the result of a first pass over the changes of a table.
type tablePlan struct {
	*tableChanges
	changeCount uint64
	// present holds at least the operations that the table has.
	present catalog.Operations
	// releasedKeys counts, by hash, the old unique keys of the updates that may change them.
	releasedKeys map[uint64]int
}

func newTablePlan(ctx context.Context, changes *tableChanges) (*tablePlan, error) {
	p := &tablePlan{tableChanges: changes}
	err := p.visitChanges(ctx, func(change rowChange) error {
		p.changeCount++
		p.present |= p.classifyChange(change)
		p.visitChangedKeys(change, func(oldHash, _ uint64) {
			if p.releasedKeys == nil {
				p.releasedKeys = map[uint64]int{}
			}
			p.releasedKeys[oldHash]++
			p.present |= catalog.AllOperations
		})
		return nil
	})
	// The old values of a rewrite identify no row of a consumer that has already made the same schema change.
	if err == nil && p.rewritten != nil && p.present&p.operations&(catalog.PublishesUpdate|catalog.PublishesDelete) != 0 && p.table.IsIdentifiedByAllColumns() {
		if err := changes.resendAllRows(ctx, p.rewritten.table); err != nil {
			return nil, err
		}
		return newTablePlan(ctx, changes)
	}
	return p, err
}

func (*tablePlan) classifyChange(change rowChange) catalog.Operations {
	switch {
	case change.oldRow == nil:
		return catalog.PublishesInsert
	case change.newRow == nil:
		return catalog.PublishesDelete
	}
	return catalog.PublishesUpdate
}

// getOperations returns the messages that the stream has for change.
func (p *tablePlan) getOperations(change rowChange) catalog.Operations {
	const replacement = catalog.PublishesDelete | catalog.PublishesInsert
	operations := p.classifyChange(change)
	if p.operations&replacement == replacement && p.releasedKeys != nil {
		p.visitChangedKeys(change, func(oldHash, newHash uint64) {
			if count := p.releasedKeys[newHash]; newHash != 0 && (count > 1 || count == 1 && oldHash != newHash) {
				operations = replacement
			}
		})
	}
	return operations & p.operations
}

// visitChangedKeys calls visit for each unique index whose entry an update may change.
func (p *tablePlan) visitChangedKeys(change rowChange, visit func(oldHash, newHash uint64)) {
	for _, key := range p.uniqueKeys {
		if change.oldRow != nil && change.newRow != nil && p.hasChangedColumn(change, key.inputs) {
			visit(hashKey(key.Index, change.oldRow), hashKey(key.Index, change.newRow))
		}
	}
}

// hashKey is equal for rows that may collide in index, and 0 for one that cannot. It ignores expressions.
func hashKey(index *catalog.Index, values []types.Value) uint64 {
	encoded := types.AppendKey(nil, types.NewInt(int64(index.OID)), false)
	for _, key := range index.Keys {
		if key.Position < 0 {
			continue
		} else if values[key.Position].IsNull() && !index.NullsNotDistinct {
			return 0
		}
		encoded = types.AppendKey(encoded, values[key.Position], false)
	}
	return xxhash.Sum64(encoded) | 1
}
