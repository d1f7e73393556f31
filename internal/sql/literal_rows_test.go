package sql_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"spate/internal/sql"
	"spate/internal/sql/parser"
	"spate/internal/sql/pgtest"
)

// longPadding makes a statement long enough for parser.FindLiteralRows.
var longPadding = strings.Repeat(" ", 5000)

func TestLongInsertMatchesShortInsert(t *testing.T) {
	schema := []string{
		"CREATE TYPE mood AS ENUM ('1', 'it''s')", "CREATE DOMAIN positive AS int CHECK (VALUE > 0)",
		`CREATE TABLE t (id serial PRIMARY KEY, i smallint DEFAULT 7, b bigint, n numeric(5, 2), f real, s varchar(5), c char(6), ok bool,
			at timestamptz, m mood, p positive, r regclass, j jsonb, a int[], g int GENERATED ALWAYS AS (i + 1) STORED, "values" int)`,
		`CREATE TABLE "values" (id int)`,
	}
	var statements []string
	for column := range strings.FieldsSeq("i b n f s c ok at m p r j a g") {
		for _, item := range []string{
			"1", "-1", "007", "40000", "-2147483648", "9223372036854775808", "1.555", "2.", "-0.0", "1e2", ".5", "1_0", "0x10", "- 1", "1 + 1", "1..2",
			"'1'", "'it''s'", "''", "''''", "'t'", "'{1}'", "'abcdefg'", "'a,b)'", `'\'`, `E'\''`, "'a'\n'b'", "'a' 'b'", "'2030-01-01 10:00'", "'1'::int",
			"NULL", "True", "false", "falſe", "nullx", "DEFAULT", "$1", "", "1, 2", "'open", "/* , */ 3 -- )\n",
		} {
			statements = append(statements,
				fmt.Sprintf("INSERT INTO t (%s) VALUES (%s) , (%[2]s) RETURNING %[1]s", column, item),
				fmt.Sprintf("insert into t (id, %s) values(DEFAULT,NULL),(DEFAULT,%s)RETURNING %[1]s", column, item))
		}
	}
	statements = append(statements,
		"TRUNCATE t", "INSERT INTO t VALUES (1, 1), (2, 2)", "INSERT INTO t VALUES (3), (1)", "INSERT INTO t VALUES (1), ('x')",
		"INSERT INTO t VALUES (1, 5), (3, 6) ON CONFLICT (id) DO UPDATE SET i = excluded.i RETURNING *",
		"INSERT INTO t VALUES (1), (1) ON CONFLICT (id) DO UPDATE SET i = 0", "INSERT INTO t VALUES (4), (4) ON CONFLICT DO NOTHING",
		"INSERT INTO t VALUES (5), (6) ORDER BY 1 DESC LIMIT 1", "INSERT INTO t VALUES (7), (8) UNION VALUES (9)", "INSERT INTO t (VALUES (10), (11))",
		"INSERT INTO t SELECT 2 * column1 FROM (VALUES (6), (7)) v", "INSERT INTO t VALUES (15), (16),", "INSERT INTO t VALUES (17), (18); SELECT 1",
		"INSERT INTO t (id, values) VALUES (19, 1), (20, 2)", `INSERT INTO values VALUES (1), (2)`, `INSERT INTO "values" VALUES (1, 1), (2, 2)`,
		"INSERT INTO t (id, i) VALUES (21), (22)", "INSERT INTO t VALUES (23), (24) RETURNING missing", "SELECT * FROM t")
	short, long := newClient(t, sql.Options{}, schema...), newClient(t, sql.Options{}, schema...)
	recognizedCount := 0
	for _, statement := range statements {
		assert.Equal(t, short.run(statement).format(statement), long.run(statement+longPadding).format(statement), statement)
		if parser.FindLiteralRows(statement+longPadding) != nil {
			recognizedCount++
		}
	}
	assert.Greater(t, recognizedCount, len(statements)/2)
}

func TestLongInsertFollowsTimeZoneOfEachSession(t *testing.T) {
	c := newClient(t, sql.Options{}, "CREATE TABLE t (at timestamptz)")
	for zone, expected := range map[string]string{"UTC": "10", "Asia/Tokyo": "1"} {
		c.session.Settings = pgtest.Settings{"search_path": "public", "timezone": zone}
		rows := c.mustRun(t, "INSERT INTO t VALUES ('2030-01-01 10:00'), ('2030-01-01 10:00+00') RETURNING extract(hour FROM at AT TIME ZONE 'UTC')"+longPadding)
		assert.Equal(t, []string{expected, "10"}, rows)
	}
}

const longInsertRowCount = 1000

// newLongInsert returns a function that compiles an INSERT of longInsertRowCount rows.
func newLongInsert(t testing.TB) func() {
	c := newClient(t, sql.Options{PlanCacheBytes: 1}, "CREATE TABLE t (id bigint PRIMARY KEY, quantity smallint, price numeric(6, 2), note char(8))")
	txn := c.begin()
	t.Cleanup(txn.Rollback)
	text := "INSERT INTO t VALUES " + strings.Repeat(", (1, 5, 12.50, 'abcdefgh')", longInsertRowCount)[1:]
	return func() {
		_, err := c.engine.Prepare(txn, &c.session, text, nil)
		require.NoError(t, err)
	}
}

func TestLongInsertCompilesWithoutAllocationsPerRow(t *testing.T) {
	assert.Less(t, testing.AllocsPerRun(3, newLongInsert(t)), float64(longInsertRowCount))
}

func BenchmarkLongInsert(b *testing.B) {
	compile := newLongInsert(b)
	b.ReportAllocs()
	for b.Loop() {
		compile()
	}
}
