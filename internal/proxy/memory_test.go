package proxy_test

import (
	"encoding/binary"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"spate/internal/protocol"
	"spate/internal/rpc"
)

// exhaustMessageMemory opens connections that announce a message of the maximum size, and never send it.
func exhaustMessageMemory(t *testing.T, p *testProxy) (release func()) {
	var sockets []net.Conn
	for range 5 {
		socket := p.connect(t).PgConn().Conn()
		_, err := socket.Write(binary.BigEndian.AppendUint32([]byte{'B'}, 64<<20))
		require.NoError(t, err)
		sockets = append(sockets, socket)
	}
	time.Sleep(time.Second)
	return func() {
		for _, socket := range sockets {
			require.NoError(t, socket.Close())
		}
	}
}

func TestLargeMessagesShareMemoryOfProxy(t *testing.T) {
	runWithProxy(t, 1, func(t *testing.T, p *testProxy) {
		const selectLength = "SELECT length($1::text)"
		value := strings.Repeat("x", 1<<20)
		conn, holder := p.connectWith(t, "statement_timeout=2s"), p.connect(t)
		release := exhaustMessageMemory(t, p)
		requireFailure(t, "57014", conn, selectLength, value)
		requireFailure(t, "57014", conn, "SELECT '"+value+"'")
		manyTokens := "PREPARE list AS SELECT 1 IN (1" + strings.Repeat(",1", 20_000) + ")"
		requireFailure(t, "57014", conn, manyTokens)
		requireFailure(t, "57014", conn, "SELECT 1; "+manyTokens)
		assert.EqualValues(t, 5, queryInteger(t, conn, selectLength, "small"))

		execute(t, conn, "SET statement_timeout = 0")
		requireFailure(t, "53200", conn, selectLength, value)
		completed := startStatement(t, conn, "SELECT '"+value+"'")
		execute(t, holder, "SELECT pg_cancel_backend($1)", conn.PgConn().PID())
		requireCode(t, "57014", <-completed)

		completed = startStatement(t, conn, "SELECT '"+value+"'")
		execute(t, holder, "BEGIN; SELECT pg_advisory_xact_lock(1)")
		assert.EqualValues(t, len(value), queryInteger(t, holder, selectLength, value))
		release()
		require.NoError(t, <-completed)
	})
}

func TestLargeCopyDataNeedsNoReservation(t *testing.T) {
	runWithProxy(t, 1, func(t *testing.T, p *testProxy) {
		conn := p.connect(t)
		execute(t, conn, "CREATE TABLE notes (body text CHECK (length(body) = 9999))")
		defer exhaustMessageMemory(t, p)()
		frontend := conn.PgConn().Frontend()
		frontend.Send(&pgproto3.Query{String: "COPY notes FROM STDIN"})
		frontend.Send(&pgproto3.CopyData{Data: []byte(strings.Repeat(strings.Repeat("x", 9999)+"\n", 100))})
		frontend.Send(&pgproto3.CopyDone{})
		require.NoError(t, frontend.Flush())
		assert.Equal(t, " CopyInResponse Done[COPY 100] Ready[I]", readAnswer(conn.PgConn().Conn(), frontend, time.Second))
	})
}

func TestLargeRequestsShareMemoryOfNode(t *testing.T) {
	runWithProxy(t, 1, func(t *testing.T, p *testProxy) {
		const selectLength = "SELECT length($1::text)"
		value, conn := strings.Repeat("x", 1<<20), p.connectWith(t, "statement_timeout=1s")
		execute(t, conn, "SELECT 1")
		otherLink, err := rpc.NewPool(p.clients.Context(), p.clients, nil).Connect(t.Context(), p.cluster.State.GetView().GetNode(p.cluster.ListNodes()[0].ID).GetPeer())
		require.NoError(t, err)
		require.NoError(t, otherLink.Call(t.Context(), protocol.MethodOpen, &protocol.LinkID{Id: 1}, nil))
		for id := range uint64(100) {
			otherLink.Send(protocol.MethodReserveMemory, &protocol.Reservation{Id: id, ByteCount: 64 << 20, HoldsLocks: true})
		}
		time.Sleep(100 * time.Millisecond)
		requireFailure(t, "57014", conn, selectLength, value)
		execute(t, conn, "BEGIN; CREATE TABLE kept (); SAVEPOINT before_request")
		requireFailure(t, "57014", conn, selectLength, value)
		otherLink.Close()
		execute(t, conn, "ROLLBACK TO before_request; TABLE kept")
		assert.EqualValues(t, len(value), queryInteger(t, conn, selectLength, value))
	})
}

// sortBesideSuspendedPortals returns the error of a sort that must not wait for statement memory. Two other sessions
// have each fetched the first of three rows with expression, which took a sort of 20 MB.
func sortBesideSuspendedPortals(t *testing.T, p *testProxy, expression string) error {
	const source = " FROM (SELECT row_number() OVER (ORDER BY repeat('x', 10000) || n) FROM generate_series(1, 2000) n) ranked WHERE row_number % 900 = 1"
	for range 2 {
		conn := p.connect(t)
		execute(t, conn, "BEGIN")
		frontend := conn.PgConn().Frontend()
		for _, message := range parseRequest(t, "> P - SELECT "+expression+" IS NULL"+source+" | B - - | E - 1 | S") {
			frontend.Send(message)
		}
		require.NoError(t, frontend.Flush())
		require.Equal(t, ` ParseComplete BindComplete ["f"] PortalSuspended Ready[T]`, readAnswer(conn.PgConn().Conn(), frontend, time.Second))
	}
	_, err := p.connectWith(t, "statement_timeout=500").Exec(t.Context(), "SELECT 1"+source)
	return err
}

func TestPortalWithRandomValuesReleasesStatementMemory(t *testing.T) {
	runWithProxy(t, 1, func(t *testing.T, p *testProxy) {
		for _, expression := range []string{"random()", "random(1, 6)", "gen_random_uuid()"} {
			require.NoError(t, sortBesideSuspendedPortals(t, p, expression), expression)
		}
	})
}
