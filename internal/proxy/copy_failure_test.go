package proxy_test

import (
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCopyOfQueryNeedsNoOutcomeOfPausedNode(t *testing.T) {
	requireCopyErrorOnPausedNode(t, "COPY (TABLE counters) TO STDOUT")
	requireCopyErrorOnPausedNode(t, "SELECT 1; COPY (SELECT sum(total) FROM counters WHERE now() > '2000-01-01') TO STDOUT")
}

func TestCopyOfVolatileQueryRunsOnce(t *testing.T) {
	runWithProxy(t, 1, func(t *testing.T, p *testProxy) {
		conn := p.connect(t)
		execute(t, conn, `CREATE TABLE items (id serial); CREATE FUNCTION add_item() RETURNS int LANGUAGE sql AS 'INSERT INTO items DEFAULT VALUES RETURNING id';
			CREATE VIEW numbers AS SELECT nextval('items_id_seq')`)
		for index, query := range []string{"SELECT add_item()", "TABLE numbers", "WITH added AS (INSERT INTO items DEFAULT VALUES RETURNING id) TABLE added"} {
			var output strings.Builder
			_, err := conn.PgConn().CopyTo(t.Context(), &output, "COPY ("+query+") TO STDOUT")
			require.NoError(t, err)
			require.Equal(t, fmt.Sprintln(index+1), output.String(), query)
		}
	})
}

func TestCopyOfTableNeedsNoOutcomeOfPausedNode(t *testing.T) {
	for _, statement := range []string{
		"COPY counters (id) TO STDOUT", `COPY"counters"TO/**/STDOUT`, "COPY counters TO STDIN", "SELECT 1; COPY counters TO STDOUT",
		"BEGIN READ ONLY; COPY counters TO STDOUT; COMMIT", "SET LOCAL timezone = 'UTC'; COPY counters TO STDOUT",
	} {
		t.Run(statement, func(t *testing.T) { requireCopyErrorOnPausedNode(t, statement) })
	}
}

func TestExplainNeedsNoOutcomeOfPausedNode(t *testing.T) {
	requireCopyErrorOnPausedNode(t, "EXPLAIN TABLE counters")
	requireCopyErrorOnPausedNode(t, "SELECT 1; EXPLAIN TABLE counters")
}

func TestQueryWithParenthesisAfterKeywordNeedsNoOutcomeOfPausedNode(t *testing.T) {
	requireCopyErrorOnPausedNode(t, "EXPLAIN(ANALYZE) TABLE counters")
	requireCopyErrorOnPausedNode(t, "SELECT(id) FROM counters")
	requireCopyErrorOnPausedNode(t, "((SELECT id FROM counters))")
}

func TestExplainAnalyzeThatWritesRunsOnce(t *testing.T) {
	runWithProxy(t, 1, func(t *testing.T, p *testProxy) {
		conn := p.connect(t)
		execute(t, conn, "CREATE TABLE items (id serial)")
		execute(t, conn, "EXPLAIN ANALYZE INSERT INTO items DEFAULT VALUES")
		execute(t, conn, "COPY items TO STDOUT; EXPLAIN ANALYZE SELECT nextval('items_id_seq')")
		require.EqualValues(t, 1, queryInteger(t, conn, "SELECT sum(id) FROM items"))
		require.EqualValues(t, 3, queryInteger(t, conn, "SELECT nextval('items_id_seq')"))
	})
}

func TestCopyThatWritesAndResemblesTableExportRunsOnce(t *testing.T) {
	runWithProxy(t, 1, func(t *testing.T, p *testProxy) {
		conn := p.connect(t)
		execute(t, conn, "CREATE TABLE items (id serial)")
		_, err := conn.PgConn().CopyTo(t.Context(), io.Discard, "COPY /**/ (INSERT INTO items DEFAULT VALUES RETURNING id) TO STDOUT")
		require.NoError(t, err)
		require.EqualValues(t, 1, queryInteger(t, conn, "SELECT sum(id) FROM items"))
	})
}

func requireCopyErrorOnPausedNode(t *testing.T, statement string) {
	runWithProxy(t, 1, func(t *testing.T, p *testProxy) {
		conn, node := p.connect(t), p.cluster.PickNode().Process
		createSpreadTable(t, p, conn)
		for _, controller := range p.cluster.ListControllers() {
			controller.Kill(false)
		}
		node.Pause(true)
		defer node.Resume()
		_, err := conn.PgConn().CopyTo(t.Context(), io.Discard, statement)
		requireCode(t, "40001", err)
	})
}
