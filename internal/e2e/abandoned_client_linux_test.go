package e2e

import (
	"fmt"
	"net"
	"os"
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
