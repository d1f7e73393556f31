package table

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"spate/internal/kv"
	"spate/internal/kv/keys"
	"spate/internal/kv/row"
	"spate/internal/kv/tuning"
	"spate/internal/sql/catalog"
	"spate/internal/sql/types"
)

// recordingTransaction keeps the last mutations, and finds every key.
type recordingTransaction struct {
	kv.Txn
	mutations   []kv.Mutation
	lookupCount int
	options     kv.ReadOptions
	found       [][]byte
}

func (r *recordingTransaction) UseCatalog([]kv.ObjectID) {}

func (r *recordingTransaction) Write(_ context.Context, mutations []kv.Mutation) error {
	r.mutations = mutations
	return nil
}

func (r *recordingTransaction) GetBatch(_ context.Context, keys [][]byte, options kv.ReadOptions) ([][]byte, error) {
	r.lookupCount, r.options, r.found = len(keys), options, r.found[:0]
	for range keys {
		r.found = append(r.found, []byte{})
	}
	return r.found, nil
}

// testHost serves tables without expressions.
type testHost struct {
	Host
	transaction kv.Txn
	childCaches ChildCaches
}

func (*testHost) RecordRowChange(*catalog.Table, []types.Value) error { return nil }

func (*testHost) RecordNewRow(*catalog.Table, []types.Value) error { return nil }

func (h *testHost) GetTransaction() kv.Txn      { return h.transaction }
func (h *testHost) GetContext() context.Context { return context.Background() }

func (*testHost) GetSwitches() tuning.Switches { return tuning.Switches{} }

func (*testHost) GetSpillOptions() SpillOptions { return SpillOptions{} }

func (*testHost) GetDeferredChecks() *DeferredChecks { return &DeferredChecks{} }

func (h *testHost) GetChildCaches() *ChildCaches { return &h.childCaches }

// newTestWriter returns the writer of (show int, seat numeric, holder text, price int) with primary key
// (show, seat), a unique index on (holder DESC) INCLUDE (price), and a foreign key from show.
func newTestWriter(t require.TestingT) *Writer {
	newTable := func(oid types.OID, columnTypes []*types.Type, keyCount int) *catalog.Table {
		table := &catalog.Table{Header: catalog.Header{OID: oid, Name: fmt.Sprint(oid)}}
		table.Primary = &catalog.Index{Header: catalog.Header{OID: oid + 3}, ID: keys.IndexID(oid), Group: 16, Unique: true}
		for position, columnType := range columnTypes {
			id := row.ColumnID(position + 1)
			table.Columns = append(table.Columns, &catalog.Column{ID: id, Typed: catalog.Typed{Type: columnType}})
			if position < keyCount {
				table.Primary.Keys = append(table.Primary.Keys, &catalog.IndexKey{Column: id})
			}
		}
		return table
	}
	shows, seats := newTable(20000, []*types.Type{types.Int4}, 1), newTable(20010, []*types.Type{types.Int4, types.Numeric, types.Text, types.Int4}, 2)
	seats.Indexes = []*catalog.Index{{
		Header: catalog.Header{OID: 20014}, ID: 17, Group: 17, Unique: true, Keys: []*catalog.IndexKey{{Column: 3, Descending: true}}, Include: []row.ColumnID{4},
	}}
	seats.ForeignKeys = []*catalog.ForeignKey{{Columns: []row.ColumnID{1}, Parent: shows.OID, ParentIndex: shows.Primary.OID, ParentColumns: []row.ColumnID{1}}}
	source := &kv.Catalog{Objects: map[kv.ObjectID][]byte{}}
	for _, table := range []*catalog.Table{shows, seats} {
		table.Link()
		data, err := catalog.Encode(table)
		require.NoError(t, err)
		source.Objects[table.GetObjectID()] = data
	}
	schema, err := catalog.Decode(source, nil)
	require.NoError(t, err)
	writer, err := GetWriter(nil, schema, schema.GetTable(seats.OID))
	require.NoError(t, err)
	return writer
}

func newSeat(t require.TestingT, show int64, seat string, holder, price types.Value) []types.Value {
	number, err := types.Numeric.ParseText(seat, nil)
	require.NoError(t, err)
	return []types.Value{types.NewInt(show), number, holder, price}
}

func TestEveryIndexRestoresItsColumns(t *testing.T) {
	writer := newTestWriter(t)
	rapid.Check(t, func(t *rapid.T) {
		drawOptional := func(value types.Value) types.Value {
			return rapid.SampledFrom([]types.Value{types.Null, value}).Draw(t, "value")
		}
		values := newSeat(t, rapid.Int64().Draw(t, "show"), rapid.StringMatching(`-?[0-9]{1,3}\.[05]{0,3}`).Draw(t, "seat"),
			drawOptional(types.NewText(rapid.String().Draw(t, "holder"))), drawOptional(types.NewInt(rapid.Int64().Draw(t, "price"))))
		transaction := &recordingTransaction{}
		var batch Batch
		batch.Start(&testHost{transaction: transaction})
		require.NoError(t, batch.Insert(writer, values))
		require.NoError(t, batch.Flush())
		position := rapid.IntRange(0, len(values)-1).Draw(t, "position")
		for number, index := range writer.Table.ListIndexes() {
			mutation, decoded, format := transaction.mutations[number], make([]types.Value, len(values)), writer.Table.Columns[position].Type.FormatText
			require.NoError(t, NewDecoder(index, []int{position}).Decode(mutation.Key, mutation.Value, decoded))
			assert.Equal(t, format(values[position], nil), format(decoded[position], nil))
			assert.Equal(t, number == 0 || !values[2].IsNull(), mutation.MustNotExist)
		}
	})
}

func TestUpdateWritesOnlyWhatChanged(t *testing.T) {
	writer, transaction := newTestWriter(t), &recordingTransaction{}
	writer.indexes[1].inputs &^= row.GetMask(4) // As if the index did not include the price.
	old := newSeat(t, 1, "1", types.NewText("ada"), types.NewInt(5))
	var batch Batch
	batch.Start(&testHost{transaction: transaction})
	require.NoError(t, batch.Update(writer, old, newSeat(t, 1, "1", old[2], types.NewInt(6))))
	require.NoError(t, batch.Finish())
	require.Len(t, transaction.mutations, 1)
	assert.Equal(t, row.GetMask(4), transaction.mutations[0].Columns)
	assert.Zero(t, transaction.lookupCount)
}

func TestInsertChecksEachParentOnceWithoutAllocation(t *testing.T) {
	writer, transaction := newTestWriter(t), &recordingTransaction{}
	host, values := &testHost{transaction: transaction}, make([]types.Value, 4)
	var batch Batch
	assert.Zero(t, testing.AllocsPerRun(10, func() {
		batch.Start(host)
		for show := range int64(6) {
			values[0] = types.NewInt(show % 2)
			_ = batch.Insert(writer, values)
		}
		_ = batch.Finish()
	}))
	assert.Equal(t, 2, transaction.lookupCount)
	assert.Equal(t, kv.ReadOptions{Mode: kv.Shared, Scope: kv.ReferencedRow, LocksKeys: true, Columns: row.Existence, IsExpected: true}, transaction.options)
}

func BenchmarkInsert(b *testing.B) {
	writer, host := newTestWriter(b), &testHost{transaction: &recordingTransaction{}}
	values := []types.Value{types.NewInt(7), types.Null, types.NewText("customer 42"), types.NewInt(5000)}
	var batch Batch
	b.ReportAllocs()
	for b.Loop() {
		batch.Start(host)
		if err := errors.Join(batch.Insert(writer, values), batch.Finish()); err != nil {
			b.Fatal(err)
		}
	}
}

func (*recordingTransaction) UseTable(context.Context, kv.ObjectID, kv.TableUse, kv.WaitPolicy) error {
	return nil
}
