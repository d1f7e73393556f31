package proxy_test

import (
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"math/big"
	"net"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"spate/internal/proxy"
)

var proxyDefaults proxy.Config

// remoteListener makes its clients appear to be on another host.
type remoteListener struct{ net.Listener }

type remoteConn struct{ net.Conn }

func (l remoteListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return remoteConn{conn}, err
}

func (remoteConn) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(192, 0, 2, 1)} }

func newServerTLS(t *testing.T) *tls.Config {
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	template := &x509.Certificate{SerialNumber: big.NewInt(1), NotAfter: time.Now().Add(time.Hour)}
	certificate, err := x509.CreateCertificate(nil, template, template, publicKey, privateKey)
	require.NoError(t, err)
	return &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: privateKey}}}
}

func TestLogin(t *testing.T) {
	runWithProxy(t, 1, func(t *testing.T, p *testProxy) {
		for parameters, code := range map[string]string{
			"password=wrong": "28P01", "user=other": "28P01", "no_such_parameter=1": "42704",
			"replication=true": "0A000", "client_encoding=LATIN1": "0A000",
		} {
			_, err := pgx.ConnectConfig(t.Context(), p.newConfig(t, parameters))
			requireCode(t, code, err)
		}
		conn, err := pgx.ConnectConfig(t.Context(), p.newConfig(t,
			`max_protocol_version=3.2 TimeZone=Asia/Tokyo options='-c lock_timeout=5000 --app.name=a\\ b'`))
		require.NoError(t, err)
		assert.Equal(t, "Asia/Tokyo", conn.PgConn().ParameterStatus("TimeZone"))
		execute(t, conn, "SET lock_timeout = 1; RESET ALL")
		var values string
		require.NoError(t, conn.QueryRow(t.Context(),
			"SELECT concat_ws(',', current_database(), current_setting('lock_timeout'), current_setting('app.name'))").Scan(&values))
		assert.Equal(t, "spate,5s,a b", values)

		listener, err := p.process.Listen("tls")
		require.NoError(t, err)
		secure := startProxy(t, p.cluster, "secure", proxy.Config{Listener: remoteListener{listener}, TLS: newServerTLS(t), MaxConnections: 1})
		defer secure.stop()
		_, err = pgx.ConnectConfig(t.Context(), secure.newConfig(t, ""))
		requireCode(t, "28000", err)
		conn, err = pgx.ConnectConfig(t.Context(), secure.newConfig(t, "sslmode=require"))
		require.NoError(t, err)
		assert.EqualValues(t, 1, queryInteger(t, conn, "SELECT 1"))
		_, err = pgx.ConnectConfig(t.Context(), secure.newConfig(t, "sslmode=require"))
		requireCode(t, "53300", err)
	})
}

func TestShutdownCompletesRequests(t *testing.T) {
	runWithProxy(t, 1, func(t *testing.T, p *testProxy) {
		conn := p.connect(t)
		time.AfterFunc(100*time.Millisecond, p.stop)
		execute(t, conn, "SELECT pg_sleep(0.5)")
		_, err := conn.Exec(t.Context(), "SELECT 1")
		requireCode(t, "57P01", err)
	})
}

func TestCancellationAndLockTimeout(t *testing.T) {
	runWithProxy(t, 1, func(t *testing.T, p *testProxy) {
		const update = "UPDATE counters SET total = 5 WHERE id = 1"
		holder, waiter := p.connect(t), p.connect(t)
		createSpreadTable(t, p, holder)
		execute(t, holder, "BEGIN; "+update)

		execute(t, waiter, "BEGIN; UPDATE counters SET total = 2 WHERE id = 2; SAVEPOINT a")
		time.AfterFunc(time.Second, func() { assert.NoError(t, waiter.PgConn().CancelRequest(t.Context())) })
		_, err := waiter.Exec(t.Context(), update)
		requireCode(t, "57014", err)
		_, err = waiter.Exec(t.Context(), "ROLLBACK TO a; SET LOCAL lock_timeout = 100; "+update)
		requireCode(t, "55P03", err)

		require.NoError(t, waiter.PgConn().CancelRequest(t.Context()), "an idle connection ignores it")
		execute(t, waiter, "ROLLBACK TO a; COMMIT")
		assert.EqualValues(t, 2, queryInteger(t, waiter, "SELECT sum(total)::bigint FROM counters"))
	})
}

func TestConcurrentIncrementsNeverFail(t *testing.T) {
	runWithProxy(t, 2, func(t *testing.T, p *testProxy) {
		const clientCount, repeatCount = 20, 5
		conn := p.connect(t)
		createSpreadTable(t, p, conn)
		var clients sync.WaitGroup
		for index := range clientCount {
			conn := p.connect(t)
			clients.Go(func() {
				for range repeatCount {
					// Each statement reads a row on one node and writes a row on the other, in both directions.
					_, err := conn.Exec(t.Context(), `UPDATE counters SET total = total + 1 + 0 * (SELECT total FROM counters WHERE id = $2)
						WHERE id = $1`, index%2*99, 99-index%2*99)
					assert.NoError(t, err)
				}
			})
		}
		clients.Wait()
		assert.EqualValues(t, clientCount*repeatCount, queryInteger(t, conn, "SELECT sum(total)::bigint FROM counters"))
	})
}

func TestRoutesArePredicted(t *testing.T) {
	runWithProxy(t, 4, func(t *testing.T, p *testProxy) {
		conn := p.connect(t)
		createSpreadTable(t, p, conn)
		execute(t, conn, `CREATE FUNCTION add(amount int, target int) RETURNS void LANGUAGE plpgsql
			AS 'BEGIN UPDATE counters SET total = total + amount WHERE id = target; END'`)
		for _, run := range []func(id int){
			func(id int) { execute(t, conn, "SELECT add($1, $2)", 1, id) },
			func(id int) { execute(t, conn, fmt.Sprintf("SELECT add(1, %d), 'it''s 1'", id)) },
		} {
			countRequests := func() int64 {
				before := p.counters.Requests.Load()
				for id := range 100 {
					run(id * 37 % 100)
				}
				return p.counters.Requests.Load() - before
			}
			countMultiNodeCommits := func() (count int64) {
				for _, node := range p.cluster.ListNodes() {
					count += int64(node.Engine.Statistics.MultiNodeCommits.Load())
				}
				return count
			}
			countRequests()
			before := countMultiNodeCommits()
			assert.EqualValues(t, 100, countRequests(), "requests were redirected")
			assert.Equal(t, before, countMultiNodeCommits(), "transactions ran away from their keys")
		}
	})
}

func TestDescriptionFollowsSchemaChangeOnAnotherProxy(t *testing.T) {
	runWithProxy(t, 2, func(t *testing.T, p *testProxy) {
		const query = "SELECT * FROM t"
		other := startProxy(t, p.cluster, "other", proxyDefaults)
		defer other.stop()
		first, migrator := p.connect(t), other.connect(t)
		execute(t, migrator, "CREATE TABLE t (a int PRIMARY KEY)")
		_, err := first.Prepare(t.Context(), "all", query)
		require.NoError(t, err)
		execute(t, migrator, "ALTER TABLE t ADD COLUMN b int")
		description, err := p.connect(t).Prepare(t.Context(), "all", query)
		require.NoError(t, err)
		assert.Len(t, description.Fields, 2)
		_, err = first.Exec(t.Context(), "all")
		requireCode(t, "0A000", err)
	})
}

func TestLargeTransfers(t *testing.T) {
	runWithProxy(t, 1, func(t *testing.T, p *testProxy) {
		const rowCount = 10_000
		conn, text := p.connect(t), strings.Repeat("x", 100)
		execute(t, conn, "CREATE TABLE t (k int PRIMARY KEY, v text)")
		// pgx's own CopyFrom waits on a mutex, which stops virtual time.
		var script strings.Builder
		script.WriteString("> Q COPY t FROM STDIN")
		for index := range rowCount {
			fmt.Fprintf(&script, " | d %d\t%s", index, text)
		}
		assert.Contains(t, runScript(t, p.connect(t).PgConn(), script.String()+" | c\n", time.Second), "Done[COPY 10000]")

		// The batch exceeds one request, and is still one transaction.
		batch := &pgx.Batch{}
		for index := range rowCount {
			batch.Queue("INSERT INTO t VALUES ($1, $2)", (rowCount+index)%(2*rowCount-1), text)
		}
		requireCode(t, "23505", conn.SendBatch(t.Context(), batch).Close())
		assert.EqualValues(t, rowCount, queryInteger(t, conn, "SELECT count(*) FROM t"))
		assert.EqualValues(t, 3<<20, queryInteger(t, conn, "SELECT length($1::text)", strings.Repeat("x", 3<<20)))
	})
}

func TestLastStartupOptionWins(t *testing.T) {
	runWithProxy(t, 1, func(t *testing.T, p *testProxy) {
		conn := p.connectWith(t, "app.name=parameter options='-c lock_timeout=1s -c lock_timeout=2s -c app.name=option'")
		assert.Equal(t, "2s", queryText(t, conn, "SHOW lock_timeout"))
		assert.Equal(t, "parameter", queryText(t, conn, "SHOW app.name"))
		execute(t, conn, "SET lock_timeout = 1; SET app.name = other")
		assert.Equal(t, "2sparameter", queryText(t, conn, "SELECT set_config('lock_timeout', NULL, false) || set_config('App.Name', NULL, false)"))
	})
}

func TestLongStatementIsSentOncePerRequest(t *testing.T) {
	runWithProxy(t, 1, func(t *testing.T, p *testProxy) {
		const executionCount, textBytes = 1000, 200_000
		conn, batch := p.connect(t), &pgx.Batch{}
		_, err := conn.Prepare(t.Context(), "long", "SELECT $1::int -- "+strings.Repeat("x", textBytes))
		require.NoError(t, err)
		for index := range executionCount {
			batch.Queue("long", index)
		}
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		require.NoError(t, conn.SendBatch(t.Context(), batch).Close())
		runtime.ReadMemStats(&after)
		assert.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(executionCount*textBytes/2))
	})
}

func TestSettingsOfSavepointsAreBounded(t *testing.T) {
	runWithProxy(t, 1, func(t *testing.T, p *testProxy) {
		conn := p.connect(t)
		execute(t, conn, "BEGIN; SET app.large = '"+strings.Repeat("x", 60_000)+"';"+strings.Repeat("SAVEPOINT a;", 1000))
		requireFailure(t, "54000", conn, strings.Repeat("SET app.step = 1; SAVEPOINT a; SET app.step = 2; SAVEPOINT a;", 200))
	})
}
