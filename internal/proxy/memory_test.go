package proxy_test

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"net"
	"path/filepath"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"spate/internal/compute"
	"spate/internal/protocol"
	"spate/internal/proxy"
	"spate/internal/rpc"
	"spate/internal/sim"
	"spate/internal/sql/types"
)

// exhaustMessageMemory opens connections that announce a message of the maximum size, and never send it.
func exhaustMessageMemory(t *testing.T, p *testProxy) (release func()) {
	return announceMessages(t, p, 64<<20, 5)
}

// announceMessages opens connectionCount connections that each announce a message of byteCount bytes, and never send it.
func announceMessages(t *testing.T, p *testProxy, byteCount uint32, connectionCount int) (release func()) {
	var sockets []net.Conn
	for range connectionCount {
		socket := p.connect(t).PgConn().Conn()
		_, err := socket.Write(binary.BigEndian.AppendUint32([]byte{'B'}, byteCount))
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

func TestStalledMessagesYieldMemoryToWaiters(t *testing.T) {
	runWithProxy(t, 1, func(t *testing.T, p *testProxy) {
		limited := startProxy(t, p.cluster, "limited", proxy.Config{MemoryBytes: 64 << 20, StalledMessageTimeout: 20 * time.Second})
		defer limited.stop()
		slow, waiter, value := limited.connect(t), limited.connect(t), strings.Repeat("x", 1<<20)
		query, err := (&pgproto3.Query{String: "SELECT length('" + value + "')"}).Encode(nil)
		require.NoError(t, err)
		_, err = slow.PgConn().Conn().Write(query[:100])
		require.NoError(t, err)
		time.Sleep(time.Minute) // Nobody waits.
		_, err = slow.PgConn().Conn().Write(query[100:])
		require.NoError(t, err)
		reply, err := slow.PgConn().ReceiveMessage(t.Context())
		require.NoError(t, err)
		require.IsType(t, &pgproto3.RowDescription{}, reply)

		defer announceMessages(t, limited, 4<<20, 5)()
		assert.EqualValues(t, len(value), queryInteger(t, waiter, "SELECT length($1::text)", value))
	})
}

func TestProxyWithoutMemoryRetainsNoUnexecutedParameters(t *testing.T) {
	runWithMemoryUsage(t, 1, func(t *testing.T, p *testProxy, usagePercent *atomic.Int64) {
		conn, value := p.connect(t), strings.Repeat("x", 1<<20)
		bind := "P - SELECT length($1::text) | B - - " + value
		execute(t, conn, "BEGIN")
		assert.Contains(t, sendRequest(t, conn, bind), "BindComplete Ready[T]")
		assert.Contains(t, sendRequest(t, conn, "E -"), fmt.Sprint(len(value)))
		usagePercent.Store(70)
		assert.Contains(t, sendRequest(t, conn, bind+" | E -"), fmt.Sprint(len(value)))
		assert.Contains(t, sendRequest(t, conn, bind), "ERROR[53200]")
		assert.Contains(t, sendRequest(t, conn, formatPipeline("rollback")), "Ready[I]")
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
		assert.Equal(t, " CopyInResponse Done[COPY 100] Ready[I]", readResponse(conn.PgConn().Conn(), frontend, time.Second))
	})
}

// exhaustNodeMemory queues reservations on a new link, which the first node takes 5 s to admit.
func exhaustNodeMemory(t *testing.T, p *testProxy) *rpc.Conn {
	otherLink, err := rpc.NewPool(p.clients.Context(), p.clients, nil).Connect(t.Context(), p.cluster.State.GetView().GetNode(p.cluster.ListNodes()[0].ID).GetPeer())
	require.NoError(t, err)
	require.NoError(t, otherLink.Call(t.Context(), protocol.MethodOpen, &protocol.LinkID{Id: 1}, nil))
	for id := range uint64(100) {
		otherLink.Send(protocol.MethodReserveMemory, &protocol.Reservation{Id: id, ByteCount: 64 << 20, HoldsLocks: true})
	}
	time.Sleep(100 * time.Millisecond)
	return otherLink
}

func TestLargeRequestsShareMemoryOfNode(t *testing.T) {
	runWithProxy(t, 1, func(t *testing.T, p *testProxy) {
		const selectLength = "SELECT length($1::text)"
		value, conn := strings.Repeat("x", 1<<20), p.connectWith(t, "statement_timeout=1s")
		execute(t, conn, "SELECT 1")
		otherLink := exhaustNodeMemory(t, p)
		requireFailure(t, "57014", conn, selectLength, value)
		execute(t, conn, "BEGIN; CREATE TABLE kept (); SAVEPOINT before_request")
		requireFailure(t, "57014", conn, selectLength, value)
		otherLink.Close()
		execute(t, conn, "ROLLBACK TO before_request; TABLE kept")
		assert.EqualValues(t, len(value), queryInteger(t, conn, selectLength, value))
	})
}

func measureHeap() int64 {
	runtime.GC()
	runtime.GC() // the first one keeps the contents of each sync.Pool
	return types.GetLiveHeapSize()
}

func TestRowsOfIdleCursorsLeaveMemory(t *testing.T) {
	runWithProxy(t, 1, func(t *testing.T, p *testProxy) {
		conns, initialBytes := []*pgx.Conn{p.connect(t), p.connect(t)}, measureHeap()
		for _, conn := range conns {
			execute(t, conn, "DECLARE held CURSOR WITH HOLD FOR SELECT repeat('x', 20000) || n FROM generate_series(1, 4000) n")
		}
		assert.Less(t, measureHeap()-initialBytes, int64(100<<20), "the rows have 160 MB")
		for _, conn := range conns {
			for _, rowNumber := range []int{1000, 2000, 3000, 4000} {
				execute(t, conn, "MOVE 999 held")
				require.Equal(t, fmt.Sprint(strings.Repeat("x", 20000), rowNumber), queryText(t, conn, "FETCH held"))
			}
		}
	})
}

// runWithMemoryUsage runs test with a proxy whose heap takes usagePercent of its memory.
func runWithMemoryUsage(t *testing.T, nodeCount int, test func(t *testing.T, p *testProxy, usagePercent *atomic.Int64)) {
	runWithProxy(t, nodeCount, func(t *testing.T, p *testProxy) {
		var usagePercent atomic.Int64
		limited := startProxy(t, p.cluster, "limited", proxy.Config{GetMemoryUsage: func() float64 { return float64(usagePercent.Load()) / 100 }})
		defer limited.stop()
		test(t, limited, &usagePercent)
	})
}

func TestProxyWithoutMemoryRefusesOnlyLargeRetention(t *testing.T) {
	runWithMemoryUsage(t, 1, func(t *testing.T, p *testProxy, usagePercent *atomic.Int64) {
		conn, value := p.connect(t), strings.Repeat("x", 200_000)
		prepare := func(name, text string) error {
			_, err := conn.PgConn().Prepare(t.Context(), name, text, nil)
			return err
		}
		const declare = "DECLARE held CURSOR WITH HOLD FOR SELECT repeat('x', 200000)"
		usagePercent.Store(70)
		requireCode(t, "53200", prepare("text", "SELECT '"+value+"'"))
		requireCode(t, "53200", prepare("tree", "PREPARE list AS SELECT 1 IN (1"+strings.Repeat(",1", 1000)+")"))
		assert.EqualValues(t, 5, queryInteger(t, conn, "SELECT length($1::text)", "small"))

		usagePercent.Store(60)
		require.NoError(t, prepare("text", "SELECT '"+value+"'"))
		execute(t, conn, declare)
		usagePercent.Store(70)
		requireCode(t, "53200", prepare("small", "SELECT 1"))
		require.NoError(t, prepare("", "SELECT 1"))
		execute(t, conn, "MOVE ALL held; CLOSE held; DEALLOCATE text")
		require.NoError(t, prepare("small", "SELECT 1"))
	})
}

// sendRequest sends messages in the format of TestTranscripts and Sync, and returns the response.
func sendRequest(t *testing.T, conn *pgx.Conn, messages string) string {
	frontend := conn.PgConn().Frontend()
	for _, message := range parseRequest(t, "> "+messages+" | S") {
		frontend.Send(message)
	}
	require.NoError(t, frontend.Flush())
	return readResponse(conn.PgConn().Conn(), frontend, time.Second)
}

func TestProxyWithoutMemoryRunsCommandsThatReleaseIt(t *testing.T) {
	runWithMemoryUsage(t, 1, func(t *testing.T, p *testProxy, usagePercent *atomic.Int64) {
		for _, command := range []string{"FETCH held", "CLOSE held", "CLOSE ALL", "DEALLOCATE ALL", "DISCARD ALL", "ROLLBACK", "COMMIT"} {
			usagePercent.Store(0)
			conn := p.connect(t)
			execute(t, conn, "DECLARE held CURSOR WITH HOLD FOR SELECT 1 AS n, repeat('x', 1000) FROM generate_series(1, 200)")
			execute(t, conn, "PREPARE large AS SELECT '"+strings.Repeat("x", 200_000)+"'")
			usagePercent.Store(70)
			assert.Contains(t, sendRequest(t, conn, "P named SELECT 1"), "ERROR[53200]")
			assert.Contains(t, sendRequest(t, conn, "P - SELECT 1 | B named -"), "ERROR[53200]")
			assert.Contains(t, sendRequest(t, conn, "P - SELECT 1 | B - - | E -"), "Done[SELECT 1]")
			assert.Contains(t, sendRequest(t, conn, "P named "+command+" | B named named | E named"), "Done[", command)
		}
	})
}

func TestProxyWithoutMemoryAcceptsParametersAndSpillsRows(t *testing.T) {
	runWithProxy(t, 1, func(t *testing.T, p *testProxy) {
		limited := startProxy(t, p.cluster, "limited", proxy.Config{MemoryBytes: 8 << 20, GetMemoryUsage: func() float64 { return 0.7 }})
		defer limited.stop()
		conn, value := limited.connect(t), strings.Repeat("x", 200_000)
		assert.EqualValues(t, len(value), queryInteger(t, conn, "SELECT length($1::text)", value))
		initialBytes := measureHeap()
		execute(t, conn, "DECLARE held CURSOR WITH HOLD FOR SELECT repeat('x', 20000) FROM generate_series(1, 2000)")
		assert.Less(t, measureHeap()-initialBytes, int64(20<<20), "the rows have 40 MB")
	})
}

func TestProxyWithoutMemoryOrFileRefusesOnlyAccumulatedRows(t *testing.T) {
	runWithProxy(t, 1, func(t *testing.T, p *testProxy) {
		limited := startProxy(t, p.cluster, "limited", proxy.Config{
			MemoryBytes: 64 << 10, GetMemoryUsage: func() float64 { return 0.7 }, SpillDirectories: []string{filepath.Join(t.TempDir(), "missing")},
		})
		defer limited.stop()
		const query = " FOR SELECT repeat('x', 20000) FROM generate_series(1, 500)"
		conn := limited.connect(t)
		requireFailure(t, "53200", conn, "DECLARE held CURSOR WITH HOLD"+query)
		execute(t, conn, "BEGIN; DECLARE streamed CURSOR"+query)
		execute(t, conn, "MOVE ALL streamed; COMMIT")
	})
}

func TestProxyWithoutMemoryOrFileReportsCommitOfPipeline(t *testing.T) {
	runWithProxy(t, 1, func(t *testing.T, p *testProxy) {
		limited := startProxy(t, p.cluster, "limited", proxy.Config{
			MemoryBytes: 64 << 10, GetMemoryUsage: func() float64 { return 0.7 }, SpillDirectories: []string{filepath.Join(t.TempDir(), "missing")},
		})
		defer limited.stop()
		conn := limited.connect(t)
		execute(t, conn, "CREATE TABLE events (id int)")
		// The rows take two replies, of which the second also reports the commit.
		response := sendRequest(t, conn, formatPipeline("begin")+" | P - insert into events select generate_series(1, 400) returning repeat('x', 1000) | B named - | "+
			formatPipeline("savepoint a")+" | E named 1 | "+formatPipeline("commit"))
		assert.Contains(t, response, "PortalSuspended ParseComplete BindComplete Done[COMMIT] Ready[I]")
		assert.EqualValues(t, 400, queryInteger(t, p.connect(t), "SELECT count(*) FROM events"))

		// The INSERT opens the portal, which is never executed.
		response = sendRequest(t, conn, "P - select repeat('x', 1000) from generate_series(1, 400) | B named - | "+formatPipeline("insert into events values (0)"))
		assert.Contains(t, response, "Done[INSERT 0 1] Ready[I]")
	})
}

func TestMessageMemoryFollowsMemoryOfProxy(t *testing.T) {
	runWithProxy(t, 1, func(t *testing.T, p *testProxy) {
		limited := startProxy(t, p.cluster, "limited", proxy.Config{MemoryBytes: 64 << 20})
		defer limited.stop()
		conn, value := limited.connectWith(t, "statement_timeout=2s"), strings.Repeat("x", 1<<20)
		release := announceMessages(t, limited, 4<<20, 3)
		requireFailure(t, "57014", conn, "SELECT length($1::text)", value)
		release()
		assert.EqualValues(t, len(value), queryInteger(t, conn, "SELECT length($1::text)", value))
	})
}

// sendBesideLockWaiters returns the error of a lock holder's large statement, while older transactions wait for its lock with
// more parameters than the pool of messages has left. The holder calls lockFunction. prepareWaiter, unless nil, runs in each older transaction.
func sendBesideLockWaiters(t *testing.T, p *testProxy, lockFunction string, prepareWaiter func(*pgx.Conn)) error {
	const lockWithValue = "SELECT pg_advisory_xact_lock(1) WHERE $1::bytea IS NOT NULL"
	defer announceMessages(t, p, 62<<20, 4)()
	value := make([]byte, 4<<20)
	var waiters []*pgx.Conn
	for range 8 {
		waiters = append(waiters, p.connect(t))
		execute(t, waiters[len(waiters)-1], "BEGIN; SELECT 1")
		if prepareWaiter != nil {
			prepareWaiter(waiters[len(waiters)-1])
		}
	}
	time.Sleep(time.Second)
	holder, results := p.connect(t), make(chan error, len(waiters))
	execute(t, holder, "BEGIN; SELECT "+lockFunction+"(1)")
	for _, waiter := range waiters {
		go func() {
			_, err := waiter.Exec(t.Context(), lockWithValue, value)
			results <- cmp.Or(err, waiter.Close(t.Context()))
		}()
		time.Sleep(2 * time.Second)
	}
	_, err := holder.Exec(t.Context(), "SELECT length($1::bytea)", value[:2<<20])
	execute(t, holder, "ROLLBACK; SELECT pg_advisory_unlock_all()")
	for range waiters {
		if waiterErr := <-results; waiterErr != nil {
			require.Equal(t, err, waiterErr, "a waiter may fail only as the holder does")
		}
	}
	return err
}

func TestLockWaitersLeaveMemoryForLargeMessages(t *testing.T) {
	runWithProxy(t, 1, func(t *testing.T, p *testProxy) {
		require.NoError(t, sendBesideLockWaiters(t, p, "pg_advisory_xact_lock", nil))
	})
}

func TestLockHolderPassesWaitersThatFillMemoryOfProxy(t *testing.T) {
	runWithMemoryUsage(t, 3, func(t *testing.T, p *testProxy, usagePercent *atomic.Int64) {
		usagePercent.Store(30)
		for _, lockFunction := range []string{"pg_advisory_xact_lock", "pg_advisory_xact_lock_shared", "pg_advisory_lock"} {
			assert.NoError(t, sendBesideLockWaiters(t, p, lockFunction, nil), lockFunction)
		}
	})
}

func TestLockHolderPassesWaitersThatFillMemoryOfNode(t *testing.T) {
	runWithProxy(t, 1, func(t *testing.T, p *testProxy) {
		const lockRow = "SELECT FROM items WHERE id = 1 FOR UPDATE"
		holder, value := p.connect(t), strings.Repeat("x", 2<<20)
		execute(t, holder, "CREATE TABLE items (id int PRIMARY KEY); INSERT INTO items VALUES (1)")
		otherLink := exhaustNodeMemory(t, p)
		defer otherLink.Close()
		execute(t, holder, "BEGIN; SET LOCAL statement_timeout = '2500ms'; "+lockRow)
		locked := startStatement(t, p.connect(t), lockRow)
		assert.EqualValues(t, len(value), queryInteger(t, holder, "SELECT length($1::text)", value))
		execute(t, holder, "COMMIT")
		require.NoError(t, <-locked)
	})
}

// sortBesideSuspendedPortals returns the error of a sort that must not wait for statement memory. Two other sessions
// have each fetched the first of three rows with expression, which took a sort of 20 MB.
func sortBesideSuspendedPortals(t *testing.T, p *testProxy, expression string) error {
	return runBesideSuspendedPortals(t, p, expression,
		" FROM (SELECT row_number() OVER (ORDER BY repeat('x', 10000) || n) FROM generate_series(1, 2000) n) ranked WHERE row_number % 900 = 1")
}

// runBesideSuspendedPortals is sortBesideSuspendedPortals for the FROM clause source.
func runBesideSuspendedPortals(t *testing.T, p *testProxy, expression, source string) error {
	for range 2 {
		conn := p.connect(t)
		execute(t, conn, "BEGIN")
		require.Equal(t, ` ParseComplete BindComplete ["f"] PortalSuspended Ready[T]`,
			sendRequest(t, conn, "P - SELECT "+expression+" IS NULL"+source+" | B - - | E - 1"))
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

// runWithSpillingNode is runWithProxy for one node that has a directory for temporary files.
func runWithSpillingNode(t *testing.T, test func(*testing.T, *testProxy)) {
	directory := t.TempDir()
	runWithOptions(t, sim.Options{Seed: 1, NodeCount: 1, ConfigureNode: func(config *compute.Config) { config.SpillDirectories = []string{directory} }}, test)
}

func TestPortalWithSideEffectsReleasesMemoryOfItsSort(t *testing.T) {
	runWithSpillingNode(t, func(t *testing.T, p *testProxy) {
		conn := p.connect(t)
		execute(t, conn, "CREATE SEQUENCE numbers")
		execute(t, conn, `BEGIN; DECLARE sorted CURSOR FOR SELECT n + 10000 * nextval('numbers') FROM generate_series(1, 2000) n
			ORDER BY repeat('x', 10000) || n DESC`)
		assert.Equal(t, `FETCH 1 [["10999"]]`, getOutcome(t, conn.PgConn(), "FETCH sorted"))
		require.NoError(t, runBesideSuspendedPortals(t, p, "nextval('numbers')", " FROM generate_series(1, 2000) n ORDER BY repeat('x', 10000) || n"))
		execute(t, conn, "MOVE 1998 sorted")
		assert.Regexp(t, `^FETCH 1 .."\d+0001"..$`, getOutcome(t, conn.PgConn(), "FETCH 2 sorted"))
	})
}
