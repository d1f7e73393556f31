package replication

import (
	"bytes"
	"context"
	"maps"
	"slices"

	"spate/internal/engine/nodestate"
	"spate/internal/kv/keys"
	"spate/internal/sql/table"
)

// keyUpdates relates the primary keys of the rows that exist both before and after a transaction, under different keys. It is empty
// if the stream has those as deletes and inserts. See table.KeyUpdateIndex.
type keyUpdates struct{ oldKeys, newKeys map[string]string }

// getNewKey returns the key after the transaction of the row that had oldKey.
func (u keyUpdates) getNewKey(oldKey string) string {
	if newKey, isUpdated := u.newKeys[oldKey]; isUpdated {
		return newKey
	}
	return oldKey
}

// loadKeyUpdates sets the keyUpdates of those of tables whose publications would send only a part of a delete and an insert.
func (s *stream) loadKeyUpdates(ctx context.Context, parts []nodestate.Changes, tables []*tableChanges) error {
	needsUpdates := func(changes *tableChanges) bool { return changes.operations.SplitsKeyUpdates() && !changes.isReplaced }
	if !slices.ContainsFunc(tables, needsUpdates) {
		return nil
	}
	written, err := s.addWrittenTables(nil, map[keys.IndexID]*relation{table.KeyUpdateIndex: {}}, parts)
	if err != nil || len(written) == 0 {
		return err
	}
	halves, routes := map[keys.IndexID][]table.KeyUpdateHalf{}, keys.AllRoutes()
	span := keys.Span{Start: keys.Join(table.KeyUpdateIndex, routes.Start), End: keys.Join(table.KeyUpdateIndex, routes.End)}
	err = written[0].visitWrittenKeys(ctx, span, func(batch [][]byte) error {
		for _, key := range batch {
			half, err := table.DecodeKeyUpdateHalf(bytes.Clone(key))
			if err != nil {
				return err
			}
			halves[keys.GetIndex(half.RowKey)] = append(halves[keys.GetIndex(half.RowKey)], half)
		}
		return nil
	})
	for _, changes := range tables {
		if err == nil && needsUpdates(changes) {
			err = changes.setKeyUpdates(ctx, composeKeyUpdates(halves[changes.index.ID]))
		}
	}
	return err
}

// composeKeyUpdates maps the last key of each updated row to its first one.
func composeKeyUpdates(halves []table.KeyUpdateHalf) map[string]string {
	slices.SortFunc(halves, func(a, b table.KeyUpdateHalf) int { return bytes.Compare(a.Order, b.Order) })
	oldKeys := map[string]string{} // An empty value marks a key whose first row has left it, so that any row there now is new.
	for update := range slices.Chunk(halves, 2) {
		source, destination := string(update[0].RowKey), string(update[1].RowKey)
		first, isKnown := oldKeys[source]
		if !isKnown {
			first = source
		}
		oldKeys[source], oldKeys[destination] = "", first
	}
	maps.DeleteFunc(oldKeys, func(_, oldKey string) bool { return oldKey == "" })
	return oldKeys
}

// setKeyUpdates takes the result of composeKeyUpdates, and omits the rows that the transaction has inserted or deleted.
func (c *tableChanges) setKeyUpdates(ctx context.Context, oldKeys map[string]string) error {
	c.oldKeys, c.newKeys = oldKeys, map[string]string{}
	for chunk := range slices.Chunk(slices.Sorted(maps.Keys(oldKeys)), maxBatchRows) {
		var oldBatch, newBatch [][]byte
		for _, newKey := range chunk {
			oldBatch, newBatch = append(oldBatch, []byte(oldKeys[newKey])), append(newBatch, []byte(newKey))
		}
		omitAbsentRow := func(index int, value []byte) error {
			if value == nil {
				delete(oldKeys, chunk[index])
			}
			return nil
		}
		if err := c.rows.visitRows(ctx, oldBatch, c.commit-1, omitAbsentRow); err != nil {
			return err
		} else if err := c.rows.visitRows(ctx, newBatch, c.commit, omitAbsentRow); err != nil {
			return err
		}
	}
	for newKey, oldKey := range oldKeys {
		c.newKeys[oldKey] = newKey
	}
	c.omitCycles()
	return nil
}

// omitCycles removes the rows that exchange their keys, which no order of one update per row can send. A stream then updates the row
// at each of those keys to its final values. The other rows form chains that end at a key which no row has left.
func (u keyUpdates) omitCycles() {
	isChained := map[string]bool{}
	for newKey, oldKey := range u.oldKeys {
		for hasArrived := u.newKeys[newKey] == ""; hasArrived; oldKey, hasArrived = u.oldKeys[oldKey] {
			isChained[oldKey] = true
		}
	}
	maps.DeleteFunc(u.oldKeys, func(_, oldKey string) bool { return !isChained[oldKey] })
	maps.DeleteFunc(u.newKeys, func(oldKey, _ string) bool { return !isChained[oldKey] })
}
