package proxy_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"spate/internal/proxy"
)

func (p *testProxy) connectWith(t *testing.T, parameters string) *pgx.Conn {
	conn, err := pgx.ConnectConfig(t.Context(), p.newConfig(t, parameters))
	require.NoError(t, err)
	return conn
}

func TestSessionsOfAnotherProxyCanBeListedAndSignaled(t *testing.T) {
	runWithProxy(t, 2, func(t *testing.T, p *testProxy) {
		other := startProxy(t, p.cluster, "other", proxy.Config{})
		defer other.stop()
		operator, stranger := p.connect(t), p.createUser(t, "stranger")
		blocker, waiter := other.connectWith(t, "application_name=blocker"), other.connectWith(t, "application_name=waiter")
		blockerID, waiterID := queryInteger(t, blocker, "SELECT pg_backend_pid()"), waiter.PgConn().PID()
		require.EqualValues(t, blocker.PgConn().PID(), blockerID)
		execute(t, operator, "CREATE TABLE seats (id int PRIMARY KEY); INSERT INTO seats VALUES (1)")
		execute(t, blocker, "BEGIN")
		execute(t, blocker, "DELETE FROM seats")
		const lock = "SELECT FROM seats WHERE id = 1 FOR UPDATE"
		locked := startStatement(t, waiter, lock)

		const summary = "SELECT concat_ws(' | ', datname, application_name, state, wait_event_type, xact_start < now(), query) FROM pg_stat_activity WHERE pid = $1"
		describe := func(observer *pgx.Conn, processID any) (text string) {
			require.NoError(t, observer.QueryRow(t.Context(), summary, processID).Scan(&text))
			return text
		}
		assert.Equal(t, "spate | blocker | idle in transaction | Client | t | DELETE FROM seats", describe(operator, blockerID))
		assert.Equal(t, "spate | waiter | active | Lock | t | "+lock, describe(operator, waiterID))
		assert.Equal(t, "spate | waiter | <insufficient privilege>", describe(stranger, waiterID))
		assert.Equal(t, blockerID, queryInteger(t, operator, "SELECT (pg_blocking_pids($1))[1]", waiterID))

		requireFailure(t, "42501", stranger, fmt.Sprintf("SELECT pg_cancel_backend(%d)", waiterID))
		assert.Zero(t, queryInteger(t, operator, "SELECT pg_cancel_backend(0)::int"))
		execute(t, operator, "SELECT pg_cancel_backend($1)", waiterID)
		requireCode(t, "57014", <-locked)

		locked = startStatement(t, waiter, lock)
		execute(t, operator, "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE state = 'idle in transaction'")
		require.NoError(t, <-locked)
		_, err := blocker.PgConn().ReceiveMessage(t.Context())
		requireCode(t, "57P01", err)
		slept := startStatement(t, waiter, "SELECT pg_sleep(1000)")
		execute(t, operator, "SELECT pg_terminate_backend($1)", waiterID)
		requireCode(t, "57P01", <-slept)
		assert.EqualValues(t, 1, queryInteger(t, operator, "SELECT count(*) FROM seats"))
	})
}

func TestDatabasesAreIsolated(t *testing.T) {
	runWithProxy(t, 2, func(t *testing.T, p *testProxy) {
		production, tester := p.connect(t), p.createUser(t, "tester")
		requireFailure(t, "42501", tester, "CREATE DATABASE test")
		execute(t, production, "ALTER ROLE tester CREATEDB PASSWORD 'secret'")
		requireFailure(t, "25001", tester, "SELECT 1; CREATE DATABASE test")
		execute(t, tester, "CREATE DATABASE test ENCODING 'UTF8' TEMPLATE template0")
		requireFailure(t, "42P04", tester, "CREATE DATABASE test")
		test := p.connectWith(t, "dbname=test user=tester password=secret")
		for _, conn := range []*pgx.Conn{production, test} {
			execute(t, conn, "CREATE EXTENSION citext; CREATE TYPE tier AS ENUM ('box'); CREATE TABLE seats (id serial PRIMARY KEY, name citext, tier tier)")
			execute(t, conn, "INSERT INTO seats (name) VALUES (current_database())")
			assert.EqualValues(t, 1, queryInteger(t, conn, "SELECT pg_try_advisory_lock(1)::int"))
		}
		administrator := p.connectWith(t, "dbname=test")
		const contents = "SELECT string_agg(id || name, ',') || (SELECT count(*) FROM pg_class WHERE relname = 'seats') FROM public.seats"
		for range 8 {
			assert.Equal(t, "1spate1", queryText(t, production, contents))
			assert.Equal(t, "1test1", queryText(t, administrator, contents))
		}
		execute(t, production, "CREATE SCHEMA private")
		requireFailure(t, "3F000", test, "DROP SCHEMA private")
		execute(t, test, "CREATE SCHEMA fixtures; CREATE TABLE fixtures.seats ()")
		requireFailure(t, "3F000", production, "DROP SCHEMA fixtures")
		requireFailure(t, "2BP01", production, "ALTER DATABASE test OWNER TO spate; DROP ROLE tester")

		requireFailure(t, "55006", test, "DROP DATABASE test")
		requireFailure(t, "55006", production, "DROP DATABASE test")
		execute(t, production, "DROP DATABASE test WITH (FORCE)")
		require.Error(t, test.Ping(t.Context()))
		_, err := pgx.ConnectConfig(t.Context(), p.newConfig(t, "dbname=test"))
		requireCode(t, "3D000", err)
		execute(t, production, "CREATE DATABASE test")
		requireFailure(t, "42P01", p.connectWith(t, "dbname=test"), contents)
		assert.Equal(t, "1spate1", queryText(t, production, contents))
	})
}

func TestTemporaryTablesBelongToTheirSession(t *testing.T) {
	runWithProxy(t, 2, func(t *testing.T, p *testProxy) {
		const countTables = "SELECT count(*) FROM pg_class WHERE relpersistence = 't'"
		first, second := p.connect(t), p.connect(t)
		execute(t, first, "BEGIN; CREATE TEMP TABLE picks (); ROLLBACK")
		execute(t, first, "CREATE TEMP TABLE picks AS SELECT 1; RESET ALL")
		requireFailure(t, "42P01", second, "TABLE picks")
		schema := queryText(t, first, "SELECT pg_my_temp_schema()::regnamespace::text")
		requireFailure(t, "0A000", second, "TABLE "+schema+".picks")
		requireFailure(t, "55P02", second, "SET spate.temporary_schema = "+schema+"; TABLE picks")
		execute(t, second, "CREATE TEMP TABLE picks AS SELECT 2")
		assert.EqualValues(t, 1, queryInteger(t, first, "TABLE picks"))
		assert.EqualValues(t, 2, queryInteger(t, second, "TABLE picks"))
		execute(t, first, "DISCARD ALL")
		assert.EqualValues(t, 1, queryInteger(t, p.connect(t), countTables))
		require.NoError(t, second.Close(t.Context()))
		time.Sleep(time.Second)
		assert.Zero(t, queryInteger(t, p.connect(t), countTables))
	})
}

func TestTableSizesAreEstimated(t *testing.T) {
	runWithProxy(t, 2, func(t *testing.T, p *testProxy) {
		conn := p.connect(t)
		execute(t, conn, `CREATE TABLE tickets (id int PRIMARY KEY, code text UNIQUE, document text);
			INSERT INTO tickets SELECT n, md5(n::text), repeat('x', 950) FROM generate_series(1, 5000) n`)
		assert.InEpsilon(t, 5000*1000, queryInteger(t, conn, "SELECT pg_table_size('tickets')"), 0.3)
		assert.InEpsilon(t, 5000*48, queryInteger(t, conn, "SELECT pg_relation_size('tickets_code_key')"), 0.3)
		assert.Zero(t, queryInteger(t, conn, "SELECT pg_total_relation_size('tickets') - pg_table_size('tickets') - pg_indexes_size('tickets')"))
	})
}

func TestTemporarySchemaOfOtherSessionIsInaccessible(t *testing.T) {
	runWithProxy(t, 2, func(t *testing.T, p *testProxy) {
		owner, guest := p.connect(t), p.createUser(t, "guest")
		execute(t, owner, `CREATE TABLE accounts AS SELECT 1; CREATE TEMP TABLE cart AS SELECT 2;
			CREATE FUNCTION pg_temp.get_role() RETURNS text SECURITY DEFINER LANGUAGE sql AS 'SELECT current_user'`)
		schema := queryText(t, owner, "SELECT pg_my_temp_schema()::regnamespace::text")
		requireFailure(t, "55P02", guest, "SET spate.temporary_schema = "+schema)
		requireFailure(t, "55P02", guest, "SELECT set_config('Spate.Temporary_Schema', $1, false)", schema)
		requireFailure(t, "55P02", guest, "ALTER ROLE guest SET spate.temporary_schema = "+schema)
		_, err := pgx.ConnectConfig(t.Context(), p.newConfig(t, "spate.temporary_schema="+schema))
		requireCode(t, "55P02", err)

		execute(t, guest, "SET search_path = "+schema)
		requireFailure(t, "42501", guest, "SELECT "+schema+".get_role()")
		requireFailure(t, "42501", guest, "CREATE VIEW "+schema+".accounts AS SELECT 3")
		execute(t, guest, "DISCARD TEMP; CREATE TEMP TABLE own AS SELECT 3; CREATE TEMP VIEW accounts AS TABLE own")
		assert.EqualValues(t, 3, queryInteger(t, guest, "TABLE accounts"))
		assert.EqualValues(t, 1, queryInteger(t, owner, "TABLE accounts"))
		execute(t, guest, "DISCARD ALL")
		assert.EqualValues(t, 2, queryInteger(t, owner, "TABLE cart"))
	})
}

func TestSessionsOfPausedProxyKeepTheirDatabase(t *testing.T) {
	runWithProxy(t, 2, func(t *testing.T, p *testProxy) {
		paused, conn := startProxy(t, p.cluster, "paused", proxyDefaults), p.connect(t)
		defer paused.stop()
		execute(t, conn, "CREATE DATABASE test")
		user := paused.connectWith(t, "dbname=test")
		time.Sleep(time.Second)
		paused.process.Pause(false)
		resume := sync.OnceFunc(paused.process.Resume)
		defer resume()
		for range 2 {
			requireFailure(t, "55006", conn, "DROP DATABASE test")
			time.Sleep(time.Minute)
		}
		p.cluster.KillNodes()
		time.Sleep(30 * time.Second)
		requireFailure(t, "55006", conn, "DROP DATABASE test")
		resume()
		require.NoError(t, user.Close(t.Context()))
		execute(t, conn, "DROP DATABASE test")
	})
}

func TestTransactionTimeIsThatOfBegin(t *testing.T) {
	runWithProxy(t, 1, func(t *testing.T, p *testProxy) {
		conn := p.connect(t)
		for _, command := range []string{"BEGIN", "COMMIT AND CHAIN"} {
			execute(t, conn, command)
			time.Sleep(10 * time.Second)
			assert.EqualValues(t, 10, queryInteger(t, conn, "SELECT extract(epoch FROM statement_timestamp() - now())::int"))
		}
	})
}

func TestStatementsOfQueryStringShareTheirTime(t *testing.T) {
	const comparison = "SELECT now() = statement_timestamp()"
	runWithProxy(t, 1, func(t *testing.T, p *testProxy) {
		conn := p.connect(t)
		for _, test := range []struct{ prefix, expected string }{
			{"SELECT 1; SET app.step = 1; ", "t"},
			{"BEGIN; PREPARE first AS SELECT; ", "t"},
			{"", "f"},
			{"COMMIT AND CHAIN; PREPARE second AS SELECT; SELECT 1; SAVEPOINT a; ", "t"},
		} {
			results, err := conn.PgConn().Exec(t.Context(), test.prefix+comparison).ReadAll()
			require.NoError(t, err)
			assert.Equal(t, test.expected, string(results[len(results)-1].Rows[0][0]), test.prefix)
		}
	})
}
