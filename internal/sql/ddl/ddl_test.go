package ddl_test

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"spate/internal/kv"
	"spate/internal/kv/kvtest"
	"spate/internal/sql"
	"spate/internal/sql/catalog"
)

func openSession(db kv.DB) *spateSession {
	return newSpateSession(db, sql.NewEngine(db, sql.Options{}))
}

func (s *spateSession) mustRun(t testing.TB, statements ...string) (outcome []string) {
	t.Helper()
	for _, statement := range statements {
		outcome = s.run(statement, "")
		require.NotContains(t, outcome[0], "error", "%s: %q", statement, outcome)
	}
	return outcome
}

func loadCatalog(t *testing.T, db kv.DB) *catalog.Catalog {
	transaction, err := db.Begin(t.Context(), kv.Options{})
	require.NoError(t, err)
	defer transaction.Rollback()
	schema, err := catalog.Decode(transaction.GetCatalog(), nil)
	require.NoError(t, err)
	return schema
}

func TestPartitionGroups(t *testing.T) {
	db := kvtest.New()
	openSession(db).mustRun(t,
		"CREATE TABLE shows (id int PRIMARY KEY)",
		"CREATE TABLE seats (show bigint REFERENCES shows, seat int, customer int, PRIMARY KEY (show, seat))",
		"CREATE INDEX seats_by_show ON seats (show, customer)",
		"CREATE INDEX seats_by_customer ON seats (customer)",
		"CREATE TABLE customers (customer bigint PRIMARY KEY)",
		"CREATE TABLE names (customer text PRIMARY KEY)",
		"CREATE TABLE apart (id int PRIMARY KEY) WITH (partition_group = 'apart')",
		"CREATE TABLE beside (other int PRIMARY KEY) WITH (partition_group = apart)",
		"CREATE TABLE warehouse (w_id int PRIMARY KEY, w_name text)", "CREATE TABLE item (i_id int PRIMARY KEY, i_name text)",
		"CREATE TABLE stock (s_w_id int, s_i_id int, PRIMARY KEY (s_w_id, s_i_id))", "CREATE TABLE transfer (to_w_id int PRIMARY KEY, amount int)",
		"CREATE TABLE loaded (id int)", "ALTER TABLE loaded ADD PRIMARY KEY (id)", "TRUNCATE seats")
	members := map[any][]string{}
	for _, index := range catalog.List[*catalog.Index](loadCatalog(t, db)) {
		members[index.Group] = append(members[index.Group], index.Name)
	}
	assert.ElementsMatch(t, [][]string{
		{"shows_pkey", "seats_pkey", "seats_by_show"}, {"loaded_pkey"}, {"seats_by_customer", "customers_pkey"}, {"names_pkey"}, {"apart_pkey", "beside_pkey"},
		{"warehouse_pkey", "stock_pkey"}, {"item_pkey"}, {"transfer_pkey"},
	}, slices.Collect(maps.Values(members)))
}

func TestUnsupportedConstructs(t *testing.T) {
	session := openSession(kvtest.New())
	session.mustRun(t, "CREATE TABLE t (a int PRIMARY KEY, b text CHECK (b > '1'))", "CREATE VIEW sizes AS SELECT abs(a) FROM t")
	for statement := range strings.Lines(`CREATE DATABASE u TEMPLATE spate
		CREATE TABLE u (a int) PARTITION BY RANGE (a)
		CREATE TABLE u () INHERITS (t)
		CREATE TABLE u (a int UNIQUE DEFERRABLE)
		CREATE TABLE u (a int CHECK (a > 0) NOT ENFORCED)
		CREATE TABLE u (a int, EXCLUDE (a WITH =))
		CREATE TABLE u (a text COLLATE "en_US")
		CREATE TABLE u (a tsvector)
		CREATE TABLE u (a t)
		CREATE TABLE u (LIKE t INCLUDING ALL)
		CREATE INDEX ON t USING gist (b)
		CREATE MATERIALIZED VIEW v AS SELECT 1
		CREATE VIEW v AS SELECT * FROM t WITH CHECK OPTION
		CREATE FUNCTION f() RETURNS int LANGUAGE plperl AS '1'
		CREATE FUNCTION f() RETURNS int LANGUAGE sql SET timezone = 'UTC' AS 'SELECT 1'
		CREATE EXTENSION hstore
		CREATE POLICY p ON t USING (true)
		ALTER TABLE t SET (partition_group = other)
		ALTER TABLE t ALTER b TYPE varchar, ALTER b TYPE text
		ALTER TABLE t ALTER b TYPE int USING 1
		CREATE PROCEDURE p() BEGIN ATOMIC TRUNCATE t; END
		COPY t FROM '/etc/hostname'
		COPY t FROM STDIN WHERE a > 0
		SELECT * FROM pg_stat_replication`) {
		assert.Equal(t, "error 0A000", session.run(statement, "")[0], statement)
	}
}

func TestSchemaChangeInvalidatesWriters(t *testing.T) {
	for _, change := range []string{"ALTER TABLE t ADD c int", "CREATE TABLE child (a int REFERENCES t)", "ALTER TYPE mood ADD VALUE 'b'"} {
		db := kvtest.New()
		writer := openSession(db)
		writer.mustRun(t, "CREATE TYPE mood AS ENUM ('a')", "CREATE TABLE t (a int PRIMARY KEY, m mood)", "BEGIN")
		openSession(db).mustRun(t, change)
		assert.Equal(t, "error 40001", writer.run("DELETE FROM t WHERE a = 1", "")[0], change)
	}
}

// interleavingDB calls beforeBegin before each transaction starts.
type interleavingDB struct {
	kv.DB
	beforeBegin func()
}

func (db interleavingDB) Begin(ctx context.Context, options kv.Options) (kv.Txn, error) {
	db.beforeBegin()
	return db.DB.Begin(ctx, options)
}

func TestConcurrentIndexIncludesInterleavedWrites(t *testing.T) {
	const rowCount = 7000
	db, random := kvtest.New(), rand.New(rand.NewPCG(1, 2))
	writer := openSession(db)
	writer.mustRun(t, "CREATE TABLE t (id int PRIMARY KEY, code int, note int)", fmt.Sprintf("INSERT INTO t SELECT n, n FROM generate_series(1, %d) n", rowCount))
	nextCode, roundCount := rowCount, 0
	builder := openSession(interleavingDB{db, func() {
		roundCount++
		for range 20 {
			nextCode += 2
			writer.mustRun(t,
				fmt.Sprintf("UPDATE t SET code = %d WHERE id = %d", nextCode, random.IntN(rowCount)),
				fmt.Sprintf("UPDATE t SET note = %d WHERE id = %d", nextCode, random.IntN(rowCount)),
				fmt.Sprintf("DELETE FROM t WHERE id = %d", random.IntN(rowCount)),
				fmt.Sprintf("INSERT INTO t VALUES (%d, %d)", -nextCode, nextCode+1))
		}
		// Row 0 is backfilled first. It takes the code of a later row, which is deleted before its turn.
		if roundCount == 4 {
			writer.mustRun(t, "INSERT INTO t VALUES (0, -1)", "DELETE FROM t WHERE code = -1 AND id > 0")
		}
	}})
	writer.mustRun(t, fmt.Sprintf("INSERT INTO t VALUES (%d, -1)", 2*rowCount))
	builder.mustRun(t, "CREATE UNIQUE INDEX CONCURRENTLY ON t (code) INCLUDE (note)")
	require.Greater(t, roundCount, 5)
	rows := writer.mustRun(t, "SELECT id, code, note FROM t ORDER BY code + 0")
	assert.Equal(t, rows, writer.mustRun(t, "SELECT id, code, note FROM t WHERE code >= -1 ORDER BY code"))
	assert.Equal(t, 2*len(rows), db.CountKeys())
}

func TestSequenceValuesAreDistinctAcrossNodes(t *testing.T) {
	const valueCount = 3000
	db := kvtest.New()
	openSession(db).mustRun(t, "CREATE SEQUENCE s")
	engines := []*sql.Engine{sql.NewEngine(db, sql.Options{}), sql.NewEngine(db, sql.Options{})}
	results := make([][]string, 2*len(engines))
	var group sync.WaitGroup
	for index := range results {
		group.Go(func() {
			results[index] = newSpateSession(db, engines[index%len(engines)]).run(fmt.Sprintf("SELECT nextval('s') FROM generate_series(1, %d)", valueCount), "")
		})
	}
	group.Wait()
	assert.Len(t, slices.Compact(slices.Sorted(slices.Values(slices.Concat(results...)))), len(results)*valueCount)

	newSpateSession(db, engines[0]).mustRun(t, "SELECT setval('s', 1000000)")
	assert.Equal(t, []string{"1000001"}, newSpateSession(db, engines[1]).mustRun(t, "SELECT nextval('s')"))
}

func TestIdleSequenceLeavesNoGap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		session := openSession(kvtest.New())
		session.mustRun(t, "CREATE SEQUENCE s", "SELECT nextval('s') FROM generate_series(1, 1000)")
		time.Sleep(time.Minute)
		assert.Equal(t, []string{"1001"}, session.mustRun(t, "SELECT nextval('s')"))
	})
}

// FuzzCopy checks that no input causes a panic, and that what loads survives a round trip.
func FuzzCopy(f *testing.F) {
	formats := []string{"(FORMAT text)", "(FORMAT csv)", `(FORMAT csv, ESCAPE '\', HEADER)`, "(FORMAT binary)"}
	for index, seed := range []string{"a\\x4\t\\N\n\\.\n", "\"a\"\"\r\n\",\r\n", "h\n\"\\\"\",\"\"", "PGCOPY\n\xff\r\n\x00\x00\x00\x00\x00\x00\x00\x00\x00\xff\xff"} {
		f.Add(uint8(index), seed)
	}
	session := openSession(kvtest.New())
	session.mustRun(f, "CREATE TABLE t (a text, b text)")
	f.Fuzz(func(t *testing.T, formatIndex uint8, input string) {
		format := formats[int(formatIndex)%len(formats)]
		session.mustRun(t, "DELETE FROM t")
		if outcome := session.run("COPY t FROM STDIN "+format, input); strings.HasPrefix(outcome[0], "error") {
			require.Regexp(t, "^error (22...|54000)$", outcome[0])
			return
		}
		const query = "SELECT quote_nullable(a), quote_nullable(b) FROM t"
		loaded := session.run(query, "")
		output, _ := strconv.Unquote(session.run("COPY t TO STDOUT "+format, "")[0])
		session.mustRun(t, "DELETE FROM t")
		session.run("COPY t FROM STDIN "+format, output)
		require.Equal(t, loaded, session.run(query, ""))
	})
}

// discardingDB drops the writes of transactions.
type discardingDB struct{ kv.DB }

type discardingTransaction struct{ kv.Txn }

func (db discardingDB) Begin(ctx context.Context, options kv.Options) (kv.Txn, error) {
	transaction, err := db.DB.Begin(ctx, options)
	return discardingTransaction{transaction}, err
}

func (discardingTransaction) Write(context.Context, []kv.Mutation) error { return nil }

// BenchmarkCopy measures the parsing and encoding of one CSV row.
func BenchmarkCopy(b *testing.B) {
	session := openSession(discardingDB{kvtest.New()})
	session.mustRun(b, "CREATE TABLE t (id int PRIMARY KEY, price int, name text, created timestamptz)")
	input := strings.NewReader(strings.Repeat("1234567,5000,\"name 1234567\",2020-01-01 10:00:00+00\n", b.N))
	b.ReportAllocs()
	b.ResetTimer()
	_, err := session.execute(b.Context(), "COPY t FROM STDIN CSV", sql.Request{CopyInput: input})
	require.NoError(b, err)
}
