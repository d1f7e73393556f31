//go:build faults

package clients

import (
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"spate/internal/e2e"
)

// describeDatabase returns the rows of every relation and the definitions of the objects, without their spelling.
func describeDatabase(t *testing.T, conn *pgx.Conn) map[string][]string {
	queries := []string{
		`SELECT (attrelid::regclass, attname, format_type(atttypid, atttypmod), attnotnull, atthasdef, attidentity, attgenerated, col_description(attrelid, attnum))::text
			FROM pg_attribute JOIN pg_class c ON c.oid = attrelid WHERE c.oid > 16383 AND relkind IN ('r', 'v') AND attnum > 0 AND NOT attisdropped`,
		`SELECT (oid::regclass, relkind, relpersistence, obj_description(oid, 'pg_class'))::text FROM pg_class WHERE oid > 16383 AND relname NOT LIKE 'pg_toast%'`,
		`SELECT (conname, contype, convalidated, condeferred, confdeltype)::text FROM pg_constraint WHERE oid > 16383`,
		`SELECT (oid::regprocedure, provolatile, prosecdef, proconfig, prosrc)::text FROM pg_proc p
			WHERE oid > 16383 AND NOT EXISTS (SELECT FROM pg_depend WHERE objid = p.oid AND deptype = 'e')`,
		`SELECT (tgname, tgtype)::text FROM pg_trigger WHERE NOT tgisinternal`,
		`SELECT has_table_privilege('public', 'shows', 'SELECT')::text`,
	}
	for _, relation := range strings.Fields("shows seats customers known_customers sales audit.log z_free_seats audit.free_counts") {
		queries = append(queries, "SELECT r::text FROM "+relation+" r")
	}
	results := map[string][]string{}
	for _, query := range queries {
		rows, _ := conn.Query(t.Context(), query)
		texts, err := pgx.CollectRows(rows, pgx.RowTo[string])
		require.NoError(t, err, query)
		require.NotEmpty(t, texts, query)
		slices.Sort(texts)
		results[query] = texts
	}
	return results
}

// copyToPostgres dumps the database at dsn in format, and returns a connection to its restored copy.
func copyToPostgres(t *testing.T, dsn, format string) *pgx.Conn {
	target, path := createPostgresDatabase(t), filepath.Join(t.TempDir(), "dump")
	conn := connect(t, target)
	execute(t, conn, "DO $$ BEGIN CREATE ROLE spate SUPERUSER; EXCEPTION WHEN duplicate_object THEN END $$")
	require.Empty(t, runProgram(t, "", "pg_dump", "--format", format, "--file", path, dsn))
	if format == "plain" {
		runProgram(t, "", "psql", "--no-psqlrc", "--set=ON_ERROR_STOP=1", "--file", path, target)
	} else {
		runProgram(t, "", "pg_restore", "--exit-on-error", "--jobs=4", "--dbname", target, path)
	}
	return conn
}

func TestDumpRestoresIntoPostgres(t *testing.T) {
	requireClient(t, "pg_dump", "--version")
	createPostgresDatabase(t) // skips the test before the cluster starts
	c := startCluster(t)
	runProgram(t, "", "psql", "--no-psqlrc", "--set=ON_ERROR_STOP=1", "--file=dump_schema.sql", c.DSN)
	source := &schema{cluster: c, name: "public", conn: connect(t, c.DSN)}
	source.splitTable(t, "shows", 4, 7)
	execute(t, source.conn, "CALL sell(1)")

	for _, format := range []string{"plain", "custom"} {
		t.Run(format, func(t *testing.T) {
			restored := copyToPostgres(t, c.DSN, format)
			require.Equal(t, describeDatabase(t, source.conn), describeDatabase(t, restored))
			execute(t, restored, "CALL sell(1)")
			require.Equal(t, 2, queryInteger(t, restored, "SELECT count(DISTINCT invoice) FROM sales"))
		})
	}

	t.Run("under load", func(t *testing.T) {
		var isDone atomic.Bool
		var sellers errgroup.Group
		defer isDone.Store(true)
		for show := 1; show <= 9; show++ {
			conn := connect(t, c.DSN)
			sellers.Go(func() (err error) {
				for !isDone.Load() && (err == nil || getSQLState(err) == "40001") {
					_, err = conn.Exec(t.Context(), "CALL sell($1)", show)
				}
				return err
			})
		}
		e2e.WaitUntil(t, time.Minute, "the sale is running", func() bool { return queryInteger(t, source.conn, "SELECT count(*) FROM sales") > 600 })
		restored := copyToPostgres(t, c.DSN, "custom")
		isDone.Store(true)
		require.NoError(t, sellers.Wait())
		saleCount := queryInteger(t, restored, "SELECT count(*) FROM sales")
		require.Equal(t, saleCount, queryInteger(t, restored, "SELECT sum(1000000 - available) FROM shows"))
		require.Greater(t, queryInteger(t, source.conn, "SELECT count(*) FROM sales"), saleCount)
	})
}
