package table

import (
	"bytes"
	"slices"

	"spate/internal/kv"
	"spate/internal/kv/row"
	"spate/internal/kv/tuning"
	"spate/internal/sql/types"
)

const (
	// maxChildCacheBytes bounds childCache.maxBytes.
	maxChildCacheBytes = 16 << 20
	// childBatchSize bounds the child rows of one read, which may be wide.
	childBatchSize   = 16
	sliceHeaderBytes = 24
)

// childCache stands in for the missing index of a foreign key, while triggers separate the actions and checks of a statement.
type childCache struct {
	foreignKey types.OID
	// primaryKeys maps a parent key to rows that include all its children. They may repeat.
	primaryKeys map[string][][]byte
	// addedBytes counts the primary keys that updateChildCaches has added since the last load.
	addedBytes int
	// maxBytes bounds the primary keys of a load, and addedBytes.
	maxBytes int
}

// getChildCacheLimit divides the size limit of a value among the foreign keys that can get a cache in q, and the caches of the
// enclosing statements.
func (q *referenceQueue) getChildCacheLimit(host Host) int {
	needsCache := map[*reference]bool{}
	addReference := func(r *reference) {
		if len(r.childOrder) < len(r.Columns) && q.childCaches[r] == nil {
			needsCache[r] = true
		}
	}
	for _, change := range slices.Concat(q.dueChanges, q.changes) {
		addReference(change.reference)
	}
	for _, check := range slices.Concat(q.dueChecks, q.postponed) {
		addReference(check.reference)
	}
	return min(maxChildCacheBytes, types.GetMaxValueSize()/max(1, len(needsCache)+len(*host.GetChildCaches())))
}

// updateChildCaches must be called for each inserted or updated row, with the columns that have changed.
func updateChildCaches(host Host, w *Writer, values []types.Value, changed row.Mask) {
	for _, r := range w.parents {
		for _, cache := range *host.GetChildCaches() {
			if r.OID == cache.foreignKey && changed&(r.childMask|w.keyColumns) != 0 {
				cache.addChild(r, values)
			}
		}
	}
}

// addChild adds the row values to the entry of its parent, if any. Beyond c.maxBytes it removes that entry.
func (c *childCache) addChild(r *reference, values []types.Value) {
	tuple, _ := appendTuple(nil, values, r.childPositions)
	parentKey := string(r.appendParentKey(nil, tuple))
	siblings, isCached := c.primaryKeys[parentKey]
	if !isCached {
		return
	}
	key := AppendPrimaryKey(nil, r.Table, values)
	if c.addedBytes += cap(key) + sliceHeaderBytes; c.addedBytes > c.maxBytes {
		delete(c.primaryKeys, parentKey)
	} else {
		c.primaryKeys[parentKey] = append(siblings, key)
	}
}

// ChildCaches holds the caches of the running statements, so that nested statements can update them.
type ChildCaches []*childCache

func (q *referenceQueue) releaseChildCaches(host Host) {
	for _, cache := range q.childCaches {
		registered := host.GetChildCaches()
		*registered = slices.DeleteFunc(*registered, func(other *childCache) bool { return other == cache })
	}
	q.childCaches = nil
}

// findChildren is reference.findChildren, except that one scan also serves the later entries of q. before must be the latest savepoint.
func (q *referenceQueue) findChildren(
	host Host, r *reference, tuples [][]types.Value, before kv.Savepoint, visit func(match int, values []types.Value) error,
) error {
	if len(r.childOrder) < len(r.Columns) && !q.childCaches[r].containsTuples(r, tuples) {
		if later := q.listLaterTuples(r); later != nil {
			if err := q.loadChildCache(host, r, slices.Concat(tuples, later), before); err != nil {
				return err
			}
		}
	}
	if cache := q.childCaches[r]; cache.containsTuples(r, tuples) {
		return cache.visitChildren(host, r, tuples, before, visit)
	}
	return r.findChildren(host, tuples, before, visit)
}

func (q *referenceQueue) listLaterTuples(r *reference) (tuples [][]types.Value) {
	for _, change := range slices.Concat(q.dueChanges, q.changes) {
		if change.reference == r {
			tuples = append(tuples, change.oldTuple)
		}
	}
	for _, check := range slices.Concat(q.dueChecks, q.postponed) {
		if check.reference == r {
			tuples = append(tuples, check.tuple)
		}
	}
	return tuples
}

// loadChildCache caches the children of as many leading tuples as getChildCacheLimit allows.
func (q *referenceQueue) loadChildCache(host Host, r *reference, tuples [][]types.Value, before kv.Savepoint) error {
	children, byteCount, maxBytes := make([][][]byte, len(tuples)), 0, q.getChildCacheLimit(host)
	err := r.findChildren(host, tuples, before, func(match int, values []types.Value) error {
		if match < len(children) {
			key := AppendPrimaryKey(nil, r.Table, values)
			children[match], byteCount = append(children[match], key), byteCount+cap(key)+sliceHeaderBytes
		}
		for ; byteCount > maxBytes; children = slices.Delete(children, len(children)-1, len(children)) {
			for _, key := range children[len(children)-1] {
				byteCount -= cap(key) + sliceHeaderBytes
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	cache := q.childCaches[r]
	if cache == nil {
		if q.childCaches == nil {
			q.childCaches = map[*reference]*childCache{}
		}
		cache = &childCache{foreignKey: r.OID}
		q.childCaches[r], *host.GetChildCaches() = cache, append(*host.GetChildCaches(), cache)
	}
	cache.primaryKeys, cache.maxBytes = make(map[string][][]byte, len(children)), maxBytes
	for match, primaryKeys := range slices.Backward(children) { // Only the first of equal tuples has matches.
		cache.primaryKeys[string(r.appendParentKey(nil, tuples[match]))] = primaryKeys
	}
	return nil
}

// containsTuples accepts a nil c.
func (c *childCache) containsTuples(r *reference, tuples [][]types.Value) bool {
	return c != nil && !slices.ContainsFunc(tuples, func(tuple []types.Value) bool {
		_, found := c.primaryKeys[string(r.appendParentKey(nil, tuple))]
		return !found
	})
}

// visitChildren is reference.findChildren for tuples that c contains.
func (c *childCache) visitChildren(
	host Host, r *reference, tuples [][]types.Value, before kv.Savepoint, visit func(match int, values []types.Value) error,
) error {
	unvisited := make(map[string][][]byte, len(tuples)) // visit can change entries of c.
	for _, tuple := range tuples {
		parentKey := string(r.appendParentKey(nil, tuple))
		unvisited[parentKey] = c.primaryKeys[parentKey]
	}
	child := r.Table
	decoder := NewDecoder(child.Primary, slices.Concat(r.childPositions, child.GetPositions(child.Primary.GetKeyColumns())))
	values := make([]types.Value, len(child.Columns))
	for match, tuple := range tuples {
		parentKey := r.appendParentKey(nil, tuple)
		for primaryKeys := range slices.Chunk(listDistinctKeys(unvisited[string(parentKey)]), host.GetSwitches().GetThreshold(tuning.ChildLookups, childBatchSize)) {
			rows, err := host.GetTransaction().GetBatch(host.GetContext(), primaryKeys, kv.ReadOptions{Columns: decoder.GetMask(), Before: before})
			if err != nil {
				return err
			}
			for index, stored := range rows {
				if stored == nil {
					continue
				}
				if err := decoder.Decode(primaryKeys[index], stored, values); err != nil {
					return err
				}
				if current, _ := appendTuple(nil, values, r.childPositions); !bytes.Equal(r.appendParentKey(nil, current), parentKey) {
					continue
				}
				if err := visit(match, values); err != nil {
					return err
				}
			}
		}
		delete(unvisited, string(parentKey))
	}
	return nil
}

func listDistinctKeys(rowKeys [][]byte) (distinct [][]byte) {
	for _, group := range groupIndexes(rowKeys, func(key []byte) string { return string(key) }) {
		distinct = append(distinct, rowKeys[group[0]])
	}
	return distinct
}
