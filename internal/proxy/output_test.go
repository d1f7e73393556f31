package proxy_test

import (
	"context"
	"io"
	"net"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"spate/internal/proxy"
	"spate/internal/rpc"
)

type writeFunction func(conn net.Conn, data []byte) (int, error)

// interceptingListener passes each write to a client through write.
type interceptingListener struct {
	net.Listener
	write writeFunction
}

type interceptedConn struct {
	net.Conn
	write writeFunction
}

func (l interceptingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return &interceptedConn{conn, l.write}, err
}

func (c interceptedConn) Write(data []byte) (int, error) { return c.write(c.Conn, data) }

func startInterceptedProxy(t *testing.T, p *testProxy, write writeFunction) *testProxy {
	listener, err := p.process.Listen("intercepted")
	require.NoError(t, err)
	return startProxy(t, p.cluster, "intercepted", proxy.Config{Listener: interceptingListener{listener, write}})
}

func TestShutdownCompletesInterruptedRow(t *testing.T) {
	runWithProxy(t, 1, func(t *testing.T, p *testProxy) {
		var stopping *testProxy
		var isInterrupted atomic.Bool
		// The first write of rows stalls within a row until the shutdown sets its deadline.
		stopping = startInterceptedProxy(t, p, func(conn net.Conn, data []byte) (int, error) {
			if len(data) < 100_000 || isInterrupted.Swap(true) {
				return conn.Write(data)
			}
			count, _ := conn.Write(data[:len(data)-10])
			go stopping.stop()
			time.Sleep(3 * time.Second)
			return count, os.ErrDeadlineExceeded
		})
		defer time.Sleep(time.Minute)
		rows, err := stopping.connect(t).Query(t.Context(), "SELECT repeat('x', 80) FROM generate_series(1, 10000)")
		require.NoError(t, err)
		for rows.Next() {
			assert.Equal(t, strings.Repeat("x", 80), string(rows.RawValues()[0]))
		}
		requireCode(t, "57P01", rows.Err())
	})
}

func TestOutputOfQueryStringIsWrittenInParts(t *testing.T) {
	runWithProxy(t, 1, func(t *testing.T, p *testProxy) {
		var maxWriteBytes atomic.Int64
		intercepted := startInterceptedProxy(t, p, func(conn net.Conn, data []byte) (int, error) {
			maxWriteBytes.Store(max(maxWriteBytes.Load(), int64(len(data))))
			return conn.Write(data)
		})
		defer intercepted.stop()
		execute(t, intercepted.connect(t), strings.Repeat("BEGIN; SELECT repeat('x', 100000); COMMIT;", 20)+strings.Repeat("SHOW ALL;", 300))
		assert.Less(t, maxWriteBytes.Load(), int64(256<<10))
	})
}

// The error of a streaming statement with side effects must not be undone by a rollback to a later savepoint.
func TestLateFailureOfStreamingQueryCommitsNothing(t *testing.T) {
	runWithProxy(t, 1, func(t *testing.T, p *testProxy) {
		conn := p.connect(t)
		createSpreadTable(t, p, conn)
		execute(t, conn, "CREATE FUNCTION add_event(int) RETURNS text LANGUAGE sql AS $$ INSERT INTO events VALUES ($1, 0) RETURNING repeat('x', 20000) $$")
		transcript := runScript(t, p.connect(t).PgConn(), `> Q prepare streamed as select add_event(n) from generate_series(1, 100) n; begin; savepoint a
> P - execute streamed | B p - | E p 1 | S
> Q savepoint b; select 1
> Q rollback to b
> Q commit
`, time.Second)
		assert.Contains(t, transcript, "ERROR[23503]")
		assert.Zero(t, queryInteger(t, conn, "SELECT count(*) FROM events"))
	})
}

// slowNetwork receives 1 MB/s on each connection that it dials.
type slowNetwork struct{ rpc.Network }

func (n slowNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := n.Network.Dial(ctx, address)
	return slowConn{conn}, err
}

type slowConn struct{ net.Conn }

func (c slowConn) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer[:min(len(buffer), 10_000)])
	time.Sleep(time.Duration(count) * time.Microsecond)
	return count, err
}

func TestLargeRowOnSlowNetworkKeepsItsLink(t *testing.T) {
	runWithProxy(t, 1, func(t *testing.T, p *testProxy) {
		slow := startProxy(t, p.cluster, "slow", proxy.Config{Network: slowNetwork{p.cluster.NewProcess("slow-network")}})
		defer slow.stop()
		assert.Len(t, queryText(t, slow.connect(t), "SELECT repeat('x', 15000000)"), 15_000_000)
		assert.Zero(t, slow.counters.Reruns.Load())
	})
}

func TestPipelineClosesItsSuspendedPortals(t *testing.T) {
	runWithProxy(t, 1, func(t *testing.T, p *testProxy) {
		script := "> P - select clock_timestamp() from generate_series(1, 2)" + strings.Repeat(" | B - - | E - 1", 1100) + " | S\n"
		assert.Equal(t, 1100, strings.Count(runScript(t, p.connect(t).PgConn(), script, time.Second), "PortalSuspended"))
	})
}

// A record that was not sent has used a sequence number, so the client could not decrypt any later one.
func TestNothingFollowsFailedTLSWrite(t *testing.T) {
	runWithProxy(t, 1, func(t *testing.T, p *testProxy) {
		var failsNextWrite atomic.Bool
		listener, err := p.process.Listen("tls")
		require.NoError(t, err)
		failing := interceptingListener{listener, func(conn net.Conn, data []byte) (int, error) {
			if failsNextWrite.Swap(false) {
				return 0, os.ErrDeadlineExceeded
			}
			return conn.Write(data)
		}}
		secure := startProxy(t, p.cluster, "secure", proxy.Config{Listener: failing, TLS: newServerTLS(t)})
		defer secure.stop()
		conn := secure.connectWith(t, "sslmode=require")
		failsNextWrite.Store(true)
		frontend := conn.PgConn().Frontend()
		frontend.Send(&pgproto3.Sync{})
		require.NoError(t, frontend.Flush())
		_, err = frontend.Receive()
		require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	})
}
