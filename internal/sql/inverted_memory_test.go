package sql_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"spate/internal/kv"
	"spate/internal/sql"
	"spate/internal/sql/sqlerr"
)

// writeSizeRecorder records the size of the keys of the largest write.
type writeSizeRecorder struct {
	kv.Txn
	maxKeyBytes int
}

func (r *writeSizeRecorder) Write(ctx context.Context, mutations []kv.Mutation) error {
	keyBytes := 0
	for _, mutation := range mutations {
		keyBytes += len(mutation.Key)
	}
	r.maxKeyBytes = max(r.maxKeyBytes, keyBytes)
	return r.Txn.Write(ctx, mutations)
}

func TestGINEntriesOfOneRowAreWrittenInBatches(t *testing.T) {
	c := newClient(t, sql.Options{}, "CREATE TABLE segments (url text PRIMARY KEY, member_ids int[])", "CREATE INDEX ON segments USING gin (member_ids)")
	txn := &writeSizeRecorder{Txn: c.begin()}
	defer txn.Rollback()
	refused := c.runIn(txn, "INSERT INTO segments SELECT repeat('k', 2000), array_agg(id) FROM generate_series(1, 40000) id")
	requireCode(t, sqlerr.ProgramLimitExceeded, refused, "entries of 80 MB")
	assert.Contains(t, refused.err.Message, "segments_member_ids_idx")
	assert.Zero(t, txn.maxKeyBytes)

	const countMatches = "SELECT count(*) FILTER (WHERE id <= 1000), count(*) FROM generate_series(1, 3000, 100) id, LATERAL (SELECT FROM segments WHERE member_ids @> ARRAY[id] OFFSET 0) s"
	for _, step := range []struct{ text, expected string }{
		{"INSERT INTO segments SELECT repeat('k', 2000), array_agg(id) FROM generate_series(1, 2000) id", "10|20"},
		{"UPDATE segments SET member_ids = ARRAY(SELECT generate_series(1001, 3000))", "0|20"},
		{"UPDATE segments SET url = repeat('m', 2000)", "0|20"},
		{"DELETE FROM segments", "0|0"},
	} {
		require.Nil(t, c.runIn(txn, step.text).err, step.text)
		assert.Equal(t, []string{step.expected}, c.runIn(txn, countMatches).rows, step.text)
		assert.Less(t, txn.maxKeyBytes, 1<<20+4096, step.text)
	}
}
