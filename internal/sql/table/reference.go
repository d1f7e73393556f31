package table

import (
	"slices"
	"strings"

	"spate/internal/kv"
	"spate/internal/kv/keys"
	"spate/internal/kv/row"
	"spate/internal/sql/catalog"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

// reference is a compiled foreign key. A tuple holds the values of its columns in declaration order.
type reference struct {
	*catalog.ForeignKey
	schema                          *catalog.Catalog
	parent                          *catalog.Table
	parentIndex                     *catalog.Index
	childPositions, parentPositions []int
	childMask, parentMask           row.Mask
	// parentOrder maps each key element of parentIndex to its index in a tuple.
	parentOrder []int
	// childIndex is the index whose keys start with the most referencing columns, and childOrder maps
	// those elements to their indexes in a tuple.
	childIndex *catalog.Index
	childOrder []int
	// childObjects is the argument of UseCatalog before a read of the child table.
	childObjects []kv.ObjectID
}

func newReference(schema *catalog.Catalog, foreignKey *catalog.ForeignKey) *reference {
	child, parent := foreignKey.Table, schema.GetTable(foreignKey.Parent)
	r := &reference{
		ForeignKey: foreignKey, schema: schema, parent: parent, parentIndex: schema.GetObject(foreignKey.ParentIndex).(*catalog.Index),
		childPositions: child.GetPositions(foreignKey.Columns), parentPositions: parent.GetPositions(foreignKey.ParentColumns),
		childMask: getMask(foreignKey.Columns), parentMask: getMask(foreignKey.ParentColumns), childIndex: child.Primary,
		childObjects: []kv.ObjectID{child.GetObjectID()},
	}
	r.parentOrder = matchKeyPrefix(r.parentIndex, foreignKey.ParentColumns)
	for _, index := range child.ListIndexes() {
		order := matchKeyPrefix(index, foreignKey.Columns)
		isBetter := len(order) > len(r.childOrder) || len(order) == len(r.childOrder) && schema.MayHaveStaleEntries(r.childIndex)
		if isBetter && index.Predicate == nil && !index.WriteOnly {
			r.childIndex, r.childOrder = index, order
		}
	}
	return r
}

// matchKeyPrefix returns, for the leading key elements of index that are among columns, their indexes there.
func matchKeyPrefix(index *catalog.Index, columns []row.ColumnID) []int {
	var order []int
	for _, key := range index.Keys {
		match := slices.Index(columns, key.Column)
		if match < 0 {
			break
		}
		order = append(order, match)
	}
	return order
}

func appendOrderedKey(buffer []byte, index *catalog.Index, order []int, tuple []types.Value) []byte {
	start := len(buffer)
	buffer = AppendPrefix(buffer, index)
	for element, source := range order {
		buffer = types.AppendKey(buffer, tuple[source], index.Keys[element].Descending)
	}
	keys.SetShard(keys.GetRoute(buffer[start:]))
	return buffer
}

func (r *reference) appendParentKey(buffer []byte, tuple []types.Value) []byte {
	return appendOrderedKey(buffer, r.parentIndex, r.parentOrder, tuple)
}

// appendTuple appends the values at positions, and returns how many are NULL.
func appendTuple(buffer, values []types.Value, positions []int) (_ []types.Value, nullCount int) {
	for _, position := range positions {
		buffer = append(buffer, values[position])
		if values[position].IsNull() {
			nullCount++
		}
	}
	return buffer, nullCount
}

// useTable takes the table lock that PostgreSQL takes for a check or an action of a foreign key.
func useTable(host Host, target *catalog.Table, use kv.TableUse) error {
	if use == kv.WritesRows {
		if err := CheckPublishedWrite(host, target.GetObjectID()); err != nil {
			return err
		}
	}
	return host.GetTransaction().UseTable(host.GetContext(), target.GetObjectID(), use, kv.Block)
}

// findChildren calls visit for each row that references one of tuples at the savepoint before, with the index of that tuple.
// Only the primary key and the referencing columns are set in values.
func (r *reference) findChildren(host Host, tuples [][]types.Value, before kv.Savepoint, visit func(match int, values []types.Value) error) error {
	child, transaction := r.Table, host.GetTransaction()
	if err := useTable(host, child, kv.LocksRows); err != nil {
		return err
	}
	// The change of the parent may have waited for the transaction that inserted a child.
	if err := transaction.SyncWithLockHolders(host.GetContext()); err != nil {
		return err
	}
	transaction.UseCatalog(r.childObjects)
	matches := make(map[string]int, len(tuples))
	var prefixes []string
	for index, tuple := range slices.Backward(tuples) {
		matches[string(r.appendParentKey(nil, tuple))] = index
		prefixes = append(prefixes, string(appendOrderedKey(nil, r.childIndex, r.childOrder, tuple)))
	}
	slices.Sort(prefixes)
	positions := slices.Concat(r.childPositions, child.GetPositions(child.Primary.GetKeyColumns()))
	isCovering := !slices.ContainsFunc(positions, func(position int) bool { return !Covers(r.childIndex, child.Columns[position]) })
	var classifier *EntryClassifier
	if r.schema.MayHaveStaleEntries(r.childIndex) {
		var err error
		if classifier, err = GetEntryClassifier(host, r.schema, r.childIndex); err != nil {
			return err
		}
		positions, isCovering = append(positions, classifier.Positions...), false
	}
	indexDecoder, rowDecoder := NewDecoder(r.childIndex, positions), NewDecoder(child.Primary, positions)
	var tuple []types.Value
	var parentKey []byte
	values, outdatedRows := make([]types.Value, len(child.Columns)), map[string]bool{}
	visitEntry := func(entry kv.Entry) error {
		if err := indexDecoder.Decode(entry.Key, entry.Value, values); err != nil {
			return err
		}
		if !isCovering {
			key := AppendPrimaryKey(nil, child, values)
			value, err := transaction.Get(host.GetContext(), key, kv.ReadOptions{Columns: rowDecoder.GetMask(), Before: before})
			if value == nil || err != nil {
				return err
			}
			if err := rowDecoder.Decode(key, value, values); err != nil {
				return err
			}
			if classifier != nil {
				status, err := classifier.ClassifyEntry(host, entry.Key, values, before)
				if err != nil || status == SupersededEntry || outdatedRows[string(key)] {
					return err
				} else if status == OutdatedEntry {
					outdatedRows[string(key)] = true
				}
			}
		}
		tuple, _ = appendTuple(tuple[:0], values, r.childPositions)
		parentKey = r.appendParentKey(parentKey[:0], tuple)
		if match, found := matches[string(parentKey)]; found {
			return visit(match, values)
		}
		return nil
	}
	for _, prefix := range slices.Compact(prefixes) {
		span := GetSpan(r.childIndex)
		if len(r.childOrder) > 0 {
			span = keys.Span{Start: []byte(prefix), End: keys.PrefixEnd([]byte(prefix))}
		}
		if err := scanEntries(host, r.childIndex, span, kv.ReadOptions{Columns: indexDecoder.GetMask(), Before: before}, visitEntry); err != nil {
			return err
		}
	}
	return nil
}

func formatTuple(host Host, table *catalog.Table, positions []int, tuple []types.Value) string {
	names, texts := make([]string, len(tuple)), make([]string, len(tuple))
	for index, position := range positions {
		column := table.Columns[position]
		names[index], texts[index] = column.Name, column.Type.FormatText(tuple[index], host)
	}
	return "(" + strings.Join(names, ", ") + ")=(" + strings.Join(texts, ", ") + ")"
}

func (r *reference) newChildError() *sqlerr.Error {
	return NewConstraintError(r.schema, r.Table, r.Name, sqlerr.ForeignKeyViolation,
		`insert or update on table "%s" violates foreign key constraint "%s"`, r.Table.Name, r.Name)
}

func (r *reference) newMissingParentError(host Host, tuple []types.Value) error {
	if slices.ContainsFunc(tuple, types.Value.IsNull) {
		return r.newChildError().WithDetail("MATCH FULL does not allow mixing of null and nonnull key values.")
	}
	return r.newChildError().WithDetail(`Key %s is not present in table "%s".`, formatTuple(host, r.Table, r.childPositions, tuple), r.parent.Name)
}

func (r *reference) newReferencedError(host Host, tuple []types.Value) error {
	return NewConstraintError(r.schema, r.Table, r.Name, sqlerr.ForeignKeyViolation,
		`update or delete on table "%s" violates foreign key constraint "%s" on table "%s"`, r.parent.Name, r.Name, r.Table.Name).
		WithDetail(`Key %s is still referenced from table "%s".`, formatTuple(host, r.parent, r.parentPositions, tuple), r.Table.Name)
}

func (r *reference) newRestrictError(host Host, tuple []types.Value) error {
	return NewConstraintError(r.schema, r.Table, r.Name, sqlerr.RestrictViolation,
		`update or delete on table "%s" violates RESTRICT setting of foreign key constraint "%s" on table "%s"`, r.parent.Name, r.Name, r.Table.Name).
		WithDetail(`Key %s is referenced from table "%s".`, formatTuple(host, r.parent, r.parentPositions, tuple), r.Table.Name)
}
