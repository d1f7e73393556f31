package sql_test

import (
	"context"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"spate/internal/kv"
	"spate/internal/kv/row"
	"spate/internal/sim"
	"spate/internal/sql"
)

var serialSeatSchema = []string{
	"CREATE TABLE seats (id int PRIMARY KEY, section int, number int, status text, UNIQUE (section, number))",
	"INSERT INTO seats SELECT g, g / 200, g % 200, CASE WHEN g % 200 < 10 * (g / 200) THEN 'sold' ELSE 'free' END FROM generate_series(0, 8999) g",
}

func TestFilteredClaimReadsSpareCandidates(t *testing.T) {
	c := newClient(t, sql.Options{}, serialSeatSchema...)
	for index, section := range []string{"1", "1", "10"} {
		roundCount := []int{2, 1, 2}[index]
		txn := c.recordCalls(t, "SELECT id FROM seats WHERE section = "+section+" AND status = 'free' ORDER BY number LIMIT 2 FOR UPDATE SKIP LOCKED")
		require.Equal(t, strings.Repeat("Scan unlocked, GetBatch unlocked, ", roundCount)+"GetBatch exclusive", txn.formatCalls())
		assert.Len(t, txn.calls[2*roundCount].values, 2, "locked rows")
	}
}

// filteringTxn applies kv.ReadOptions.Filter to every batch, and counts the rows that pass.
type filteringTxn struct {
	kv.Txn
	rowCount int
}

func (f *filteringTxn) GetBatch(ctx context.Context, keys [][]byte, options kv.ReadOptions) ([][]byte, error) {
	values, err := f.Txn.GetBatch(ctx, keys, options)
	for index, value := range values {
		if value != nil && row.Matches(value, options.Filter) {
			f.rowCount++
		} else {
			values[index] = nil
		}
	}
	return values, err
}

func TestFetchPassesFilterToOwner(t *testing.T) {
	c := newClient(t, sql.Options{}, serialSeatSchema...)
	txn := &filteringTxn{Txn: c.begin()}
	defer txn.Rollback()
	assert.Len(t, c.runIn(txn, "SELECT number FROM seats WHERE section = 3 AND id <> 600 AND status = 'sold'").rows, 29)
	assert.Equal(t, 29, txn.rowCount)
}

func TestLookupBatchesGrowOnlyForNarrowRows(t *testing.T) {
	c := newClient(t, sql.Options{}, serialSeatSchema...)
	const join = "SELECT status FROM generate_series(0, 3999) g LEFT JOIN seats ON id = g"
	assert.Equal(t, "GetBatch, GetBatch", c.recordCalls(t, join).formatCalls())
	c.mustRun(t, "UPDATE seats SET status = repeat('x', 2000) WHERE id < 4000")
	assert.Len(t, c.recordCalls(t, join).calls, 4)
}

func TestUpsertDoesNotKeepEveryWideRow(t *testing.T) {
	c := newClient(t, sql.Options{}, "CREATE TABLE documents (id int PRIMARY KEY, revision int, body text)",
		"INSERT INTO documents SELECT g, g, repeat('x', 1000000) FROM generate_series(1, 8) g")
	const upsert = "INSERT INTO documents SELECT generate_series(1, 9), 0 ON CONFLICT (id) DO UPDATE SET revision = documents.revision + 1"
	c.mustRun(t, upsert)
	assert.Len(t, c.mustRun(t, "SELECT id FROM documents WHERE revision = id + 1 AND length(body) = 1000000"), 8)
	assert.Contains(t, c.recordCalls(t, upsert).formatCalls(), "Get exclusive")
}

// reductionTxn records whether each ScanParallel has a reduction.
type reductionTxn struct {
	kv.Txn
	isReduced []bool
}

func (r *reductionTxn) ScanParallel(ctx context.Context, request *kv.ScanRequest, reduction *kv.Reduction, visit func([]kv.Entry) error) error {
	r.isReduced = append(r.isReduced, reduction != nil)
	return r.Txn.ScanParallel(ctx, request, reduction, visit)
}

func TestScanAbandonsReductionThatCombinesNoRows(t *testing.T) {
	runOnCluster(t, func(t *testing.T, _ *sim.Cluster, c *client) {
		c.mustRun(t, "CREATE TABLE item (id int PRIMARY KEY, code int, kind int, amount int, note text)")
		c.mustRun(t, "INSERT INTO item SELECT g, g, g % 200, nullif(g % 3, 0), 'x' FROM generate_series(1, 30000) g")
		for _, test := range []struct {
			list, row string
			isReduced bool
		}{
			{"sum(code + length(note)), count(*), count(amount), sum(amount), min(amount)", "450045000|30000|20000|30000|1", false},
			{"sum(kind + length(note))", "3015000", true},
			{"sum(code + 1)", "450045000", true}, // The owner omits the notes.
		} {
			txn := &reductionTxn{Txn: c.begin()}
			assert.Equal(t, []string{test.row}, c.runIn(txn, "SELECT "+test.list+" FROM item").rows)
			assert.Equal(t, []bool{test.isReduced}, txn.isReduced, test.list)
			txn.Rollback()
		}
	})
}
