package sim

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"spate/internal/compute"
	"spate/internal/history"
	"spate/internal/objstore/layout"
	"spate/internal/objstore/memstore"
	"spate/internal/protocol/pgoutput/pgoutputtest"
)

const (
	createSubscription = "CREATE SUBSCRIPTION mirror CONNECTION '" + connectionString + "' PUBLICATION changes"
	statusQuery        = "SELECT coalesce(last_error, 'none') FROM spate_subscriptions"
)

// mirrorFixture has the tables of streamedSchema in the database spate, and without rows in the database mirror of the same cluster.
type mirrorFixture struct {
	*testing.T
	cluster *Cluster
	source  *sqlClient
	// database is where run runs its statements.
	database string
}

func runWithMirror(t *testing.T, options Options, test func(*mirrorFixture)) {
	var mu sync.Mutex
	var listProxies func() []*Proxy
	options.HistoryPeriod = history.DefaultPeriod
	options.ConfigureNode = func(node *compute.Config) {
		process := node.Network.(*Process)
		node.ConfigurePublisher = func(config *pgconn.Config) {
			mu.Lock()
			defer mu.Unlock()
			if proxies := listProxies(); len(proxies) > 0 {
				process.configureDialing(config, proxies[len(proxies)-1])
			} else {
				process.configureDialing(config, nil)
				config.DialFunc = func(context.Context, string, string) (net.Conn, error) { return nil, errNotConnected }
			}
		}
	}
	Run(t, options, func(t *testing.T, c *Cluster) {
		mu.Lock()
		listProxies = c.ListProxies
		mu.Unlock()
		f := &mirrorFixture{T: t, cluster: c, source: startSQLClient(t, c), database: "mirror"}
		f.source.mustRunScript(streamedSchema)
		f.source.mustRunScript("CREATE DATABASE mirror")
		tables, _, _ := strings.Cut(streamedSchema, "ALTER TABLE")
		f.mustRun(tables)
		test(f)
	})
}

// run runs statements in f.database, and repeats them after a conflict.
func (f *mirrorFixture) run(statements string) (results []*pgconn.Result, err error) {
	conn, err := f.source.process.connectAs(f.Context(), f.source.proxy, "dbname="+f.database)
	require.NoError(f, err)
	defer conn.Close(f.Context())
	WaitUntil(f.T, "there is no conflict", func() bool {
		results, err = conn.Exec(f.Context(), statements).ReadAll()
		return getSQLState(err) != "40001"
	})
	return results, err
}

func (f *mirrorFixture) mustRun(statements string) *pgconn.Result {
	results, err := f.run(statements)
	require.NoError(f, err, statements)
	return results[0]
}

func (f *mirrorFixture) waitForValue(query, expectedPart string) {
	WaitUntil(f.T, query+" returns "+expectedPart, func() bool {
		time.Sleep(500 * time.Millisecond)
		return strings.Contains(string(f.mustRun(query).Rows[0][0]), expectedPart)
	})
}

func (f *mirrorFixture) requireEqualTables(names ...string) {
	end := string(f.source.mustRunScript("SELECT pg_current_wal_lsn()")[0].Rows[0][0])
	f.waitForValue("SELECT CASE WHEN applied_lsn >= '"+end+"' AND tables_to_copy = 0 THEN 'applied' END FROM spate_subscriptions", "applied")
	for _, name := range names {
		query := "SELECT * FROM " + name
		require.Equal(f, pgoutputtest.FormatRows(pgoutputtest.DecodeResult(f.source.mustRunScript(query)[0])), pgoutputtest.FormatRows(pgoutputtest.DecodeResult(f.mustRun(query))), name)
	}
}

// TestRandomSubscription copies and applies under random faults, which reach both ends. scripts/simulate runs more seeds.
func TestRandomSubscription(t *testing.T) {
	markParallel(t)
	counters := Counters{}
	for _, seed := range listStreamSeeds() {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			runWithMirror(t, drawStreamOptions(seed), func(f *mirrorFixture) {
				for index := range streamedAccountCount {
					f.mustRun(fmt.Sprintf("ALTER TABLE items ADD added%d int", index))
					f.source.mustRunScript(fmt.Sprintf("ALTER TABLE items ADD added%d int", index))
				}
				f.mustRun(createSubscription)
				time.Sleep(time.Duration(rand.New(rand.NewPCG(seed, 9)).IntN(1500)) * time.Millisecond)
				f.source = runStreamedWorkload(f.T, f.cluster)
				f.requireEqualTables("accounts", "items", "loads", "events")
				f.cluster.AddCounters(counters)
			})
		})
	}
	printCounters(counters)
}

func TestSubscriptionStopsAtAnErrorUntilItsCauseIsGone(t *testing.T) {
	markParallel(t)
	runWithMirror(t, Options{NodeCount: 2}, func(f *mirrorFixture) {
		f.mustRun("ALTER TABLE loads ADD note text DEFAULT 'local'")
		f.mustRun(createSubscription)
		f.requireEqualTables("items")
		for _, step := range []struct{ cause, change, message, repair string }{
			{"INSERT INTO loads VALUES (1, 0)", "INSERT INTO loads VALUES (1, 1)", "23505", "DELETE FROM loads"},
			{"DELETE FROM items WHERE id = 1", "UPDATE items SET amount = 5 WHERE id = 1", "differs from the publisher's", "INSERT INTO items VALUES (1, 1, 0)"},
			{"SELECT 1", "ALTER TABLE items ADD size int; UPDATE items SET size = 1", `missing replicated column "size"`, "ALTER TABLE items ADD size int"},
		} {
			f.mustRun(step.cause)
			f.source.mustRunScript(step.change)
			f.waitForValue(statusQuery, step.message)
			f.mustRun(step.repair)
			f.requireEqualTables("items")
			f.waitForValue(statusQuery, "none")
		}
		require.Equal(f, "amount=1 id=1 note=local", pgoutputtest.DecodeResult(f.mustRun("TABLE loads"))[0].Format())

		f.mustRun("ALTER SUBSCRIPTION mirror DISABLE")
		f.source.mustRunScript("ALTER PUBLICATION changes ADD TABLE unpublished; INSERT INTO unpublished VALUES (1); DELETE FROM items")
		time.Sleep(3 * time.Second)
		require.NotEmpty(f, f.mustRun("TABLE items").Rows)
		f.mustRun("ALTER SUBSCRIPTION mirror REFRESH PUBLICATION; ALTER SUBSCRIPTION mirror ENABLE")
		f.requireEqualTables("items", "unpublished")

		f.mustRun("ALTER SUBSCRIPTION mirror DISABLE")
		time.Sleep(3 * time.Second)
		f.source.mustRunScript("SELECT pg_drop_replication_slot('mirror'); SELECT pg_create_logical_replication_slot('mirror', 'pgoutput')")
		f.mustRun("ALTER SUBSCRIPTION mirror ENABLE")
		f.waitForValue(statusQuery, "only the changes before")
		f.mustRun("DROP SUBSCRIPTION mirror")
		require.Empty(f, f.mustRun("TABLE pg_replication_slots").Rows)
	})
}

func TestSubscriptionIgnoresChangesOfRowsThatItHasNeverReceived(t *testing.T) {
	markParallel(t)
	for _, c := range []struct{ operations, options, changes string }{
		{"insert, update, delete", " WITH (copy_data = false)", "INSERT INTO loads VALUES (1, 1); DELETE FROM events"},
		{"update", "", "INSERT INTO loads VALUES (3, 3)"},
	} {
		runWithMirror(t, Options{NodeCount: 1}, func(f *mirrorFixture) {
			f.source.mustRunScript("ALTER PUBLICATION changes SET (publish = '" + c.operations + "'); INSERT INTO loads VALUES (2, 2); INSERT INTO events VALUES (1, 1)")
			f.mustRun(createSubscription + c.options)
			f.requireEqualTables()
			f.source.mustRunScript(c.changes)
			f.source.mustRunScript("UPDATE loads SET amount = 9")
			f.requireEqualTables("events")
			require.Equal(f, [][][]byte{{[]byte("9")}}, f.mustRun("SELECT amount FROM loads").Rows)
		})
	}
}

func TestSubscriptionPassesAKeyUpdateOnToAPublicationWithoutDeletes(t *testing.T) {
	markParallel(t)
	runWithMirror(t, Options{NodeCount: 1}, func(f *mirrorFixture) {
		f.source.mustRunScript("ALTER PUBLICATION changes SET (publish = 'insert, update')")
		f.source.mustRunScript("CREATE DATABASE archive")
		f.mustRun("CREATE PUBLICATION relayed FOR TABLE items WITH (publish = 'insert, update')")
		f.mustRun(createSubscription)
		f.requireEqualTables("items")
		archive := &mirrorFixture{T: f.T, cluster: f.cluster, source: f.source, database: "archive"}
		archive.mustRun("CREATE TABLE items (id int PRIMARY KEY, label int UNIQUE, amount int)")
		archive.mustRun("CREATE SUBSCRIPTION archive CONNECTION '" + connectionString + " dbname=mirror' PUBLICATION relayed")
		archive.waitForValue("SELECT count(*) FROM items", "24")
		f.source.mustRunScript("UPDATE items SET id = id - 1")
		f.requireEqualTables("items")
		archive.waitForValue("SELECT format('%s rows from %s', count(*), min(id)) FROM items", "24 rows from -1")
		f.source.mustRunScript("UPDATE items SET id = id + 100 WHERE id IN (1, 2); UPDATE items SET id = 103 - id WHERE id > 100")
		archive.waitForValue("SELECT format('label %s', label) FROM items WHERE id = 1", "label 3")
	})
}

func TestSubscriptionFindsARowByAGeneratedKey(t *testing.T) {
	markParallel(t)
	runWithMirror(t, Options{NodeCount: 1}, func(f *mirrorFixture) {
		const createTable = "CREATE TABLE doubled (base int, note text, id int GENERATED ALWAYS AS (2 * base) STORED PRIMARY KEY)"
		f.mustRun(createTable)
		f.source.mustRunScript(createTable + "; INSERT INTO doubled SELECT generate_series(1, 5); ALTER PUBLICATION changes ADD TABLE doubled")
		f.mustRun(createSubscription)
		f.requireEqualTables("doubled")
		for _, change := range []string{"DELETE FROM doubled WHERE base = 3", "UPDATE doubled SET note = 'new' WHERE base = 4"} {
			f.source.mustRunScript(change)
			f.requireEqualTables("doubled")
		}
	})
}

func TestSubscriptionRefusesAnAmbiguousKey(t *testing.T) {
	markParallel(t)
	runWithMirror(t, Options{NodeCount: 1}, func(f *mirrorFixture) {
		f.mustRun("ALTER TABLE loads DROP CONSTRAINT loads_pkey")
		f.source.mustRunScript("INSERT INTO loads VALUES (1, 1)")
		f.mustRun(createSubscription)
		f.requireEqualTables("loads")
		f.mustRun("INSERT INTO loads VALUES (1, 2)")
		f.source.mustRunScript("DELETE FROM loads")
		f.waitForValue(statusQuery, "2 rows match")
	})
}

func TestSubscriptionsShareATableOnlyWithoutACopy(t *testing.T) {
	markParallel(t)
	runWithMirror(t, Options{NodeCount: 1}, func(f *mirrorFixture) {
		const createSecond = "CREATE SUBSCRIPTION second CONNECTION '" + connectionString + "' PUBLICATION only_loads WITH (enabled = false, copy_data = "
		f.source.mustRunScript("CREATE PUBLICATION only_loads FOR TABLE loads")
		f.mustRun(createSubscription + " WITH (enabled = false)")
		_, err := f.run(createSecond + "false)")
		require.Equal(f, "55006", getSQLState(err))
		f.mustRun("ALTER SUBSCRIPTION mirror ENABLE")
		f.requireEqualTables("loads")
		_, err = f.run(createSecond + "true)")
		require.Equal(f, "55006", getSQLState(err))
		f.mustRun(createSecond + "false)")
	})
}

// Slow storage makes the publisher send keepalives before it repeats the transaction.
func TestSubscriptionKeepsItsErrorWhileItRetries(t *testing.T) {
	markParallel(t)
	runWithMirror(t, Options{NodeCount: 1}, func(f *mirrorFixture) {
		f.mustRun(createSubscription)
		f.requireEqualTables("loads")
		f.mustRun("INSERT INTO loads VALUES (1, 0)")
		f.source.mustRunScript("INSERT INTO loads VALUES (1, 1)")
		f.waitForValue(statusQuery, "23505")
		f.cluster.Store.SetOptions(memstore.Options{MinLatency: 200 * time.Millisecond, MaxLatency: 200 * time.Millisecond})
		time.Sleep(30 * time.Second)
		for range 100 {
			time.Sleep(200 * time.Millisecond)
			require.Contains(f, string(f.mustRun(statusQuery).Rows[0][0]), "23505")
		}
	})
}

// The publisher sends only keepalives for longer than the longest delay between two attempts.
func TestSubscriptionKeepsItsErrorWhileThePublisherIsSlow(t *testing.T) {
	markParallel(t)
	runWithMirror(t, Options{NodeCount: 1}, func(f *mirrorFixture) {
		f.mustRun(createSubscription)
		f.requireEqualTables("loads")
		f.mustRun("INSERT INTO loads VALUES (1, 0)")
		f.source.mustRunScript("INSERT INTO loads VALUES (1, 1)")
		f.waitForValue(statusQuery, "23505")
		f.cluster.AddStoreHook(func(process *Process, request memstore.Request) error {
			if process == f.source.proxy.Process && request.Phase == memstore.BeforeEffect && strings.HasPrefix(request.Name, layout.HistoryDirectory) {
				time.Sleep(12 * time.Second)
			}
			return nil
		})
		for range 100 {
			time.Sleep(time.Second)
			require.Contains(f, string(f.mustRun(statusQuery).Rows[0][0]), "23505")
		}
	})
}

func TestSubscriptionRefusesInvalidRequests(t *testing.T) {
	markParallel(t)
	runWithMirror(t, Options{NodeCount: 1}, func(f *mirrorFixture) {
		for _, step := range [][2]string{
			{"CREATE ROLE app; SET ROLE app; " + createSubscription + " WITH (connect = false)", "42501"},
			{"BEGIN; " + createSubscription, "25001"},
			{createSubscription + ", missing", "42704"},
			{createSubscription + " WITH (two_phase)", "0A000"},
			{createSubscription + " WITH (unknown)", "42601"},
			{strings.Replace(createSubscription, proxyPassword, "wrong", 1), "08006"},
			{"CREATE SUBSCRIPTION mirror CONNECTION 'port=x' PUBLICATION changes", "42601"},
			{"INSERT INTO loads VALUES (1, 1)", ""},
			{createSubscription, "55000"},
			{"DROP TABLE loads", ""},
			{createSubscription, "42P01"},
			{createSubscription + " WITH (connect = false, slot_name = NONE, streaming = off)", ""},
			{"ALTER SUBSCRIPTION mirror ENABLE", "55000"},
			{"ALTER SUBSCRIPTION mirror SET PUBLICATION other", "0A000"},
		} {
			_, err := f.run(step[0])
			require.Equal(f, step[1], getSQLState(err), "%s: %v", step[0], err)
		}
		require.Empty(f, f.mustRun("TABLE pg_replication_slots").Rows)
		results, err := f.run("CREATE ROLE app; SET ROLE app; SELECT subconninfo FROM pg_subscription")
		require.NoError(f, err)
		require.NotContains(f, string(results[2].Rows[0][0]), proxyPassword)
		_, err = f.source.conn.Exec(f.Context(), "DROP DATABASE mirror").ReadAll()
		require.Equal(f, "55006", getSQLState(err))
	})
}

func TestSubscriptionStopsWhileItsOwnerLacksAPrivilege(t *testing.T) {
	markParallel(t)
	runWithMirror(t, Options{NodeCount: 1}, func(f *mirrorFixture) {
		f.mustRun("CREATE USER contractor SUPERUSER; CREATE ROLE keeper; ALTER TABLE items OWNER TO keeper")
		f.mustRun(createSubscription)
		f.mustRun("ALTER SUBSCRIPTION mirror OWNER TO contractor")
		for index, step := range []struct{ revocation, code, grant string }{
			{"ALTER ROLE contractor NOLOGIN", "28000", "ALTER ROLE contractor LOGIN"},
			{"ALTER ROLE contractor NOSUPERUSER", "42501", "GRANT keeper TO contractor"},
			{"REVOKE UPDATE ON items FROM keeper", "42501", "GRANT UPDATE ON items TO keeper"},
			{"ALTER TABLE items ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY", "0A000", "ALTER TABLE items DISABLE ROW LEVEL SECURITY"},
		} {
			f.requireEqualTables("items")
			f.waitForValue(statusQuery, "none")
			f.mustRun(step.revocation)
			f.source.mustRunScript("UPDATE items SET amount = amount + 1")
			f.waitForValue(statusQuery, step.code)
			require.Equal(f, fmt.Sprint(index), string(f.mustRun("SELECT max(amount) FROM items").Rows[0][0]), step.revocation)
			f.mustRun(step.grant)
		}
		f.requireEqualTables("items")
	})
}

func TestDropSubscriptionLeavesTheSlotOfAnotherSubscription(t *testing.T) {
	markParallel(t)
	runWithMirror(t, Options{NodeCount: 1}, func(f *mirrorFixture) {
		const createCopy = "CREATE SUBSCRIPTION copy CONNECTION '" + connectionString + "' PUBLICATION changes WITH (slot_name = mirror, "
		const senderQuery = "SELECT active_pid FROM pg_replication_slots"
		f.mustRun(createSubscription + " WITH (enabled = false)")
		f.mustRun(createCopy + "connect = false)")
		f.mustRun("DROP SUBSCRIPTION copy")
		f.mustRun("ALTER SUBSCRIPTION mirror ENABLE")
		f.requireEqualTables("items")

		sender := queryText(f.source, senderQuery)
		f.mustRun(createCopy + "enabled = false, create_slot = false, copy_data = false)")
		_, err := f.run("DROP SUBSCRIPTION copy")
		require.Equal(f, "55006", getSQLState(err))
		require.Equal(f, sender, queryText(f.source, senderQuery))

		f.mustRun("DROP SUBSCRIPTION mirror")
		require.Empty(f, queryText(f.source, senderQuery))
	})
}

// A node of 32 MiB applies these rows in many parts, and their transaction exceeds its lock table.
func TestSubscriptionAppliesALargeChangeOfATableWithoutAKey(t *testing.T) {
	markParallel(t)
	runWithMirror(t, Options{NodeCount: 1, MemoryBytes: 32 << 20}, func(f *mirrorFixture) {
		f.mustRun("ALTER TABLE events ADD note text DEFAULT repeat('x', 20000)")
		f.mustRun(createSubscription)
		f.requireEqualTables("items")
		for start := 0; start < 600; start += 100 {
			f.source.mustRunScript(fmt.Sprintf("INSERT INTO events SELECT generate_series(%d, %d), 0", start, start+99))
		}
		f.source.mustRunScript("UPDATE events SET amount = account % 7")
		f.requireEqualTables("(SELECT account, amount FROM events) AS published")

		f.mustRun("ALTER TABLE events DROP note")
		f.source.mustRunScript("INSERT INTO events SELECT generate_series(1, 60000), 1")
		f.source.mustRunScript("DELETE FROM events WHERE account > 3")
		f.requireEqualTables("events")
	})
}

func TestSubscriptionRefusesATemporaryTableInADefault(t *testing.T) {
	markParallel(t)
	runWithMirror(t, Options{NodeCount: 1}, func(f *mirrorFixture) {
		f.mustRun("CREATE FUNCTION get_rank() RETURNS int LANGUAGE plpgsql AS 'BEGIN CREATE TEMPORARY TABLE scratch (id int); RETURN 1; END'")
		f.mustRun("ALTER TABLE items ADD rank int DEFAULT get_rank()")
		f.mustRun(createSubscription)
		f.waitForValue(statusQuery, ": ")
		require.NotContains(f, string(f.mustRun(statusQuery).Rows[0][0]), "XX000")
	})
}

func TestPublicationAndSubscriptionNameTheUnloggedTablesThatTheyOmit(t *testing.T) {
	markParallel(t)
	runWithMirror(t, Options{NodeCount: 1}, func(f *mirrorFixture) {
		f.source.mustRunScript("CREATE UNLOGGED TABLE seat_holds (seat int)")
		for _, step := range [][2]string{
			{"spate", "CREATE PUBLICATION everything FOR TABLES IN SCHEMA public"},
			{"mirror", strings.Replace(createSubscription, "changes", "everything", 1)},
		} {
			var warnings []string
			config, err := pgconn.ParseConfig(connectionString + " dbname=" + step[0])
			require.NoError(f, err)
			config.OnNotice = func(_ *pgconn.PgConn, notice *pgconn.Notice) { warnings = append(warnings, notice.Message) }
			f.source.process.configureDialing(config, f.source.proxy)
			conn, err := pgconn.ConnectConfig(f.Context(), config)
			require.NoError(f, err)
			require.NoError(f, conn.Exec(f.Context(), step[1]).Close())
			require.Equal(f, []string{"the rows of unlogged table public.seat_holds are not replicated"}, warnings)
		}
	})
}

// relayTruncation truncates items at the origin, whose subscriber publishes operations of items, and returns the row count of that one's consumer.
func relayTruncation(t *testing.T, operations string) (rowCount string) {
	runWithMirror(t, Options{NodeCount: 1}, func(f *mirrorFixture) {
		f.source.mustRunScript("CREATE DATABASE archive")
		f.mustRun("CREATE PUBLICATION relayed FOR TABLE items, loads WITH (publish = '" + operations + "')")
		f.mustRun(createSubscription)
		f.requireEqualTables("items")
		archive := &mirrorFixture{T: f.T, cluster: f.cluster, source: f.source, database: "archive"}
		archive.mustRun("CREATE TABLE items (id int PRIMARY KEY, label int, amount int); CREATE TABLE loads (id int PRIMARY KEY, amount int)")
		archive.mustRun("CREATE SUBSCRIPTION archive CONNECTION '" + connectionString + " dbname=mirror' PUBLICATION relayed")
		archive.waitForValue("SELECT count(*) FROM items", "24")
		f.source.mustRunScript("TRUNCATE items")
		f.source.mustRunScript("INSERT INTO loads VALUES (1, 0)")
		archive.waitForValue("SELECT count(*) FROM loads", "1")
		rowCount = string(archive.mustRun("SELECT count(*) FROM items").Rows[0][0])
	})
	return rowCount
}

func TestKnownBugSubscriptionRelaysTruncateAsDeletes(t *testing.T) {
	markParallel(t)
	require.Equal(t, "24", relayTruncation(t, "insert, truncate"), "the bug is fixed if the consumer has no row")
	require.Equal(t, "0", relayTruncation(t, "insert, update, delete"), "the bug is fixed if the consumer keeps its rows")
}
