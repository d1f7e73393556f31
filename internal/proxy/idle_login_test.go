package proxy_test

import (
	"runtime"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"spate/internal/proxy"
)

func TestIdleClientsHoldNoLoginSlot(t *testing.T) {
	runWithProxy(t, 1, func(t *testing.T, p *testProxy) {
		secure := startProxy(t, p.cluster, "secure", proxy.Config{TLS: newServerTLS(t)})
		defer secure.stop()
		startup := &pgproto3.StartupMessage{ProtocolVersion: pgproto3.ProtocolVersionNumber, Parameters: map[string]string{"user": testUser}}
		for _, lastMessage := range []pgproto3.FrontendMessage{&pgproto3.SSLRequest{}, &pgproto3.GSSEncRequest{}, startup} {
			for range runtime.GOMAXPROCS(0) {
				socket, err := secure.clients.Dial(t.Context(), secure.address)
				require.NoError(t, err)
				defer socket.Close()
				frontend := pgproto3.NewFrontend(socket, socket)
				frontend.Send(lastMessage)
				require.NoError(t, frontend.Flush())
			}
		}
		time.Sleep(time.Second)
		start := time.Now()
		secure.connectWith(t, "sslmode=require")
		require.Less(t, time.Since(start), time.Second, "in virtual time")
	})
}
