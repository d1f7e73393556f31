package table

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"spate/internal/kv"
	"spate/internal/kv/keys"
	"spate/internal/sql/types"
)

// KeyUpdateIndex holds no rows. The log has an update of a primary key as a delete and an insert. If a publication would send only one
// of them, the update also deletes two keys of this index, from which a stream learns that they belong together.
const KeyUpdateIndex keys.IndexID = 14

// KeyUpdateHalf is one of the two keys of an update in KeyUpdateIndex.
type KeyUpdateHalf struct {
	// RowKey is the old or the new primary key.
	RowKey []byte
	// Order sorts the halves of a transaction as they happened, so each old key directly precedes its new one.
	Order []byte
}

// encode keeps the route of the row, so that the transaction needs no further participant.
func (h KeyUpdateHalf) encode() []byte {
	suffix := append(binary.BigEndian.AppendUint32(nil, uint32(keys.GetIndex(h.RowKey))), h.Order...)
	return keys.AppendBytes(keys.Join(KeyUpdateIndex, keys.GetRoute(h.RowKey)), suffix)
}

// DecodeKeyUpdateHalf decodes a key of KeyUpdateIndex.
func DecodeKeyUpdateHalf(key []byte) (KeyUpdateHalf, error) {
	if elements, rest := keys.SplitTuple(key[keys.PrefixLength:]); len(elements) > 0 && len(rest) == 0 {
		last := elements[len(elements)-1]
		if suffix, _, ok := keys.DecodeElement(last); ok && len(suffix.Bytes) > keys.IndexLength {
			rowKey := keys.Join(keys.GetIndex(suffix.Bytes), keys.GetRoute(key[:len(key)-len(last)]))
			return KeyUpdateHalf{RowKey: rowKey, Order: suffix.Bytes[keys.IndexLength:]}, nil
		}
	}
	return KeyUpdateHalf{}, fmt.Errorf("invalid record %x of a key update", key)
}

// RecordKeyUpdate writes to KeyUpdateIndex if a publication needs that for the change of a row from oldValues to newValues. Otherwise
// the transaction depends on the absence of such a publication, so that it cannot commit without the record after one has come to need it.
// It does nothing if both rows have the same key.
func (b *Batch) RecordKeyUpdate(w *Writer, oldValues, newValues []types.Value) error {
	rowKeys := [][]byte{AppendPrimaryKey(nil, w.Table, oldValues), AppendPrimaryKey(nil, w.Table, newValues)}
	if bytes.Equal(rowKeys[0], rowKeys[1]) {
		return nil
	}
	schema, err := b.host.LoadCatalog()
	if err != nil {
		return err
	}
	txn := b.host.GetTransaction()
	if !schema.NeedsKeyUpdateRecords(w.Table) {
		txn.UseCatalog(schema.ListKeyUpdateDependencies(w.Table))
		txn.RecordRowWrites(w.Table.GetObjectID(), kv.WritesUnrecordedKeyUpdate)
		return nil
	}
	txn.RecordRowWrites(w.Table.GetObjectID(), kv.WritesKeyUpdate)
	id := newUniqueID()
	for index, rowKey := range rowKeys {
		b.addMutation(w, w.indexes[0], kv.Mutation{Key: KeyUpdateHalf{rowKey, append(id, byte(index))}.encode()})
	}
	return nil
}
