package e2e

import (
	"fmt"
	"os"
	"syscall"
	"testing"
	"time"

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
	var abandonRequests []func()
	for index := range clientCount {
		conn := c.Connect().PgConn()
		abandonRequests = append(abandonRequests, func() {
			conn.Frontend().Send(&pgproto3.Query{String: fmt.Sprintf("INSERT INTO items VALUES (%d)", index)})
			require.NoError(t, conn.Frontend().Flush())
			require.NoError(t, conn.Conn().Close())
		})
	}
	connectedCount, replicas := countDescriptors(), c.ListServing(admin.RoleStorage)
	c.Signal(syscall.SIGSTOP, replicas...) // no commit ends
	defer c.Signal(syscall.SIGCONT, replicas...)
	for _, abandonRequest := range abandonRequests {
		abandonRequest()
	}
	WaitUntil(t, 20*time.Second, "the proxy has closed the sockets", func() bool { return countDescriptors() < connectedCount-clientCount/2 })
}
