// Package subscription holds what the statements about a subscription share with its worker: its rows, and the client of its publisher.
package subscription

import (
	"context"
	"encoding/json"
	"slices"

	"spate/internal/kv"
	"spate/internal/kv/keys"
	"spate/internal/kv/row"
	"spate/internal/sql/catalog"
	"spate/internal/sql/types"
)

// Progress is the row of a subscription. It commits together with the changes that it counts.
type Progress struct {
	// Node runs the worker. Generation rises at each start of one, which fences the earlier ones.
	Node, Generation uint64
	// Position follows the publisher's transactions that are applied. The publisher was there at Microseconds, as a timestamptz.
	Position     uint64
	Microseconds int64
	// LastError is why the previous worker stopped, until the next one makes progress.
	LastError string `json:",omitempty"`
	// Sender identifies the publisher's session that last streamed to the cluster with SenderSystemID. Read it with GetSender.
	Sender         string `json:",omitempty"`
	SenderSystemID int64  `json:",omitempty"`
}

// GetSender returns the only session that subscription may terminate, or "". A copy of a cluster has the row of its original.
func (p Progress) GetSender(subscription *catalog.Subscription) string {
	if p.SenderSystemID != subscription.SystemID {
		return ""
	}
	return p.Sender
}

// Phase is pg_subscription_rel.srsubstate.
type Phase string

// The phases of a table.
const (
	Pending Phase = "i"
	Copying Phase = "d"
	Ready   Phase = "r"
)

// TableState is the row of one table of a subscription.
type TableState struct {
	Table types.OID
	Phase Phase
	// Start is the position of the table's copy, which includes the earlier transactions.
	Start uint64
}

func getPrefix(subscription types.OID) []byte {
	return keys.AppendInteger(keys.AppendPrefix(nil, keys.SubscriptionIndex, keys.SystemGroup), int64(subscription))
}

// GetKey returns the key of a TableState, or of Progress if table is 0.
func GetKey(subscription, table types.OID) []byte {
	return keys.AppendInteger(getPrefix(subscription), int64(table))
}

func writeRow(ctx context.Context, txn kv.Txn, key []byte, contents any) error {
	encoded, err := json.Marshal(contents)
	if err != nil {
		return err
	}
	return txn.Write(ctx, []kv.Mutation{{Key: key, Value: row.AppendBytes(nil, 1, encoded)}})
}

func readRow[Contents any](ctx context.Context, txn kv.Txn, key []byte, mode kv.ReadMode) (contents Contents, err error) {
	value, err := txn.Get(ctx, key, kv.ReadOptions{Mode: mode})
	if value != nil {
		err = json.Unmarshal(row.FindField(value, 1).Bytes, &contents)
	}
	return contents, err
}

// ReadProgress returns the zero value if no worker has started.
func ReadProgress(ctx context.Context, txn kv.Txn, subscription types.OID, mode kv.ReadMode) (Progress, error) {
	return readRow[Progress](ctx, txn, GetKey(subscription, 0), mode)
}

// WriteProgress replaces the Progress of subscription.
func WriteProgress(ctx context.Context, txn kv.Txn, subscription types.OID, progress Progress) error {
	return writeRow(ctx, txn, GetKey(subscription, 0), progress)
}

// ListTables returns the tables of subscription by OID. They may have been dropped.
func ListTables(ctx context.Context, txn kv.Txn, subscription types.OID) (tables []TableState, err error) {
	var entries []kv.Entry
	scan := &kv.ScanRequest{Span: keys.Span{Start: GetKey(subscription, 1), End: keys.PrefixEnd(getPrefix(subscription))}}
	for err == nil && !scan.Span.IsEmpty() {
		entries, err = txn.Scan(ctx, scan, entries)
	}
	tables = make([]TableState, len(entries))
	for index := 0; err == nil && index < len(entries); index++ {
		err = json.Unmarshal(row.FindField(entries[index].Value, 1).Bytes, &tables[index])
	}
	return tables, err
}

// ReadTable returns the zero value if subscription lacks table.
func ReadTable(ctx context.Context, txn kv.Txn, subscription, table types.OID) (TableState, error) {
	return readRow[TableState](ctx, txn, GetKey(subscription, table), kv.Snapshot)
}

// WriteTable adds or replaces a table of subscription.
func WriteTable(ctx context.Context, txn kv.Txn, subscription types.OID, state TableState) error {
	return writeRow(ctx, txn, GetKey(subscription, state.Table), state)
}

// DeleteRow deletes a TableState, or Progress if table is 0.
func DeleteRow(ctx context.Context, txn kv.Txn, subscription, table types.OID) error {
	return txn.Write(ctx, []kv.Mutation{{Key: GetKey(subscription, table)}})
}

// RemoveDroppedTables modifies tables.
func RemoveDroppedTables(schema *catalog.Catalog, tables []TableState) []TableState {
	return slices.DeleteFunc(tables, func(state TableState) bool { return schema.GetTable(state.Table) == nil })
}
