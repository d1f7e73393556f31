//go:build faults

package e2e

import (
	"context"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"spate/internal/base/collect"
	"spate/internal/ops/admin"
	"spate/internal/protocol/pgoutput"
	"spate/internal/protocol/pgoutput/pgoutputtest"
	"spate/internal/protocol/pgwire"
	"spate/internal/sql/pgtest"
	"spate/internal/sql/types"
)

// database is one of Spate or PostgreSQL. Each call has its own connection, so it outlives faults.
type database struct {
	t   *testing.T
	dsn string
}

// createPostgresDatabase skips the test without a reference server. That needs wal_level=logical.
func createPostgresDatabase(t *testing.T) database {
	result := pgtest.Connect(t, nil).ExecParams(t.Context(), "SELECT current_database()", nil, nil, nil, nil).Read()
	require.NoError(t, result.Err)
	dsn, separator := os.Getenv(pgtest.DSNVariable), "?"
	if strings.Contains(dsn, "?") {
		separator = "&"
	}
	return database{t, dsn + separator + "dbname=" + string(result.Rows[0][0])}
}

func (s database) tryQuery(statements string) (rows []pgoutputtest.Row, err error) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	conn, err := pgconn.Connect(ctx, s.dsn)
	if err != nil {
		return nil, err
	}
	defer conn.Close(ctx)
	results, err := conn.Exec(ctx, statements).ReadAll()
	if err != nil {
		return nil, err
	}
	return pgoutputtest.DecodeResult(results[len(results)-1]), nil
}

func (s database) query(statements string) []pgoutputtest.Row {
	rows, err := s.tryQuery(statements)
	require.NoError(s.t, err, statements)
	return rows
}

func (s database) waitUntil(condition string) {
	WaitUntil(s.t, 2*time.Minute, condition, func() bool {
		rows, _ := s.tryQuery("SELECT (" + condition + ") AS holds")
		return len(rows) > 0 && rows[0]["holds"] == "t"
	})
}

func (s database) readPosition() string {
	return s.query("SELECT pg_current_wal_lsn() AS lsn")[0]["lsn"]
}

func (s database) readTables() map[string][]string {
	tables := map[string][]string{}
	for _, table := range s.query("SELECT tablename FROM pg_tables WHERE schemaname = 'public'") {
		tables[table["tablename"]] = pgoutputtest.FormatRows(s.query("SELECT * FROM " + table["tablename"]))
	}
	return tables
}

func requireEqualTables(t *testing.T, expected, actual map[string][]string) {
	require.ElementsMatch(t, slices.Collect(maps.Keys(expected)), slices.Collect(maps.Keys(actual)))
	for name, rows := range expected {
		require.Len(t, actual[name], len(rows), name)
		for index, row := range rows {
			require.Equal(t, row, actual[name][index], name)
		}
	}
}

func runProgram(t *testing.T, name string, arguments ...string) {
	output, err := exec.CommandContext(t.Context(), name, arguments...).CombinedOutput()
	require.NoError(t, err, "%s: %s", name, output)
}

func copySchema(t *testing.T, source, target database) {
	path := filepath.Join(t.TempDir(), "schema")
	runProgram(t, "pg_dump", "--jobs=2", "--format=directory", "--no-publications", "--file", path, source.dsn)
	runProgram(t, "pg_restore", "--schema-only", "--no-owner", "--exit-on-error", "--dbname", target.dsn, path)
}

// replayFile replays the output of pg_recvlogical, which repeats what it has not confirmed after each reconnection.
func replayFile(t *testing.T, path string, replica *pgoutputtest.Replica) {
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	var decoder pgoutput.Decoder
	for isRepeated := false; len(data) > 0; data = data[1:] {
		var message pgoutput.Message
		message, data, err = decoder.DecodeMessage(data)
		require.NoError(t, err)
		if message.Kind == pgoutput.Begin {
			replica.Reset()
			isRepeated = message.Position < replica.Position
		} else if message.Kind == pgoutput.Describe && replica.Tables[message.Relation.Name].KeyColumns == nil {
			keys := collect.Filter(message.Relation.Columns, func(column pgoutput.Column) bool { return column.IsKey && !message.Relation.HasFullIdentity })
			replica.Tables[message.Relation.Name].KeyColumns = collect.Map(keys, func(column pgoutput.Column) string { return column.Name })
		}
		if !isRepeated {
			_, err = replica.Apply(message)
			require.NoError(t, err)
		}
	}
}

func TestPostgresFollowsTheOnSaleUnderFaults(t *testing.T) {
	postgres := createPostgresDatabase(t)
	c := StartCluster(t, "--min-nodes", "3", "--max-nodes", "3")
	spate := database{t, c.DSN}
	spate.query("CREATE PUBLICATION sale FOR ALL TABLES")
	runProgram(t, "pg_recvlogical", "--dbname", spate.dsn, "--slot=file", "--plugin=pgoutput", "--create-slot")
	path := filepath.Join(t.TempDir(), "stream")
	receiver := exec.CommandContext(t.Context(), "pg_recvlogical", "--dbname", spate.dsn, "--slot=file", "--start", "--file", path,
		"--status-interval=1", "--fsync-interval=1", "--option=proto_version=1", "--option=publication_names=sale")
	require.NoError(t, receiver.Start())

	s := loadSale(t, c, "--rate 500 --duration 20s --partitions 16 --customers 5000")
	s.runDuring(func() {
		time.Sleep(time.Second)
		copySchema(t, spate, postgres)
		postgres.query("CREATE SUBSCRIPTION follower CONNECTION " + types.QuoteLiteral(spate.dsn) + " PUBLICATION sale")
		t.Cleanup(func() {
			postgres.query("ALTER SUBSCRIPTION follower DISABLE; ALTER SUBSCRIPTION follower SET (slot_name = NONE)")
			postgres.query("DROP SUBSCRIPTION follower")
		})
		for _, role := range []string{admin.RoleCompute, admin.RoleProxy, admin.RoleCompute} {
			time.Sleep(4 * time.Second)
			WaitUntil(t, time.Minute, "a process of role "+role+" serves", func() bool { return len(c.ListServing(role)) > 0 })
			c.Signal(syscall.SIGKILL, c.ListServing(role)[0])
		}
		time.Sleep(3 * time.Second)
	})
	postgres.waitUntil("SELECT bool_and(srsubstate = 'r') FROM pg_subscription_rel")
	spate.waitUntil("SELECT count(*) = 0 FROM pg_stat_activity WHERE state = 'active' AND application_name NOT IN ('follower', 'pg_recvlogical') AND pid <> pg_backend_pid()")
	spate.waitUntil("SELECT count(*) = 2 FROM pg_replication_slots WHERE slot_name IN ('follower', 'file') AND confirmed_flush_lsn >= '" + spate.readPosition() + "'")
	require.NoError(t, receiver.Process.Signal(os.Interrupt))
	require.NoError(t, receiver.Wait())

	expected, replayed := spate.readTables(), map[string][]string{}
	require.NotEmpty(t, expected["holds"])
	requireEqualTables(t, expected, postgres.readTables())
	replica := &pgoutputtest.Replica{Tables: map[string]*pgoutputtest.Table{}}
	for name := range expected {
		replica.Tables[name] = &pgoutputtest.Table{}
	}
	replayFile(t, path, replica)
	for name, table := range replica.Tables {
		replayed[name] = pgoutputtest.FormatRows(table.ListRows())
	}
	requireEqualTables(t, expected, replayed)
}

func killSubscriptionWorker(t *testing.T, c *Cluster) {
	id := database{t, c.DSN}.query("SELECT node FROM spate_subscriptions")[0]["node"]
	nodes := collect.Filter(c.ListServing(admin.RoleCompute), func(node admin.Node) bool { return node.ID == id })
	require.Len(t, nodes, 1)
	c.Signal(syscall.SIGKILL, nodes...)
}

func requireBranchLeavesSlot(t *testing.T, parent *Cluster) {
	created := NewCluster(t, smallClusterArguments...)
	parent.Run("branch", "create", "copy", "--output-dir", string(created.Directory))
	created.Start()
	defer created.Stop()
	branch := database{t, created.DSN}
	branch.waitUntil("SELECT last_error LIKE '%belongs to the cluster%' FROM spate_subscriptions")
	_, err := branch.tryQuery("DROP SUBSCRIPTION from_postgres")
	require.ErrorContains(t, err, "55000")
}

// createGuidePublication publishes all tables after the check of docs/guides/migration.md, which must refuse an unlogged one.
func (s database) createGuidePublication(name string) {
	guide, err := os.ReadFile("../../docs/guides/migration.md")
	require.NoError(s.t, err)
	script := string(regexp.MustCompile(`(?s)DO \$\$.*?\$\$;`).Find(guide)) + "CREATE PUBLICATION " + name + " FOR ALL TABLES"
	s.query("CREATE UNLOGGED TABLE seat_holds (seat int)")
	_, err = s.tryQuery(script)
	require.ErrorContains(s.t, err, "ALTER TABLE seat_holds SET LOGGED;")
	s.query("DROP TABLE seat_holds")
	s.query(script)
}

// The steps are those of docs/guides/migration.md.
func TestCutOverFromPostgresAndBack(t *testing.T) {
	postgres := createPostgresDatabase(t)
	c := StartCluster(t, "--min-nodes", "3", "--max-nodes", "3")
	spate := database{t, c.DSN}
	runProgram(t, "pgbench", "--initialize", "--scale=2", "--foreign-keys", postgres.dsn)
	postgres.query(`CREATE TABLE documents (id serial PRIMARY KEY, name text UNIQUE, body text); ALTER TABLE documents ALTER body SET STORAGE EXTERNAL;
		INSERT INTO documents (name, body) VALUES ('a', repeat('a', 20000)), ('b', '')`)
	copySchema(t, postgres, spate)
	postgres.createGuidePublication("to_spate")

	load := exec.CommandContext(t.Context(), "pgbench", "--no-vacuum", "--client=4", "--jobs=2", "--time=10", "--rate=4000", postgres.dsn)
	require.NoError(t, load.Start())
	slotName := "from_postgres_" + strconv.Itoa(os.Getpid())
	spate.query("CREATE SUBSCRIPTION from_postgres CONNECTION " + types.QuoteLiteral(postgres.dsn) + " PUBLICATION to_spate WITH (slot_name = " + slotName + ")")
	spate.waitUntil("SELECT count(*) > 0 FROM pg_subscription_rel WHERE srsubstate <> 'i'")
	killSubscriptionWorker(t, c)
	spate.waitUntil("SELECT applied_lsn IS NOT NULL FROM spate_subscriptions")
	killSubscriptionWorker(t, c)
	postgres.query(`UPDATE documents SET name = 'c' WHERE id = 1; UPDATE documents SET name = 'a' WHERE id = 2; UPDATE documents SET name = 'b', id = -1 WHERE id = 1;
		INSERT INTO documents (body) SELECT 'large' FROM generate_series(1, 70000)`)
	require.NoError(t, load.Wait())

	spate.waitUntil("SELECT pg_wal_lsn_diff(applied_lsn, '" + postgres.readPosition() + "') >= 0 FROM spate_subscriptions")
	requireBranchLeavesSlot(t, c)
	spate.query("DROP SUBSCRIPTION from_postgres")
	require.Empty(t, postgres.query("SELECT 1 FROM pg_replication_slots WHERE database = current_database() AND NOT temporary"))
	postgres.query("SELECT setval('documents_id_seq', 70003, false)") // pg_sequences then has no last_value.
	for _, statement := range postgres.query(`SELECT format('SELECT format(''SELECT setval(%%L, %%s, %%L);'', %1$L, last_value, is_called) AS text FROM %1$s',
			format('%I.%I', schemaname, sequencename)) AS text FROM pg_sequences`) {
		spate.query(postgres.query(statement["text"])[0]["text"])
	}
	requireEqualTables(t, postgres.readTables(), spate.readTables())

	spate.createGuidePublication("to_postgres")
	postgres.query("CREATE SUBSCRIPTION from_spate CONNECTION " + types.QuoteLiteral(spate.dsn) + " PUBLICATION to_postgres WITH (copy_data = false)")
	t.Cleanup(func() { postgres.query("DROP SUBSCRIPTION from_spate") })
	require.Equal(t, "t", spate.query("INSERT INTO documents (name) VALUES ('d') RETURNING id > 70002 AS is_new")[0]["is_new"])
	runProgram(t, "pgbench", "--no-vacuum", "--client=4", "--transactions=10", "--max-tries=100", spate.dsn)
	spate.waitUntil("SELECT confirmed_flush_lsn >= '" + spate.readPosition() + "' FROM pg_replication_slots")
	requireEqualTables(t, spate.readTables(), postgres.readTables())
}

// The consumer reads no reply, so the proxy must stop reading once the sockets' buffers are full.
func TestStreamDoesNotAccumulateRepliesForItsConsumer(t *testing.T) {
	c := StartCluster(t, smallClusterArguments...)
	database{t, c.DSN}.query("CREATE PUBLICATION everything FOR ALL TABLES")
	config, err := pgconn.ParseConfig(c.DSN)
	require.NoError(t, err)
	config.RuntimeParams["replication"] = "database"
	conn, err := pgconn.ConnectConfig(t.Context(), config)
	require.NoError(t, err)
	defer conn.Conn().Close()
	require.NoError(t, conn.Exec(t.Context(), "CREATE_REPLICATION_SLOT flood TEMPORARY LOGICAL pgoutput").Close())
	request := pgwire.AppendMessage(nil, 'Q', []byte("START_REPLICATION SLOT flood LOGICAL 0/0 (proto_version '1', publication_names 'everything')\x00"))
	updates := slices.Repeat(pgwire.AppendMessage(nil, pgwire.CopyData, pgoutput.EncodeStatusUpdate(0, 0, true)), 1<<15)
	for sentBytes := 0; err == nil; sentBytes, request = sentBytes+len(request), updates {
		require.Less(t, sentBytes, 128<<20)
		require.NoError(t, conn.Conn().SetWriteDeadline(time.Now().Add(time.Second)))
		_, err = conn.Conn().Write(request)
	}
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
}

func TestPublicationTablesOfManyPublicationsFitANode(t *testing.T) {
	const limitBytes, objectCount = 128 << 20, 300
	c := StartCluster(t, "--min-nodes", "1", "--max-nodes", "1", "--storage-latency", "0", "--memory-limit", "128MiB")
	var columns []string
	var tables, publications string
	for index := range 150 {
		columns = append(columns, fmt.Sprintf("c%d int", index))
	}
	for index := range objectCount {
		tables += fmt.Sprintf("CREATE TABLE t%d (LIKE original);", index)
		publications += fmt.Sprintf("CREATE PUBLICATION p%d FOR ALL TABLES;", index)
	}
	spate := database{t, c.DSN}
	spate.query("CREATE TABLE original (" + strings.Join(columns, ", ") + ");" + tables)
	spate.query(publications)
	require.Len(t, spate.query("SELECT tablename FROM pg_publication_tables WHERE pubname = 'p0'"), objectCount+1)
	require.Less(t, readResidentPeak(t, c.ListServing(admin.RoleCompute)[0].PID), int64(2*limitBytes))
}
