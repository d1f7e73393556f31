//go:build faults

package e2e

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"spate/internal/ops/admin"
	"spate/internal/sql/types"
)

// openTransaction runs statements in a transaction that stays open until commit is called.
func (s database) openTransaction(statements string) (commit func()) {
	conn, err := pgconn.Connect(s.t.Context(), s.dsn)
	require.NoError(s.t, err)
	require.NoError(s.t, conn.Exec(s.t.Context(), "BEGIN; "+statements).Close())
	return func() {
		require.NoError(s.t, conn.Exec(s.t.Context(), "COMMIT").Close())
		require.NoError(s.t, conn.Close(s.t.Context()))
	}
}

// subscribe creates the subscription "feed", which is disabled.
func (s database) subscribe(publisher database, publications string) {
	s.query(fmt.Sprintf("CREATE SUBSCRIPTION feed CONNECTION %s PUBLICATION %s WITH (enabled = false, slot_name = %s_%d)",
		types.QuoteLiteral(publisher.dsn), publications, strings.ToLower(s.t.Name()[:min(len(s.t.Name()), 50)]), os.Getpid()))
	s.t.Cleanup(func() { s.query("DROP SUBSCRIPTION feed") })
}

func (s database) waitUntilApplied(publisher database) {
	s.waitUntil("SELECT tables_to_copy = 0 AND pg_wal_lsn_diff(applied_lsn, '" + publisher.readPosition() + "') >= 0 FROM spate_subscriptions")
}

func TestCopyFollowsSchemaChangesOfThePublisher(t *testing.T) {
	postgres := createPostgresDatabase(t)
	spate := database{t, StartCluster(t, smallClusterArguments...).DSN}
	spate.query("CREATE FUNCTION wait_for_lock() RETURNS int LANGUAGE sql AS 'SELECT pg_advisory_xact_lock_shared(1); SELECT 0'")
	// The copy takes the tables in the order of their creation. Each of its 8 connections stops in one of these.
	for index := range 8 {
		postgres.query(fmt.Sprintf("CREATE TABLE blocking%d AS SELECT 1 AS id", index))
		spate.query(fmt.Sprintf("CREATE TABLE blocking%d (id int, local int DEFAULT public.wait_for_lock())", index))
	}
	names := []string{"extended", "partitioned", "rewritten", "truncated", "replaced", "renamed"}
	for _, name := range names {
		spate.query("CREATE TABLE " + name + " (id int PRIMARY KEY, total bigint)")
		if name == "partitioned" {
			postgres.query("CREATE TABLE partitioned (id int PRIMARY KEY, total int) PARTITION BY RANGE (id); CREATE TABLE leaf PARTITION OF partitioned FOR VALUES FROM (0) TO (100)")
		} else {
			postgres.query("CREATE TABLE " + name + " (id int PRIMARY KEY, total int)")
		}
		postgres.query("INSERT INTO " + name + " SELECT id, id FROM generate_series(1, 10) id")
	}
	postgres.query(`ALTER TABLE extended DROP total; CREATE TABLE successor AS SELECT -id AS id, total FROM replaced;
		CREATE PUBLICATION roots FOR TABLE partitioned WITH (publish_via_partition_root); CREATE PUBLICATION everything FOR ALL TABLES`)
	// This leaves a partition whose DETACH is pending.
	postgres.query("CREATE TABLE detached PARTITION OF partitioned FOR VALUES FROM (100) TO (200)")
	releaseReader := postgres.openTransaction("TABLE partitioned")
	_, err := database{t, postgres.dsn + "&options=-cstatement_timeout%3D500"}.tryQuery("ALTER TABLE partitioned DETACH PARTITION detached CONCURRENTLY")
	require.ErrorContains(t, err, "57014")
	releaseReader()
	spate.query("CREATE TABLE successor (id int, total int)")
	spate.subscribe(postgres, "roots, everything") // Spate has no table "leaf".
	spate.query("DROP TABLE successor; ALTER TABLE renamed ADD former int")

	releaseCopy, releaseSlot := spate.openTransaction("SELECT pg_advisory_xact_lock(1)"), postgres.openTransaction("SELECT pg_current_xact_id()")
	spate.query("ALTER SUBSCRIPTION feed ENABLE")
	const sessions = "FROM pg_stat_activity WHERE datname = current_database() AND application_name = 'feed' AND "
	postgres.waitUntil("SELECT count(*) > 0 " + sessions + "wait_event = 'transactionid'")
	postgres.query("ALTER TABLE extended ADD total int; UPDATE extended SET total = -id")
	releaseSlot()
	postgres.waitUntil("SELECT count(*) = 8 " + sessions + "query LIKE '%blocking%'")
	postgres.query(`SET lock_timeout = '30s'; ALTER TABLE rewritten ALTER total TYPE bigint; TRUNCATE leaf; INSERT INTO leaf VALUES (1, 0);
		TRUNCATE truncated; INSERT INTO truncated VALUES (1, 0); DROP TABLE replaced; ALTER TABLE successor RENAME TO replaced;
		ALTER TABLE renamed RENAME total TO former; ALTER TABLE renamed ADD total int; UPDATE renamed SET total = -id`)
	releaseCopy()

	spate.waitUntilApplied(postgres)
	expected, actual := postgres.readTables(), spate.readTables()
	for _, name := range names {
		require.Equal(t, expected[name], actual[name], name)
	}
}

func TestSubscriptionStaysWithinTheMemoryOfItsNode(t *testing.T) {
	const limitBytes = 128 << 20
	postgres := createPostgresDatabase(t)
	c := StartCluster(t, "--min-nodes", "1", "--max-nodes", "1", "--storage-latency", "0", "--history", "0", "--memory-limit", "128MiB")
	spate, columns := database{t, c.DSN}, ""
	for index := range 300 {
		columns += fmt.Sprintf(", attribute%d int", index)
	}
	schema := "CREATE TABLE documents (id int PRIMARY KEY, is_archived bool, body text); CREATE TABLE products (id int PRIMARY KEY" + columns + ")"
	spate.query(schema)
	postgres.query(schema + `; INSERT INTO documents SELECT id, false, repeat('x', 100000) FROM generate_series(1, 3000) id;
		CREATE PUBLICATION everything FOR ALL TABLES`)
	spate.subscribe(postgres, "everything")
	spate.query("ALTER SUBSCRIPTION feed ENABLE")
	spate.waitUntilApplied(postgres)
	pid := c.ListServing(admin.RoleCompute)[0].PID

	postgres.query("UPDATE documents SET is_archived = true")
	postgres.query("INSERT INTO products (id) SELECT generate_series(1, 50000)")
	spate.waitUntilApplied(postgres)
	require.Equal(t, "53000", spate.query("SELECT (SELECT count(*) FROM documents WHERE is_archived) + count(*) AS count FROM products")[0]["count"])
	postgres.query("INSERT INTO documents VALUES (0, false, repeat('x', 150000000))")
	spate.waitUntil("SELECT last_error LIKE '54000: row is too big%' FROM spate_subscriptions")
	require.Less(t, readResidentPeak(t, pid), int64(2*limitBytes))
}
