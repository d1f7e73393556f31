package e2e

import (
	"bytes"
	"fmt"
	"net"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"spate/internal/ops/admin"
)

func TestProxyClosesSocketsOfClientsThatHaveLeft(t *testing.T) {
	t.Parallel()
	const clientCount = 60
	c := StartCluster(t, "--min-nodes", "1", "--max-nodes", "1", "--storage-latency", "0")
	observer := c.Connect()
	_, err := observer.Exec(t.Context(), "CREATE TABLE items (id int PRIMARY KEY)")
	require.NoError(t, err)
	proxy := c.ListServing(admin.RoleProxy)[0]
	countDescriptors := func() int {
		entries, err := os.ReadDir(fmt.Sprintf("/proc/%d/fd", proxy.PID))
		require.NoError(t, err)
		return len(entries)
	}
	var openConns []*pgconn.PgConn
	var abandonRequests []func()
	for index := range clientCount {
		conn := c.Connect().PgConn()
		if index%2 == 1 {
			openConns = append(openConns, conn)
		}
		abandonRequests = append(abandonRequests, func() {
			conn.Frontend().Send(&pgproto3.Query{String: fmt.Sprintf("INSERT INTO items VALUES (%d)", index)})
			require.NoError(t, conn.Frontend().Flush())
			if index%2 == 0 {
				require.NoError(t, conn.Conn().Close())
			}
		})
	}
	connectedCount, replicas := countDescriptors(), c.ListServing(admin.RoleStorage)
	c.Signal(syscall.SIGSTOP, replicas...) // no commit ends
	defer c.Signal(syscall.SIGCONT, replicas...)
	for _, abandonRequest := range abandonRequests {
		abandonRequest()
	}
	time.Sleep(200 * time.Millisecond) // The requests begin to commit, and can no longer be cancelled.
	for _, conn := range openConns {   // as pgx does after a timeout
		require.NoError(t, conn.CancelRequest(t.Context()))
		conn.Frontend().Send(&pgproto3.Terminate{})
		require.NoError(t, conn.Frontend().Flush())
	}
	WaitUntil(t, 20*time.Second, "the proxy has closed the sockets", func() bool { return countDescriptors() < connectedCount-clientCount*3/4 })
}

func TestClientThatOnlyStopsSendingGetsItsReplies(t *testing.T) {
	t.Parallel()
	c := StartCluster(t, "--min-nodes", "1", "--max-nodes", "1", "--storage-latency", "0")
	conn := c.Connect().PgConn()
	results := conn.Exec(t.Context(), "SELECT pg_sleep(2.5)")
	require.NoError(t, conn.Conn().(*net.TCPConn).CloseWrite())
	require.NoError(t, results.Close())
}

func TestRequestOfClosedSocketWithUnsentPipelineIsCancelled(t *testing.T) {
	t.Parallel()
	c := StartCluster(t, "--min-nodes", "1", "--max-nodes", "1", "--storage-latency", "0")
	observer, conn := c.Connect(), c.Connect().PgConn()
	require.NoError(t, conn.Exec(t.Context(), "BEGIN; SELECT pg_advisory_xact_lock(1)").Close())
	query, err := (&pgproto3.Query{String: "SELECT pg_sleep(600)"}).Encode(nil)
	require.NoError(t, err)
	for pipeline := bytes.Repeat(query, 1000); err == nil; { // until the buffers of both sockets are full
		require.NoError(t, conn.Conn().SetWriteDeadline(time.Now().Add(300*time.Millisecond)))
		_, err = conn.Conn().Write(pipeline)
	}
	require.NoError(t, conn.Conn().Close())
	WaitUntil(t, 20*time.Second, "the lock is free", func() (isFree bool) {
		require.NoError(t, observer.QueryRow(t.Context(), "SELECT pg_try_advisory_xact_lock(1)").Scan(&isFree))
		return isFree
	})
}

func TestSlowReaderNeitherBlocksNorLeaksAdvisoryLocks(t *testing.T) {
	t.Parallel()
	c := StartCluster(t, "--min-nodes", "1", "--max-nodes", "1", "--storage-latency", "0")
	observer, reader := c.Connect(), c.Connect().PgConn()
	tryLock := func(call string) (isGranted bool) {
		require.NoError(t, observer.QueryRow(t.Context(), "SELECT "+call).Scan(&isGranted))
		return isGranted
	}
	require.NoError(t, observer.PgConn().Exec(t.Context(), "CREATE TABLE exports (id int); SET statement_timeout = '20s'").Close())
	require.NoError(t, reader.Exec(t.Context(), "SELECT pg_advisory_lock_shared(1)").Close())
	reader.Frontend().Send(&pgproto3.Query{String: "INSERT INTO exports VALUES (1); SELECT repeat('x', 15000000); SELECT pg_advisory_lock(2)"})
	require.NoError(t, reader.Frontend().Flush())
	WaitUntil(t, 20*time.Second, "the last statement has run", func() bool { return !tryLock("pg_try_advisory_xact_lock(2)") })
	time.Sleep(200 * time.Millisecond) // The grant commits.
	require.True(t, tryLock("pg_try_advisory_lock_shared(1)"))
	require.NoError(t, reader.Conn().Close())
	WaitUntil(t, 20*time.Second, "the lock is free", func() bool { return tryLock("pg_try_advisory_xact_lock(2)") })
}

func TestStalledCopyGetsNoProbe(t *testing.T) {
	t.Parallel()
	c := StartCluster(t, "--min-nodes", "1", "--max-nodes", "1", "--storage-latency", "0")
	conn := c.Connect().PgConn()
	require.NoError(t, conn.Exec(t.Context(), `CREATE TABLE items (id int);
		CREATE FUNCTION stall() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN IF NEW.id = 0 THEN PERFORM pg_sleep(3); END IF; RETURN NULL; END';
		CREATE TRIGGER stall BEFORE INSERT ON items FOR EACH ROW EXECUTE FUNCTION stall()`).Close())
	input, _ := (&pgproto3.Query{String: "COPY items FROM STDIN"}).Encode(nil)
	input, _ = (&pgproto3.CopyData{Data: []byte("0\n")}).Encode(input)
	for range 100 {
		input, _ = (&pgproto3.CopyData{Data: bytes.Repeat([]byte("1"+strings.Repeat(" ", 998)+"\n"), 60)}).Encode(input)
	}
	input, _ = (&pgproto3.CopyDone{}).Encode(input)
	_, err := conn.Conn().Write(input)
	require.NoError(t, err)
	for _, expected := range []pgproto3.BackendMessage{&pgproto3.CopyInResponse{}, &pgproto3.CommandComplete{}} {
		message, err := conn.ReceiveMessage(t.Context())
		require.NoError(t, err)
		require.IsType(t, expected, message)
	}
}

func TestCopyOfClosedSocketWithUnsentInputIsCancelled(t *testing.T) {
	t.Parallel()
	c := StartCluster(t, "--min-nodes", "1", "--max-nodes", "1", "--storage-latency", "0")
	observer, conn := c.Connect(), c.Connect().PgConn()
	require.NoError(t, conn.Exec(t.Context(), `CREATE TABLE items (name text);
		CREATE FUNCTION stall() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM pg_sleep(600); RETURN NULL; END';
		CREATE TRIGGER stall BEFORE INSERT ON items FOR EACH ROW EXECUTE FUNCTION stall(); COMMIT; BEGIN; SELECT pg_advisory_xact_lock(1)`).Close())
	conn.Frontend().Send(&pgproto3.Query{String: "COPY items FROM STDIN"})
	require.NoError(t, conn.Frontend().Flush())
	_, err := conn.ReceiveMessage(t.Context())
	require.NoError(t, err)
	for data, _ := (&pgproto3.CopyData{Data: bytes.Repeat([]byte("name\n"), 10_000)}).Encode(nil); err == nil; {
		require.NoError(t, conn.Conn().SetWriteDeadline(time.Now().Add(2*time.Second)))
		_, err = conn.Conn().Write(data)
	}
	require.NoError(t, conn.Conn().Close())
	_, err = observer.Exec(t.Context(), "SET lock_timeout = '30s'; SELECT pg_advisory_xact_lock(1)") // the second probe is due after 35 s
	require.NoError(t, err)
}
