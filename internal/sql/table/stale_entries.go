package table

import (
	"bytes"
	"slices"

	"spate/internal/kv"
	"spate/internal/kv/keys"
	"spate/internal/sql/catalog"
	"spate/internal/sql/types"
)

// EntryStatus relates an index entry to the row that it names.
type EntryStatus uint8

// Results of EntryClassifier.ClassifyEntry.
const (
	// CurrentEntry: the entry has the key that the row has now. A reader accepts no other entry of that row.
	CurrentEntry EntryStatus = iota
	// SupersededEntry: the entry is from an earlier version of the row. A reader skips it.
	SupersededEntry
	// OutdatedEntry: the results of a routine have changed, and the row has no current entry. A reader accepts the first one of the row.
	OutdatedEntry
)

// EntryClassifier lets a reader of an index for which catalog.Catalog.MayHaveStaleEntries holds return each row once, with no
// memory for the rows that have a current entry. It is safe for concurrent use.
type EntryClassifier struct {
	index *indexEncoder
	// Positions lists the columns that ClassifyEntry reads, besides the primary key.
	Positions []int
}

type entryClassifierKey struct{ *catalog.Index }

// GetEntryClassifier returns the classifier of index, which is part of schema. It is compiled once per catalog version.
func GetEntryClassifier(compiler Compiler, schema *catalog.Catalog, index *catalog.Index) (*EntryClassifier, error) {
	return catalog.Memoize(schema, entryClassifierKey{index}, func() (*EntryClassifier, error) {
		encoder, err := compileIndex(compiler, schema, index)
		if err != nil {
			return nil, err
		}
		classifier := &EntryClassifier{index: encoder}
		for _, column := range index.Table.Columns {
			isInput := func(expression *catalog.Expression) bool { return slices.Contains(expression.Columns, column.ID) }
			if hasKeyColumn(index, column) || slices.ContainsFunc(index.ListExpressions(), isInput) {
				classifier.Positions = append(classifier.Positions, column.Position)
			}
		}
		return classifier, nil
	})
}

// ClassifyEntry returns the status of the entry at key. values is its row at the savepoint before.
func (c *EntryClassifier) ClassifyEntry(host Host, key []byte, values []types.Value, before kv.Savepoint) (EntryStatus, error) {
	tuple, hasExpression := key[keys.PrefixLength:], false
	for _, element := range c.index.Keys {
		length := keys.GetElementLength(tuple)
		if element.Position < 0 {
			hasExpression = true
		} else if !bytes.Equal(tuple[:length], types.AppendKey(nil, values[element.Position], element.Descending)) {
			return SupersededEntry, nil
		}
		tuple = tuple[length:]
	}
	if !hasExpression {
		return CurrentEntry, nil
	}
	// The statement need not name the routine, so that neither gets the privileges of its role nor makes it fail.
	var currentKey []byte
	err := host.RunAsOwnerWithSystemPath(c.index.Table, func() (err error) {
		if currentKey, _, err = c.index.appendKey(host, nil, values); err != nil && mayBeDomainViolation(err) {
			currentKey, err = nil, nil
		}
		return err
	})
	switch {
	case err != nil:
		return 0, err
	case len(currentKey) == 0:
		return OutdatedEntry, nil
	case bytes.Equal(currentKey, key):
		return CurrentEntry, nil
	}
	stored, err := host.GetTransaction().Get(host.GetContext(), currentKey, kv.ReadOptions{Before: before})
	if err != nil {
		return 0, err
	}
	if isOwner, err := c.index.namesRow(currentKey, stored, values); !isOwner || err != nil {
		return OutdatedEntry, err
	}
	return SupersededEntry, nil
}

// namesRow reports whether the entry at key has the primary key of the row values. stored is its value, or nil if it is absent.
func (e *indexEncoder) namesRow(key, stored []byte, values []types.Value) (bool, error) {
	if stored == nil {
		return false, nil
	}
	named := make([]types.Value, len(values))
	if err := e.decoder.Decode(key, stored, named); err != nil {
		return false, err
	}
	return bytes.Equal(AppendPrimaryKey(nil, e.Table, named), AppendPrimaryKey(nil, e.Table, values)), nil
}
