package sql_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"spate/internal/sql"
)

var ticketSchema = []string{
	"CREATE TABLE sections (id int PRIMARY KEY, available int CHECK (available >= 0), price int, rank int UNIQUE)",
	"CREATE TABLE seats (section int, seat int, holder text, note text, PRIMARY KEY (section, seat))",
	"CREATE INDEX seats_holder ON seats (lower(holder)) INCLUDE (holder) WHERE note IS NULL",
	"CREATE VIEW totals AS SELECT section, count(*) AS total FROM seats GROUP BY section",
	"INSERT INTO sections SELECT g, 10, 50, g FROM generate_series(1, 20) g",
	"INSERT INTO seats SELECT s, g, CASE WHEN g = 9 THEN 'H' || s END FROM generate_series(1, 20) s, generate_series(1, 10) g",
}

// Each kv call can be a network round trip, so the calls of a statement are part of its contract.
func TestStatementsUseFewCalls(t *testing.T) {
	c := newClient(t, sql.Options{}, ticketSchema...)
	for _, test := range []struct{ text, calls string }{
		{"SELECT price FROM sections WHERE id = 1", "Get"},
		{"SELECT price FROM sections WHERE id IN (3, 1, 2)", "GetBatch"},
		{"SELECT price FROM sections WHERE id = 1 OR id = 2", "GetBatch"},
		{"SELECT price FROM sections WHERE rank = 1", "Get, Get"},
		{"SELECT price FROM sections WHERE id = NULL", ""},
		{"SELECT note FROM seats WHERE (section, seat) IN ((1, 2), (3, 4))", "GetBatch"},
		{"SELECT holder FROM seats WHERE lower(holder) = 'h1' AND note IS NULL", "Scan"},
		{"SELECT holder FROM seats WHERE lower(holder) LIKE 'h1%' AND note IS NULL", "Scan"},
		{"SELECT seat FROM seats WHERE (section, seat) > (7, 3) ORDER BY section, seat LIMIT 5", "Scan, Scan"},
		{"SELECT max(section) FROM seats", "Scan"},
		{"SELECT total FROM totals WHERE section = 4", "Scan"},
		{"SELECT price FROM seats JOIN sections ON id = seat WHERE section = 1", "Scan, GetBatch"},
		{"SELECT price FROM sections WHERE id = 1 FOR UPDATE", "Get exclusive"},
		{"SELECT seat FROM seats WHERE section = 1 AND holder IS NULL ORDER BY seat LIMIT 2 FOR UPDATE SKIP LOCKED", "Scan unlocked, GetBatch exclusive"},
		{"INSERT INTO seats SELECT 30, g FROM generate_series(1, 500) g", "Write"},
		{"INSERT INTO seats SELECT 1, g FROM generate_series(1, 500) g ON CONFLICT DO NOTHING", "GetBatch exclusive, Write"},
		{"INSERT INTO sections VALUES (1, 1, 1, 1), (30, 1, 1, 30) ON CONFLICT (rank) DO UPDATE SET price = 2", "GetBatch exclusive, GetBatch exclusive, Write"},
		{"UPDATE sections SET price = 1 WHERE id = 1", "Get exclusive, Write"},
		{"UPDATE seats SET note = 'n' WHERE section = 1 AND seat = ANY ('{1,2}')", "GetBatch exclusive, Write"},
		{"DELETE FROM seats WHERE section = 1 AND seat < 4", "Scan, GetBatch exclusive, Write"},
		{"UPDATE sections SET available = available - 2 WHERE id = 1 AND available >= 2", "Add"},
		{"UPDATE sections SET available = available - 2 WHERE id = 1 RETURNING price", "Get, Add"},
		{"UPDATE sections SET available = available - 2 WHERE id = 1 RETURNING available", "Get exclusive, Write"},
		{"UPDATE sections SET available = available - 2 WHERE id = 1 AND available % 2 = 0", "Get exclusive, Write"},
		{"UPDATE sections SET rank = rank + 100 WHERE id = 1", "Get exclusive, Write"},
	} {
		assert.Equal(t, test.calls, c.recordCalls(t, test.text).formatCalls(), test.text)
	}
}

// recordCalls runs text in a transaction that it rolls back.
func (c *client) recordCalls(t *testing.T, text string) *recordingTxn {
	txn := &recordingTxn{Txn: c.begin()}
	defer txn.Rollback()
	require.Nil(t, c.runIn(txn, text).err, text)
	return txn
}

func (r *recordingTxn) formatCalls() string {
	var names []string
	for _, call := range r.calls {
		names = append(names, call.name)
	}
	return strings.Join(names, ", ")
}

func TestScansPushWorkToOwner(t *testing.T) {
	c := newClient(t, sql.Options{}, ticketSchema...)
	txn := &recordingTxn{Txn: c.begin()}
	defer txn.Rollback()
	require.Equal(t, []string{"9"}, c.runIn(txn, "SELECT count(*) FROM seats WHERE section = 2 AND holder IS NULL").rows)
	require.Equal(t, []string{"10", "9"}, c.runIn(txn, "SELECT seat FROM seats WHERE section = 2 ORDER BY seat DESC LIMIT 2").rows)
	count, limited := txn.calls[0].request, txn.calls[1].request
	assert.True(t, count.CountOnly)
	assert.Len(t, count.Conditions, 1)
	assert.EqualValues(t, 1|1<<3, count.Columns)
	assert.True(t, limited.Reverse)
	assert.Equal(t, 2, limited.Limit)
	assert.EqualValues(t, 1, limited.Columns)
}

func TestExplain(t *testing.T) {
	c := newClient(t, sql.Options{}, ticketSchema...)
	const update = "UPDATE seats SET note = 'n' WHERE section = 1 AND seat < 4 AND holder IS NULL"
	assert.Equal(t, []string{
		"Update on seats",
		"  ->  Filter",
		"        ->  LockRows on seats",
		"              ->  Index Scan using seats_pkey on seats",
		"                    Key Prefix: section",
		"                    Key Range: seat",
		"                    Filter at Owner: holder",
	}, c.mustRun(t, "EXPLAIN "+update))
	assert.Equal(t, []string{"0"}, c.mustRun(t, "SELECT count(note) FROM seats"))

	analyzed := c.mustRun(t, "EXPLAIN (ANALYZE, TIMING OFF) "+update)
	assert.Equal(t, "Update on seats (actual rows=3 loops=1)", analyzed[0])
	assert.Contains(t, analyzed, "Transaction: nodes=1 partitions=1")
	assert.Equal(t, []string{"3"}, c.mustRun(t, "SELECT count(note) FROM seats"))
}
