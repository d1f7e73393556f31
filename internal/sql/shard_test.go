package sql_test

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"spate/internal/kv"
	"spate/internal/kv/keys"
	"spate/internal/sql"
)

// groupRecorder counts the writes of a transaction by index and group.
type groupRecorder struct {
	kv.Txn
	counts map[keys.IndexID]map[string]int
}

func (r *groupRecorder) Write(ctx context.Context, mutations []kv.Mutation) error {
	for _, mutation := range mutations {
		index := keys.GetIndex(mutation.Key)
		if r.counts[index] == nil {
			r.counts[index] = map[string]int{}
		}
		r.counts[index][string(mutation.Key[keys.IndexLength:keys.PrefixLength])]++
	}
	return r.Txn.Write(ctx, mutations)
}

func countWritesByGroup(t *testing.T, c *client, statement string) map[keys.IndexID]map[string]int {
	recorder := &groupRecorder{c.begin(), map[keys.IndexID]map[string]int{}}
	require.Nil(t, c.runIn(recorder, statement).err)
	require.NoError(t, recorder.Commit(t.Context(), kv.RequestRecord{}))
	return recorder.counts
}

func TestGrowingKeysAreSpreadOverGroups(t *testing.T) {
	c := newClient(t, sql.Options{},
		"CREATE TABLE orders (id bigserial PRIMARY KEY, status text, created_at timestamptz)", "CREATE INDEX ON orders (status)",
		"CREATE INDEX ON orders (created_at)", "SELECT setval('orders_id_seq', 1000000)")
	const rowCount = 4096
	counts := countWritesByGroup(t, c, fmt.Sprintf(
		"INSERT INTO orders (status, created_at) SELECT 'held', timestamptz '2026-01-01Z' + n * interval '1 ms' FROM generate_series(1, %d) n", rowCount))
	require.Len(t, counts, 3)
	for index, groups := range counts {
		assert.Less(t, slices.Max(slices.Collect(maps.Values(groups))), rowCount/12, "index %d", index)
	}
}

func TestOnlyRelatedTablesShareAGroup(t *testing.T) {
	c := newClient(t, sql.Options{},
		"CREATE TABLE shows (id int PRIMARY KEY)", "CREATE TABLE customers (id int PRIMARY KEY)", "CREATE TABLE orders (id serial PRIMARY KEY)",
		"CREATE TABLE payments (order_id int PRIMARY KEY REFERENCES orders)")
	getGroup := func(table string) (group string) {
		for _, groups := range countWritesByGroup(t, c, "INSERT INTO "+table+" VALUES (100000)") {
			group = slices.Collect(maps.Keys(groups))[0]
		}
		return group
	}
	assert.NotEqual(t, getGroup("shows"), getGroup("customers"))
	assert.Equal(t, getGroup("orders"), getGroup("payments"))
}
